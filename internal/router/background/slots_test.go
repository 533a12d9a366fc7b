package background

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotCountFollowsTheWaitForProcessors(t *testing.T) {
	pool := slotPool{count: 16, maxCount: 16, usedCount: 16}
	for _, step := range []struct {
		waitTime                   time.Duration
		reviewCount, expectedCount int
	}{{reviewInterval / 4, 5, 16}, {reviewInterval, 1, 12}, {reviewInterval, 20, minSlotCount}, {0, 3, minSlotCount + 3}, {0, 20, 16}} {
		for range step.reviewCount {
			pool.recordWork(threadTimes{reviewInterval, step.waitTime})
		}
		require.Equal(t, step.expectedCount, pool.count)
	}
}

// Sleep stands for stolen time: in both, the thread neither runs nor is in a run queue.
func TestWaitTimeExcludesTimeOutsideTheRunQueue(t *testing.T) {
	const sleepTime = 200 * time.Millisecond
	statistics, err := os.ReadFile("/proc/self/schedstat")
	if err != nil || string(statistics) == "0 0 0\n" {
		t.Skip("the kernel has no scheduler statistics")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	meter := openThreadMeter()
	defer meter.close()
	sleep := func() { time.Sleep(sleepTime) }
	startTime := time.Now()
	waitTime := meter.measureWork(sleep).waitTime
	require.Less(t, waitTime, time.Since(startTime)-sleepTime/4)
	require.Greater(t, threadMeter{-1, startTime}.measureWork(sleep).waitTime, sleepTime/2)
}
