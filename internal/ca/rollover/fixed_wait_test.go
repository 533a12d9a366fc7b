package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestFixedWaitOfADrainCountsFromTheLastReportedRoute(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	h.nonReportingCount = 1
	h.runFor(4*testCycle, testCycle/10)
	h.unblockAll()
	h.checkPhaseDuration(id, api.PhaseDrain, 2*testCycle)
}

func TestFixedWaitOfAStageExcludesAnOutageOfTheRepository(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newHarness(t)
		h.nonReportingCount = 1
		id := h.startRequest(api.RolloverRequest{AllKeys: true})
		h.isCutOff = true
		h.runFor(3*testCycle, testCycle/10)
		h.isCutOff = false
		if isRestarted {
			h.restartFrom(h.copyDisk())
		}
		h.runSteps()
		h.checkPhaseDuration(id, api.PhaseStage, testCycle*7/4)
	}
}

func TestRestartDoesNotRepeatAFinishedFixedWait(t *testing.T) {
	h := newHarness(t)
	h.nonReportingCount = 1
	h.RevokeKey(h.findKeyInState(api.KeyStandby), Cause{}, h.now)
	h.runFor(3*testCycle, testCycle)
	h.restartFrom(h.copyDisk())
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseDrain)
}

func TestStageGateIsJudgedAgainAtTheSwitch(t *testing.T) {
	for name, test := range map[string]struct{ delay, resume func(*harness) }{
		"failed router": {func(h *harness) { h.unreachable = true }, func(h *harness) { h.unreachable = false }},
		"delayed record": {
			func(h *harness) { h.Rollovers[len(h.Rollovers)-1].Durable, h.isCutOff = false, true },
			func(h *harness) { h.now, h.isCutOff = h.now.Add(time.Minute), false },
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			id := h.holdInPhase(api.PhaseStage)
			test.delay(h)
			h.runSteps()
			h.blockedPhase = ""
			h.answerGates()
			h.runSteps()
			h.blockedPhase = api.PhaseStage
			test.resume(h)
			h.runSteps()
			h.checkPhase(id, api.PhaseStage)
			h.unblockAll()
			h.checkPhase(id, api.PhaseDone)
		})
	}
}

func TestRefreshedRoutesOfAStalledPeerDoNotRestartTheFixedWaitOfARemovedRouter(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.nonReportingCount, h.Policy.Decommissioned = 1, true
	h.unreachable, h.router.SigningSKI = true, model.SKI{} // The reporting routers have no route under the key.
	h.runSteps()
	for range 2 {
		h.checkPublished(ski, true)
		h.runFor(testCycle*8/10, testCycle/10)
		h.heldSKI = ski
		h.runSteps()
		h.heldSKI, h.blockedPhase, h.blockedEvidence = model.SKI{}, api.PhaseDrain, new(createOpenEvidence())
		h.blockedEvidence.Quiescent = false // The changed answer needs another probe round.
		h.runSteps()
		h.blockedPhase, h.blockedEvidence = "", nil
	}
	h.runFor(testCycle/2, testCycle/10)
	h.checkPublished(ski, false)
}

func TestRevocationAfterRoutesHaveReturnedInterruptsADrainWithTheFallback(t *testing.T) {
	h := newHarness(t)
	key := h.FindKey(h.router.SigningSKI)
	h.nonReportingCount, h.Policy.Decommissioned = 1, true
	h.unreachable, h.router.SigningSKI = true, model.SKI{}
	h.runSteps()
	h.heldSKI = key.SKI
	h.runSteps()
	r := h.findDrainingRollover(key)
	for _, retiring := range h.listRetiringKeys(r) {
		h.RevokeKey(retiring, Cause{Emergency: retiring == key}, h.now)
	}
	require.Equal(t, api.DrainInterrupted, h.combineDrainResult(r, nil, api.DrainComplete))
}
