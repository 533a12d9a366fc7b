package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

// createBlockingRouterEvidence returns the evidence of nine reporting routers, one of which has not answered.
func createBlockingRouterEvidence() *api.GateEvidence {
	evidence := createOpenEvidence()
	evidence.Quiescent, evidence.AnsweredCount = false, 8
	evidence.BlockingRouterCount = 1
	evidence.BlockingRouters = []api.BlockingRouter{{Router: "r9"}}
	return &evidence
}

// checkPhaseDuration checks that a rollover announces the end of its phase after duration, and leaves it then.
func (h *harness) checkPhaseDuration(id, phase string, duration time.Duration) {
	h.t.Helper()
	require.WithinDuration(h.t, h.now.Add(duration), h.GetRollover(id, h.now).Deadline, time.Second)
	h.runFor(duration-time.Second, testCycle/20)
	h.checkPhase(id, phase)
	h.runFor(2*time.Second, time.Second)
	require.NotEqual(h.t, phase, h.GetRollover(id, h.now).Phase)
}

func TestBlockingRouterWithoutRoutesDelaysAScheduledGateBoundedly(t *testing.T) {
	for phase, duration := range map[string]time.Duration{api.PhaseDrain: 3 * testCycle, api.PhasePurge: 2 * testCycle} {
		h := newHarness(t)
		h.blockedEvidence = createBlockingRouterEvidence()
		id := h.holdInPhase(phase)
		h.checkPhaseDuration(id, phase, duration)
		h.checkPhase(id, api.PhaseDone)
		require.Zero(t, h.countEvents(api.EventGateOverridden))
		if result := h.GetRollover(id, h.now); phase == api.PhaseDrain {
			require.Equal(t, api.DrainTimeout, result.DrainResult)
			require.Equal(t, "r9", result.Skipped[0].Router)
		}
	}
}

func TestScheduledDrainWaitsWhileMostRoutersAreSilent(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = &api.GateEvidence{Quiescent: true, EnrolledCount: 9, ReportedCount: 4, AnsweredCount: 4, SkippedCount: 5}
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(200*testCycle, testCycle)
	held := h.FindHeldRollover(h.now)
	require.Equal(t, api.WaitMajoritySilent, held.WaitCause)
	require.Equal(t, 5, held.SkippedCount)
	require.Zero(t, held.Deadline)
	h.unblockAll()
	h.runFor(testCycle/10, testCycle)
	h.checkPhase(id, api.PhaseDone)
}

func TestLossOfReportsDoesNotOpenALongDrain(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(10*testCycle, testCycle/2)
	h.blockedEvidence = createBlockingRouterEvidence()
	h.runSteps()
	h.checkPhaseDuration(id, api.PhaseDrain, 2*testCycle)
}

func TestEmergencyDrainContinuesWithProgressForHalfACycle(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase = api.PhaseDrain
	h.blockedEvidence = createBlockingRouterEvidence()
	h.blockedEvidence.RouteCount = 10_000
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	for range 299 {
		h.blockedEvidence.RouteCount -= 10
		h.runFor(time.Second, time.Second)
	}
	h.checkPhase(id, api.PhaseDrain)
	progress := h.GetRollover(id, h.now).Drain
	require.Equal(t, 7010, progress.RouteCount)
	require.InDelta(t, 10, progress.RoutesPerSecond, 0.01)
	h.checkPhaseDuration(id, api.PhaseDrain, time.Second)
	require.Equal(t, api.DrainTimeout, h.GetRollover(id, h.now).DrainResult)
}

func TestEmergencyKeepsItsTotalLimitAndItsWholeDrainAfterAnyPublication(t *testing.T) {
	for publicationTime, expectedSwitchTime := range map[time.Duration]time.Duration{
		testCycle / 20: testCycle / 20, testCycle * 3 / 20: testCycle / 10, testCycle * 4 / 10: testCycle / 10, testCycle: testCycle / 10,
	} {
		h := newHarness(t)
		h.blockedPhase = api.PhaseDrain
		h.blockedEvidence = createBlockingRouterEvidence()
		h.blockedEvidence.HoldTime = testCycle
		h.isCutOff = true
		compromised, startedAt := h.FindKey(h.router.SigningSKI), h.now
		id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
		h.runFor(publicationTime, time.Second)
		h.isCutOff = false
		h.runSteps()
		h.runFor(testCycle, testCycle)
		switchedAt := h.GetRollover(id, h.now).SigningSwitchedAt
		require.WithinDuration(t, startedAt.Add(expectedSwitchTime), switchedAt, time.Millisecond)
		require.WithinDuration(t, switchedAt.Add(testCycle/2), compromised.RevocationRequestedAt, time.Millisecond)
		h.checkPublished(compromised.SKI, false)
	}
}

