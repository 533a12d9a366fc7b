package rollover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func (h *harness) checkDrainAllowsFallback(ski model.SKI, expected bool) {
	h.t.Helper()
	gates := h.ListGates(h.now)
	index := slices.IndexFunc(gates, func(query api.GateQuery) bool { return query.Probe.Key.SKI == ski })
	require.NotEqual(h.t, -1, index, "the key is not probed")
	require.Equal(h.t, expected, gates[index].AllowsFallback)
}

func TestHeldDrainNamesItsBlockingRouterAndAllowsTheFallbackOnlyOnRequest(t *testing.T) {
	for _, cycleCount := range []int{4, 150} { // After 144 cycles, a request is no longer queued.
		h := newHarness(t)
		ski := h.router.SigningSKI
		h.holdInPhase(api.PhaseDrain)
		for range cycleCount {
			h.runFor(testCycle, testCycle)
		}
		h.checkDrainAllowsFallback(ski, false)
		require.Contains(t, h.FindHeldRollover(h.now).WaitReason, "r9")
		h.startRequest(api.RolloverRequest{AllowFallback: true})
		h.checkDrainAllowsFallback(ski, true)
	}
}

func TestDrainOfAKeyThatMayBeCompromisedAllowsTheFallback(t *testing.T) {
	h := newHarness(t)
	ski := h.router.SigningSKI
	h.holdInPhase(api.PhaseDrain)
	h.FindKey(ski).tightenRetirement(Retirement{Cause: RetirementSuspected})
	h.checkDrainAllowsFallback(ski, true)
}

func TestDrainOfADecommissionedRouterAllowsTheFallbackUnlessItWasRenamed(t *testing.T) {
	former := newHarness(t)
	h := newRenamedHarness(t, former)
	former.Policy.Decommissioned = true
	former.runSteps()
	former.checkDrainAllowsFallback(former.router.SigningSKI, true)
	ReconcileFormerKeys([]*Machine{h.Machine, former.Machine}, h.now)
	former.checkDrainAllowsFallback(former.router.SigningSKI, false)
}
