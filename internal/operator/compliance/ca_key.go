package compliance

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
)

// listCAKeyCompromises returns a row for each replacement of a suspected CA key of member that the ledger has. Its rollover in
// suspectedKeys gets one if the ledger lacks it: it is unfinished, or a trust anchor on v0.4.0 has dropped the suspicion.
func listCAKeyCompromises(member ledger.Member, suspectedKeys []ledger.SuspectedCAKey) (entries []*Entry) {
	addEntry := func(request ledger.Decision, endedAt time.Time) *Entry {
		entry := newEmergencyEntry(member.ASN, request)
		entry.ASN, entry.Cause, entry.EndedAt, entry.Note = member.ASN, ledger.CauseEmergency, endedAt, "the member replaced its CA key"
		entries = append(entries, entry)
		return entry
	}
	for _, replacement := range member.CAKeyCompromises {
		addEntry(replacement, replacement.At)
	}
	for _, key := range suspectedKeys {
		isRecorded := func(replacement ledger.Decision) bool {
			return replacement.SuspectedAt.Sub(key.Request.SuspectedAt).Abs() < time.Second
		}
		if key.Member != member.ASN || slices.Contains(member.EndedCAKeys, key.SKI) && slices.ContainsFunc(member.CAKeyCompromises, isRecorded) {
			continue
		}
		entry := addEntry(key.Request, key.FinishedAt)
		if !key.FinishedAt.IsZero() {
			continue
		}
		if end := findEndOfEnrolment(member, findCertificationPosition(member, key.Request.At)); end.IsSet() {
			entry.EndedAt, entry.Note = clock.SelectLater(end.At, entry.StartedAt), "the federation ended the member's enrolment"
		} else {
			entry.Verdict, entry.Note = Unknown, "the rollover of the member's CA key has not finished"
		}
	}
	return entries
}

// findCertificationPosition returns the position of the last certification of member until at, or else of its first one.
func findCertificationPosition(member ledger.Member, at time.Time) (position uint64) {
	for index, certification := range append(slices.Clone(member.FormerCertifications), member.Certification) {
		if index == 0 || !certification.At.After(at) {
			position = certification.Position
		}
	}
	return position
}
