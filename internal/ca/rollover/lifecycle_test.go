package rollover

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestRetiredOrRevokedKeyIsNeverOfferedAgain(t *testing.T) {
	for _, state := range []KeyState{api.KeyDraining, api.KeyRevoked} {
		key := &Key{Material: createMaterial(1, testStart), State: api.KeyActive}
		for _, next := range []KeyState{state, api.KeyStandby, api.KeyActive, api.KeyExposed} {
			key.enterState(next)
			require.Equal(t, state, key.State)
			require.Nil(t, key.PrivateKey)
		}
	}
}

func TestEmergencyDeadlineOfAKeySurvivesARestartWithALongerCycle(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.blockedPhase = api.PhaseDrain
	h.Policy.SilenceTimeout = day
	h.startRequest(api.RolloverRequest{Emergency: true})
	terms := h.FindKey(ski).Retirement
	require.Equal(t, RetirementEmergency, terms.Cause)
	h.Policy.Cycle *= 10
	h.restartFrom(h.copyDisk())
	h.FindKey(ski).tightenRetirement(Retirement{RetirementSuspected, terms.Deadline.Add(time.Hour)})
	require.Equal(t, terms, h.FindKey(ski).Retirement)
	h.runFor(terms.Deadline.Sub(h.now)+time.Second, time.Minute)
	h.checkPublished(ski, false)
}

func TestUnknownCauseOfAnEarlierReleaseIsASuspicion(t *testing.T) {
	var key Key
	require.NoError(t, json.Unmarshal([]byte(`{"state":"draining","serial":"1","has_unknown_cause":true}`), &key))
	require.Equal(t, Key{Material: Material{Serial: "1"}, State: api.KeyDraining, Retirement: Retirement{Cause: RetirementSuspected}}, key)
}
