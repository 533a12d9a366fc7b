package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
)

// All peers have the same re-signs queued, but need other messages. The router's second rollover finds the stored batches of its first.
func TestSharedResignsMatchTheKeyFeaturesAndRoleOfEachSession(t *testing.T) {
	const (
		firstASN   = 65000
		peerCount  = 12
		setSize    = 4
		routeCount = setSize * packed.MaxLeafCount
	)
	isClient := func(number int) bool { return number&1 != 0 }
	takesTrees := func(number int) bool { return number&2 != 0 }
	h := newHarness(t, time.Minute)
	h.config.BatchSignatures = true
	h.config.Peers[0].Role, h.config.Peers[0].RouteServerClient = "", true
	for number := range peerCount {
		peer := PeerConfig{SessionConfig: SessionConfig{
			Name: fmt.Sprint(number), Address: "127.0.0.1:1", ASN: firstASN + uint32(number), Role: RoleCustomer, Passive: true,
		}}
		if isClient(number) {
			peer.Role, peer.RouteServerClient = "", true
		}
		h.config.Peers = append(h.config.Peers, peer)
	}
	newKeys := []*testKey{newTestKey(t, routerASN), newTestKey(t, routerASN), newTestKey(t, upstreamASN)}
	h.startSigningRouter(newKeys)
	upstream := h.connectPacked(upstreamASN)
	var peers []*packedPeer
	for number := range peerCount {
		h.peerFeatures = 0
		if takesTrees(number) {
			h.peerFeatures = bgp.FeatureBatchSignatures
		}
		peers = append(peers, h.connectPacked(firstASN+uint32(number)))
	}
	keys := map[uint32]*testKey{upstreamASN: h.upstreamKey, routerASN: h.key}
	sendRoutes := func(changedCount int) {
		var sets []packedRoutes
		for first := 0; first < routeCount; first += setSize {
			sets = append(sets, attestSet(makeSet(first, first+setSize), keys[upstreamASN]))
		}
		upstream.sendAndWait(encodeTogether(sets, changedCount))
	}
	checkPeers := func() {
		for number, peer := range peers {
			peer.waitForPacked(routeCount, keys[upstreamASN], keys[routerASN])
			for prefix, routes := range peer.getPackedRoutes() {
				require.Equal(t, isClient(number), routes.hops[0].PCount == 0, "whether pCount is 0 for %s at peer %d", prefix, number)
			}
			if !takesTrees(number) {
				require.Zero(t, peer.countLeaves(0), "leaves at peer %d", number)
			}
		}
	}
	sendRoutes(0)
	checkPeers()
	for _, key := range newKeys {
		keys[key.asn] = key
		if key.asn == routerASN {
			h.deliverKey(key)
		} else {
			sendRoutes(1)
		}
		checkPeers()
	}
}
