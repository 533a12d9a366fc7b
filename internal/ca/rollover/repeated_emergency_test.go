package rollover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestRepeatedEmergencyWaitsForPurgeOfRevokedKey(t *testing.T) {
	for name, isQuarantine := range map[string]bool{"quarantine": true, "unreachable router": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			compromisedSKI := h.router.SigningSKI
			h.blockedPhase, h.unreachable = api.PhasePurge, !isQuarantine
			runEmergency := func() string {
				id := h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: isQuarantine})
				h.runFor(2*maxContactTimeout, maxContactTimeout)
				return id
			}
			h.checkPhase(runEmergency(), api.PhasePurge)
			id := runEmergency()
			h.checkPhase(id, api.PhasePurge)
			require.Equal(t, h.FindKey(compromisedSKI).Position, h.findRollover(id).RevocationPosition)

			h.runFor(h.Policy.Cycle.FreshnessLimit(), testCycle)
			h.checkPhase(id, api.PhaseDone)
			require.Equal(t, 1, h.GetRollover(id, h.now).BlockingRouterCount)
			h.checkPhase(runEmergency(), api.PhaseDone) // Every view that has the key is stale by now.
		})
	}
}

func TestEmergencyWaitsForPurgeOfRevokedFormerKey(t *testing.T) {
	former := newHarness(t)
	h := newRenamedHarness(t, former)
	former.Policy.Decommissioned = true
	machines := []*Machine{h.Machine, former.Machine}
	ReconcileFormerKeys(machines, h.now)
	key := former.FindKey(former.router.SigningSKI)
	former.position.Serial += 1000 // The revocation follows those of h.
	former.RevokeKey(key, Cause{Emergency: true}, former.now)
	former.runSteps()
	ReconcileFormerKeys(machines, h.now)

	id := h.startRequest(api.RolloverRequest{Emergency: true, Quarantine: true})
	require.Equal(t, key.Position, h.findRollover(id).RevocationPosition)
}
