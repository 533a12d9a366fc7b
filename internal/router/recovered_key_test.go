package router

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// restartAfterUnseenRevocation leaves the router without the public key of h.upstreamKey.
func restartAfterUnseenRevocation(t *testing.T) *harness {
	h := newHarness(t, 20*time.Second)
	h.startSigningRouter(nil)
	h.stop()
	h.startRouter()
	h.publishKeys(h.originKey, h.key)
	return h
}

func (h *harness) waitForReceivedAfterDowngrade(expected api.ReceivedCounts) {
	waitForValue(h.t, "has unsigned routes", true, func() bool {
		h.publishKeys(h.originKey, h.key)
		return h.getReceived().Unsigned > 0
	})
	h.waitForReceived(expected)
}

func TestForgedRouteStaysInvalidWithoutARecordOfItsRevokedPublicKey(t *testing.T) {
	h := restartAfterUnseenRevocation(t)
	upstream := h.connectPeer(upstreamASN, true)
	forger := newTestKey(t, upstreamASN)
	forger.ski = h.upstreamKey.ski
	messages := upstream.encodePaths(0, signPaths(0, 1, forger))
	messages = append(messages, upstream.encodePaths(1, signPaths(1, 3, h.originKey, h.upstreamKey))...)
	upstream.sendAndWait(append(messages, upstream.encodePaths(3, signPaths(3, 4, h.originKey, forger))...))
	h.waitForReceivedAfterDowngrade(api.ReceivedCounts{Unsigned: 2, Invalid: 2})
}

func TestForgedPackedRouteStaysInvalidWithoutARecordOfItsRevokedPublicKey(t *testing.T) {
	h := restartAfterUnseenRevocation(t)
	genuine := attestSet(makeSet(0, 4), h.originKey, h.upstreamKey)
	forged := attestSet(makeSet(4, 8), h.originKey, h.upstreamKey).replaceAttestation(0, genuine, 0)
	h.connectPacked(upstreamASN).sendAndWait(forged.encode(true, 0), genuine.encode(true, 0))
	h.waitForReceivedAfterDowngrade(api.ReceivedCounts{Unsigned: 4, Invalid: 4})
}
