package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
)

// The senders share their re-signs, across rollovers that follow each other within the lifetime of a stored batch.
func TestPackedResignsReachPeersWithDifferentExports(t *testing.T) { checkPackedResigns(t, 5) }

// With one export for all peers, each re-sign finds the stored batch of the previous one, whichever sender is first.
func TestPackedResignsUseNoOutdatedBatch(t *testing.T) { checkPackedResigns(t, 1) }

func checkPackedResigns(t *testing.T, exportCount int) {
	const (
		firstASN     = 65000
		setSize      = 100
		routeCount   = 300
		listedNumber = 150
		peerCount    = 10
	)
	h := newHarness(t, time.Minute)
	listed := makePrefix(listedNumber)
	h.config.PrefixLists = []policy.PrefixListConfig{{Name: "listed", Prefixes: []string{listed.String()}}}
	h.config.Policies = []policy.Config{
		{Name: "by path", Rules: []policy.RuleConfig{{ASPath: fmt.Sprintf("_%d$", originASN), PrependCount: 2}}},
		{Name: "by prefix", Rules: []policy.RuleConfig{{PrefixList: "listed", PrependCount: 3}}},
		{Name: "except prefix", Rules: []policy.RuleConfig{{PrefixList: "listed", Action: "accept"}, {PrependCount: 4}}},
	}
	// The pCounts are those of the first set, which the upstream originates, of the listed prefix, and of the others.
	exports := slices.Repeat([]struct {
		configure       func(*PeerConfig)
		expectedPCounts [3]uint8
	}{
		{func(*PeerConfig) {}, [3]uint8{1, 1, 1}},
		{func(peer *PeerConfig) { peer.ExportDeny = []string{listed.String()} }, [3]uint8{1, 0, 1}},
		{func(peer *PeerConfig) { peer.ExportPolicies = []string{"by path"} }, [3]uint8{1, 3, 3}},
		{func(peer *PeerConfig) { peer.ExportPolicies = []string{"by prefix"} }, [3]uint8{1, 4, 1}},
		{func(peer *PeerConfig) { peer.ExportPolicies = []string{"except prefix"} }, [3]uint8{5, 1, 5}},
	}[:exportCount], peerCount/exportCount)
	for number, export := range exports {
		peer := PeerConfig{SessionConfig: SessionConfig{
			Name: fmt.Sprint(number), Address: "127.0.0.1:1", ASN: firstASN + uint32(number), Role: RoleCustomer, Passive: true,
		}}
		export.configure(&peer)
		h.config.Peers = append(h.config.Peers, peer)
	}
	newKeys := []*testKey{
		newTestKey(t, routerASN), newTestKey(t, upstreamASN), newTestKey(t, upstreamASN),
		newTestKey(t, routerASN), newTestKey(t, originASN),
	}
	h.startSigningRouter(newKeys)
	upstream := h.connectPacked(upstreamASN)
	var peers []*packedPeer
	for number := range exports {
		peers = append(peers, h.connectPacked(firstASN+uint32(number)))
	}
	keys := map[uint32]*testKey{originASN: h.originKey, upstreamASN: h.upstreamKey, routerASN: h.key}
	sendRoutes := func(changedCount int) {
		upstream.sendAndWait(attestSet(makeSet(0, setSize), keys[upstreamASN]).encode(true, min(changedCount, 1)),
			attestSet(makeSet(setSize, 2*setSize), keys[originASN], keys[upstreamASN]).encode(true, changedCount),
			attestSet(makeSet(2*setSize, routeCount), keys[originASN], keys[upstreamASN]).encode(true, changedCount))
	}
	checkRoutes := func() {
		for number, peer := range peers {
			expectedPCounts := exports[number].expectedPCounts
			expected := slices.Repeat(expectedPCounts[2:], routeCount)
			copy(expected, slices.Repeat(expectedPCounts[:1], setSize))
			expected[listedNumber] = expectedPCounts[1]
			waitForValue(t, fmt.Sprint("pCounts of the routes with current keys at peer ", number), string(expected), func() string {
				return string(peer.listCurrentPCounts(makeSet(0, routeCount), keys))
			})
			peer.verifyRoutes([]*testKey{keys[originASN], keys[upstreamASN], keys[routerASN]})
		}
	}
	sendRoutes(0)
	checkRoutes()
	for _, key := range newKeys {
		before := readField(&peers[0].testPeer, &peers[0].counts)
		keys[key.asn] = key
		if key.asn == routerASN {
			h.deliverKey(key)
		} else {
			sendRoutes(map[uint32]int{upstreamASN: 1, originASN: 2}[key.asn])
		}
		checkRoutes()
		require.Zero(t, peers[0].countSince(before).announcements)
	}
}

// listCurrentPCounts returns the router's pCount for each prefix whose route has only keys, and 0 for the others.
func (p *packedPeer) listCurrentPCounts(prefixes []bgp.Prefix, keys map[uint32]*testKey) []uint8 {
	pCounts := make([]uint8, len(prefixes))
	for prefix, routes := range p.getPackedRoutes() {
		if !slices.ContainsFunc(routes.hops, func(hop bgpsec.Hop) bool { return hop.SKI != keys[hop.ASN].ski }) {
			pCounts[slices.Index(prefixes, prefix)] = routes.hops[0].PCount
		}
	}
	return pCounts
}

func TestFirstSignerKeepsItsSetsUnlessRulesDependOnThePrefix(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.SignatureFormat = model.FormatPacked
	h.config.PrefixLists = []policy.PrefixListConfig{{Name: "listed", Prefixes: []string{makePrefix(7).String()}}}
	h.config.Policies = []policy.Config{
		{Name: "all", Rules: []policy.RuleConfig{{PrependCount: 2}}},
		{Name: "by prefix", Rules: []policy.RuleConfig{{PrefixList: "listed", PrependCount: 3}}},
		{Name: "by community", Rules: []policy.RuleConfig{{Communities: []string{"1:1"}, PrependCount: 4}}},
	}
	h.config.Peers[0].ExportPolicies = []string{"all"}
	h.config.Peers[2].ExportPolicies = []string{"by prefix"}
	newKey := newTestKey(t, routerASN)
	prepended, reloaded := h.startPackedFabric(newKey)
	separated := h.connectPacked(legacyASN)
	h.originatePrefixes(0, 100, api.Origination{})
	before := map[*packedPeer]packedCounts{}
	for _, peer := range []*packedPeer{prepended, reloaded, separated} {
		peer.waitForPacked(100, h.key)
		before[peer] = readField(&peer.testPeer, &peer.counts)
	}
	require.Equal(t, makeSet(7, 8), separated.getPackedRoutes()[makePrefix(7)].set)

	h.config.Peers[1].ExportPolicies = []string{"by community"}
	require.NoError(t, h.reloadConfig())
	h.deliverKey(newKey)
	for peer, expected := range map[*packedPeer]packedCounts{
		prepended: {resigns: 1, attestations: 1},
		reloaded:  {resigns: 1, attestations: 1},
		separated: {definitions: 1, resigns: 2, attestations: 2}, // A set that is shorter than its hash is always defined.
	} {
		peer.waitForPacked(100, newKey)
		require.Equal(t, expected, peer.countSince(before[peer]))
	}
	require.Len(t, prepended.getRoute(0).asPath, 3)
	require.Len(t, reloaded.getRoute(0).asPath, 1)
}
