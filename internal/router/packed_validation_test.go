package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	middleASN = 64600 + iota
	otherASN
)

func (h *harness) getReceived() api.ReceivedCounts { return h.getStatus().Routes.Received }

// replaceAttestation returns a copy in which one hop has an attestation of other.
func (r packedRoutes) replaceAttestation(hop int, other packedRoutes, otherHop int) packedRoutes {
	r.attestations = slices.Clone(r.attestations)
	r.attestations[hop] = other.attestations[otherHop]
	return r
}

func TestForgedPackedRoutesAreNeverValid(t *testing.T) {
	h := newHarness(t, time.Minute)
	middleKey := newTestKey(t, middleASN)
	otherKey := newTestKey(t, otherASN)
	upstream, _ := h.startPackedFabric(middleKey, otherKey)
	set := makeSet(0, 8)
	all := makeBitmap(0, 8)
	genuine := attestSet(set, h.originKey, middleKey, h.upstreamKey)
	origin := packedRoutes{set: set}.addHop(h.originKey, all, middleASN)
	finishPath := func(routes packedRoutes) packedRoutes { return routes.addHop(h.upstreamKey, all, routerASN) }
	withSet := func(routes packedRoutes, set ...bgp.Prefix) packedRoutes {
		routes.set = set
		return routes
	}
	widened := finishPath(origin.addHop(middleKey, makeBitmap(0, 6), upstreamASN))
	widened.attestations[1].Members = all
	bgpsecSigned := finishPath(origin.addHop(middleKey, all, upstreamASN))
	bgpsecSigned.attestations[2].Signature = signPaths(0, 1, h.originKey, middleKey, h.upstreamKey)[0].Signatures[2]
	// The origin and the upstream collude to claim that the middle network got the route over another path.
	colludingPath := packedRoutes{set: set}.addHop(otherKey, all, originASN).addHop(h.originKey, all, middleASN).
		addHop(middleKey, all, upstreamASN)
	prepended := genuine
	prepended.hops = slices.Clone(genuine.hops)
	prepended.hops[2].PCount = 2
	ipv6Set := slices.Clone(set)
	for position := range ipv6Set {
		ipv6Set[position].Family = bgp.IPv6
	}
	allInvalid := api.ReceivedCounts{Invalid: 8}
	for _, test := range []struct {
		name     string
		routes   packedRoutes
		expected api.ReceivedCounts
	}{
		{"a hop lacks two bits", finishPath(origin.addHop(middleKey, makeBitmap(0, 6), upstreamASN)), api.ReceivedCounts{Valid: 6, Invalid: 2}},
		{"bits added to a hop", widened, allInvalid},
		{"a signed bit beyond the set", finishPath(origin.addHop(middleKey, makeBitmap(0, 9), upstreamASN)), allInvalid},
		{"attestation of another set", genuine.replaceAttestation(1, attestSet(makeSet(8, 16), h.originKey, middleKey, h.upstreamKey), 1),
			allInvalid},
		{"attestation of another path", genuine.replaceAttestation(1, attestSet(set, otherKey, middleKey, h.upstreamKey), 1), allInvalid},
		{"attestation of another hop", genuine.replaceAttestation(1, genuine, 2), allInvalid},
		{"attestation for another target", finishPath(origin.addHop(middleKey, all, otherASN)), allInvalid},
		{"attestation of another family",
			genuine.replaceAttestation(1, attestSet(ipv6Set, h.originKey, middleKey, h.upstreamKey), 1), allInvalid},
		{"another pCount", prepended, allInvalid},
		{"a BGPsec signature", bgpsecSigned, allInvalid},
		{"collusion around an honest hop", finishPath(colludingPath.replaceAttestation(0, genuine, 1)), allInvalid},
		{"a set with another hash", withSet(genuine, makeSet(0, 9)...), allInvalid},
		{"a signed set in another order", attestSet(reverseSlice(set), h.originKey, middleKey, h.upstreamKey), api.ReceivedCounts{}},
		{"a signed set with a repetition", attestSet(append(makeSet(0, 8), set[7]), h.originKey, middleKey, h.upstreamKey), api.ReceivedCounts{}},
	} {
		upstream.sendAndWait(genuine.encode(true, 0))
		require.Equal(t, api.ReceivedCounts{Valid: 8}, h.getReceived())
		upstream.sendAndWait(test.routes.encode(true, 0))
		require.Equal(t, test.expected, h.getReceived(), test.name)

		// As a re-sign, the forgery has the same effect or does not apply.
		upstream.sendAndWait(genuine.encode(true, 0))
		requestCount := len(readField(&upstream.testPeer, &upstream.requests))
		upstream.sendAndWait(test.routes.encode(true, len(test.routes.hops)))
		if received := h.getReceived(); received != test.expected {
			require.Equal(t, api.ReceivedCounts{Valid: 8}, received, test.name)
			require.Equal(t, genuine.attestations[1].Signature.AppendDER(nil), h.getRoutes(7)[0].Hops[1].Signature, test.name)
			waitForValue(t, "requests", requestCount+1, func() int { return len(readField(&upstream.testPeer, &upstream.requests)) })
		}
	}
	require.Equal(t, 1, readField(&upstream.testPeer, &upstream.sessionCount))
}