func TestEmergencyDoesNotWaitForNonReportingRouters(t *testing.T) {
	h := newHarness(t)
	h.nonReportingCount = 1
	id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
	h.checkPhaseDuration(id, api.PhaseStage, testCycle/10)
	h.checkPhase(id, api.PhaseDone)
}

func TestRepeatedEmergenciesDoNotPostponeTheRevocation(t *testing.T) {
	h := newHarness(t)
	compromised := h.router.SigningSKI
	h.blockedPhase = api.PhaseStage
	for range 3 {
		h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
		h.runFor(testCycle/25, testCycle)
	}
	h.checkPublished(compromised, false)
}

func TestRouterWithoutTheKeyInItsViewCompletesTheSwitch(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseSwitch)
	h.runFor(3*testCycle, testCycle)
	require.Equal(t, api.WaitRouter, h.FindHeldRollover(h.now).WaitCause)
	clear(h.router.SigningSKI[:])
	h.router.AwaitingView = true
	h.runSteps()
	h.checkPhase(id, api.PhaseDone)
	require.Equal(t, api.SwitchUnsigned, h.GetRollover(id, h.now).SwitchResult)
}

// createCutOffEvidence returns the evidence of an island in which one of nine routers runs, and has been silent for two cycles.
func createCutOffEvidence() *api.GateEvidence {
	evidence := createOpenEvidence()
	evidence.BlockingRouterCount, evidence.SilentCount, evidence.ReportedCount, evidence.ConfirmedCount = 1, 1, 8, 8
	evidence.BlockingRouters = []api.BlockingRouter{{ASN: 64501, Router: "border"}}
	return &evidence
}

func TestStageGateWaitsForASilentRouterUntilItsViewHasExpired(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = createCutOffEvidence()
	id := h.holdInPhase(api.PhaseStage)
	h.restartFrom(h.copyDisk())
	require.WithinDuration(t, h.now.Add(7*day), h.GetRollover(id, h.now).Deadline, time.Second)
	h.runFor(7*day-testCycle, day)
	require.Contains(t, h.FindHeldRollover(h.now).WaitReason, "border of AS64501")
	h.checkPhaseDuration(id, api.PhaseStage, testCycle)
	require.Zero(t, h.countEvents(api.EventGateOverridden))
}

func TestStageGateWaitsForEverySilentRouterOfAnEarlierLeader(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = &api.GateEvidence{EnrolledCount: 9, ReportedCount: 8, ConfirmedCount: 8, SkippedCount: 1}
	id := h.holdInPhase(api.PhaseStage)
	h.runFor(10*testCycle, testCycle)
	h.checkPhase(id, api.PhaseStage)
	h.blockedEvidence.ConfirmedCount = 9
	h.runSteps()
	h.checkPhase(id, api.PhaseDone)
}

func TestSilentRouterDelaysNeitherAnOldStandbyNorAnEmergency(t *testing.T) {
	h := newHarness(t)
	h.runFor(7*day, day)
	h.blockedPhase, h.blockedEvidence = api.PhaseStage, createCutOffEvidence()
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseDone)
	h.checkPhase(h.startRequest(api.RolloverRequest{}), api.PhaseStage)
	h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhaseDone)
	require.Zero(t, h.countEvents(api.EventGateOverridden))
}

func TestRouterWithoutAUsableKeyWaitsAtMostTwoCycles(t *testing.T) {
	h := newHarness(t)
	h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	h.blockedEvidence = createBlockingRouterEvidence()
	h.checkPhaseDuration(h.holdInPhase(api.PhaseStage), api.PhaseStage, 2*testCycle)
	require.Zero(t, h.countEvents(api.EventGateOverridden))
}

func TestEmergencyOnARouterWithoutAKeyIsQueriedAtOnceAndNamesItsWait(t *testing.T) {
	h := newHarness(t)
	h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	h.nonReportingCount = 1
	h.startRequest(api.RolloverRequest{})
	h.runFor(4*time.Second, time.Second)
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	require.Equal(t, api.WaitNonReporting, h.GetRollover(id, h.now).WaitCause)
	h.nonReportingCount = 0
	h.runSteps()
	h.checkPhase(id, api.PhaseDone)
}

func TestFixedWaitOfADrainEndsOnceTheIslandsExtentIsKnown(t *testing.T) {
	for _, becomesKnown := range []bool{false, true} {
		h := newHarness(t)
		h.nonReportingCount = 1
		h.runFor(2*testCycle, testCycle)
		id := h.startRequest(api.RolloverRequest{})
		h.runFor(testCycle, testCycle)
		require.Equal(t, api.WaitNonReporting, h.GetRollover(id, h.now).WaitCause)
		if becomesKnown {
			h.nonReportingCount = 0
			h.runSteps()
			require.Equal(t, api.DrainComplete, h.GetRollover(id, h.now).DrainResult)
		} else {
			h.checkPhaseDuration(id, api.PhaseDrain, testCycle)
			require.Equal(t, api.DrainUnconfirmed, h.GetRollover(id, h.now).DrainResult)
		}
	}
}

