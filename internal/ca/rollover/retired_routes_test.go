package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// leaveRetiredRoutes runs a scheduled rollover that skips an exempt router, and returns its old key.
func (h *harness) leaveRetiredRoutes() model.SKI {
	evidence := createOpenEvidence()
	evidence.SkippedCount = 1
	h.blockedPhase, h.blockedEvidence = api.PhaseDrain, &evidence
	result := h.GetRollover(h.startRequest(api.RolloverRequest{}), h.now)
	require.Equal(h.t, api.DrainUnconfirmed, result.DrainResult)
	h.blockedPhase, h.blockedEvidence = "", nil
	return result.OldSKI
}

func TestEmergencyRevokesNoKeyUntilTheRetiredRoutesHaveDrained(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		h := newHarness(t)
		h.heldSKI = h.leaveRetiredRoutes()
		if restarts {
			h.restartFrom(h.copyDisk())
		}
		status := h.GetStatus(h.now)
		id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
		h.runFor(10*time.Second, time.Second)
		h.checkPhase(id, api.PhaseDrain)
		h.checkPublished(status.ActiveSKI, true)
		h.heldSKI = model.SKI{}
		h.runFor(time.Second, time.Second)
		require.Equal(t, api.DrainComplete, h.GetRollover(id, h.now).DrainResult)
		h.checkIdle()
	}
}

func TestRetiredRoutesHoldAnEmergencyOnlyUntilItsDeadline(t *testing.T) {
	h := newHarness(t)
	h.heldSKI = h.leaveRetiredRoutes()
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(testPolicy.Cycle.EmergencyDrainTimeout()+time.Second, time.Second)
	h.checkPhase(id, api.PhaseDone)
	require.NotEqual(t, api.DrainComplete, h.GetRollover(id, h.now).DrainResult)
}

func TestEmergencyDrainsARetiredKeyThatPrecedesTheHistory(t *testing.T) {
	h := newHarness(t)
	retiredSKI := h.leaveRetiredRoutes()
	for range testPolicy.HistoryLimit + 1 {
		h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseDone)
	}
	require.NotNil(t, h.UpdateRecord(api.LeaseID{Counter: h.lastID}, 1).FindKey(retiredSKI), "a successor needs the key")
	h.restartFrom(h.copyDisk())
	h.heldSKI = retiredSKI
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(10*time.Second, time.Second)
	h.checkPhase(id, api.PhaseDrain)
	h.runFor(testPolicy.Cycle.RetiredKeyTimeout(), time.Minute)
	require.Nil(t, h.FindKey(retiredSKI))
}
