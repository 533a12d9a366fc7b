package repo

import (
	"context"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// mergeEntries appends those of a holder's ledger entries that still have an effect. listEntries sees each state that is tried.
// member is the holder's network, which may restore only what it could write, or 0.
func (r *replica) mergeEntries(ctx context.Context, member uint32, listEntries func(*state) []ledger.Entry) error {
	return r.commitMerged(ctx, func(current *state) (*command, error) {
		admitted := current.Ledger.AdmitRestoredEntries(member, r.clock.GetTime().Round(0).UTC(), listEntries(current))
		if len(admitted) == 0 {
			return nil, nil
		}
		return &command{ASN: member, Ledger: current.newLedgerCommand(admitted)}, nil
	})
}

// pushEntries needs no lease, so a standby can return what only its copy has.
func (s *writeServer) pushEntries(request *http.Request, input api.LedgerAppend) (struct{}, error) {
	if err := checkEntryCount(input); err != nil {
		return struct{}{}, err
	}
	writer := getLedgerWriter(request)
	current, err := s.replica.readLedger(request.Context())
	if err != nil || current.checkNotRevoked(writer.Member) != nil { // A revoked member's entries are dropped.
		return struct{}{}, err
	}
	if err := current.checkMayAppend(writer.Member); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.replica.mergeEntries(request.Context(), writer.Member, func(current *state) []ledger.Entry {
		issuers, _ := s.validator.getIssuers(current) // After an error a member holds only its own ASN.
		return current.selectPushedEntries(writer, issuers, input.Entries)
	})
}

func checkEntryCount(input api.LedgerAppend) error {
	if len(input.Entries) > api.MaxLedgerAppendCount {
		return httpapi.Errorf(http.StatusBadRequest, "%d entries exceed the limit of %d", len(input.Entries), api.MaxLedgerAppendCount)
	}
	return nil
}

// selectPushedEntries returns the entries that writer may restore. Its TLS identity alone can restrict a member at any time,
// but lift or record nothing after the last recovery, whose time is the epoch.
func (s *state) selectPushedEntries(writer ledger.Writer, issuers issuerIndex, pushed []ledger.Entry) (entries []ledger.Entry) {
	recoveredAt := time.UnixMilli(int64(s.Position.Epoch)).Add(ledger.MaxClockLead)
	for _, entry := range pushed {
		if entry.Kind == ledger.KindKeyRevokedByFederation && s.checkSignature(entry) != nil {
			// The recovery may have lost the key that signed it. The revocation's record restores its cause.
			entry.Kind, entry.Cause, entry.Proof = ledger.KindKeyRevoked, ledger.CauseEmergency, nil
		}
		isTimeless := entry.Kind.IsRestricting() || authority.IsOperatorKind(entry.Kind) || slices.Contains(ledger.FederationKinds, entry.Kind)
		isEarlier := entry.Kind == ledger.KindHistoryGap || !entry.OccurredAt.IsZero() && entry.OccurredAt.Before(recoveredAt)
		if isTLSRevocation(entry) || writer.Member != 0 && entry.Member != writer.Member || !isTimeless && !isEarlier {
			continue
		}
		entry.Writer, entry.Imported = writer.Identity, true
		entry.ASN = s.selectEntryASN(issuers, entry.Member, model.KeyID{ASN: entry.ASN, SKI: entry.SKI})
		entries = append(entries, entry)
	}
	return entries
}
