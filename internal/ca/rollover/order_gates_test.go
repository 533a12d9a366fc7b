package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestOrderHasTheFixedWaitsOfAScheduledRolloverUntilItsDeadline(t *testing.T) {
	for duration, expected := range map[time.Duration]struct{ stage, drain time.Duration }{
		2 * testCycle: {testCycle * 12 / 10, testCycle * 8 / 10},
		3 * testCycle: {2 * testCycle, testCycle},
		6 * testCycle: {2 * testCycle, 2 * testCycle},
	} {
		h := addOrder(newHarness(t), duration)
		h.nonReportingCount = 1
		h.followLedger()
		h.checkPhaseDuration(orderedID, api.PhaseStage, expected.stage)
		h.now = h.now.Add(-time.Second / 2) // checkPhaseDuration has passed the switch by a second.
		h.runFor(expected.drain-2*time.Second, testCycle/10)
		h.checkPublished(h.oldSKI, true)
		h.runFor(3*time.Second, time.Second)
		h.checkPublished(h.oldSKI, false)
		require.Equal(t, api.DrainUnconfirmed, h.GetRollover(orderedID, h.now).DrainResult)
	}
}

func TestOrderWaitsForACutOffRouterUntilJustBeforeTheSigningStop(t *testing.T) {
	h := addOrder(newHarness(t), 6*testCycle)
	h.blockedPhase, h.blockedEvidence = api.PhaseStage, createCutOffEvidence()
	h.followLedger()
	h.checkPhaseDuration(orderedID, api.PhaseStage, h.getLatestSwitchTime().Sub(h.now))
	require.True(t, h.GetRollover(orderedID, h.now).Overridden)
}

func TestOrderedDrainEndsWithoutFullEvidenceOnlyAtALongDeadline(t *testing.T) {
	for name, block := range map[string]func(*orderHarness){
		"dependent routes": func(h *orderHarness) { h.heldSKI = h.oldSKI },
		"no answer": func(h *orderHarness) {
			h.blockedPhase, h.blockedEvidence = api.PhaseDrain, createBlockingRouterEvidence()
		},
		"skipped router": func(h *orderHarness) {
			h.blockedPhase, h.blockedEvidence = api.PhaseDrain, createCutOffEvidence()
		},
		"unreachable signer that cannot report": func(h *orderHarness) {
			h.Policy.HasStandardView, h.unreachable, h.nonReportingCount = true, true, 1
			h.router.SigningSKI = model.SKI{} // No reporting router has its routes.
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := addOrder(newHarness(t), 2*day)
			block(h)
			h.followLedger()
			h.runFor(2*day-time.Minute, testCycle/2)
			h.checkPublished(h.oldSKI, true)
			h.runFor(time.Minute, time.Minute)
			h.checkPublished(h.oldSKI, false)
		})
	}
}

func TestOrderedDrainSkipsAnExemptRouter(t *testing.T) {
	h := newOrderHarness(t)
	h.blockedPhase, h.blockedEvidence = api.PhaseDrain, createCutOffEvidence()
	h.blockedEvidence.BlockingRouters[0].Cause = api.CauseExempt
	h.followLedger()
	h.checkPublished(h.oldSKI, false)
}

func TestOrderedDrainSkipsUnnamedRoutersOnlyIfAllAreExempt(t *testing.T) {
	const skippedCount = 17
	for exemptCount, isPublished := range map[int]bool{skippedCount: false, skippedCount - 1: true, 0: true} { // Release 0.4 sends 0.
		h := newOrderHarness(t)
		evidence := createOpenEvidence()
		evidence.Skipped = []api.BlockingRouter{{Cause: api.CauseExempt}}
		evidence.SkippedCount, evidence.SkippedExemptCount = skippedCount, exemptCount
		h.blockedPhase, h.blockedEvidence = api.PhaseDrain, &evidence
		h.followLedger()
		h.checkPublished(h.oldSKI, isPublished)
	}
}

func TestOrderKeepsTheOfferedKeyOfARouterThatStopsAnswering(t *testing.T) {
	h := newOrderHarness(t)
	h.blockedPhase = api.PhaseSwitch
	h.followLedger()
	newSKI := h.router.DeliveredSKI
	h.unreachable, h.router.SigningSKI = true, newSKI
	h.runFor(2*maxContactTimeout, time.Second)
	h.checkPublished(h.oldSKI, false)
	require.Nil(t, h.FindKey(newSKI).PrivateKey)
	h.runUntil(h.deadline.Add(testCycle))
	h.unblockAll()
	h.checkIdle()
	require.Equal(t, newSKI, h.router.SigningSKI)
}

func TestOrderKeepsAnActiveKeyThatIsNewerThanIt(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Minute, time.Minute)
	ordered := addOrder(h, 3*testCycle)
	h.runFor(time.Minute, time.Minute)
	h.heldSKI = ordered.oldSKI
	h.startRequest(api.RolloverRequest{AllKeys: true}) // The CA has not read the order yet.
	status := h.GetStatus(h.now)
	ordered.recordEntries()
	ordered.followLedger()
	ordered.runUntil(ordered.deadline.Add(time.Second))
	h.checkPublished(ordered.oldSKI, false)
	h.checkPublished(status.ActiveSKI, true)
	h.checkPublished(status.StandbySKI, true)
}

