package ledger

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// ExtendEmergency dates an emergency revocation at acknowledgedAt, if that is later, and keeps its start as SuspectedAt.
// For a key that the ledger has not seen published, the time of its revocation is also the end of its validity.
func (e *Entry) ExtendEmergency(acknowledgedAt time.Time) {
	requestedAt := cmp.Or(e.OccurredAt, e.Time)
	if e.Kind != KindKeyRevoked || e.Cause != CauseEmergency || !acknowledgedAt.After(requestedAt) {
		return
	}
	e.SuspectedAt, e.OccurredAt = clock.SelectEarliestSet(e.SuspectedAt, requestedAt), acknowledgedAt
	if !e.Time.IsZero() { // GetEventTime ignores a later OccurredAt.
		e.Time = clock.SelectLater(e.Time, acknowledgedAt)
	}
}
