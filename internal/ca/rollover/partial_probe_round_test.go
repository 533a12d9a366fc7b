package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestHeldDrainStartsPartialProbeRoundsOnlyIfTheLeaderAllowsThem(t *testing.T) {
	for allowsPartialProbeRound, expectedCount := range map[bool]int{false: 1, true: 11} {
		h := newHarness(t)
		h.blockedEvidence = createBlockingRouterEvidence()
		h.blockedEvidence.AllowsPartialProbeRound = allowsPartialProbeRound
		h.holdInPhase(api.PhaseDrain)
		rounds := map[uint64]bool{}
		h.blockedEvidence.EnrolledCount, h.blockedEvidence.ReportedCount = 3000, 3000
		for second := range 120 {
			h.blockedEvidence.AnsweredCount = 2970 + second/10 + second%2 // Routers restart and return.
			for _, gate := range h.ListGates(h.now) {
				if gate.Probe.ProbeRound != 0 {
					rounds[gate.Probe.ProbeRound] = true
					require.Equal(t, gate.Probe.PreviousProbeRound != 0, gate.IsPreviousProbeRoundPartial)
				}
			}
			h.runFor(time.Second, time.Second)
		}
		require.InDelta(t, expectedCount, len(rounds), float64(expectedCount/10))
	}
}

func TestEmergencyDoesNotStallWhileABlockingRouterRetainsRoutes(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase, h.blockedEvidence = api.PhaseDrain, createBlockingRouterEvidence()
	h.blockedEvidence.HoldTime, h.blockedEvidence.IsRetaining = 90*time.Second, true
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(120*time.Second, time.Second)
	h.blockedEvidence.IsRetaining = false
	h.checkPhaseDuration(id, api.PhaseDrain, 90*time.Second)
}

// A new leader awaits every router for two probe rounds, so each router that fails meanwhile holds the drain.
func TestHeldDrainShortensItsProbeRoundsWhenEveryRouterIsAwaitedAgain(t *testing.T) {
	h := newHarness(t)
	h.blockedEvidence = createBlockingRouterEvidence()
	h.blockedEvidence.AllowsPartialProbeRound, h.blockedEvidence.HasReleasedRouters = true, true
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(100*time.Second, time.Second)
	h.blockedEvidence.HasReleasedRouters = false
	gate, rounds := &h.FindKey(h.GetRollover(id, h.now).OldSKI).drain, map[uint64]bool{}
	for range 8 {
		h.runFor(time.Second, time.Second)
		rounds[gate.probe.ProbeRound] = true
	}
	require.GreaterOrEqual(t, len(rounds), 3)
}
