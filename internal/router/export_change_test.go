package router

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/rpki/roa"
)

func TestExportChangeSendsOnlyRoutesThatDiffer(t *testing.T) {
	const routeCount = 300
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, routeCount, h.originKey, h.upstreamKey)
	signed.waitForRoutes(routeCount, h.key)
	// countWork returns the UPDATEs that the peer has received, and the signatures made, once the queues are empty.
	countWork := func() [2]int {
		waitForValue(t, "queued prefixes", 0, func() int { return h.getStatus().QueuedCount })
		return [2]int{readField(signed, &signed.updateCount), int(h.getStatus().Counters.Signatures)}
	}
	before := countWork()

	h.config.Peers[1].ExportDeny = []string{makePrefix(7).String()}
	require.NoError(t, h.reloadConfig())
	signed.waitForRoutes(routeCount-1, h.key)
	require.Equal(t, [2]int{before[0] + 1, before[1]}, countWork())

	h.config.Peers[1].ExportDeny = []string{makePrefix(8).String()}
	require.NoError(t, h.reloadConfig())
	waitForValue(t, "path length of the permitted route", 3, func() int { return len(signed.getRoute(7).asPath) })
	require.Equal(t, [2]int{before[0] + 3, before[1] + 1}, countWork())

	h.config.PrependCount = 1
	require.NoError(t, h.reloadConfig())
	require.NoError(t, h.postRequest(h.operator, api.PathOriginate, []api.Origination{{Prefix: netip.MustParsePrefix("192.0.2.0/24")}}))
	signed.waitForRoutes(routeCount, h.key)
	countWork()
	for number := range routeCount {
		if number != 8 {
			require.Len(t, signed.getRoute(number).asPath, 4)
		}
	}
}

// coveringROAs make the routes of originASN valid.
var coveringROAs = []roa.Payload{{Prefix: netip.MustParsePrefix("10.0.0.0/8"), MaxLength: 24, ASN: originASN}}

// A compact re-sign carries no pCount, so the peer can verify it only if that is unchanged.
func TestResignsVerifyWhileROAsChangeThePrependCount(t *testing.T) {
	const routeCount = 30_000
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "out", Rules: []policy.RuleConfig{{OriginState: "valid", PrependCount: 2}}}}
	h.config.Peers[1].ExportPolicies = []string{"out"}
	newKey := newTestKey(t, routerASN)
	publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), newKey.point[:])
	require.NoError(t, err)
	upstream, downstream := h.startCompactFabric(newKey)
	upstream.announceRoutes(0, routeCount, h.originKey, h.upstreamKey)
	waitForValue(t, "UPDATE count", routeCount, func() int { return readField(&downstream.testPeer, &downstream.updateCount) })

	invalidCount := 0
	downstream.mutex.Lock()
	downstream.handleMessage = func(message bgp.Message, encoding bgp.Encoding) error {
		if message.Subtype != bgpsec.SubtypeResign {
			return downstream.applyMessage(message, encoding)
		}
		var prefix bgp.Prefix
		err := bgpsec.ParseResigns(message.Body, func(route *bgpsec.Resign) {
			downstream.applyResign(route)
			prefix = route.Prefix
		})
		var digester bgpsec.Digester
		digester.AddInputs(downstream.paths[prefix], 1, signedASN, prefix)
		if !ecdsa.VerifyASN1(publicKey, digester.ComputeDigests()[0][:], downstream.paths[prefix].Signatures[0].AppendDER(nil)) {
			invalidCount++
		}
		return err
	}
	downstream.mutex.Unlock()
	h.deliverKey(newKey)
	h.roas = coveringROAs
	h.publishKeys(h.originKey, h.upstreamKey, h.key, newKey)
	waitForValue(t, "all prepends sent", true, func() bool { return readField(&downstream.testPeer, &downstream.updateCount) >= 2*routeCount })
	assert.Zero(t, readField(&downstream.testPeer, &invalidCount))
}

