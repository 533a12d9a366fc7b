package bgp

import (
	"cmp"
	"math"
	"slices"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/host"
)

const (
	minWindow = 2
	// MaxWindow is the largest number of marked writes that a session keeps unacknowledged.
	MaxWindow = 128
	// targetQueueDelay is how long marked writes may wait ahead of an urgent update.
	targetQueueDelay = 12 * time.Millisecond
	// targetPeerDelay is how long they may wait in a peer that lets urgent updates pass them.
	targetPeerDelay = 80 * time.Millisecond
	// The first window has one write for each roundTripPerWrite of the round-trip time. Half of it is
	// the least, so that jitter cannot starve a long link.
	roundTripPerWrite = 2 * time.Millisecond
	// minRoundTripLifetime lets the window follow a path that has become longer.
	minRoundTripLifetime = 10 * time.Second
)

// deliveryWindow computes how many marked writes keep a peer busy without building a queue:
// the delivery rate times the sum of the minimum round-trip time and targetDelay.
// Round trips run from a write to its acknowledgement, so they include the peer's processing.
type deliveryWindow struct {
	size, initialSize float64
	targetDelay       time.Duration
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

func newDeliveryWindow(roundTripTime, targetDelay time.Duration) deliveryWindow {
	size := min(minWindow+float64(roundTripTime/roundTripPerWrite), MaxWindow/4)
	return deliveryWindow{size: size, initialSize: size, targetDelay: targetDelay}
}

func (w *deliveryWindow) getSize() int { return int(math.Ceil(w.size)) }

func (w *deliveryWindow) recordWrite(now time.Time) {
	w.unacknowledged = append(w.unacknowledged, markedWrite{now, len(w.unacknowledged) + 1})
}

// recordAcknowledgement reports false if no marker is unacknowledged. network holds TCP's round-trip times.
func (w *deliveryWindow) recordAcknowledgement(now time.Time, network roundTripTimes) bool {
	if len(w.unacknowledged) == 0 {
		return false
	}
	write := w.unacknowledged[0]
	w.unacknowledged = slices.Delete(w.unacknowledged, 0, 1)
	roundTrip := max(now.Sub(write.time), 1)
	if now.Sub(w.lifetimeStart) > minRoundTripLifetime {
		w.minRoundTrips = [2]time.Duration{roundTrip, cmp.Or(w.minRoundTrips[0], roundTrip)}
		w.lifetimeStart = now
	}
	w.minRoundTrips[0] = min(w.minRoundTrips[0], roundTrip)
	minRoundTrip := min(w.minRoundTrips[0], w.minRoundTrips[1])
	// A queue in the network lengthens both round trips. Delayed ACKs lengthen only TCP's, and a busy peer only the marker's.
	networkGain := max(float64(network.minimum+targetQueueDelay)/float64(max(network.smoothed, 1)),
		float64(minRoundTrip+targetQueueDelay)/float64(roundTrip))
	// The delivery rate is position/roundTrip. Without a queue it is only a lower bound.
	gain := min(networkGain, float64(minRoundTrip+w.targetDelay)/float64(roundTrip))
	switch size := gain * float64(write.position); {
	case gain < 1:
		w.size = min(w.size, (3*w.size+size)/4)
		w.hasQueued = true
	case w.hasQueued:
		w.size = max(w.size, min(size, 2*float64(write.position)))
	default:
		w.size = max(w.size, 2*float64(write.position))
	}
	w.size = min(max(w.size, minWindow, w.initialSize/2), MaxWindow)
	return true
}

type roundTripTimes struct{ minimum, smoothed time.Duration }

// getRoundTripTimes returns zeros if TCP has no measurement.
func getRoundTripTimes(socket syscall.RawConn) (times roundTripTimes) {
	_ = socket.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		info, err := host.GetTCPInfo(int(descriptor))
		if err == nil && info.Min_rtt != math.MaxUint32 {
			times = roundTripTimes{time.Duration(info.Min_rtt) * time.Microsecond, time.Duration(info.Rtt) * time.Microsecond}
		}
	})
	return times
}
