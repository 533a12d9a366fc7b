package bgp

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	minWindow = 2
	// MaxWindow is the largest number of marked writes that a session keeps unacknowledged.
	MaxWindow = 128
	// targetQueueDelay is how long marked writes may wait in the network and in the peer, ahead of an urgent update.
	targetQueueDelay = 8 * time.Millisecond
	// The first window has one write for each roundTripPerWrite of the round-trip time.
	roundTripPerWrite = 2 * time.Millisecond
	// minRoundTripLifetime lets the window follow a path that has become longer.
	minRoundTripLifetime = 10 * time.Second
)

// deliveryWindow computes how many marked writes keep a peer busy without building a queue:
// the delivery rate times the sum of the minimum round-trip time and targetQueueDelay.
// Round trips run from a write to its acknowledgement, so they include the peer's processing.
type deliveryWindow struct {
	size, initialSize float64
	// hasQueued ends the start, during which the window doubles with each round trip.
	hasQueued bool
	// unacknowledged has one element for each marker, the oldest first.
	unacknowledged []markedWrite
	// minRoundTrips holds the minimum of the current and of the previous lifetime.
	minRoundTrips [2]time.Duration
	lifetimeStart time.Time
}

type markedWrite struct {
	time time.Time
	// position is the number of unacknowledged markers after this one was sent.
	position int
}

func newDeliveryWindow(roundTripTime time.Duration) deliveryWindow {
	size := min(minWindow+float64(roundTripTime/roundTripPerWrite), MaxWindow/4)
	return deliveryWindow{size: size, initialSize: size}
}

func (w *deliveryWindow) getSize() int { return int(math.Ceil(w.size)) }

func (w *deliveryWindow) recordWrite(now time.Time) {
	w.unacknowledged = append(w.unacknowledged, markedWrite{now, len(w.unacknowledged) + 1})
}

// recordAcknowledgement reports false if no marker is unacknowledged.
func (w *deliveryWindow) recordAcknowledgement(now time.Time) bool {
	if len(w.unacknowledged) == 0 {
		return false
	}
	write := w.unacknowledged[0]
	w.unacknowledged = slices.Delete(w.unacknowledged, 0, 1)
	roundTrip := max(now.Sub(write.time), 1)
	if now.Sub(w.lifetimeStart) > minRoundTripLifetime {
		w.minRoundTrips, w.lifetimeStart = [2]time.Duration{roundTrip, cmp.Or(w.minRoundTrips[0], roundTrip)}, now
	}
	w.minRoundTrips[0] = min(w.minRoundTrips[0], roundTrip)
	target := min(w.minRoundTrips[0], w.minRoundTrips[1]) + targetQueueDelay
	// The delivery rate is position/roundTrip. Without a queue it is only a lower bound.
	size := float64(write.position) * float64(target) / float64(roundTrip)
	switch {
	case roundTrip > target:
		w.size, w.hasQueued = min(w.size, (3*w.size+size)/4), true
	case w.hasQueued:
		w.size = max(w.size, size)
	default:
		w.size = max(w.size, 2*float64(write.position))
	}
	w.size = min(max(w.size, minWindow), MaxWindow)
	return true
}
