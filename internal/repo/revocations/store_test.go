package revocations

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

func TestStartRemovesOnlyTheExpiredRecordsThatTheLedgerImplies(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	withdrawnAt, state, directory := now.AddDate(-1, 0, 0), new(ledger.State), t.TempDir()
	store := testutil.Must(OpenStore(directory, state, slog.Default()))
	var expected []model.KeyID
	for index, test := range []struct {
		isKept bool
		modify func(*revocation.Record, *ledger.Entry)
	}{
		{false, func(*revocation.Record, *ledger.Entry) {}},
		{true, func(r *revocation.Record, e *ledger.Entry) { r.ExpiresAt, e.ExpiresAt = now, now }},
		{true, func(r *revocation.Record, _ *ledger.Entry) { r.RevokedAt = withdrawnAt.Add(-time.Hour) }},
		{true, func(r *revocation.Record, _ *ledger.Entry) { r.Cause = revocation.CauseFederation }},
		{true, func(r *revocation.Record, _ *ledger.Entry) {
			r.Justification = &revocation.Justification{RequestedAt: withdrawnAt}
		}},
		{true, func(_ *revocation.Record, e *ledger.Entry) { e.Cause = ledger.CauseEmergency }},
		{true, func(_ *revocation.Record, e *ledger.Entry) { e.SKI[1] = 1 }}, // The ledger lacks the key.
	} {
		id := model.KeyID{ASN: 1, SKI: model.SKI{byte(index + 1)}}
		record := &revocation.Record{KeyID: id, Cause: revocation.CauseScheduled, RevokedAt: withdrawnAt, ExpiresAt: withdrawnAt}
		entry := ledger.Entry{Time: withdrawnAt, Member: 1, ASN: 1, SKI: id.SKI, ExpiresAt: withdrawnAt, Cause: ledger.CauseScheduled}
		test.modify(record, &entry)
		for _, entry.Kind = range []ledger.Kind{ledger.KindKeyPublished, ledger.KindKeyRevoked, ledger.KindKeyWithdrawn} {
			state = state.ApplyEntries(entry)
		}
		if store.addRecords([]*revocation.Record{record}); test.isKept {
			expected = append(expected, id)
		}
	}
	state = state.ApplyEntries(ledger.Entry{Time: now, Kind: ledger.KindFrozen, Member: 1})
	for _, committed := range []*ledger.State{state, {}} { // The second start reads the rewritten file.
		require.NoError(t, store.file.Flush())
		store = testutil.Must(OpenStore(directory, committed, slog.Default()))
		var actual []model.KeyID
		for _, record := range store.GetLog().Set {
			actual = append(actual, record.KeyID)
		}
		require.Equal(t, expected, actual)
	}
}
