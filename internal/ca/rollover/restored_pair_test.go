package rollover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStandbyIsReplacedIfTheRouterHasRestartedWithItsCA(t *testing.T) {
	h := newHarness(t)
	restartRouter := func() { h.router.StartedAt = h.now.Add(-time.Nanosecond) }
	before := h.GetStatus(h.now)
	for range 2 {
		restartRouter()
		h.runSteps()
		h.restartFrom(h.copyDisk())
		require.Equal(t, before.StandbySKI, h.GetStatus(h.now).StandbySKI)
	}
	restartRouter()
	h.restartFrom(h.copyDisk())
	h.checkPublished(before.StandbySKI, false)
	h.checkIdle()
	require.Equal(t, before.ActiveSKI, h.router.SigningSKI)
}
