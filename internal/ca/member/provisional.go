package member

import (
	"context"
	"math"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

// maxProvisionalRevocationCount bounds their share of the member record.
const maxProvisionalRevocationCount = 512

// listProvisionalRevocations returns, until the ledger starts, the revocations of the keys that `key revoke` has named.
// Neither the routers' state nor the event log has that request if its key was already revoked.
func listProvisionalRevocations(view follower.View) []ledger.Entry {
	if !view.IsProvisional {
		return nil
	}
	entries, _ := view.ListEntries(ledger.Query{Kinds: []ledger.Kind{ledger.KindKeyRevoked}}, math.MaxInt)
	isRequested := map[model.SKI]bool{}
	for _, entry := range entries {
		// The entries of a router's state machine name the router.
		isRequested[entry.SKI] = isRequested[entry.SKI] || entry.Cause == ledger.CauseEmergency && entry.Router == "" && !entry.Imported
	}
	entries = slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return !isRequested[entry.SKI] })
	return entries[max(0, len(entries)-maxProvisionalRevocationCount):]
}

// completeProvisionalRevocations records, until the ledger starts, when the repository has acknowledged each emergency revocation.
func (m *member) completeProvisionalRevocations() {
	if !m.view.IsProvisional {
		return
	}
	if acknowledgements := m.listUnrecordedAcknowledgements(); len(acknowledgements) > 0 {
		m.Ledger.ExtendProvisionalEmergencies(acknowledgements)
		m.readLedger()
	}
}

func (m *member) listUnrecordedAcknowledgements() map[model.SKI]time.Time {
	acknowledgements := map[model.SKI]time.Time{}
	for _, router := range m.routers {
		for _, key := range router.machine.Keys {
			recorded, _ := m.ledger.GetKey(m.ledger.Member, key.SKI)
			// A CA with a restored disk repeats a revocation that was acknowledged long ago.
			isRepeated := key.RevocationRequestedAt.Sub(recorded.Revocation.At) > ca.AcknowledgementTimeout
			if recorded.Cause == ledger.CauseEmergency && key.RevokedAt.After(recorded.Revocation.At) && !isRepeated {
				acknowledgements[key.SKI] = key.RevokedAt
			}
		}
	}
	return acknowledgements
}

// restoreProvisionalRevocations appends another process's result of listProvisionalRevocations.
func (m *member) restoreProvisionalRevocations(ctx context.Context, entries []ledger.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	for index := range entries {
		entry := &entries[index]
		entry.Kind, entry.OccurredAt = ledger.KindKeyRevoked, entry.GetEventTime()
	}
	_, err := m.Ledger.Append(ctx, entries...)
	return err
}
