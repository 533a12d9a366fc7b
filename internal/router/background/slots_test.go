package background

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotCountFallsOnlyWhileWorkWaitsOnABusyHost(t *testing.T) {
	pool := slotPool{count: 16, maxCount: 16}
	for _, step := range []struct {
		elapsedTime                time.Duration
		isHostIdle                 bool
		reviewCount, expectedCount int
	}{
		{reviewInterval * 5 / 4, false, 5, 16},
		{2 * reviewInterval, false, 1, 12},
		{2 * reviewInterval, false, 20, minSlotCount},
		{reviewInterval, false, 3, minSlotCount + 3},
		{2 * reviewInterval, true, 20, 16},
	} {
		pool.hasIdleProcessors = func() bool { return step.isHostIdle }
		for range step.reviewCount {
			pool.usedCount = pool.count
			pool.recordWork(step.elapsedTime, reviewInterval)
		}
		require.Equal(t, step.expectedCount, pool.count, "%+v", step)
	}
}

func TestHostIsIdleOnlyWithFewRunnableThreads(t *testing.T) {
	for loadAverage, expected := range map[string]bool{
		"40.12 30.50 20.01 4/1830 99213\n": true,
		"0.12 0.50 0.01 30/1830 99213\n":   false,
		"0.00 0.00 0.00 0/0 0\n":           false,
		"":                                 false,
	} {
		require.Equal(t, expected, hasFewRunnableThreads(loadAverage, 32), loadAverage)
	}
}

func TestSlotCountRestartsAfterAPause(t *testing.T) {
	pool := slotPool{count: 16, maxCount: 16, usedCount: 1}
	pool.acquire(PriorityInput)
	require.Equal(t, 16, pool.count)
	pool.release()
	pool.release()
	pool.lastReleaseTime = pool.lastReleaseTime.Add(-2 * restartDelay)
	pool.acquire(PriorityInput)
	require.Equal(t, minSlotCount, pool.count)
}
