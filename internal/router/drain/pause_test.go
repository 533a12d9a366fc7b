package drain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPauseIsZeroForFewProbesAndBounded(t *testing.T) {
	computePause := func(probeCount int, cycle time.Duration) [2]time.Duration {
		pause, checkInterval := ComputePause(probeCount, model.Cycle(cycle))
		return [2]time.Duration{pause, checkInterval}
	}
	assert.Zero(t, computePause(4, 10*time.Minute))
	assert.Equal(t, [2]time.Duration{maxPause, maxPause / checksPerPause}, computePause(4000, 10*time.Minute))
	assert.Equal(t, [2]time.Duration{30 * time.Millisecond, minCheckInterval}, computePause(1000, 3*time.Second))
}

func TestSlowestProbeHasTheMostRoutesOrNoAnswer(t *testing.T) {
	probes := []api.Probe{{ProbeRound: 1}, {ProbeRound: 2}, {ProbeRound: 3}}
	assert.Nil(t, FindSlowestProbe(probes, []api.ProbeAnswer{{ProbeRound: 1}, {ProbeRound: 2}, {ProbeRound: 3}}))
	assert.Same(t, &probes[1], FindSlowestProbe(probes, []api.ProbeAnswer{{ProbeRound: 1}, {ProbeRound: 3}}))
	assert.Same(t, &probes[1], FindSlowestProbe(probes, []api.ProbeAnswer{{ProbeRound: 1, RouteCount: 1}, {ProbeRound: 2, RouteCount: 5}}))
}

func TestBoundedNumberOfEmergenciesIsExemptFromThePause(t *testing.T) {
	probes := make([]api.Probe, 1000)
	for index := range maxEmergencyProbeCount {
		probes[500+index].Emergency = true
	}
	emergencies, others := SplitProbes(probes)
	assert.Equal(t, probes[500:500+maxEmergencyProbeCount], emergencies)
	assert.Equal(t, make([]api.Probe, len(probes)-maxEmergencyProbeCount), others)
	probes[0].Emergency = true
	emergencies, others = SplitProbes(probes)
	assert.Empty(t, emergencies)
	assert.Equal(t, probes, others)
}
