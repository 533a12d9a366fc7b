package rollover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// newRenamedHarness returns a machine whose router has held the active key of former.
func newRenamedHarness(t *testing.T, former *harness) *harness {
	h := newHarness(t)
	former.lastID = 1000
	former.startRequest(api.RolloverRequest{AllKeys: true})
	h.router.History = append([]model.SKI{former.router.SigningSKI}, h.router.History...)
	h.runSteps()
	return h
}

func TestEmergencyEndsAfterTheRevocationOfAFormerKey(t *testing.T) {
	former := newHarness(t)
	h := newRenamedHarness(t, former)
	former.Policy.Decommissioned = true
	former.runSteps() // The drain waits, because the key is in use.
	ReconcileFormerKeys([]*Machine{h.Machine, former.Machine}, h.now)
	h.runSteps()
	former.runSteps()
	former.checkPublished(former.router.SigningSKI, true)

	h.unreachable = true
	h.restartFrom(emptyDisk)
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	ReconcileFormerKeys([]*Machine{h.Machine, former.Machine}, h.now)
	h.unblockAll()
	h.checkPhase(id, api.PhaseRevoke)
	former.runSteps()
	former.checkPublished(former.router.SigningSKI, false)
	require.True(t, former.FindKey(former.router.SigningSKI).RevokedBy.Emergency)
	h.runSteps()
	h.checkPhase(id, api.PhaseDone)
	require.Contains(t, h.GetRollover(id, h.now).RevokedSKIs, former.router.SigningSKI)
}

func TestEmergencyKeepsTheKeyOfARouterThatAnswers(t *testing.T) {
	other := newHarness(t)
	h := newRenamedHarness(t, other)
	h.blockedPhase = api.PhaseDrain
	h.startRequest(api.RolloverRequest{Emergency: true})
	ReconcileFormerKeys([]*Machine{h.Machine, other.Machine}, h.now)
	other.runSteps()
	require.EqualValues(t, api.KeyActive, other.FindKey(other.router.SigningSKI).State)
	require.Empty(t, h.FormerSKIs)
}

func (h *harness) appendEntries(state *ledger.State) *ledger.State {
	writer := ledger.Writer{Identity: "ca", Member: testASN, IsCA: true}
	state, _ = state.AppendEntries(writer, h.now, h.ListEntries(NewLedger(state, testASN))...)
	return state
}

func (h *harness) isProbed(ski model.SKI) bool {
	return slices.ContainsFunc(h.ListGates(h.now), func(query api.GateQuery) bool { return query.Probe.Key.SKI == ski })
}

// startHeldRenaming decommissions former, and returns the machine of its router's new name, whose first switch awaits a cut-off router.
func startHeldRenaming(t *testing.T, former *harness) *harness {
	h := &harness{
		Machine: NewMachine("r2", State{}, testPolicy, nil), t: t, now: former.now, lastID: 1000, position: model.Position{Epoch: 1},
		repository: ReadBack{RevokedSerials: map[string]bool{}}, router: former.router,
		blockedPhase: api.PhaseStage, blockedEvidence: createCutOffEvidence(),
	}
	h.Machine.generateID = h.generateID
	h.Recover(h.repository, h.now)
	former.Policy.Decommissioned = true
	h.callRouter()
	runRenamedFor(h, former, 3*testCycle)
	return h
}

func runRenamedFor(h, former *harness, duration time.Duration) {
	for range 10 {
		for _, machine := range []*harness{h, former} {
			ReconcileFormerKeys([]*Machine{h.Machine, former.Machine}, machine.now)
			machine.runFor(duration/10, testCycle)
		}
	}
}

