package audit

import (
	"log/slog"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/repo/revocations"
)

// readRevocationRequests returns an event for each revocation that a member has requested from the replica with dataDirectory.
// Such a request takes effect without the key's CA, whose own event can therefore be later. An unreadable file gives none.
func readRevocationRequests(dataDirectory string) (events []api.KeyEvent) {
	store, err := revocations.OpenStore(dataDirectory, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil
	}
	for _, record := range store.GetLog().Set {
		if request := record.Justification; request != nil && !request.IsByFederation {
			effectiveAt := clock.SelectLater(record.RevokedAt, request.RequestedAt) // The key may have had a scheduled revocation.
			events = append(events, api.KeyEvent{
				Version: api.KeyEventVersion, Time: effectiveAt, Type: api.EventRevocationRequested, KeyID: record.KeyID,
				Actor: request.Actor, Emergency: true,
			})
		}
	}
	return events
}
