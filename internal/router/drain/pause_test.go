package drain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPauseIsZeroForFewProbesAndShortInAnEmergency(t *testing.T) {
	const cycle = model.Cycle(10 * time.Minute)
	probes := make([]api.Probe, 1000)
	assert.Zero(t, ComputePause(probes[:4], cycle))
	assert.Equal(t, maxPause, ComputePause(probes, cycle))
	assert.Equal(t, 30*time.Millisecond, ComputePause(probes, model.Cycle(3*time.Second)))
	probes[500].Emergency = true
	assert.Equal(t, maxEmergencyPause, ComputePause(probes, cycle))
}
