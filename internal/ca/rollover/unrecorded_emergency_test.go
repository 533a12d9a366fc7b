package rollover

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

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

// The predecessor's request and revocation reached the ledger, but its record did not.
func TestSuccessorFinishesAnEmergencyThatOnlyTheLedgerHas(t *testing.T) {
	h := &orderHarness{harness: newHarness(t), recorded: &ledger.State{}}
	h.recordEntries()
	compromisedSKI, disk := h.router.SigningSKI, h.copyDisk()
	h.isCutOff = true
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(h.Policy.Cycle.FreshnessLimit(), time.Hour)
	h.checkPhase(id, api.PhaseRevoke)
	h.recordEntries()

	h.events = nil
	var state State
	require.NoError(t, json.Unmarshal(disk, &state))
	h.Machine = NewMachine("r1", state, h.Policy, h.generateID)
	h.Recover(h.repository, h.now)
	h.isCutOff, h.blockedPhase = false, api.PhasePurge
	h.followLedger()
	h.checkPublished(compromisedSKI, false)
	require.Len(t, NewLedger(h.recorded, testASN).ListOpenEmergencies(), 1, "routers may still accept the key")

	h.unblockAll()
	h.followLedger()
	require.Empty(t, NewLedger(h.recorded, testASN).ListOpenEmergencies())
	finished := slices.DeleteFunc(h.events, func(event api.KeyEvent) bool {
		return event.Type != api.EventRolloverFinished || event.Rollover.ID != id
	})
	require.Len(t, finished, 1)
	require.Equal(t, api.PhaseDone, finished[0].Rollover.Phase)
	require.Contains(t, finished[0].Rollover.RevokedSKIs, compromisedSKI)
	h.checkIdle()
}

func TestEmergencyInTheLedgerDoesNotWaitForAnEarlierOnesPurge(t *testing.T) {
	h := &orderHarness{harness: newHarness(t), recorded: &ledger.State{}}
	h.blockedPhase = api.PhasePurge
	h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhasePurge)
	h.recordEntries()
	compromisedSKI := h.router.SigningSKI
	h.recorded = h.recorded.ApplyEntries(
		ledger.Entry{Kind: ledger.KindEmergencyRequested, ID: "second", Member: testASN, Router: "r1", SKI: compromisedSKI, Time: h.now})
	h.followLedger()
	h.checkPublished(compromisedSKI, false)
}