func TestAttestationIsNoBGPsecSignature(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _ := h.startPackedFabric()
	routes := attestSet(makeSet(0, 1), h.upstreamKey)
	path := signPaths(0, 1, h.upstreamKey)[0]
	path.Signatures[0] = routes.attestations[0].Signature
	upstream.sendAndWait(upstream.encodePaths(0, []bgpsec.Path{path}))
	require.Equal(t, api.ReceivedCounts{Invalid: 1}, h.getReceived())
}

func TestRolloverEndsTheReplayOfPackedRoutes(t *testing.T) {
	h := newHarness(t, time.Minute)
	middleKey := newTestKey(t, middleASN)
	newKey := newTestKey(t, originASN)
	upstream, _ := h.startPackedFabric(middleKey)
	set := makeSet(0, 4)
	old := attestSet(set, h.originKey, middleKey, h.upstreamKey)
	h.publishKeys(newKey, middleKey, h.upstreamKey, h.key)
	// The middle network no longer announces member 0. The origin's new attestation, which still has that bit,
	// is spliced under the middle network's old one.
	spliced := attestSet(set, newKey, middleKey, h.upstreamKey).replaceAttestation(1, old, 1)
	upstream.sendAndWait(spliced.selectMembers(0, 1).encode(true, 0), old.selectMembers(1, 2).encode(true, 0))
	require.Equal(t, api.ReceivedCounts{Invalid: 2}, h.getReceived())
	require.Equal(t, "bad-signature", h.getRoutes(0)[0].Hops[1].Result)
}

func TestPackedResignHasTheEffectOfItsAnnouncement(t *testing.T) {
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, originASN)
	lateKey := newTestKey(t, originASN)
	h.config.Peers[0].ImportDeny = []string{makePrefix(9).String()}
	upstream, downstream := h.startPackedFabric(newKey)
	set, otherSet := makeSet(0, 20), makeSet(20, 40)
	upstream.sendAndWait(attestSet(set, h.originKey, h.upstreamKey).selectMembers(0, 10).encode(true, 0),
		attestSet(otherSet, h.originKey, h.upstreamKey).encode(true, 0))

	// A re-sign creates no route, and a bad one affects only its own routes.
	bad := attestSet(otherSet, newKey, h.upstreamKey).selectMembers(0, 5)
	bad.attestations[1].Signature[9]++
	upstream.sendAndWait(bad.encode(false, 2), attestSet(set, newKey, h.upstreamKey).encode(false, 2))
	require.Equal(t, api.ReceivedCounts{Valid: 9 + 15, Invalid: 5, Filtered: 1}, h.getReceived())
	waitForValue(t, "requests", 1, func() int { return len(readField(&upstream.testPeer, &upstream.requests)) })
	require.Equal(t, makeBitmap(10, 20), upstream.requests[0].Members)

	// A correct re-sign of the last hop alone leaves the bad attestation of the origin in effect.
	upstream.sendAndWait(attestSet(otherSet, newKey, h.upstreamKey).selectMembers(0, 5).encode(false, 1))
	require.Equal(t, 5, h.getReceived().Invalid)
	upstream.sendAndWait(attestSet(otherSet, newKey, h.upstreamKey).encode(false, 2))
	downstream.waitForPacked(29, newKey, h.upstreamKey, h.key)

	upstream.sendAndWait(attestSet(otherSet, lateKey, h.upstreamKey).encode(false, 2))
	require.Equal(t, api.ReceivedCounts{Valid: 29, Pending: 20, Filtered: 1}, h.getReceived())
	upstream.sendAndWait(attestSet(set, lateKey, h.upstreamKey).selectMembers(0, 10).encode(false, 2))
	withdrawalCount := readField(&downstream.testPeer, &downstream.withdrawalCount)
	h.publishKeys(lateKey, h.upstreamKey, h.key)
	downstream.waitForPacked(29, lateKey, h.upstreamKey, h.key)
	require.Equal(t, withdrawalCount, readField(&downstream.testPeer, &downstream.withdrawalCount))

	// The filtered route has followed the re-signs too.
	h.config.Peers[0].ImportDeny = nil
	require.NoError(t, h.reloadConfig())
	downstream.waitForPacked(30, lateKey, h.upstreamKey, h.key)
}

