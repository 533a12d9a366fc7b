package rollover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const orderedID = "order-r1"

// orderHarness is a harness with a ledger.
type orderHarness struct {
	*harness
	recorded *ledger.State
	oldSKI   model.SKI
	deadline time.Time
}

// newOrderHarness returns a harness whose ledger has an order that the machine has not seen.
func newOrderHarness(t *testing.T) *orderHarness {
	return addOrder(newHarness(t), testPolicy.Cycle.DefaultOrderDuration())
}

func addOrder(base *harness, duration time.Duration) *orderHarness {
	h := &orderHarness{harness: base, recorded: &ledger.State{}}
	h.recordEntries()
	h.oldSKI, h.deadline = h.DeliveredSKI, h.now.Add(duration)
	h.recorded = h.recorded.ApplyEntries(
		ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "order", Time: h.now, ExpiresAt: h.deadline, Actor: "federation"})
	return h
}

func (h *orderHarness) recordEntries() {
	entries := h.ListEntries(NewLedger(h.recorded, testASN))
	h.recorded, _ = h.recorded.AppendEntries(ledger.Writer{Member: testASN, IsCA: true}, h.now, entries...)
}

func (h *orderHarness) followLedger() {
	for range 3 {
		h.ApplyLedger(NewLedger(h.recorded, testASN), h.now)
		h.runSteps()
		h.recordEntries()
	}
}

func (h *orderHarness) runUntil(end time.Time) {
	h.runFor(end.Sub(h.now), h.Policy.Cycle.PollInterval())
}

func (h *orderHarness) getLatestSwitchTime() time.Time { return h.deadline.Add(-testCycle * 8 / 10) }

func TestOrderReplacesBothKeysOnce(t *testing.T) {
	h := newOrderHarness(t)
	oldStandby, oldDisk := h.GetStatus(h.now).StandbySKI, h.copyDisk()
	h.followLedger()
	h.checkPhase(orderedID, api.PhaseDone)
	h.checkIdle()
	h.checkPublished(h.oldSKI, false)
	h.checkPublished(oldStandby, false)
	assert.NotContains(t, h.router.History, oldStandby)
	for _, disk := range [][]byte{h.copyDisk(), oldDisk, []byte("{}")} {
		h.restartFrom(disk)
		h.followLedger()
		assert.Len(t, h.router.History, 2)
	}
}

func TestOrderRevokesAKeyInUseOnlyAtItsDeadline(t *testing.T) {
	for name, block := range map[string]func(*orderHarness){
		"drain":       func(h *orderHarness) { h.blockedPhase = api.PhaseDrain },
		"switch":      func(h *orderHarness) { h.blockedPhase = api.PhaseSwitch },
		"unreachable": func(h *orderHarness) { h.unreachable = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newOrderHarness(t)
			block(h)
			h.followLedger()
			h.runUntil(h.deadline.Add(-time.Second))
			h.checkPublished(h.oldSKI, true)
			assert.False(t, slices.ContainsFunc(h.ListGates(h.now), func(gate api.GateQuery) bool { return gate.Emergency || gate.Probe.Emergency }))
			h.runUntil(h.deadline.Add(time.Second))
			h.checkPublished(h.oldSKI, false)
		})
	}
}

func TestOrderEndsASwitchAtItsDeadlineDuringACallToTheRouter(t *testing.T) {
	h := newOrderHarness(t)
	h.blockedPhase = api.PhaseSwitch
	h.followLedger()
	h.unreachable = true
	h.runUntil(h.deadline.Add(-time.Second))
	h.checkPhase(orderedID, api.PhaseDrain)
	h.checkPublished(h.oldSKI, true)
	h.now = h.deadline
	h.Advance(h.now)
	h.checkPhase(orderedID, api.PhaseRevoke)
}

func TestOrderRevokesTheKeyOfAStoppedRouterOnceItHasDrained(t *testing.T) {
	h := newOrderHarness(t)
	h.unreachable, h.router.SigningSKI = true, model.SKI{}
	h.followLedger()
	h.runFor(2*maxContactTimeout, time.Second)
	h.checkPublished(h.oldSKI, false)
}

func TestRouterThatAnswersDuringAnOrderedDrainGetsAKeyBeforeTheRevocation(t *testing.T) {
	h := newOrderHarness(t)
	h.unreachable = true
	h.followLedger()
	h.runFor(2*maxContactTimeout, time.Second)
	h.checkPhase(orderedID, api.PhaseDrain)
	h.unreachable, h.blockedPhase = false, api.PhaseStage // A router of the island lacks the key, which must not hold it until the deadline.
	h.runUntil(h.getLatestSwitchTime().Add(-time.Second))
	require.Equal(t, h.oldSKI, h.router.SigningSKI)
	h.runUntil(h.getLatestSwitchTime().Add(time.Second))
	assert.Equal(t, api.DrainComplete, h.GetRollover(orderedID, h.now).DrainResult)
	h.checkPublished(h.oldSKI, false)
	h.checkPublished(h.router.SigningSKI, true)
}

func TestOrderDoesNotDelayAnExpeditedEmergency(t *testing.T) {
	for _, isOrderFirst := range []bool{false, true} {
		h := newOrderHarness(t)
		h.blockedPhase = api.PhaseSwitch
		if isOrderFirst {
			h.followLedger()
		}
		h.startRequest(api.RolloverRequest{Emergency: true})
		h.followLedger()
		h.runFor(time.Duration(h.Policy.Cycle), h.Policy.Cycle.PollInterval())
		h.checkPublished(h.oldSKI, false)
	}
}

