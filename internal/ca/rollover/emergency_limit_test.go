package rollover

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func (h *harness) recordEmergency(ski model.SKI) *Ledger {
	return NewLedger(new(ledger.State).ApplyEntries(ledger.Entry{
		Kind: ledger.KindEmergencyRequested, Member: testASN, Router: "r1", ID: "recorded", SKI: ski, Time: h.now, Actor: "operator",
	}), testASN)
}

func TestEarlierEmergencyDoesNotDelayOneForALaterKey(t *testing.T) {
	for _, phase := range []string{api.PhaseDrain, api.PhaseRevoke, api.PhasePurge} {
		for _, isRecorded := range []bool{false, true} {
			h := newHarness(t)
			h.blockedPhase = phase
			h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), phase)
			ski := h.router.SigningSKI
			if isRecorded {
				h.ApplyLedger(h.recordEmergency(ski), h.now)
			} else {
				h.router.SuspectedSKIs = []model.SKI{ski}
			}
			h.runFor(testCycle*6/10, time.Second)
			require.EqualValues(t, api.KeyRevoked, h.FindKey(ski).State, "phase %s, recorded %t", phase, isRecorded)
		}
	}
}

func TestEmergencyRevokesWithinItsLimitWithoutALease(t *testing.T) {
	for name, prepare := range map[string]func(h *harness, restart func()) *Ledger{
		"request after the start": func(h *harness, restart func()) *Ledger {
			restart()
			h.startRequest(api.RolloverRequest{Emergency: true})
			return NewLedger(&ledger.State{}, testASN)
		},
		"start during the drain": func(h *harness, restart func()) *Ledger {
			h.heldSKI = h.router.SigningSKI
			h.checkPhase(h.startRequest(api.RolloverRequest{Emergency: true}), api.PhaseDrain)
			restart()
			return NewLedger(&ledger.State{}, testASN)
		},
		"request only in the ledger": func(h *harness, restart func()) *Ledger {
			restart()
			return h.recordEmergency(h.router.SigningSKI)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			ski := h.router.SigningSKI
			l := prepare(h, func() {
				h.Machine, h.isCutOff = NewMachine("r1", h.State, h.Policy, h.generateID), true
				h.runSteps()
			})
			require.Empty(t, h.ListOverdueRevocations(l, h.now), "a CA that gets its lease in time switches the router first")
			h.runFor(testCycle*55/100, testCycle)
			requests := h.ListOverdueRevocations(l, h.now)
			require.Len(t, requests, 1)
			require.Equal(t, ski, requests[0].SKI)
		})
	}
}

func TestEmergencyRetriesARouterThatFailsAtTheEndOfItsStage(t *testing.T) {
	for outage, observeFailure := range map[time.Duration]func(*Machine, time.Time){
		3 * time.Second: (*Machine).ObserveFailure, 40 * time.Second: (*Machine).ObserveTimeout,
	} {
		h := newHarness(t)
		h.blockedPhase = api.PhaseStage
		id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
		h.runFor(testCycle/10-time.Second, time.Second)
		h.unreachable = true
		observeFailure(h.Machine, h.now)
		h.runFor(outage, time.Second)
		h.unblockAll()
		require.Equal(t, api.SwitchSigning, h.GetRollover(id, h.now).SwitchResult)
	}
}

func TestEmergencyDrainIsUnconfirmedWhileARouterCannotReport(t *testing.T) {
	h := newHarness(t)
	h.nonReportingCount = 1
	input := DryRunInput{Request: api.RolloverRequest{Emergency: true}, Survey: api.Survey{Evidence: createOpenEvidence()}}
	input.Survey.Evidence.NonReportingCount = 1
	risks := h.PredictRollover(input, h.now).Risks
	require.Len(t, risks, 1)
	require.Equal(t, api.RiskNoDrain, risks[0].Code)
	require.Equal(t, api.DrainUnconfirmed, h.GetRollover(h.startRequest(input.Request), h.now).DrainResult)
}

// With a short cycle, one call's timeout exceeds the emergency's wait for a slow router.
func TestEmergencyCountsAHangFromTheRoutersLastAnswer(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase = api.PhaseSwitch
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.now = h.now.Add(testCycle / 10)
	h.ObserveTimeout(h.now)
	h.Advance(h.now)
	require.Equal(t, api.SwitchUnreachable, h.GetRollover(id, h.now).SwitchResult)
}

