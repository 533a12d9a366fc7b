package rollover

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestStandbyIsReplacedIfTheRouterHasRestartedWithItsCA(t *testing.T) {
	h := newHarness(t)
	restartRouter := func() { h.router.StartedAt = h.now.Add(-time.Nanosecond) }
	before := h.GetStatus(h.now)
	for range 2 {
		restartRouter()
		h.runSteps()
		h.restartFrom(h.copyDisk())
		require.Equal(t, before.StandbySKI, h.GetStatus(h.now).StandbySKI)
	}
	restartRouter()
	h.restartFrom(h.copyDisk())
	h.checkPublished(before.StandbySKI, false)
	h.checkIdle()
	require.Equal(t, before.ActiveSKI, h.router.SigningSKI)
}

// restartWithRouter is a power cut, or a restore from snapshots that keep the stamp of the undelivered keys.
func (h *harness) restartWithRouter() {
	undelivered := h.FindUndeliveredKey()
	var state State
	require.NoError(h.t, json.Unmarshal(h.copyDisk(), &state))
	h.router.StartedAt = h.now
	h.Machine = NewMachine("r1", state, h.Policy, h.generateID)
	h.ConfirmUndeliveredKeys([]model.SKI{undelivered})
	h.Recover(h.repository, h.now)
	h.runSteps()
}

func newHarnessAfterPowerCut(t *testing.T) (h *harness, before api.RolloverStatus) {
	h = newHarness(t)
	h.router.StartedAt = h.now.Add(-time.Second)
	h.runSteps()
	before = h.GetStatus(h.now)
	h.restartWithRouter()
	h.restartFrom(h.copyDisk()) // A later restart of the CA alone proves nothing either.
	require.Equal(t, before.StandbySKI, h.GetStatus(h.now).StandbySKI)
	return h, before
}

func TestScheduledRolloverUsesTheStandbyOfAPowerCut(t *testing.T) {
	h, before := newHarnessAfterPowerCut(t)
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseDone)
	require.Equal(t, before.StandbySKI, h.router.SigningSKI)
	require.Empty(t, h.findRollover(h.startRequest(api.RolloverRequest{Emergency: true})).SuccessorID)
	h.checkIdle()
}

func TestEmergencyUsesTheStandbyOfAPowerCutOnlyUntilItCanPublish(t *testing.T) {
	h, before := newHarnessAfterPowerCut(t)
	h.isCutOff = true
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(testCycle, time.Minute)
	require.Equal(t, before.StandbySKI, h.router.SigningSKI)
	require.Equal(t, api.KeyRevoked, string(h.FindKey(before.ActiveSKI).State))
	h.isCutOff = false
	h.runSteps()
	first := h.findRollover(id)
	h.checkPhase(first.SuccessorID, api.PhaseDone)
	require.Equal(t, first.RequestedAt, h.findRollover(first.SuccessorID).SuspectedAt, "the key report counts from there")
	h.checkPublished(before.StandbySKI, false)
	h.checkIdle()
}

func TestEmergencyWithoutTheRouterRevokesTheStandbyOfAPowerCut(t *testing.T) {
	h, before := newHarnessAfterPowerCut(t)
	h.unreachable = true
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(testCycle, time.Second)
	h.checkPhase(id, api.PhaseDone)
	h.checkPublished(before.StandbySKI, false)
}
