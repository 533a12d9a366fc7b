package router

import (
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

func TestStaleRouterWithdrawsDowngradedRoutesWithAnEarlierHopUnderAMissingKey(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	h.startSigningRouter(nil)
	upstream := h.connectPeer(upstreamASN, true)
	h.peerFeatures = fallbackFeatures
	newKey := newTestKey(t, originASN)
	h.publishKeys(h.originKey, newKey, h.upstreamKey)
	downstream := h.connectPeer(signedASN, true)
	h.publishKeys(h.originKey, newKey)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	downstream.waitForRoutes(2, nil)

	missingKeys := fallback.MergeKeys([]model.KeyID{h.originKey.getID()}, []model.KeyID{h.upstreamKey.getID()})
	downstream.send(fallback.AppendMissingKeys(nil, nil, missingKeys))
	downstream.waitForRoutes(1, nil)
	assert.Empty(t, downstream.getRoute(0).message)
	upstream.announceRoutes(0, 1, newKey, h.upstreamKey)
	downstream.waitForRoutes(2, nil)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	downstream.waitForRoutes(1, nil)
}
