package drain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPauseIsZeroForFewProbesAndBounded(t *testing.T) {
	const cycle = model.Cycle(10 * time.Minute)
	assert.Zero(t, ComputePause(4, cycle))
	assert.Less(t, ComputePause(4096, cycle), time.Second/2)
	assert.Equal(t, 30*time.Millisecond, ComputePause(1000, model.Cycle(3*time.Second)))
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
