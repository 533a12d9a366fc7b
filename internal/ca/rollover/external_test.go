package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// newExternalHarness returns a machine whose external router signs with its first key.
func newExternalHarness(t *testing.T) *harness {
	policy := testPolicy
	policy.External = true
	h := newHarnessWithPolicy(t, policy)
	h.confirmKey(h.enrolKey())
	return h
}

func (h *harness) enrolKey() model.SKI {
	require.NoError(h.t, h.CheckEnrolment())
	material := createMaterial(h.generateID(), h.now)
	material.PrivateKey, material.External = nil, true
	h.AddStandby(material, h.now)
	h.runSteps()
	return material.SKI
}

func (h *harness) confirmKey(ski model.SKI) {
	require.NoError(h.t, h.ConfirmSwitch(ski, h.now))
	h.router.SigningSKI = ski
	h.runSteps()
}

func TestScheduleAsksForEachStepOfAnExternalRouter(t *testing.T) {
	h := newExternalHarness(t)
	oldSKI := h.router.SigningSKI
	h.runFor(20*day, day)
	require.Nil(t, h.GetStatus(h.now).Current)
	h.runFor(day, day)
	require.Equal(t, api.WaitKeyRequest, h.GetStatus(h.now).Current.WaitCause)
	h.blockedPhase = api.PhaseStage
	newSKI := h.enrolKey()
	require.ErrorContains(t, h.ConfirmSwitch(newSKI, h.now), "standby")
	h.unblockAll()
	h.restartFrom(emptyDisk)
	h.runFor(10*day, day)
	status := h.GetStatus(h.now)
	require.Equal(t, api.WaitConfirmation, status.Current.WaitCause)
	require.True(t, status.Overdue)
	require.Equal(t, api.KeyActive, h.DescribeKey(h.FindKey(oldSKI)).State)
	require.Equal(t, api.KeySwitching, h.DescribeKey(h.FindKey(newSKI)).State)
	h.checkPublished(oldSKI, true)
	h.confirmKey(newSKI)
	h.checkPhase(status.Current.ID, api.PhaseDone)
	h.checkPublished(oldSKI, false)
	h.checkPublished(newSKI, true)
}

func TestEmergencyRevokesBothKeysOfAnUnattendedExternalRouter(t *testing.T) {
	h := newExternalHarness(t)
	standby := h.enrolKey()
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.checkPublished(standby, false)
	newSKI := h.enrolKey()
	h.checkPhaseDuration(id, api.PhaseSwitch, testCycle/2)
	h.checkPublished(h.router.SigningSKI, false)
	h.confirmKey(newSKI)
	require.Equal(t, newSKI, h.GetStatus(h.now).ActiveSKI)
}

func TestExternalKeysOfUnknownHistoryStayPublishedUntilOneIsConfirmed(t *testing.T) {
	h := newExternalHarness(t)
	standby := h.enrolKey()
	h.repository.Record = nil
	h.restartFrom(emptyDisk)
	h.runFor(2*day, testCycle)
	require.Len(t, h.repository.Published, 2)
	h.confirmKey(h.router.SigningSKI)
	h.checkPublished(standby, false)
	h.checkPublished(h.router.SigningSKI, true)
}

func TestQuarantineOfAnExternalRouterReportsTheResultOfItsStopCommand(t *testing.T) {
	for _, hasSucceeded := range []bool{true, false} {
		h := newExternalHarness(t)
		h.Policy.HasStopCommand = true
		id := h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
		h.checkPhase(id, api.PhasePurge)
		h.ObserveStopCommand(h.router.SigningSKI, hasSucceeded)
		h.runSteps()
		h.checkPhase(id, api.PhaseDone)
		require.Equal(t, !hasSucceeded, h.GetRollover(id, h.now).SignerNotStopped)
		h.restartFrom(h.copyDisk())
		require.Equal(t, hasSucceeded, h.GetStatus(h.now).RevokedSigningSKI.IsZero())
	}
}

func TestEmergencyRevokesTheNextKeyOfAnUnconfirmedSwitchAtOnce(t *testing.T) {
	for _, isEmergency := range []bool{false, true} {
		h := newExternalHarness(t)
		first := h.startRequest(api.RolloverRequest{Emergency: isEmergency})
		nextSKI := h.enrolKey()
		h.checkPhase(first, api.PhaseSwitch)
		h.startRequest(api.RolloverRequest{Emergency: true})
		h.checkPublished(nextSKI, false)
		h.checkPublished(h.router.SigningSKI, true)
		newSKI := h.enrolKey()
		h.confirmKey(newSKI)
		require.Equal(t, newSKI, h.GetStatus(h.now).ActiveSKI)
		require.Len(t, h.repository.Published, 1)
	}
}

func TestEnrolmentDuringASwitchReplacesTheOfferedKey(t *testing.T) {
	h := newExternalHarness(t)
	lostSKI := h.enrolKey()
	id := h.startRequest(api.RolloverRequest{})
	h.checkPhase(id, api.PhaseSwitch)
	replacementSKI := h.enrolKey()
	h.WithdrawOfferedKey()
	h.runSteps()
	h.checkPublished(lostSKI, true)
	h.confirmKey(replacementSKI)
	h.checkPhase(id, api.PhaseDone)
	h.checkPublished(lostSKI, false)
}

func TestConfirmationOfAWithdrawnKeyCompletesTheSwitch(t *testing.T) {
	for _, blockedPhase := range []string{api.PhaseStage, ""} {
		h := newExternalHarness(t)
		id := h.startRequest(api.RolloverRequest{Emergency: true})
		offeredSKI := h.enrolKey()
		h.blockedPhase = blockedPhase
		followingSKI := h.enrolKey()
		h.WithdrawOfferedKey()
		h.runSteps()
		h.confirmKey(offeredSKI)
		h.runFor(testCycle, testCycle/10)
		h.checkPhase(id, api.PhaseDone)
		status := h.GetStatus(h.now)
		require.Equal(t, []model.SKI{offeredSKI, followingSKI}, []model.SKI{status.ActiveSKI, status.StandbySKI})
	}
}

func TestRepeatedEmergenciesDoNotPostponeAnExternalRoutersRevocation(t *testing.T) {
	h := newExternalHarness(t)
	for range 2 {
		h.startRequest(api.RolloverRequest{Emergency: true})
		h.runFor(testCycle*3/10, testCycle/10)
	}
	h.checkPublished(h.router.SigningSKI, false)
}