func TestExportChangeDuringROAChangeLeavesNoOutdatedRoute(t *testing.T) {
	const routeCount = 60_000
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "out", Rules: []policy.RuleConfig{{OriginState: "not-found", Action: "reject"}}}}
	h.config.Peers[2].ExportPolicies = []string{"out"}
	upstream, _, legacy := h.startFabric()
	upstream.announceStripped(0, routeCount, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: routeCount})

	serial := h.serial + 1
	h.roas = coveringROAs
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { h.publishKeys(h.key) })
	waitForValue(t, "serial", serial, func() uint64 { return h.getStatus().View.Serial })
	h.config.Peers[2].ExportPolicies = nil
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(routeCount, nil)
}

func TestRouteUnderRetiredKeyIsValidForExportRules(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "out", Rules: []policy.RuleConfig{{PathState: "valid", AddCommunities: []string{"1:1"}}}}}
	h.config.Peers[1].ExportPolicies = []string{"out"}
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	assert.Equal(t, []string{"1:1"}, signed.getRoute(0).communities)

	h.retireOriginKey(time.Now())
	signed.waitForRoutes(1, nil)
	assert.Equal(t, []string{"1:1"}, signed.getRoute(0).communities)
}

func TestLearnedDefaultRouteReplacesTheOriginatedOneWithoutAWithdrawal(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[2].DefaultOriginate = true
	upstream, signed, legacy := h.startFabric()
	getPathLength := func() int {
		legacy.mutex.Lock()
		defer legacy.mutex.Unlock()
		return len(legacy.routes[bgp.Prefix{}].asPath)
	}
	upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, upstreamASN, 1)}, bgp.Prefix{}))
	signed.waitForRoutes(1, nil)
	legacy.waitForRoutes(2, nil)
	h.config.Peers[2].DefaultOriginate = false
	require.NoError(t, h.reloadConfig())
	waitForValue(t, "path length of the default route", 2, getPathLength)
	legacy.waitForRoutes(1, nil)
	assert.Equal(t, 1, readField(legacy, &legacy.withdrawalCount), "only the IPv6 default route is withdrawn")

	// A learned default route that the policy rejects replaces nothing.
	h.config.Peers[2].DefaultOriginate = true
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(2, nil)
	h.config.Peers[2].DefaultOriginate = false
	h.config.Peers[2].ExportDeny = []string{"0.0.0.0/0"}
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(0, nil)
}

func TestOwnDefaultRoutesAreWithdrawnAfterTheTableThatReplacesThem(t *testing.T) {
	const routeCount = 5000
	h := newHarness(t, time.Minute)
	h.config.Peers[2].DefaultOriginate, h.config.Peers[2].ExportAllow = true, []string{"192.0.2.0/24"}
	upstream, signed, legacy := h.startFabric()
	upstream.announceUnsigned(0, routeCount)
	signed.waitForRoutes(routeCount, nil)
	legacy.waitForRoutes(2, nil)
	h.config.Peers[2].DefaultOriginate, h.config.Peers[2].ExportAllow = false, nil
	require.NoError(t, h.reloadConfig())
	waitForValue(t, "withdrawal count", 2, func() int { return readField(legacy, &legacy.withdrawalCount) })
	legacy.waitForRoutes(routeCount, nil)
	legacy.mutex.Lock()
	defer legacy.mutex.Unlock()
	for _, updateNumber := range legacy.updateNumbers {
		require.LessOrEqual(t, updateNumber, legacy.updateCount-2)
	}
}

func TestRouteThatExceedsTheMessageSizeIsNotCountedAsAdvertised(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.PrependCount = MaxPrependCount
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, 2)
	legacy.waitForRoutes(2, nil)
	const valueSize = 15 << 8
	upstream.announceUnsigned(0, 1, append([]byte{0xd0, 200, valueSize >> 8, 0}, make([]byte, valueSize)...)...)
	legacy.waitForRoutes(1, nil)
	h.waitForEmptyQueues()
	assert.Equal(t, 1, getJSON[[]api.Peer](h, api.PathPeers)[2].AdvertisedCount)
	upstream.announceUnsigned(0, 1)
	legacy.waitForRoutes(2, nil)
}

