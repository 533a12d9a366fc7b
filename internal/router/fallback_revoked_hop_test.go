package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/fallback"
)

// waitForSKIs waits for the most recent SKIs of routes 0 and 1. That of an unsigned route is zero.
func (p *testPeer) waitForSKIs(expected [2]model.SKI) {
	p.t.Helper()
	waitForValue(p.t, "SKIs", expected, func() [2]model.SKI { return [2]model.SKI{p.getRoute(0).ski, p.getRoute(1).ski} })
}

// The requester's messages are relayed to a second router, which has the role of its cut-off peer.
func TestRouteFirstSentDuringARequestStaysSignedIfTheRequesterNeverHeldItsKey(t *testing.T) {
	signer := newHarness(t, time.Hour)
	signer.peerFeatures = fallbackFeatures
	upstream, downstream, _ := signer.startFabric()
	upstream.announceRoutes(0, 1, signer.upstreamKey)
	downstream.waitForRoutes(1, signer.key)

	requester := newAdditionalHarness(t, time.Hour)
	requester.peerFeatures = fallbackFeatures
	requester.upstreamKey = signer.upstreamKey
	relay, _, _ := requester.startFabric()
	relay.mutex.Lock()
	relay.handleMessage = func(message bgp.Message, _ bgp.Encoding) error {
		if message.Type != bgp.TypeExtension {
			return nil
		}
		return readField(downstream, &downstream.session).Write(bgp.AppendExtension(nil, message.Subtype, message.Body))
	}
	relay.mutex.Unlock()
	requester.publishKeys(requester.originKey, requester.key)
	relay.announceRoutes(0, 1, signer.upstreamKey)
	relay.sendEndOfRIB()
	downstream.waitForRoutes(1, nil)

	signer.publishKeys(signer.originKey, requester.originKey, signer.upstreamKey, signer.key)
	upstream.announceRoutes(1, 2, signer.originKey, signer.upstreamKey)
	upstream.announceRoutes(2, 3, requester.originKey, signer.upstreamKey)
	waitForValue(t, "routes 1 and 2 received", true, func() bool {
		return downstream.getRoute(1).message != "" && downstream.getRoute(2).message != ""
	})
	assert.Equal(t, signer.key.ski, downstream.getRoute(1).ski)
	assert.Zero(t, downstream.getRoute(2).ski)
}

func TestChangeOfAllowedKeysAdvertisesTheAffectedRoutesAgain(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = fallbackFeatures
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.upstreamKey)
	signed.send(fallback.AppendRequests(nil, nil, []model.KeyID{h.key.getID()}))
	signed.waitForRoutes(2, nil)
	withoutOrigin := []model.KeyID{h.upstreamKey.getID()}
	var previous []model.KeyID
	for _, next := range [][]model.KeyID{fallback.MergeKeys(withoutOrigin, []model.KeyID{h.originKey.getID()}), nil} {
		signed.send(fallback.AppendAllowedKeys(nil, previous, withoutOrigin))
		signed.waitForSKIs([2]model.SKI{0: h.key.ski})
		signed.send(fallback.AppendAllowedKeys(nil, withoutOrigin, next))
		signed.waitForRoutes(2, nil)
		previous = next
	}
}

func TestResignThatPrecedesTheChangeOfAllowedKeysKeepsItsUnsignedPredecessor(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureUnsignedFallback | bgp.FeatureSignedKeys
	upstream, _, legacy := h.startFabric()
	h.publishKeys(h.originKey, h.key)
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	upstream.waitForUnsignedKeys(h.upstreamKey.getID())
	upstream.announceStripped(0, 2, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(2, nil)

	newKey := newTestKey(t, originASN)
	h.publishKeys(h.originKey, newKey, h.key)
	upstream.announceRoutes(0, 2, newKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 2, Invalid: 2})
	assert.Equal(t, api.BestCounts{Unsigned: 2}, h.getStatus().Routes.Best)
	upstream.announceStripped(0, 3, newKey, h.upstreamKey)
	legacy.waitForRoutes(3, nil)
	assert.Zero(t, readField(legacy, &legacy.withdrawalCount))
}
