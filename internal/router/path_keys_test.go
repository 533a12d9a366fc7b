package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// announceWithPathKeys sends the route with the given number unsigned.
func (p *testPeer) announceWithPathKeys(number int, keys ...*testKey) {
	p.announceRangeWithPathKeys(number, number+1, keys...)
}

// announceRangeWithPathKeys is announceWithPathKeys for the numbers from start to end.
func (p *testPeer) announceRangeWithPathKeys(start, end int, keys ...*testKey) {
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, bgp.AppendPrepended(nil, nil, originASN, 1), p.asn, 1)}
	for _, key := range keys {
		attributes.PathKeys = bgpsec.AppendPathKey(attributes.PathKeys, key.getID())
	}
	p.sendAndWait(p.encodeAnnouncements(nil, attributes, makeSet(start, end)...))
}

func (p *testPeer) countRoutesWithPathKeys() (count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, route := range p.routes {
		count += min(len(route.pathKeys), 1)
	}
	return count
}

// waitForPathKeys waits for an unsigned route with the given number and path keys.
func (p *testPeer) waitForPathKeys(number int, keys ...*testKey) {
	p.t.Helper()
	var expected []model.KeyID
	for _, key := range keys {
		expected = append(expected, key.getID())
	}
	waitForValue(p.t, "whether the route is unsigned, and its path keys", fmt.Sprint(true, expected), func() string {
		route := p.getRoute(number)
		return fmt.Sprint(route.message != "" && route.ski.IsZero(), route.pathKeys)
	})
}

func TestUnsignedRoutesNameTheirKeysOnlyUnderAStaleView(t *testing.T) {
	h, upstream, downstream, legacy := startSigner(t, 2*time.Second)
	newKey := newTestKey(t, originASN)
	h.publishKeys(h.originKey, newKey, h.upstreamKey)
	for _, peer := range []*testPeer{downstream, legacy} {
		peer.waitForPathKeys(0, h.upstreamKey, h.originKey)
		peer.waitForPathKeys(1, h.upstreamKey)
	}
	assert.Equal(t, viewStale, h.getStatus().View.State)

	for _, key := range []*testKey{newKey, h.originKey} {
		upstream.announceRoutes(0, 1, key, h.upstreamKey)
		downstream.waitForPathKeys(0, h.upstreamKey, key)
		legacy.waitForPathKeys(0, h.upstreamKey, key)
	}

	waitForValue(t, "path key count", 0, func() int {
		h.publishKeys(h.originKey, h.upstreamKey)
		return len(downstream.getRoute(0).pathKeys) + len(legacy.getRoute(0).pathKeys)
	})
	assert.Zero(t, readField(downstream, &downstream.withdrawalCount))
}

func TestStaleRouterForwardsPathKeysAndAcceptsUnknownOnes(t *testing.T) {
	h, upstream, downstream, _ := startSigner(t, 2*time.Second)
	upstream.announceWithPathKeys(2, h.originKey)
	downstream.waitForPathKeys(2, h.originKey)
	unknownKey := newTestKey(t, originASN)
	upstream.announceWithPathKeys(2, unknownKey)
	downstream.waitForPathKeys(2, unknownKey)
	upstream.announceWithPathKeys(2)
	downstream.waitForPathKeys(2)
	upstream.announceWithPathKeys(2, unknownKey)
	assert.Zero(t, readField(downstream, &downstream.withdrawalCount))

	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	downstream.waitForRoutes(2, h.key)
}

func TestFreshRouterRejectsRoutesWithARevokedOrUnknownPathKey(t *testing.T) {
	h, upstream, downstream, legacy := startSigner(t, time.Hour)
	newKey := newTestKey(t, originASN)
	upstream.announceWithPathKeys(2, h.originKey)
	upstream.announceWithPathKeys(3, newKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 2, Unsigned: 1, Invalid: 1})
	downstream.waitForPathKeys(2)

	h.publishKeys(newKey, h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Unsigned: 1, Invalid: 2})
	legacy.waitForPathKeys(3)
	upstream.announceWithPathKeys(2, newKey)
	legacy.waitForRoutes(3, nil)
}

func TestRouteWithARetiredPathKeyStaysForThatKeysPeriod(t *testing.T) {
	h, upstream, _, legacy := startSigner(t, 2*time.Second)
	upstream.announceWithPathKeys(2, h.originKey)
	legacy.waitForRoutes(3, nil)
	revokedAt := time.Now()
	h.retiredKeys = []rtr.RetiredKey{{KeyID: h.originKey.getID(), RevokedAt: revokedAt}}
	h.publishKeys(h.upstreamKey, h.key)
	waitForValue(t, "route 2", "", func() string { return legacy.getRoute(2).message })
	assert.Greater(t, time.Since(revokedAt), 2*time.Second)
}

func TestMalformedPathKeysWithdrawTheRoute(t *testing.T) {
	h, upstream, _, _ := startSigner(t, time.Hour)
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, upstream.asn, 1), PathKeys: []byte{1}}
	upstream.send(upstream.encodeAnnouncements(nil, attributes, makePrefix(0)))
	h.waitForReceived(api.ReceivedCounts{Valid: 1})
}

func TestSlowPeerKeepsNoPathKeyOnceTheViewIsFresh(t *testing.T) {
	const routeCount = 60_000
	h, upstream, downstream, legacy := startSigner(t, 2*time.Second)
	peers := []*testPeer{downstream, legacy}
	upstream.announceRangeWithPathKeys(0, routeCount, h.originKey)
	var resumeFunctions []func()
	for _, peer := range peers {
		waitForValue(t, "routes with path keys", routeCount, peer.countRoutesWithPathKeys)
		resumeFunctions = append(resumeFunctions, peer.pauseReading())
	}
	upstream.announceRangeWithPathKeys(0, routeCount)
	// The view turns fresh while the removal of the path keys is still queued.
	for start := time.Now(); time.Since(start) < time.Second; {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
	}
	for index, peer := range peers {
		resumeFunctions[index]()
		waitForValue(t, "routes with path keys", 0, func() int {
			h.publishKeys(h.originKey, h.upstreamKey, h.key)
			return peer.countRoutesWithPathKeys()
		})
	}
}

func TestRevokedPathKeyEndsThePredecessorOfAPendingRoute(t *testing.T) {
	h, upstream, _, legacy := startSigner(t, time.Hour)
	upstream.announceWithPathKeys(2, h.originKey)
	legacy.waitForRoutes(3, nil)
	readAt := clock.Now()
	upstream.announceRoutes(2, 3, newTestKey(t, originASN), h.upstreamKey)
	waitForValue(t, "pending routes", 1, func() int { return h.getStatus().Routes.Received.Pending })

	// A view that was read before the pending route arrived leaves it pending, as a standard cache's does for two cycles.
	h.publishKeysReadAt(readAt, h.upstreamKey, h.key)
	legacy.waitForRoutes(1, nil)
	assert.Equal(t, 1, h.getStatus().Routes.Received.Pending)
}

func TestPathKeyOfANetworkWithoutKeysHoldsNoDrain(t *testing.T) {
	h, upstream, _, legacy := startSigner(t, time.Hour)
	upstream.announceWithPathKeys(2, h.originKey)
	legacy.announceWithPathKeys(3, h.originKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 2, Unsigned: 2})
	h.probeKey(h.originKey, false)
	assert.Equal(t, 2, h.getAnswer().RouteCount, "routes 0 and 2")

	h.publishKeys(h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Invalid: 3})
	legacy.announceWithPathKeys(4, newTestKey(t, originASN))
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Invalid: 4})
}