func TestRevocationHalfwayThroughPackedRolloverIsExact(t *testing.T) {
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, originASN)
	upstream, downstream := h.startPackedFabric(newKey)
	set := makeSet(0, 200)
	upstream.sendAndWait(attestSet(set, h.originKey, h.upstreamKey).encode(true, 0),
		attestSet(makeSet(200, 230), h.upstreamKey).encode(true, 0),
		attestSet(set, newKey, h.upstreamKey).selectMembers(50, 120).encode(false, 2))
	h.publishKeys(newKey, h.upstreamKey, h.key)
	require.Equal(t, api.ReceivedCounts{Valid: 70 + 30, Invalid: 130}, h.getReceived())
	downstream.waitForRoutes(100, h.key)
	h.waitForEmptyQueues() // The withdrawals can overtake the re-signs.
	for number := range 230 {
		require.Equal(t, number >= 50 && number < 120 || number >= 200, downstream.getRoute(number).asPath != nil, "prefix %d", number)
	}
	downstream.verifyRoutes([]*testKey{newKey, h.upstreamKey, h.key})
}

func TestPackedRoutesPinOnlyWhatTheyUse(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _ := h.startPackedFabric()
	for round := range 50 {
		routes := attestSet(makeSet(0, 200+round), h.originKey, h.upstreamKey)
		upstream.sendAndWait(routes.selectMembers(0, 3).encode(true, 0), routes.selectMembers(0, 0).encode(true, 0), routes.encode(false, 1))
	}
	h.requireMetrics("prefix_sets 1", "stored_signatures 2", "attribute_sets 1")
	require.Empty(t, h.getRoutes(3))
	upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(0, 3)))
	h.requireMetrics("prefix_sets 0", "stored_signatures 0", "attribute_sets 0", "indexed_keys 0")
}

func TestPrefixLimitCountsPackedRoutes(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].MaxPrefixes = 255
	upstream, _ := h.startPackedFabric()
	upstream.send(attestSet(makeSet(0, 256), h.upstreamKey).encode(true, 0))
	upstream.waitForSession(2)
	h.waitForReceived(api.ReceivedCounts{})
}

func TestUnknownSetCostsARequestAndNoRoute(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startPackedFabric()
	upstream.sendAndWait(attestSet(makeSet(0, 20), h.originKey, h.upstreamKey).encode(true, 0))
	replacement := attestSet(makeSet(0, 30), h.upstreamKey)
	upstream.sendAndWait(replacement.encode(false, 0))
	require.Equal(t, api.ReceivedCounts{Valid: 20}, h.getReceived())
	waitForValue(t, "requests", 1, func() int { return len(readField(&upstream.testPeer, &upstream.requests)) })
	require.Equal(t, packed.Request{Set: replacement.getHash(), Members: replacement.members}, upstream.requests[0])
	upstream.sendAndWait(replacement.encode(true, 0))
	downstream.waitForPacked(30, h.upstreamKey, h.key)

	// The router answers such a request, although its peer appears to have the set.
	downstream.mutex.Lock()
	clear(downstream.packedRoutes)
	downstream.mutex.Unlock()
	downstream.send(packed.AppendRequests(nil, []packed.Request{
		{Set: replacement.getHash(), Members: makeBitmap(5, 9)}, {Members: makeBitmap(0, 9)},
	}))
	downstream.waitForPacked(4, h.upstreamKey, h.key)
	route := h.getRoutes(5)[0]
	require.Equal(t, model.FormatPacked, route.SignatureFormat)
	require.Len(t, route.PrefixSet, 30)
	require.Equal(t, "verified", route.Hops[0].Result)
}

func TestMalformedPackedMessageEndsTheSession(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _ := h.startPackedFabric()
	upstream.send(bgp.AppendExtension(nil, packed.SubtypeRoutes, []byte{9}))
	upstream.waitForSession(2)
	require.Contains(t, getJSON[[]api.Peer](h, api.PathPeers)[0].LastError, "packed message")
}