func TestEmergencyDrainsTheKeyOfASignerThatHangsOrRestarts(t *testing.T) {
	for name, editEvidence := range map[string]func(*api.GateEvidence){
		"hangs":    func(evidence *api.GateEvidence) { evidence.HoldTime = 90 * time.Second },
		"restarts": func(evidence *api.GateEvidence) { evidence.AnsweredCount, evidence.IsRetaining = 9, true },
	} {
		for _, hasReturned := range []bool{true, false} {
			h := newHarness(t)
			oldSKI := h.router.SigningSKI
			h.unreachable, h.blockedPhase, h.blockedEvidence = true, api.PhaseDrain, createBlockingRouterEvidence()
			h.blockedEvidence.DependentCount = 1
			editEvidence(h.blockedEvidence)
			id := h.startRequest(api.RolloverRequest{Emergency: true})
			h.runFor(time.Minute, time.Second)
			h.checkPublished(oldSKI, true)
			if hasReturned {
				h.blockedPhase = ""
				h.runFor(time.Second, time.Second)
				h.unblockAll()
				require.Equal(t, api.DrainComplete, h.GetRollover(id, h.now).DrainResult, name)
				require.Zero(t, h.countEvents(api.EventGateOverridden))
			} else {
				h.runFor(testCycle*6/10-time.Minute, time.Second)
			}
			h.checkPublished(oldSKI, false)
		}
	}
}

func TestRestartWithoutALeaseDoesNotPostponeARevocation(t *testing.T) {
	h := newHarness(t)
	h.heldSKI, h.isCutOff = h.router.SigningSKI, true
	h.startRequest(api.RolloverRequest{Emergency: true})
	for range 2 {
		h.Machine = NewMachine("r1", h.State, h.Policy, h.generateID)
		h.runSteps()
		h.runFor(testCycle*3/10, testCycle/10)
	}
	require.Len(t, h.ListOverdueRevocations(NewLedger(&ledger.State{}, testASN), h.now), 1)
}

// startStalledEmergency returns an emergency whose drain has begun, while a peer has routes of the unreachable signer.
func startStalledEmergency(t *testing.T, editEvidence func(*api.GateEvidence)) (h *harness, oldSKI model.SKI) {
	h = newHarness(t)
	h.unreachable, h.blockedPhase, h.blockedEvidence = true, api.PhaseDrain, createBlockingRouterEvidence()
	h.blockedEvidence.DependentCount, h.blockedEvidence.AnsweredCount = 1, h.blockedEvidence.EnrolledCount
	editEvidence(h.blockedEvidence)
	h.startRequest(api.RolloverRequest{Emergency: true})
	return h, h.router.SigningSKI
}

func TestEmergencyDrainsTheKeyOfAHungSignerThatCannotReport(t *testing.T) {
	h, oldSKI := startStalledEmergency(t, func(evidence *api.GateEvidence) { evidence.HoldTime = 90 * time.Second })
	h.Policy.HasStandardView, h.contact.timedOutAt = true, h.now
	h.runFor(80*time.Second, time.Second)
	h.checkPublished(oldSKI, true)
	h.runFor(testCycle*6/10-80*time.Second, time.Second)
	h.checkPublished(oldSKI, false)
}

func TestRestartedCAAwaitsEvidenceOfARestartingSigner(t *testing.T) {
	h, oldSKI := startStalledEmergency(t, func(evidence *api.GateEvidence) { evidence.IsRetaining = true })
	h.runFor(30*time.Second, time.Second)
	h.restartFrom(h.copyDisk())
	h.runFor(30*time.Second, time.Second)
	h.checkPublished(oldSKI, true)
}

func TestRepeatedEmergenciesDoNotPostponeTheRevocationOfAnUnreachableSigner(t *testing.T) {
	h, oldSKI := startStalledEmergency(t, func(evidence *api.GateEvidence) { evidence.IsRetaining = true })
	for range int(testCycle * 6 / 10 / (4 * time.Second)) {
		h.runFor(4*time.Second, time.Second)
		h.startRequest(api.RolloverRequest{Emergency: true})
	}
	h.checkPublished(oldSKI, false)
}

func TestFrequentRestartsWithoutALeaseDoNotPreventARevocation(t *testing.T) {
	const restartInterval = maxRecoveryDuration / 2
	h := newHarness(t)
	h.heldSKI, h.isCutOff = h.router.SigningSKI, true
	h.startRequest(api.RolloverRequest{Emergency: true})
	h.now = h.now.Add(h.Policy.Cycle.EmergencyDrainTimeout())
	for _, expectedCount := range []int{0, 1, 1} { // The first of these starts may still get the lease.
		var state State
		require.NoError(t, json.Unmarshal(h.copyDisk(), &state))
		h.Machine = NewMachine("r1", state, h.Policy, h.generateID)
		h.Advance(h.now)
		h.now = h.now.Add(restartInterval)
		require.Len(t, h.ListOverdueRevocations(NewLedger(&ledger.State{}, testASN), h.now), expectedCount)
	}
}
