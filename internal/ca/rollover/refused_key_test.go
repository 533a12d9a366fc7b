package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestEmergencyRevokesAlthoughTheRepositoryRefusesItsNewKey(t *testing.T) {
	h := newHarness(t)
	compromised := h.FindKey(h.router.SigningSKI)
	h.blockedPhase = api.PhasePublish
	id := h.startRequest(api.RolloverRequest{Emergency: true, AllKeys: true})
	h.ObservePublicationRefusal(h.now)
	h.runFor(2*h.Policy.Cycle.EmergencyStallTimeout(), h.Policy.Cycle.PollInterval())
	h.checkPhase(id, api.PhasePublish) // The refusal may have preceded the emergency's ledger entry.

	h.ObservePublicationRefusal(h.now)
	h.runSteps()
	require.EqualValues(t, api.KeyRevoked, compromised.State)
	require.Equal(t, api.SwitchTimeout, h.GetRollover(id, h.now).SwitchResult)
}