func TestOrderDrainsTheNextKeyOfAnExternalRouter(t *testing.T) {
	for _, isSwitchRequested := range []bool{false, true} {
		base := newExternalHarness(t)
		nextSKI := base.enrolKey()
		if isSwitchRequested {
			base.checkPhase(base.startRequest(api.RolloverRequest{}), api.PhaseSwitch)
		}
		h := addOrder(base, 3*testCycle)
		h.router.SigningSKI = nextSKI
		h.followLedger()
		h.runFor(testCycle, testCycle/10)
		h.checkPublished(nextSKI, true)
		if isSwitchRequested {
			h.confirmKey(nextSKI)
			require.Equal(t, nextSKI, h.GetStatus(h.now).ActiveSKI)
		}
		h.confirmKey(h.enrolKey())
		h.checkPhase(orderedID, api.PhaseDone)
		h.checkPublished(nextSKI, false)
		h.checkPublished(h.oldSKI, false)
	}
}

func TestOrderedDrainWaitsFromTheSwitchOfARouterThatHasMissedIt(t *testing.T) {
	h := addOrder(newHarness(t), 10*testCycle)
	h.Policy.HasStandardView, h.unreachable, h.nonReportingCount = true, true, 1
	h.router.SigningSKI = model.SKI{} // No reporting router has its routes.
	h.followLedger()
	h.runFor(3*testCycle, testCycle/10)
	h.unblockAll()
	h.runFor(2*testCycle-time.Second, testCycle/10)
	h.checkPublished(h.oldSKI, true)
	h.runFor(2*time.Second, time.Second)
	h.checkPublished(h.oldSKI, false)
}

func TestLaterOrderKeepsTheStagedKeyOfAnEarlierOne(t *testing.T) {
	h := newOrderHarness(t)
	h.nonReportingCount = 1
	h.followLedger()
	stagedSKI := h.GetStatus(h.now).StandbySKI
	h.runFor(testCycle*19/10, testCycle/10)
	h.recorded = h.recorded.ApplyEntries(
		ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "later", Time: h.now, ExpiresAt: h.now.Add(9 * testCycle), Actor: "federation"})
	h.followLedger()
	h.runUntil(h.deadline)
	require.Equal(t, stagedSKI, h.router.SigningSKI)
	h.runFor(6*testCycle, testCycle/10)
	h.checkPhase("later-r1", api.PhaseDone)
	h.checkPublished(stagedSKI, false)
	require.Zero(t, h.countEvents(api.EventGateOverridden))
}

func TestLaterOrderKeepsTheStagedKeyOfARouterThatHasMissedTheSwitch(t *testing.T) {
	for _, returnsFirst := range []bool{true, false} {
		h := newOrderHarness(t)
		h.nonReportingCount, h.unreachable, h.heldSKI = 1, true, h.oldSKI
		h.followLedger()
		stagedSKI := h.GetStatus(h.now).StandbySKI
		h.runFor(testCycle/10, testCycle/10)
		h.checkPhase(orderedID, api.PhaseDrain)
		h.unreachable = !returnsFirst
		h.runFor(testCycle*18/10, testCycle/10)
		h.recorded = h.recorded.ApplyEntries(
			ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "later", Time: h.now, ExpiresAt: h.now.Add(9 * testCycle), Actor: "federation"})
		h.followLedger()
		h.unreachable, h.heldSKI = false, model.SKI{}
		h.runUntil(h.deadline)
		require.Equal(t, stagedSKI, h.router.SigningSKI)
		h.runFor(6*testCycle, testCycle/10)
		h.checkPhase("later-r1", api.PhaseDone)
		h.checkPublished(stagedSKI, false)
	}
}

func TestPreemptedOrdersBeyondTheHistoryLimitAreNotRepeated(t *testing.T) {
	h := newOrderHarness(t)
	h.Policy.HistoryLimit = 2
	h.blockedPhase, h.blockedEvidence = api.PhaseStage, createBlockingRouterEvidence()
	h.followLedger()
	for _, id := range []string{"a", "b", "c", "d"} {
		h.runAndOrder(time.Second, id)
	}
	startCount := h.countEvents(api.EventRolloverStarted)
	h.followLedger()
	require.Equal(t, startCount, h.countEvents(api.EventRolloverStarted))
	h.checkPhase("d-r1", api.PhaseStage)
	h.unblockAll()
	h.followLedger()
	require.Empty(t, NewLedger(h.recorded, testASN).ListOpenEmergencies())
	require.Len(t, h.Rollovers, h.Policy.HistoryLimit)
}

func TestPreemptedOrderEndsWithTheEmergencyThatRevokesItsKey(t *testing.T) {
	h := newOrderHarness(t)
	h.blockedPhase, h.blockedEvidence = api.PhaseStage, createBlockingRouterEvidence()
	h.followLedger()
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(testCycle/5, testCycle/10)
	h.checkPhase(id, api.PhaseDone)
	h.runAndOrder(0, "later")
	h.checkPhase("later-r1", api.PhaseStage)
	recorded, _ := h.recorded.GetEmergency(testASN, orderedID)
	require.WithinDuration(t, h.GetRollover(id, h.now).FinishedAt, recorded.Finish.At, time.Millisecond)
}
