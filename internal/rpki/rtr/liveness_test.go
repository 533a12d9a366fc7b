package rtr

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
)

func TestWatchdogWaitsLongerOnlyAfterARecentSlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cycle = model.Cycle(10 * time.Minute)
		client := NewClient(ClientOptions{Cycle: time.Duration(cycle), OnOverdueChange: func() {}})
		isOverdueAfter := func(delay time.Duration) bool {
			client.watchdog.beginWait()
			defer client.watchdog.endWait()
			time.Sleep(delay)
			return client.IsOverdue()
		}
		assert.True(t, isOverdueAfter(time.Second))
		assert.False(t, isOverdueAfter(1900*time.Millisecond))
		assert.True(t, isOverdueAfter(cycle.RefreshTimeout()+time.Millisecond))
		time.Sleep(5 * slowWaitHalfLife)
		assert.True(t, isOverdueAfter(cycle.OverdueTimeout()+time.Millisecond))

		time.Sleep(5 * slowWaitHalfLife)
		client.watchdog.beginWait()
		client.watchdog.recordFailure()
		assert.True(t, isOverdueAfter(time.Minute))
		assert.True(t, isOverdueAfter(cycle.OverdueTimeout()+time.Millisecond), "an outage is no slow answer")
	})
}