func TestDrainShowsItsOverrideOnlyOnceItHasStalled(t *testing.T) {
	h := newHarness(t)
	h.Policy.SilenceTimeout = 210 * time.Second
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(209*time.Second, 10*time.Second)
	require.Zero(t, h.GetRollover(id, h.now).Deadline)
	h.runFor(2*time.Second, time.Second)
	require.WithinDuration(t, testStart.Add(CertificateLifetime-day), h.GetRollover(id, h.now).Deadline, time.Minute)
}

func TestStageGateShowsItsOverrideOnlyOnceItHasStalled(t *testing.T) {
	h := newHarness(t)
	h.Policy.SilenceTimeout = 210 * time.Second
	h.blockedEvidence = createBlockingRouterEvidence()
	id := h.holdInPhase(api.PhaseStage)
	require.Zero(t, h.GetRollover(id, h.now).Deadline)
	h.runFor(209*time.Second, 10*time.Second)
	require.Zero(t, h.GetRollover(id, h.now).Deadline)
	h.runFor(2*time.Second, time.Second)
	require.WithinDuration(t, testStart.Add(CertificateLifetime-day), h.GetRollover(id, h.now).Deadline, time.Minute)
}

func TestDrainThatOnlySilentRoutersHoldShowsWhenTheyAreSkipped(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = createCutOffEvidence()
	h.blockedEvidence.SilentWait = testCycle
	id := h.holdInPhase(api.PhaseDrain)
	require.WithinDuration(t, h.now.Add(2*testCycle), h.GetRollover(id, h.now).Deadline, time.Second)
}

func TestScheduledDrainIsUnconfirmedWhileARouterCannotReport(t *testing.T) {
	h := newHarness(t)
	h.nonReportingCount = 1
	id := h.startRequest(api.RolloverRequest{})
	h.runFor(6*testCycle, testCycle)
	require.Equal(t, api.DrainUnconfirmed, h.GetRollover(id, h.now).DrainResult)
}

func TestEmergencyStallLastsTheHoldTimeFromTheLastSentOutput(t *testing.T) {
	for holdTime, expected := range map[time.Duration]time.Duration{
		3 * time.Second: testCycle / 10, 90 * time.Second: 90 * time.Second, 0: 150 * time.Second,
	} {
		h := newHarness(t)
		h.Policy.SilenceTimeout = 150 * time.Second
		h.blockedPhase = api.PhaseDrain
		h.blockedEvidence = createBlockingRouterEvidence()
		h.blockedEvidence.HoldTime = holdTime
		id := h.startRequest(api.RolloverRequest{Emergency: true})
		for range 100 {
			h.blockedEvidence.SentCount++
			h.runFor(time.Second, time.Second)
		}
		h.checkPhaseDuration(id, api.PhaseDrain, expected)
		require.Equal(t, api.DrainStalled, h.GetRollover(id, h.now).DrainResult)
	}
}

func TestStageGateWaitsForAReportingRouterUntilTheOldCertificateNearsItsExpiry(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = createBlockingRouterEvidence()
	id := h.holdInPhase(api.PhaseStage)
	h.runFor(200*testCycle, testCycle)
	h.restartFrom(h.copyDisk())
	h.runFor(CertificateLifetime-day-201*testCycle, day)
	require.Contains(t, h.FindHeldRollover(h.now).WaitReason, "r9")
	h.checkPhaseDuration(id, api.PhaseStage, testCycle)
	require.True(t, h.GetRollover(id, h.now).Overridden)
}

func TestAllowFallbackReleasesAHeldRolloverAndNoLaterOne(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = createCutOffEvidence()
	held := h.holdInPhase(api.PhaseStage)
	requested := h.startRequest(api.RolloverRequest{AllowFallback: true})
	h.runFor(testCycle, testCycle/10)
	h.checkPhase(held, api.PhaseDone)
	h.checkPhase(requested, api.PhaseDone)
	later := h.startRequest(api.RolloverRequest{})
	h.runFor(10*testCycle, testCycle)
	h.checkPhase(later, api.PhaseStage)
}

func TestRouterThatIsEnrolledAgainWithItsKeyWaitsForACutOffRouter(t *testing.T) {
	for _, evidence := range []*api.GateEvidence{createBlockingRouterEvidence(), createCutOffEvidence()} {
		h := newHarness(t)
		oldSKI := h.router.SigningSKI
		h.Policy.Decommissioned = true
		h.runSteps()
		h.blockedPhase, h.blockedEvidence = api.PhaseStage, evidence
		h.Policy.Decommissioned = false
		h.runFor(10*testCycle, testCycle/2)
		require.Equal(t, oldSKI, h.router.SigningSKI)
		h.unblockAll()
		h.runFor(testCycle, testCycle/10)
		h.checkIdle()
	}
}
