package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// The peers retain the routes that came from upstream, and would drop them at an End-of-RIB without them.
func TestRestartedRouterHoldsEndOfRIBUntilAPeersSessionHasRestartedUnsigned(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	h.config.ConnectRetry = config.Duration(100 * time.Millisecond)
	h.startSigningRouter(nil)
	h.stop()
	h.startRouter()
	h.publishKeys(h.originKey, h.upstreamKey, h.key) // No later view follows.
	signed, legacy := h.connectPeer(signedASN, true), h.connectPeer(legacyASN, false)
	h.peerFeatures = bgp.FeatureExportClass | bgp.FeatureMissingKeys // Under a fresh view, only a Pathseal peer gets the fallback.
	upstream := h.connectPeer(upstreamASN, true)
	upstream.endFirstList()
	upstream.announceRoutes(0, 5, newTestKey(t, originASN), h.upstreamKey)
	for _, peer := range []*testPeer{upstream, signed, legacy} {
		peer.sendEndOfRIB()
	}
	upstream.waitForSession(2)
	upstream.announceUnsigned(0, 5)
	upstream.sendEndOfRIB()
	signed.waitForEndOfRIB()
	assert.Equal(t, 5, readField(signed, &signed.endOfRIBRouteCounts)[0])
}

// A restarted peer defers its own End-of-RIB only until this one, so the routes must not need a second transfer.
func TestFirstTableIsUnsignedForAPeerThatNamesTheSigningKey(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.startSigningRouter(nil)
	h.connectPeer(upstreamASN, true).announceRoutes(0, 1, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 1})
	h.peerFeatures = bgp.FeatureMissingKeys | bgp.FeaturePathKeys
	restarted := h.connectPeer(signedASN, true)
	restarted.sendMissingKeys(h.key)
	restarted.endFirstList()
	restarted.waitForEndOfRIB()
	assert.Equal(t, 1, readField(restarted, &restarted.endOfRIBRouteCounts)[0])
	restarted.waitForPathKeys(0, h.upstreamKey, h.originKey)
	assert.Equal(t, 1, readField(restarted, &restarted.updateCount))
}
