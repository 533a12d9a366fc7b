package router

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/roa"
)

var peerRouterIDs = [2]netip.Addr{netip.MustParseAddr("192.0.2.11"), netip.MustParseAddr("192.0.2.12")}

// configureTwoPeers adds two peers in one AS, with the router IDs in peerRouterIDs.
func (h *harness) configureTwoPeers(asn uint32, role string) {
	for _, id := range peerRouterIDs {
		session := SessionConfig{Name: id.String(), Address: "127.0.0.1:1", ASN: asn, RouterID: id, Role: role, Passive: true}
		h.config.Peers = append(h.config.Peers, PeerConfig{SessionConfig: session})
	}
}

func (h *harness) connectTwoPeers(asn uint32) (first, second *testPeer) {
	return h.connectWithRouterID(asn, peerRouterIDs[0], true), h.connectWithRouterID(asn, peerRouterIDs[1], true)
}

func TestIBGPForwardsSignaturesUnchangedAndReflectsNothing(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider // The local preference of an iBGP route without LOCAL_PREF.
	upstream, signed, _ := h.startFabric()
	first, second := h.connectTwoPeers(routerASN)

	first.announceRoutes(0, 1, h.originKey)
	signed.waitForRoutes(1, h.key)
	if actual := signed.getRoute(0).asPath; !slices.Equal(actual, []uint32{routerASN, originASN}) {
		t.Errorf("path of an iBGP route at an eBGP peer = %v", actual)
	}
	upstream.announceRoutes(1, 3, h.originKey, h.upstreamKey)
	first.waitForRoutes(2, h.upstreamKey)
	second.waitForRoutes(2, h.upstreamKey)
	if actual := second.getRoute(1).asPath; !slices.Equal(actual, []uint32{upstreamASN, originASN}) {
		t.Errorf("path of an eBGP route at an iBGP peer = %v", actual)
	}

	// Only the shorter path that verifies displaces an eBGP route.
	paths := signPaths(1, 3, h.originKey)
	paths[1].Signatures[0][63] ^= 1
	first.send(first.encodePaths(1, paths))
	h.waitForReceived(api.ReceivedCounts{Valid: 4, Invalid: 1})
	second.waitForRoutes(1, h.upstreamKey)
}

func TestIBGPOriginationIsSignedAfterItsROAIsCorrected(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.roas = []roa.Payload{{Prefix: makePrefix(0).Netip(), MaxLength: 24, ASN: originASN}}
	_, signed, _ := h.startFabric()
	first, _ := h.connectTwoPeers(routerASN)
	first.send(first.encodeAnnouncements(nil, bgp.Attributes{HasLocalPref: true, LocalPref: 400}, makePrefix(0), makePrefix(1)))
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Invalid: 1})

	h.roas[0].ASN = routerASN
	h.publishKeys(h.key)
	if actual := h.getStatus().Routes.Received; actual != (api.ReceivedCounts{Valid: 2}) {
		t.Fatalf("received routes = %+v, expected 2 valid", actual)
	}
	signed.waitForRoutes(2, h.key)
}

func TestTwoSessionsToOneASShareSignatures(t *testing.T) {
	const routeCount = 200
	h := newHarness(t, time.Minute)
	h.config.Peers = nil
	h.configureTwoPeers(signedASN, RoleCustomer)
	newKey := newTestKey(t, routerASN)
	h.startRouter()
	h.publishKeys(h.key, newKey)
	h.deliverKey(h.key)
	first, second := h.connectTwoPeers(signedASN)
	for _, p := range []*testPeer{first, second} {
		waitForValue(t, "End-of-RIB count", 2, func() int { return len(readField(p, &p.endOfRIBRouteCounts)) })
	}
	for number := range routeCount {
		h.config.Originate = append(h.config.Originate, makePrefix(number).Netip())
	}
	require.NoError(t, h.reloadConfig())
	var previousCount uint64
	for _, key := range []*testKey{h.key, newKey} {
		h.deliverKey(key)
		first.waitForRoutes(routeCount, key)
		second.waitForRoutes(routeCount, key)
		// Digests that collide in the direct-mapped cache, about 1%, are signed twice.
		count := h.getStatus().Counters.Signatures - previousCount
		previousCount += count
		if count < routeCount || count > routeCount*5/4 {
			t.Errorf("%d signatures for %d routes", count, routeCount)
		}
	}
}

// A closed session's last updates can still be in verification, and graceful restart retains them.
func TestInputBarrierOutlastsClosedSession(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _, _ := h.startFabric()
	upstream.speaker.Close()
	o := &link{session: readField(upstream, &upstream.session), ended: make(chan struct{})}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if o.waitInputConsumed(ctx) == nil {
		t.Error("the barrier ended before the session's input was committed")
	}
	close(o.ended)
	require.NoError(t, o.waitInputConsumed(t.Context()))
}

func TestReloadOfClusterIDAppliesToStoredRoutes(t *testing.T) {
	sharedID := netip.MustParseAddr("192.0.2.99")
	h := newHarness(t, time.Minute)
	h.config.ClusterID = sharedID
	h.configureTwoPeers(routerASN, RoleInternal)
	_, _, legacy := h.startFabric()
	reflector, _ := h.connectTwoPeers(routerASN)
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, originASN, 1), OriginatorID: 1, ClusterList: sharedID.AsSlice()}
	encoding := bgp.Encoding{FourByteASN: true, Internal: true}
	update, _ := bgp.AppendAnnouncements(nil, encoding, &attributes, netip.MustParseAddr("192.0.2.9"), makeSet(0, 5))
	reflector.sendAndWait(update)
	for range 2 {
		h.config.ClusterID = netip.Addr{}
		require.NoError(t, h.reloadConfig())
		require.Equal(t, api.ReceivedCounts{Unsigned: 5}, h.getReceived())
		legacy.waitForRoutes(5, nil)
		h.config.ClusterID = sharedID
		require.NoError(t, h.reloadConfig())
		legacy.waitForRoutes(0, nil)
	}
}

func TestPrefixLimitDoesNotCountClusterLoops(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.ClusterID = netip.MustParseAddr("192.0.2.99")
	h.configureTwoPeers(routerASN, RoleInternal)
	for index := range h.config.Peers {
		h.config.Peers[index].MaxPrefixes = 2
	}
	_, _, legacy := h.startFabric()
	reflector, _ := h.connectTwoPeers(routerASN)
	encodeUpdate := func(clusterList []byte, start, end int) []byte {
		attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, originASN, 1), OriginatorID: 1, ClusterList: clusterList}
		encoding := bgp.Encoding{FourByteASN: true, Internal: true}
		update, _ := bgp.AppendAnnouncements(nil, encoding, &attributes, netip.MustParseAddr("192.0.2.9"), makeSet(start, end))
		return update
	}
	reflector.sendAndWait(encodeUpdate(h.config.ClusterID.AsSlice(), 0, 5))
	reflector.sendAndWait(encodeUpdate(nil, 5, 7))
	legacy.waitForRoutes(2, nil)
	h.config.ClusterID = netip.Addr{}
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(0, nil) // The five routes now count.
}
