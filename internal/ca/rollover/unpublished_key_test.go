package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

var allKeysEmergency = api.RolloverRequest{Emergency: true, AllKeys: true}

func TestEmergencyRevokesAlthoughTheRepositoryRefusesItsNewKey(t *testing.T) {
	h := newHarness(t)
	compromised := h.FindKey(h.router.SigningSKI)
	h.blockedPhase = api.PhasePublish
	id := h.startRequest(allKeysEmergency)
	h.runFor(h.Policy.Cycle.EmergencyStallTimeout()-time.Second, time.Hour)
	h.checkPhase(id, api.PhasePublish)

	h.runFor(time.Second, time.Hour)
	require.EqualValues(t, api.KeyRevoked, compromised.State)
	result := h.GetRollover(id, h.now)
	require.Equal(t, []string{api.SwitchUnsigned, api.DrainComplete}, []string{result.SwitchResult, result.DrainResult})
}

func TestEmergencyWithoutALeaderStopsTheSignerAndThenRevokesOnTime(t *testing.T) {
	h := newHarness(t)
	cycle, compromised := h.Policy.Cycle, h.FindKey(h.router.SigningSKI)
	h.isCutOff = true
	id := h.startRequest(allKeysEmergency)
	deadline := h.GetRollover(id, h.now).Deadline
	h.runFor(cycle.EmergencyStallTimeout()/2, time.Hour)
	require.Equal(t, compromised.SKI, h.router.SigningSKI)
	id = h.startRequest(allKeysEmergency)
	require.Equal(t, deadline, h.GetRollover(id, h.now).Deadline, "a repeated request keeps the deadline")

	h.runFor(cycle.EmergencyStallTimeout()/2, time.Hour)
	require.Zero(t, h.router.SigningSKI)
	h.runFor(cycle.EmergencyDrainTimeout()-time.Second, time.Hour)
	require.EqualValues(t, api.KeyDraining, compromised.State)
	h.runFor(time.Second, time.Hour)
	require.EqualValues(t, api.KeyRevoked, compromised.State)

	h.isCutOff = false
	h.runSteps()
	result := h.GetRollover(id, h.now)
	require.Equal(t, api.PhaseDone, result.Phase)
	require.Equal(t, result.NewSKI, h.router.SigningSKI)
	require.NotZero(t, result.PublicationAcknowledgedAt)
	h.checkIdle()
}

func TestRestartedCAGetsTimeToPublishTheKeyOfAnOldEmergency(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase = api.PhasePublish
	id := h.startRequest(allKeysEmergency)
	h.now = h.now.Add(time.Duration(h.Policy.Cycle))
	h.restartFrom(h.copyDisk())
	h.checkPhase(id, api.PhasePublish)
	h.unblockAll()
	require.Equal(t, api.SwitchSigning, h.GetRollover(id, h.now).SwitchResult)
}
