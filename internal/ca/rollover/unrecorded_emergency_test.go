package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPreemptedEmergenciesStayUntilTheLedgerHasThem(t *testing.T) {
	h := newHarness(t)
	h.isCutOff = true
	recorded := NewLedger(&ledger.State{}, testASN)
	requestCount := h.Policy.HistoryLimit + 5
	for range requestCount {
		testutil.Must(h.RequestRollover(api.RolloverRequest{Emergency: true, AllKeys: true}, "operator", h.now))
		h.ApplyLedger(recorded, h.now)
		h.runSteps()
	}
	state, _ := recorded.AppendEntries(ledger.Writer{Member: testASN, IsCA: true}, h.now, h.ListEntries(recorded)...)
	require.Len(t, state.ListEmergencies(func(ledger.Emergency) bool { return true }), requestCount)

	h.ApplyLedger(NewLedger(state, testASN), h.now)
	h.Advance(h.now)
	require.Equal(t, h.Policy.HistoryLimit, countMatches(h.Rollovers, (*Rollover).IsFinished))
}
