package compliance

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
)

// describeKey returns the time in use of key, or nil if it has evidently been a standby only.
func describeKey(key *ledger.Key, summary *ledger.Summary) *Entry {
	entry := &Entry{
		KeyID: key.KeyID, Member: key.Member, Router: key.Router, Cause: key.Cause, Imported: key.Imported,
		StartedAt: key.ActivatedAt, EndedAt: clock.SelectEarliestSet(key.ReplacedAt, findEndOfValidity(key, summary.Time)),
	}
	if key.Cause != ledger.CauseScheduled {
		entry.Actor, entry.Reason = key.Revocation.Actor, key.Revocation.Reason
	}
	switch {
	case key.ActivatedAt.IsZero():
		return boundUnrecordedUse(entry, key, summary)
	case key.ActivationEstimated:
		entry.isUpperBound = true
		entry.Note = "the activation time was lost: the start is the earliest possible one"
	}
	extendUse := func(earliestEnd time.Time, reason string) {
		entry.EndedAt = findEndOfValidity(key, summary.Time)
		entry.isUpperBound = entry.isUpperBound || earliestEnd.Sub(key.ActivatedAt) <= ledger.MaxKeyLifetime
		entry.Note = cmp.Or(entry.Note, reason+": the end is the latest possible one")
	}
	switch {
	case !key.ResumedAt.IsZero():
		extendUse(key.ResumedAt, "the router returned to this key")
	case key.ReplacementEstimated && (!key.PublishedAt.IsZero() || key.IsRevoked()): // An imported key may have no other end.
		extendUse(key.ReplacedAt, "its successor's activation time was lost")
	}
	if key.PublishedAt.IsZero() && key.ReplacedAt.IsZero() && !key.IsRevoked() {
		entry.isUpperBound = true
		entry.Verdict = Unknown
		entry.Note = "the end is not recorded"
	}
	return entry
}

// boundUnrecordedUse completes the entry of a key without an activation. A CA may have omitted
// it, so the key passes for a standby only as long as its use could not have exceeded the limit.
func boundUnrecordedUse(entry *Entry, key *ledger.Key, summary *ledger.Summary) *Entry {
	if key.PublishedAt.IsZero() {
		return nil
	}
	entry.isUpperBound = true
	entry.Note = "no activation is recorded: the start is the key's publication"
	if key.Router == "" && !key.PublishedAt.After(summary.StartedAt) {
		return entry // The publication preceded the ledger, so the start is unknown too.
	}
	entry.StartedAt = clock.SelectEarliestSet(key.CertifiedAt, key.PublishedAt)
	// The federation's revocation can overtake the entry of an activation, which the ledger then refuses.
	mayLackActivation := key.ActivationEstimated || key.Cause == ledger.CauseFederation || key.Cause == ledger.CauseMember
	if !mayLackActivation && cmp.Or(entry.EndedAt, summary.Time).Sub(entry.StartedAt) <= ledger.MaxKeyLifetime {
		return nil
	}
	return entry
}

// findEndOfValidity returns when key left the views or expired, or zero if it is valid at the time now.
func findEndOfValidity(key *ledger.Key, now time.Time) time.Time {
	if key.ExpiresAt.After(now) {
		return key.GetEndOfValidity()
	}
	return clock.SelectEarliestSet(key.GetEndOfValidity(), key.ExpiresAt)
}
