package router

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/fallback"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// startStaleSigner returns a router with routes 0 and 1, of which only the first is under originKey. Its view is stale
// within seconds. Its peer downstream sends it the extension messages of requester, a router that has an upstream peer relay.
func startStaleSigner(t *testing.T) (signer, requester *harness, upstream, downstream, relay *testPeer) {
	signer = newHarness(t, 2*time.Second)
	signer.peerFeatures = fallbackFeatures
	upstream, downstream, _ = signer.startFabric()
	upstream.announceRoutes(0, 1, signer.originKey, signer.upstreamKey)
	upstream.announceRoutes(1, 2, signer.upstreamKey)
	downstream.waitForRoutes(2, signer.key)

	requester = newAdditionalHarness(t, 30*time.Second)
	requester.peerFeatures = fallbackFeatures
	relay, _, _ = requester.startFabric()
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	relay.handleMessage = func(message bgp.Message, _ bgp.Encoding) error {
		if message.Type != bgp.TypeExtension {
			return nil
		}
		return readField(downstream, &downstream.session).Write(bgp.AppendExtension(nil, message.Subtype, message.Body))
	}
	return signer, requester, upstream, downstream, relay
}

func TestStaleRouterThatStopsSigningWithdrawsTheRoutesWhoseKeyItsPeerSawRevoked(t *testing.T) {
	signer, requester, upstream, downstream, _ := startStaleSigner(t)
	newKey := newTestKey(t, originASN)
	signer.publishKeys(signer.originKey, newKey, signer.upstreamKey)
	requester.publishKeys(signer.originKey, requester.upstreamKey, requester.key)
	requester.publishKeys(requester.upstreamKey, requester.key)
	downstream.waitForRoutes(1, nil)
	assert.Equal(t, viewStale, signer.getStatus().View.State)
	assert.Empty(t, downstream.getRoute(0).message)

	upstream.announceRoutes(0, 1, newKey, signer.upstreamKey)
	downstream.waitForRoutes(2, nil)
}

func TestStaleRouterSendsNoRouteUnsignedUnderAKeyThatAFreshViewLacks(t *testing.T) {
	signer, requester, _, downstream, relay := startStaleSigner(t)
	relay.announceRoutes(0, 1, signer.originKey, requester.upstreamKey)
	downstream.waitForRoutes(1, signer.key)
	assert.Equal(t, viewStale, signer.getStatus().View.State)
	assert.Empty(t, downstream.getRoute(0).message)

	// A fresh view vouches for the key again.
	waitForValue(t, "route 0 received unsigned", true, func() bool {
		signer.publishKeys(signer.originKey, signer.upstreamKey, signer.key)
		return downstream.getRoute(0).message != "" && downstream.getRoute(0).ski.IsZero()
	})
}

func TestStaleRouterKeepsSigningTheRoutesUnderAMissingKey(t *testing.T) {
	signer, _, upstream, downstream, _ := startStaleSigner(t)
	downstream.send(fallback.AppendMissingKeys(nil, nil, []model.KeyID{signer.originKey.getID()}))
	waitForValue(t, "view state", viewStale, func() string { return signer.getStatus().View.State })
	upstream.announceRoutes(2, 3, signer.originKey, signer.upstreamKey)
	downstream.waitForRoutes(3, signer.key)
	assert.Equal(t, api.BestCounts{Stale: 3}, signer.getStatus().Routes.Best)
}

func TestStaleRouterThatStopsSigningWithdrawsTheRoutesUnderARetiredKeyAfterItsTimeout(t *testing.T) {
	signer, requester, _, downstream, _ := startStaleSigner(t)
	signer.publishKeys(signer.originKey, signer.upstreamKey)
	revokedAt := time.Now().Add(-model.Cycle(30 * time.Second).RetiredKeyTimeout())
	requester.retiredKeys = []rtr.RetiredKey{{KeyID: signer.originKey.getID(), RevokedAt: revokedAt}}
	requester.publishKeys(requester.upstreamKey, requester.key)
	downstream.waitForRoutes(1, nil)
	assert.Empty(t, downstream.getRoute(0).message)
}

