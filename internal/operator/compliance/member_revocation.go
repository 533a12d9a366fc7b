package compliance

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	noteUnrecordedRequest     = "the federation revoked the member at an unrecorded time of this period"
	noteUnrecordedPublication = "the trust anchor published the member's revocation at an unrecorded time of this period"
)

// listMemberRevocations returns one row for each revocation of member. One that preceded the ledger has up to two entries:
// the repository's at summary.StartedAt, and the trust anchor's import.
func listMemberRevocations(member ledger.Member, keysByEnrolmentEnd map[uint64][]*ledger.Key, summary *ledger.Summary) (entries []*Entry) {
	revocations := slices.DeleteFunc(slices.Clone(member.Revocations), func(revocation ledger.Decision) bool {
		return slices.Contains(member.RepeatedRevocationPositions, revocation.Position)
	})
	estimatedPositions := map[uint64]bool{}
	for _, imported := range member.ImportedRevocations {
		estimatedPositions[imported.Position] = imported.IsEstimated
		isListed := slices.ContainsFunc(revocations, func(revocation ledger.Decision) bool { return revocation.Position == imported.Position })
		if !isListed && (imported.IsEstimated || imported.At.Before(summary.StartedAt)) {
			revocations = append(revocations, imported.Decision)
		}
	}
	// One request for an enrolment that was never recorded has two entries, of which the first names no enrolment.
	revocations = slices.CompactFunc(revocations, func(x, y ledger.Decision) bool {
		return x.At.Equal(y.At) && x.SuspectedAt.Equal(y.SuspectedAt) && !estimatedPositions[x.Position] && !estimatedPositions[y.Position] &&
			len(keysByEnrolmentEnd[x.Position])+len(keysByEnrolmentEnd[y.Position]) == 0
	})
	isImported := slices.ContainsFunc(revocations, func(revocation ledger.Decision) bool { return revocation.At.Before(summary.StartedAt) })
	for _, revocation := range revocations {
		keys := keysByEnrolmentEnd[revocation.Position]
		entry := describeMemberRevocation(member.ASN, revocation, keys, summary.Time)
		entry.Imported = estimatedPositions[revocation.Position] || !revocation.At.After(summary.StartedAt)
		switch {
		case revocation.At.Equal(summary.StartedAt) && isImported:
			continue
		case revocation.At.Equal(summary.StartedAt):
			entry.Note = "the federation revoked the member at or before this time"
		case estimatedPositions[revocation.Position]:
			entry.StartedAt = rpki.EstimateIssueTime(revocation.At, summary.Time)
			entry.isUpperBound = true
			if len(keys) == 0 {
				endedAt := findNextEnrolmentTime(member, entry.StartedAt, findEndOfImportedEnrolments(member, summary))
				entry.EndedAt = clock.SelectLater(entry.StartedAt, endedAt)
				entry.Note = noteUnrecordedRequest
			}
		case revocation.Actor == ledger.WriterRepository:
			entry.isUpperBound, entry.Note = true, noteUnrecordedRequest
		case revocation.At.Before(summary.StartedAt) && len(keys) == 0:
			entry.EndedAt = findNextEnrolmentTime(member, revocation.At, summary.StartedAt)
			entry.isUpperBound, entry.Note = true, noteUnrecordedPublication
		}
		entries = append(entries, entry)
	}
	return entries
}

// findNextEnrolmentTime returns the time of the first certification of member after start, or limit if that is earlier.
func findNextEnrolmentTime(member ledger.Member, start, limit time.Time) time.Time {
	for _, certification := range append(slices.Clip(member.FormerCertifications), member.Certification) {
		if certification.At.After(start) {
			limit = clock.SelectEarlier(limit, certification.At)
		}
	}
	return limit
}

// findEndOfImportedEnrolments returns the time by which the enrolments of member before the importing one or the ledger had ended.
func findEndOfImportedEnrolments(member ledger.Member, summary *ledger.Summary) time.Time {
	return cmp.Or(clock.SelectEarliestSet(findImporterCertification(member).At, summary.StartedAt), summary.Time)
}

// findImporterCertification returns the certification of the enrolment whose CA imported the history of member, or else the latest one.
func findImporterCertification(member ledger.Member) ledger.Decision {
	for _, certification := range slices.Backward(append(slices.Clip(member.FormerCertifications), member.Certification)) {
		if certification.Position < member.HistoryImport.Position {
			return certification
		}
	}
	return member.Certification
}

// listEnrolmentGaps returns the period of the enrolments of member that were revoked before the ledger started.
// The import by the CA of a later enrolment does not show that it has their history.
func listEnrolmentGaps(member ledger.Member, summary *ledger.Summary) []ledger.Gap {
	isBeforeLedger := func(revocation ledger.Decision) bool { return !revocation.At.After(summary.StartedAt) }
	isRevokedBeforeLedger := slices.ContainsFunc(member.Revocations, isBeforeLedger) ||
		slices.ContainsFunc(member.ImportedRevocations, func(r ledger.ImportedRevocation) bool { return isBeforeLedger(r.Decision) })
	if !isRevokedBeforeLedger || !member.HistoryImport.IsSet() {
		return nil
	}
	return []ledger.Gap{{
		To:     findEndOfImportedEnrolments(member, summary),
		Reason: "the ledger may lack the history of an enrolment that was revoked before the ledger started",
	}}
}
