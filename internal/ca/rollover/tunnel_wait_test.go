package rollover

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

func TestDrainWaitsForTheTunnelsOfANewLeader(t *testing.T) {
	h := newHarness(t)
	id := h.holdInPhase(api.PhaseDrain)
	h.runFor(3*testCycle, testCycle)
	h.blockedEvidence = new(createOpenEvidence())
	h.blockedEvidence.Quiescent, h.blockedEvidence.NonReportingCount = true, 1
	for h.blockedEvidence.TunnelWait = 2 * testCycle; h.blockedEvidence.TunnelWait > 0; h.blockedEvidence.TunnelWait -= time.Minute {
		h.runFor(time.Minute, time.Minute)
		h.checkPhase(id, api.PhaseDrain)
	}
	h.runFor(2*time.Minute, time.Minute)
	h.checkPhase(id, api.PhaseDone)
}
