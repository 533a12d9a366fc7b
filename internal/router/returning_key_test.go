package router

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// A key that has left the view without a revocation record can return, as after a recovery or an expired manifest.
func TestForgedRouteStaysInvalidWhileItsKeyIsMissingAndWhenItReturns(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.lostKeys = []*testKey{h.upstreamKey}
	h.startSigningRouter(nil)
	upstream := h.connectPacked(upstreamASN)
	h.publishKeys(h.originKey, h.key)
	paths := signPaths(0, 2, h.originKey, h.upstreamKey)
	paths[1].Signatures[0] = paths[0].Signatures[0]
	genuine := attestSet(makeSet(4, 8), h.originKey, h.upstreamKey)
	upstream.sendAndWait(upstream.encodePaths(0, paths), genuine.encode(true, 0),
		attestSet(makeSet(8, 12), h.originKey, h.upstreamKey).replaceAttestation(0, genuine, 0).encode(true, 0),
		attestSet(makeSet(12, 16), h.originKey, h.upstreamKey).replaceAttestation(1, genuine, 1).encode(true, 0))
	waitForValue(t, "received routes", api.ReceivedCounts{Invalid: 14}, func() api.ReceivedCounts {
		h.publishKeys(h.originKey, h.key)
		return h.getReceived()
	})
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 5, Invalid: 9})
}
