package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestOnlyTheUnconfirmedNewKeyOfAnEmergencyIsAnAbandonedReplacement(t *testing.T) {
	h := newHarness(t)
	oldKey := h.FindKey(h.router.SigningSKI)
	h.blockedPhase = api.PhaseSwitch
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.checkPhase(id, api.PhaseSwitch)
	newKey := h.findSwitchingKey()
	require.False(t, h.IsAbandonedReplacement(newKey))

	h.unreachable, h.isCutOff = true, true
	h.runFor(time.Minute, time.Second)
	h.checkPhase(id, api.PhaseRevoke)
	require.Equal(t, []KeyState{api.KeyRevoked, api.KeyRevoked}, []KeyState{oldKey.State, newKey.State})
	require.False(t, h.IsAbandonedReplacement(oldKey))
	require.True(t, h.IsAbandonedReplacement(newKey))

	h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	require.False(t, h.IsAbandonedReplacement(newKey), "a later emergency suspects the key")
}
