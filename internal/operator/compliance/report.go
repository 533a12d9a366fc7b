// Package compliance owns the key report: it compares the CAs' histories with the key policy.
// Only complete data can be compliant.
package compliance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	// maxKeyLifetime applies even if a CA's key_lifetime is longer.
	maxKeyLifetime = 30 * 24 * time.Hour
	// maxEmergencyDuration runs from the request until the routers have dropped the key.
	maxEmergencyDuration = time.Hour
)

// Verdicts.
const (
	Compliant = "compliant"
	Exceeded  = "exceeded"
	Unknown   = "unknown"
)

// Report covers the keys in use, and the emergencies in progress, at any time between From and To.
type Report struct {
	Compliant   bool       `json:"compliant"`
	From        time.Time  `json:"from,omitzero"`
	To          time.Time  `json:"to"`
	ASNs        []uint32   `json:"asns"`
	Keys        []Entry    `json:"keys"`
	Emergencies []Entry    `json:"emergencies"`
	Missing     []Omission `json:"missing"`
}

// Entry is a key's time in use, or the duration of an emergency that replaced the key.
type Entry struct {
	model.KeyID
	Router    string    `json:"router"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// EndedAt is zero if no end is recorded. Seconds counts no further than the end of the report.
	EndedAt      time.Time `json:"ended_at,omitzero"`
	Seconds      float64   `json:"seconds"`
	LimitSeconds float64   `json:"limit_seconds"`
	Verdict      string    `json:"verdict"`
	Note         string    `json:"note,omitempty"`
	// isUpperBound means that the true duration may be shorter than Seconds.
	isUpperBound bool
}

// Omission is data that the report lacks. ASN is 0 if the network is not known.
type Omission struct {
	ASN uint32 `json:"asn,omitempty"`
	api.HistoryGap
}

// BuildReport evaluates histories. fetchErr is the failure of the CAs that provided none.
func BuildReport(histories []api.KeyHistory, fetchErr error, from, to time.Time) *Report {
	r := &Report{From: from, To: to, ASNs: []uint32{}, Keys: []Entry{}, Emergencies: []Entry{}, Missing: []Omission{}}
	for _, history := range histories {
		r.ASNs = append(r.ASNs, history.ASN)
		limit := min(time.Duration(history.KeyLifetimeSeconds*float64(time.Second)), maxKeyLifetime)
		for _, key := range history.Keys {
			r.Keys = r.appendEntry(r.Keys, describeKey(key), limit)
		}
		for index, rollover := range history.Rollovers {
			if rollover.Emergency {
				r.Emergencies = r.appendEntry(r.Emergencies, describeEmergency(history.ASN, history.Rollovers[index:]), maxEmergencyDuration)
			}
		}
		for _, gap := range history.Gaps {
			if r.overlapsPeriod(gap.From, gap.To) {
				r.Missing = append(r.Missing, Omission{history.ASN, gap})
			}
		}
	}
	if fetchErr == nil && len(r.Keys) == 0 {
		fetchErr = errors.New("no CA has a record of a key in use in this period")
	}
	if fetchErr != nil {
		for reason := range strings.SplitSeq(fetchErr.Error(), "\n") {
			r.Missing = append(r.Missing, Omission{HistoryGap: api.HistoryGap{From: from, To: to, Reason: reason}})
		}
	}
	r.Compliant = len(r.Missing) == 0 && r.CountEntries(Compliant) == len(r.Keys)+len(r.Emergencies)
	return r
}

// CountEntries counts the keys and emergencies with verdict.
func (r *Report) CountEntries(verdict string) (count int) {
	for _, entry := range slices.Concat(r.Keys, r.Emergencies) {
		if entry.Verdict == verdict {
			count++
		}
	}
	return count
}

// overlapsPeriod treats a zero start or end as unbounded.
func (r *Report) overlapsPeriod(start, end time.Time) bool {
	return !start.After(r.To) && (end.IsZero() || !end.Before(r.From))
}

// appendEntry completes entry, unless it is nil or outside the period.
func (r *Report) appendEntry(entries []Entry, entry *Entry, limit time.Duration) []Entry {
	if entry == nil || !r.overlapsPeriod(entry.StartedAt, entry.EndedAt) {
		return entries
	}
	entry.LimitSeconds = limit.Seconds()
	if entry.StartedAt.IsZero() {
		entry.Verdict, entry.Note = Unknown, "the start is not recorded"
		return append(entries, *entry)
	}
	entry.Seconds = clock.SelectEarlier(cmp.Or(entry.EndedAt, r.To), r.To).Sub(entry.StartedAt).Seconds()
	switch {
	case entry.Seconds > entry.LimitSeconds && !entry.isUpperBound:
		entry.Verdict = Exceeded
	case entry.Seconds > entry.LimitSeconds:
		entry.Verdict = Unknown
	case entry.Verdict == "":
		entry.Verdict = Compliant
	}
	return append(entries, *entry)
}

// describeKey returns nil for a key that has never been in use.
func describeKey(key api.Key) *Entry {
	if key.ActivatedAt.IsZero() && key.RetiredAt.IsZero() && !key.ActivationEstimated &&
		slices.Contains([]string{api.KeyPublishing, api.KeyStandby, api.KeyRevoking, api.KeyRevoked}, key.State) {
		return nil
	}
	entry := &Entry{KeyID: key.KeyID, Router: key.Router, StartedAt: key.ActivatedAt, EndedAt: cmp.Or(key.RetiredAt, key.RevokedAt)}
	if key.ActivationEstimated {
		entry.isUpperBound, entry.Note = true, "the activation time was lost: the start is the earliest possible one"
	}
	if entry.EndedAt.IsZero() && (key.State == api.KeyUnknown || key.State == api.KeyRevoked) {
		entry.isUpperBound, entry.Verdict, entry.Note = true, Unknown, "the end is not recorded"
	}
	return entry
}

// describeEmergency describes rollovers[0]. A pre-empted emergency ends with the next finished one of its router.
func describeEmergency(asn uint32, rollovers []api.Rollover) *Entry {
	first := rollovers[0]
	entry := &Entry{KeyID: model.KeyID{ASN: asn, SKI: first.OldSKI}, Router: first.Router, StartedAt: cmp.Or(first.RequestedAt, first.StartedAt)}
	index := slices.IndexFunc(rollovers, func(rollover api.Rollover) bool {
		return rollover.Router == first.Router && rollover.Emergency && rollover.Phase == api.PhaseDone
	})
	if index < 0 {
		entry.Verdict, entry.Note = Unknown, "the emergency has not finished"
		return entry
	}
	last := rollovers[index]
	entry.EndedAt = cmp.Or(last.FinishedAt, last.StartedAt.Add(time.Duration(last.TotalSeconds*float64(time.Second))))
	if last.HoldoutCount > 0 {
		entry.Note = fmt.Sprintf("%d routers had not confirmed the revocation, and flag their view as stale until they have it", last.HoldoutCount)
	}
	return entry
}
