package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestHeldRolloverDelaysALostEmergencyByAtMostTwoCycles(t *testing.T) {
	for _, phase := range []string{api.PhaseStage, api.PhaseDrain} {
		t.Run(phase, func(t *testing.T) {
			h := newHarness(t)
			ski := h.router.SigningSKI
			h.holdInPhase(phase)
			h.isCutOff = true
			h.startRequest(api.RolloverRequest{Emergency: true})
			h.router.SuspectedSKIs = h.ListSuspectedKeys()
			h.isCutOff = false
			h.blockedPhase = api.PhaseDrain
			h.restartFrom(emptyDisk)
			h.runFor(testCycle*26/10+time.Second, testCycle)
			h.checkPublished(ski, false)
			require.True(t, h.FindKey(ski).RevokedBy.Emergency)
		})
	}
}