func TestOrderKeepsASuspension(t *testing.T) {
	h := newOrderHarness(t)
	oldStandby := h.GetStatus(h.now).StandbySKI
	h.Replacements.IsSuspended = true
	h.followLedger()
	require.True(t, h.Replacements.IsSuspended)
	h.checkPublished(oldStandby, false)
	assert.Len(t, h.router.History, 1)
}

// A CA that is cut off from the repository can publish a key long after its issue. The ledger then has that key after the order.
func TestOrderReplacesAKeyThatWasIssuedBeforeItAndPublishedAfterIt(t *testing.T) {
	for name, test := range map[string]struct {
		orderDelay, clockOffset time.Duration
		isReplaced              bool
	}{
		"earlier key":                       {time.Minute, 0, true},
		"later key":                         {-time.Minute, 0, false},
		"later key of a CA that is behind":  {time.Minute, 2 * time.Minute, false},
		"earlier key of a CA that is ahead": {-time.Minute, -2 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := &orderHarness{harness: newHarness(t)}
			h.oldSKI = h.router.SigningSKI
			orderedAt := h.FindKey(h.oldSKI).ExpiresAt.Add(test.orderDelay - CertificateLifetime)
			h.recorded = new(ledger.State).ApplyEntries(ledger.Entry{
				Kind: ledger.KindReplacementOrdered, ID: "order", Time: orderedAt, ExpiresAt: orderedAt.Add(time.Hour), Actor: "federation",
			})
			h.recordEntries()
			view := NewLedger(h.recorded, testASN)
			view.ClockOffset = test.clockOffset
			h.ApplyLedger(view, h.now)
			h.runSteps()
			h.checkPublished(h.oldSKI, !test.isReplaced)
		})
	}
}

func TestOrderKeepsTheRoutesSignedDuringASlowPublication(t *testing.T) {
	h := newOrderHarness(t)
	h.blockedPhase = api.PhasePublish
	h.followLedger()
	h.runUntil(h.deadline.Add(-time.Second))
	h.checkPhase(orderedID, api.PhasePublish)
	require.Equal(t, h.oldSKI, h.router.SigningSKI)
	h.unblockAll()
	require.Equal(t, api.SwitchSigning, h.GetRollover(orderedID, h.now).SwitchResult)
}

// startTwoOrders returns an island of unknown extent, in which a second order has followed the first after delay.
func startTwoOrders(t *testing.T, delay, secondDuration time.Duration) *orderHarness {
	h := newOrderHarness(t)
	h.nonReportingCount = 1
	h.followLedger()
	h.runFor(delay, testCycle/10)
	h.recorded = h.recorded.ApplyEntries(
		ledger.Entry{Kind: ledger.KindReplacementOrdered, ID: "later", Time: h.now, ExpiresAt: h.now.Add(secondDuration), Actor: "federation"})
	h.followLedger()
	return h
}

func TestQueuedOrderDoesNotPreemptAnEmergency(t *testing.T) {
	h := startTwoOrders(t, testCycle/10, 9*testCycle)
	h.checkPhase("later-r1", api.PhaseQueued)
	h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(testCycle*6/10, testCycle/10)
	h.checkPublished(h.oldSKI, false)
	h.runFor(6*testCycle, testCycle/10)
	h.checkPhase("later-r1", api.PhaseDone)
}

func TestOrderThatCloselyFollowsAnotherStagesItsKeyForTwoCycles(t *testing.T) {
	h := startTwoOrders(t, testCycle/10, testPolicy.Cycle.DefaultOrderDuration())
	h.runFor(4*testCycle, testCycle/10)
	h.checkPhase("later-r1", api.PhaseDone)
	require.Len(t, h.router.History, 2)
	require.Zero(t, h.countEvents(api.EventGateOverridden))
}

// runAndOrder records an order with the default deadline after delay.
func (h *orderHarness) runAndOrder(delay time.Duration, id string) {
	h.runFor(delay, testCycle/10)
	h.recorded = h.recorded.ApplyEntries(ledger.Entry{
		Kind: ledger.KindReplacementOrdered, ID: id, Time: h.now, Actor: "federation",
		ExpiresAt: h.now.Add(testPolicy.Cycle.DefaultOrderDuration()),
	})
	h.followLedger()
}

func TestThirdOrderWaitsForTheSwitchThatTheFirstDeadlineForces(t *testing.T) {
	h := startTwoOrders(t, testCycle*8/10, testPolicy.Cycle.DefaultOrderDuration())
	h.runAndOrder(testCycle*9/10, "third")
	h.checkPhase("later-r1", api.PhaseStage)
	h.checkPhase("third-r1", api.PhaseQueued)
}

func TestOrderPreemptsOneWhoseStageGateIsHeld(t *testing.T) {
	h := addOrder(newHarness(t), 6*testCycle)
	h.blockedPhase, h.blockedEvidence = api.PhaseStage, createBlockingRouterEvidence()
	h.followLedger()
	h.runAndOrder(testCycle*31/10, "later")
	h.checkPhase(orderedID, api.PhasePreempted)
	h.checkPhase("later-r1", api.PhaseStage)
}