func TestSignatureLengthsDoNotDecideWhetherARouteIsSentSigned(t *testing.T) {
	const routeCount = 40
	h := newHarness(t, time.Hour)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	const attributeHeaderLength = 4
	freeLength := bgp.MaxMessageLength - bgp.HeaderLength - len(signed.getRoute(0).message) - attributeHeaderLength
	signedCounts := map[int]bool{}
	for start, length := 1, freeLength-12; length <= freeLength+12; start, length = start+routeCount, length+1 {
		transitive := append([]byte{0xd0, 200, byte(length >> 8), byte(length)}, make([]byte, length)...)
		for offset, path := range signPaths(start, start+routeCount, h.originKey, h.upstreamKey) {
			attributes := bgp.Attributes{BGPsecPath: bgpsec.AppendPath(nil, path), Transitive: transitive}
			upstream.send(upstream.encodeAnnouncements(nil, attributes, makePrefix(start+offset)))
		}
		waitForValue(t, "route count", start+routeCount, func() int {
			signed.mutex.Lock()
			defer signed.mutex.Unlock()
			return len(signed.routes)
		})
		signedCount := 0
		for offset := range routeCount {
			if signed.getRoute(start+offset).ski == h.key.ski {
				signedCount++
			}
		}
		signedCounts[signedCount] = true
	}
	require.Equal(t, map[int]bool{0: true, routeCount: true}, signedCounts)
}

// The import policy gives two unsigned routes a path each, and so two groups in one batch. The export policy splits the
// single path of two own prefixes into two groups, which reuse those.
func TestReflectedOwnPrefixIsNotMarkedAfterUnsignedRoutes(t *testing.T) {
	const routeCount = 40
	h := newHarness(t, time.Hour)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Policies = []policy.Config{
		{Name: "in", Rules: []policy.RuleConfig{{PrefixList: "even", MinASPathLength: 1, AddCommunities: []string{"1:2"}}}},
		{Name: "out", Rules: []policy.RuleConfig{{PrefixList: "even", AddCommunities: []string{"1:1"}}}},
	}
	h.config.PrefixLists = []policy.PrefixListConfig{{Name: "even"}}
	for number := 0; number < routeCount; number += 2 {
		h.config.PrefixLists[0].Prefixes = append(h.config.PrefixLists[0].Prefixes, makePrefix(number).String())
	}
	for index := range h.config.Peers {
		if peer := &h.config.Peers[index]; peer.Role == RoleInternal {
			peer.RouteReflectorClient, peer.ImportPolicies, peer.ExportPolicies = true, []string{"in"}, []string{"out"}
		}
	}
	h.roas = []roa.Payload{{Prefix: netip.MustParsePrefix("10.0.0.0/8"), MaxLength: 24, ASN: routerASN}, coveringROAs[0]}
	h.startFabric()
	h.peerFeatures = bgp.FeatureExportClass
	origin, receiver := h.connectTwoPeers(routerASN)
	unsigned := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, originASN, 1)}
	for start := 0; start < routeCount; start += 4 {
		origin.send(origin.encodeAnnouncements(nil, unsigned, makePrefix(start), makePrefix(start+1)))
		receiver.waitForRoutes(start+2, nil)
		origin.send(origin.encodeAnnouncements(nil, bgp.Attributes{}, makePrefix(start+2), makePrefix(start+3)))
		receiver.waitForRoutes(start+4, nil)
		require.Equal(t, []string{"1:1"}, receiver.getRoute(start+2).communities)
		require.Empty(t, receiver.getRoute(start+3).communities)
	}
}

func TestROAThatMovesToAnotherOriginWithdrawsNoRoute(t *testing.T) {
	const routeCount = 10_000
	h := newHarness(t, time.Hour)
	h.roas = []roa.Payload{{Prefix: coveringROAs[0].Prefix, MaxLength: 24, ASN: upstreamASN}}
	upstream, signed, observer := h.startFabric()
	upstream.announceUnsigned(0, routeCount)
	signed.announceUnsigned(0, routeCount)
	h.waitForReceived(api.ReceivedCounts{Unsigned: routeCount, Invalid: routeCount})
	observer.waitForRoutes(routeCount, nil)
	for _, asn := range []uint32{signedASN, upstreamASN, signedASN, upstreamASN} {
		previousCount := h.getStatus().Counters.BestChanges
		h.roas[0].ASN = asn
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		require.EqualValues(t, routeCount, h.getStatus().Counters.BestChanges-previousCount)
	}
	require.Zero(t, readField(observer, &observer.withdrawalCount))
}
