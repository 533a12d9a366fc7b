package bgp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// simulateLink sends for three seconds to a peer that takes serviceTime for each write. It returns
// the share of the time that the peer was busy, and the longest wait of a write in the last second.
func simulateLink(roundTripTime, serviceTime time.Duration) (utilization float64, maxQueueDelay time.Duration) {
	const duration = 3 * time.Second
	window := newDeliveryWindow(0, targetQueueDelay)
	start := time.Unix(0, 0)
	var acknowledgementTimes []time.Duration
	var now, idleTime, busyTime time.Duration
	for now < duration {
		for len(acknowledgementTimes) < window.getSize() {
			window.recordWrite(start.Add(now))
			if now > duration-time.Second {
				maxQueueDelay = max(maxQueueDelay, idleTime-now)
			}
			idleTime = max(idleTime, now) + serviceTime
			acknowledgementTimes = append(acknowledgementTimes, idleTime+roundTripTime)
		}
		now = acknowledgementTimes[0]
		acknowledgementTimes = acknowledgementTimes[1:]
		busyTime += serviceTime
		window.recordAcknowledgement(start.Add(now), roundTripTimes{})
	}
	return float64(busyTime) / float64(duration), maxQueueDelay
}

func TestWindowFillsLinkWithoutQueue(t *testing.T) {
	for _, roundTripTime := range []time.Duration{0, 2 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		for _, serviceTime := range []time.Duration{400 * time.Microsecond, 2 * time.Millisecond, 10 * time.Millisecond} {
			utilization, queueDelay := simulateLink(roundTripTime, serviceTime)
			assert.Greater(t, utilization, 0.9, "round trip %v, service time %v", roundTripTime, serviceTime)
			assert.LessOrEqual(t, queueDelay, targetQueueDelay+2*serviceTime, "round trip %v, service time %v", roundTripTime, serviceTime)
		}
	}
}

func TestWindowShrinksWhileNetworkQueues(t *testing.T) {
	window := newDeliveryWindow(40*time.Millisecond, time.Hour)
	now := time.Unix(0, 0)
	for range 200 {
		for len(window.unacknowledged) < window.getSize() {
			window.recordWrite(now)
		}
		now = now.Add(40 * time.Millisecond)
		window.recordAcknowledgement(now, roundTripTimes{40 * time.Millisecond, 80 * time.Millisecond})
	}
	assert.Equal(t, window.initialSize/2, window.size)
}
