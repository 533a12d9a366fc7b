package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestExternalRouterIsStoppedAfterAnUnconfirmedSwitchToARevokedKey(t *testing.T) {
	h := newExternalHarness(t)
	h.Policy.HasStopCommand = true
	oldSKI, newSKI := h.router.SigningSKI, h.enrolKey()
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseSwitch)
	id := h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	require.Equal(t, []model.SKI{oldSKI, newSKI}, h.ListStoppedKeys())
	for _, ski := range h.ListStoppedKeys() {
		h.checkPhase(id, api.PhasePurge)
		require.Equal(t, ski, h.GetStatus(h.now).RevokedSigningSKI)
		h.ObserveStopCommand(ski, true)
		h.runSteps()
	}
	h.checkPhase(id, api.PhaseDone)
	h.restartFrom(h.copyDisk())
	require.Zero(t, h.GetStatus(h.now).RevokedSigningSKI)
	h.startRequest(api.RolloverRequest{})
	h.confirmKey(h.enrolKey())
	require.Empty(t, h.ListStoppedKeys())
}

func TestLedgerAdmitsTheSwitchThatAnExternalRouterConfirmsAfterTheRevocation(t *testing.T) {
	h := newExternalHarness(t)
	ski := h.enrolKey()
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseSwitch)
	h.now = h.now.Add(testCycle)
	h.startRequest(api.RolloverRequest{Emergency: true})
	state := h.appendEntries(&ledger.State{})
	h.confirmKey(ski)
	key, _ := h.appendEntries(state).GetKey(testASN, ski)
	require.NotZero(t, key.ActivatedAt)
	require.True(t, key.ActivationEstimated)
}

func TestRouterIsToldToStopAKeyThatWasRevokedDuringItsDelivery(t *testing.T) {
	h := newHarness(t)
	status := h.router
	h.holdInPhase(api.PhaseSwitch)
	h.router = status // The router's write of the key hangs.
	h.ObserveRouter(status, h.now)
	key := h.findSwitchingKey()
	h.RequestRevocation(key, Cause{Actor: "anna", Emergency: true}, h.now)
	require.Equal(t, []model.SKI{key.SKI}, h.ListStoppedKeys())
	h.now = h.now.Add(testCycle)
	h.unblockAll()
	h.runSteps()
	require.Empty(t, h.ListStoppedKeys())
}

func TestTakeoverKeepsAnActivationThatWasRecoveredAfterTheRevocation(t *testing.T) {
	h := newHarness(t)
	status := h.router
	h.holdInPhase(api.PhaseSwitch)
	h.router = status // The router's write of the key hangs.
	h.ObserveRouter(status, h.now)
	revokedKey := h.findSwitchingKey()
	h.RequestRevocation(revokedKey, Cause{Actor: "anna", Emergency: true}, h.now)
	h.runSteps()
	require.True(t, revokedKey.isRevocationAcknowledged())
	require.Zero(t, revokedKey.ActivatedAt)

	h.router.History = append(h.router.History, revokedKey.SKI)
	h.now = h.now.Add(testCycle)
	h.unblockAll()
	require.NotZero(t, revokedKey.ActivatedAt)
	activeSKI := h.router.SigningSKI

	h.now = h.now.Add(testCycle)
	h.restartFrom(emptyDisk)
	require.Zero(t, h.FindKey(activeSKI).RetiredAt)
	require.Equal(t, activeSKI, h.LastActivatedSKI)
	require.Equal(t, revokedKey.KeyTimeline, h.FindKey(revokedKey.SKI).KeyTimeline)
}
