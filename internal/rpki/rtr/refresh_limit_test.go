package rtr

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

// A router that waits longer than CutOffTimeout for a view restarts sessions without BGPsec.
func TestRateLimitsOfRouterAndCacheLeaveHalfOfTheCutOffTimeoutForTheRead(t *testing.T) {
	for _, cycle := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, time.Minute, 10 * time.Minute} {
		limiter, now := NewRefreshLimiter(cycle), time.Now()
		require.True(t, limiter.AllowN(now, limiter.Burst()))
		delay := limiter.ReserveN(now, 1).DelayFrom(now)
		require.LessOrEqual(t, 2*delay, model.Cycle(cycle).CutOffTimeout()/2, "cycle %v", cycle)
	}
}
