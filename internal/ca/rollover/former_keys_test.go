package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Equal(t, api.KeyActive, other.FindKey(other.router.SigningSKI).State)
	require.Empty(t, h.FormerSKIs)
}
