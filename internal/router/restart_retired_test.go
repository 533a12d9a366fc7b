package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestRestartedRouterKeepsTheRoutesOfPeersThatSignWithRetiredKeys(t *testing.T) {
	h := newHarness(t, time.Hour)
	signedKey := newTestKey(t, signedASN)
	h.startRouter()
	h.publishKeys(h.key)
	h.deliverKey(h.key)
	h.stop()
	h.startRouter()
	h.retiredKeys = []rtr.RetiredKey{{KeyID: h.upstreamKey.getID(), RevokedAt: time.Now()}, {KeyID: signedKey.getID(), RevokedAt: time.Now()}}
	h.publishKeys(h.key)
	upstream, signed, legacy := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true), h.connectPeer(legacyASN, false)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	signed.announceRoutes(5, 8, signedKey)
	for _, peer := range []*testPeer{upstream, signed, legacy} {
		peer.sendEndOfRIB()
	}
	for peer, expectedCount := range map[*testPeer]int{upstream: 3, signed: 5, legacy: 8} {
		peer.waitForEndOfRIB()
		assert.Equal(t, expectedCount, readField(peer, &peer.endOfRIBRouteCounts)[0])
	}
	assert.Equal(t, api.BestCounts{Retired: 8}, h.getStatus().Routes.Best)
}