func TestRenamedRouterKeepsItsFormerKeyWhileItsSwitchAwaitsACutOffRouter(t *testing.T) {
	former := newHarness(t)
	ski := former.router.SigningSKI
	h := startHeldRenaming(t, former)
	runRenamedFor(h, former, 200*testCycle)
	require.Equal(t, ski, h.router.SigningSKI)
	require.False(t, former.isProbed(ski))
	former.checkPublished(ski, true)

	h.releaseStageGate()
	require.NotEqual(t, ski, h.router.SigningSKI)
	runRenamedFor(h, former, 10*testCycle)
	require.True(t, former.isProbed(ski), "the override counts from the switch")
	former.router = h.router
	former.runSteps()
	former.checkPublished(ski, false)
}

func TestDrainOfARouterThatIsEnrolledAgainStartsWithItsSwitch(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.Policy.Decommissioned = true
	h.runSteps()
	require.True(t, h.isProbed(ski))
	h.Policy.Decommissioned = false
	h.blockedPhase, h.blockedEvidence = api.PhaseStage, createCutOffEvidence()
	h.runFor(5*testCycle, testCycle)
	require.False(t, h.isProbed(ski))

	h.nonReportingCount = 1
	h.releaseStageGate()
	require.NotEqual(t, ski, h.router.SigningSKI)
	h.runFor(testCycle, testCycle/10)
	h.checkPublished(ski, true) // The fixed wait counts from the switch.
	h.runFor(5*testCycle, testCycle/10)
	h.checkIdle()
}

func TestEmergencyAndItsDryRunNameTheFormerKeyThatTheRouterSignsWith(t *testing.T) {
	former := newHarness(t)
	ski := former.router.SigningSKI
	h := startHeldRenaming(t, former)
	keys, _ := h.ListSurveyedKeys()
	require.Contains(t, keys, model.KeyID{ASN: testASN, SKI: ski})
	result := h.PredictRollover(DryRunInput{Request: api.RolloverRequest{Emergency: true}}, h.now)
	require.Equal(t, ski, result.OldSKI)
	require.True(t, slices.ContainsFunc(result.Risks, func(risk api.Risk) bool { return risk.Code == api.RiskNoDrain }))
	require.Equal(t, ski, h.GetRollover(h.startRequest(api.RolloverRequest{Emergency: true}), h.now).OldSKI)
}

func TestEmergencyDuringTheStageWaitOfARenamedRouterSwitchesToItsStandby(t *testing.T) {
	former := newHarness(t)
	ski := former.router.SigningSKI
	h := startHeldRenaming(t, former)
	standby := h.GetStatus(h.now).StandbySKI
	_, err := h.RequestRollover(api.RolloverRequest{Emergency: true}, "operator", h.now)
	require.NoError(t, err)
	runRenamedFor(h, former, testCycle)
	former.checkPublished(ski, false)
	h.checkPublished(standby, true)
	require.Equal(t, standby, h.router.SigningSKI)
}

func TestEmergencyEndsTheRetirementOfAFormerKey(t *testing.T) {
	for _, isUnreachable := range []bool{false, true} {
		former := newHarness(t)
		retired := model.KeyID{ASN: testASN, SKI: former.router.SigningSKI}
		h := startHeldRenaming(t, former)
		h.releaseStageGate()
		former.router = h.router
		runRenamedFor(h, former, testCycle/10)
		state := former.appendEntries(&ledger.State{}).ApplyEntries(
			ledger.Entry{Kind: ledger.KindDecommissioned, Time: h.now, Member: testASN, Router: "r1"},
			ledger.Entry{Kind: ledger.KindKeyWithdrawn, Time: h.now, Member: testASN, ASN: testASN, SKI: retired.SKI},
		)
		require.Len(t, state.GetNotices().Retired, 1)
		if h.unreachable = isUnreachable; isUnreachable {
			h.restartFrom(emptyDisk)
			h.routerName = "r2"
		}
		h.startRequest(api.RolloverRequest{Emergency: true})
		require.Empty(t, h.appendEntries(state).GetNotices().Retired, "unreachable: %t", isUnreachable)
	}
}

func (h *harness) releaseStageGate() {
	h.unblockAll()
	h.runFor(h.Policy.Cycle.PollInterval(), testCycle)
}
