package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestHeldDrainStartsPartialWavesOnlyIfTheLeaderAllowsThem(t *testing.T) {
	for allowsPartialWave, expectedCount := range map[bool]int{false: 1, true: 11} {
		h := newHarness(t)
		h.blockedEvidence = createHoldoutEvidence()
		h.blockedEvidence.AllowsPartialWave = allowsPartialWave
		h.holdInPhase(api.PhaseDrain)
		waves := map[uint64]bool{}
		h.blockedEvidence.EnrolledCount, h.blockedEvidence.ReportedCount = 3000, 3000
		for second := range 120 {
			h.blockedEvidence.AnsweredCount = 2970 + second/10 + second%2 // Routers restart and return.
			for _, gate := range h.ListGates(h.now) {
				if gate.Probe.Wave != 0 {
					waves[gate.Probe.Wave] = true
					require.Equal(t, gate.Probe.PreviousWave != 0, gate.IsPreviousWavePartial)
				}
			}
			h.runFor(time.Second, time.Second)
		}
		require.InDelta(t, expectedCount, len(waves), float64(expectedCount/10))
	}
}

func TestEmergencyDoesNotStallWhileAHoldoutRetainsRoutes(t *testing.T) {
	h := newHarness(t)
	h.blockedPhase, h.blockedEvidence = api.PhaseDrain, createHoldoutEvidence()
	h.blockedEvidence.HoldTime, h.blockedEvidence.IsRetaining = 90*time.Second, true
	id := h.startRequest(api.RolloverRequest{Emergency: true})
	h.runFor(120*time.Second, time.Second)
	h.blockedEvidence.IsRetaining = false
	h.checkPhaseDuration(id, api.PhaseDrain, 90*time.Second)
}