func TestStaleRouterThatStopsSigningWithdrawsTheRoutesUnderAKeyThatItsPeerNeverHeld(t *testing.T) {
	signer, requester, _, downstream, relay := startStaleSigner(t)
	relaySession := readField(relay, &relay.session)
	downstream.mutex.Lock()
	downstream.handleMessage = func(message bgp.Message, encoding bgp.Encoding) error {
		if message.Type != bgp.TypeExtension {
			return downstream.applyStandardMessage(message, encoding)
		}
		return relaySession.Write(bgp.AppendExtension(nil, message.Subtype, message.Body))
	}
	downstream.mutex.Unlock()
	signer.publishKeys(signer.originKey, signer.upstreamKey)
	waitForValue(t, "route 0 withdrawn", true, func() bool {
		requester.publishKeys(signer.upstreamKey, requester.upstreamKey, requester.key)
		return downstream.getRoute(0).message == ""
	})
	downstream.waitForRoutes(1, nil)
}

func TestFirstTableOfAStaleRouterThatDoesNotSignWaitsForMissingKeys(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	h.peerFeatures = fallbackFeatures
	h.startSigningRouter(nil)
	upstream := h.connectPeer(upstreamASN, true)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	h.publishKeys(h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Stale: 1})
	startTime := time.Now()
	h.connectPeer(signedASN, true).waitForRoutes(1, nil)
	assert.Greater(t, time.Since(startTime), time.Second)
}

func (h *harness) offerPathKeys() {
	h.peerFeatures = fallbackFeatures
	h.editCapabilities = func(capabilities *bgp.Capabilities) { capabilities.ExtendedMessage = true }
}

func hasPathKey(route receivedRoute, key *testKey) bool {
	return route.ski.IsZero() && strings.Contains(route.message, string(key.ski[:]))
}

func TestUnsignedRouteListsItsCurrentKeysOnlyUnderAStaleView(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	h.offerPathKeys()
	upstream, downstream, legacy := h.startFabric()
	newKey := newTestKey(t, originASN)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	h.publishKeys(h.originKey, newKey, h.upstreamKey)
	waitForValue(t, "originKey listed", true, func() bool { return hasPathKey(downstream.getRoute(0), h.originKey) })

	upstream.announceRoutes(0, 1, newKey, h.upstreamKey)
	waitForValue(t, "newKey listed", true, func() bool { return hasPathKey(downstream.getRoute(0), newKey) })
	assert.False(t, hasPathKey(downstream.getRoute(0), h.originKey))
	legacy.waitForRoutes(1, nil)
	assert.False(t, hasPathKey(legacy.getRoute(0), h.upstreamKey))
	waitForValue(t, "newKey listed", false, func() bool {
		h.publishKeys(h.originKey, newKey, h.upstreamKey)
		return hasPathKey(downstream.getRoute(0), newKey)
	})
}

func TestStaleRouterWithholdsAnUnsignedRouteThatListsAMissingKey(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	h.startSigningRouter(nil)
	legacy := h.connectPeer(legacyASN, false)
	h.offerPathKeys()
	upstream, downstream := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true)
	record := append(binary.BigEndian.AppendUint32(nil, originASN), h.originKey.ski[:]...)
	upstream.announceUnsigned(0, 1, bgp.ReplacePathKeys(nil, record)...)
	upstream.announceUnsigned(1, 2, bgp.ReplacePathKeys(nil, record[:len(record)-1])...)
	downstream.waitForRoutes(2, nil)
	assert.True(t, hasPathKey(downstream.getRoute(0), h.originKey))
	// A peer without a record of the revocation needs the keys of the stale view.
	waitForValue(t, "originKey received in an extension message", true, func() bool {
		downstream.mutex.Lock()
		defer downstream.mutex.Unlock()
		_, isListed := downstream.unsignedKeys[h.originKey.getID()]
		return isListed
	})

	missing := []model.KeyID{h.originKey.getID()}
	downstream.send(fallback.AppendMissingKeys(nil, nil, missing))
	downstream.waitForRoutes(1, nil)
	assert.Empty(t, downstream.getRoute(0).message)
	legacy.waitForRoutes(2, nil)
	assert.False(t, hasPathKey(legacy.getRoute(0), h.originKey))
	downstream.send(fallback.AppendMissingKeys(nil, missing, nil))
	downstream.waitForRoutes(2, nil)
}
