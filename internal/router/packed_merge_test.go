package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/policy"
)

var routeRefresh = bgp.AppendMessage(nil, bgp.TypeRouteRefresh, []byte{0, 1, 0, 1})

func (p *packedPeer) waitForAnnouncements(count int) {
	p.t.Helper()
	waitForValue(p.t, "announcements at the peer", count, func() int { return readField(&p.testPeer, &p.counts).announcements })
}

// attestMember returns an announcement of one member, on which the upstream's attestation selects attested.
func (h *harness) attestMember(origin packedRoutes, position int, attested packed.Bitmap) packedRoutes {
	return origin.addHop(h.upstreamKey, attested, routerASN).selectMembers(position, position+1)
}

// announceMembers sends the members from start to end one at a time, each with an attestation of the members so far.
func (h *harness) announceMembers(upstream *packedPeer, origin packedRoutes, start, end int) {
	for position := start; position < end; position++ {
		upstream.sendAndWait(h.attestMember(origin, position, makeBitmap(0, position+1)).encode(true, 0))
		h.waitForEmptyQueues()
	}
}

func (p *packedPeer) getAttestedMembers(number int) packed.Bitmap {
	return p.getPackedRoutes()[makePrefix(number)].attestations[0].Members
}

func TestSingleAnnouncementsLeaveOneAttestationPerHop(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startPackedFabric()
	origin := packedRoutes{set: makeSet(0, 30)}.addHop(h.originKey, makeBitmap(0, 30), upstreamASN)
	h.announceMembers(upstream, origin, 0, 20)
	downstream.waitForPacked(20, h.originKey, h.upstreamKey, h.key)
	h.requireMetrics("stored_signatures 2")
	require.Equal(t, makeBitmap(0, 20), downstream.getAttestedMembers(19))
	downstream.waitForAnnouncements(20)

	// The merged routes are valid when they are sent again.
	downstream.sendAndWait(routeRefresh)
	downstream.waitForAnnouncements(21)
	downstream.waitForPacked(20, h.originKey, h.upstreamKey, h.key)
}

func TestAttestationOmitsMembersThatThePeerLacksOnThatPath(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[1].ExportDeny = []string{makePrefix(0).String()}
	upstream, downstream := h.startPackedFabric()
	origin := packedRoutes{set: makeSet(0, 10)}.addHop(h.originKey, makeBitmap(0, 10), upstreamASN)
	h.announceMembers(upstream, origin, 0, 6)
	upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(1, 2)))
	otherPath := packedRoutes{set: origin.set}.addHop(h.upstreamKey, makeBitmap(2, 3), routerASN)
	upstream.sendAndWait(otherPath.encode(false, 0))
	h.announceMembers(upstream, origin, 6, 7)
	downstream.waitForRoutes(5, h.key)
	require.Equal(t, makeBitmap(3, 7), downstream.getAttestedMembers(6))
	require.Len(t, downstream.getPackedRoutes()[makePrefix(2)].hops, 2)
	h.requireMetrics("stored_signatures 3")
}

func TestAttestationOmitsMembersWithAnotherPrependCount(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.PrefixLists = []policy.PrefixListConfig{{Name: "listed", Prefixes: []string{makePrefix(0).String()}}}
	h.config.Policies = []policy.Config{{Name: "out", Rules: []policy.RuleConfig{{PrefixList: "listed", PrependCount: 3}}}}
	h.config.Peers[1].ExportPolicies = []string{"out"}
	upstream, downstream := h.startPackedFabric()
	origin := packedRoutes{set: makeSet(0, 10)}.addHop(h.originKey, makeBitmap(0, 10), upstreamASN)
	h.announceMembers(upstream, origin, 0, 2)
	downstream.waitForPacked(2, h.originKey, h.upstreamKey, h.key)
	require.Equal(t, makeBitmap(1, 2), downstream.getAttestedMembers(1))
}

func TestStoredRoutesKeepTheirAttestationsAfterAnIncorrectOne(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startPackedFabric()
	origin := packedRoutes{set: makeSet(0, 10)}.addHop(h.originKey, makeBitmap(0, 10), upstreamASN)
	h.announceMembers(upstream, origin, 0, 4)
	incorrect := h.attestMember(origin, 4, makeBitmap(0, 5))
	incorrect.attestations = slices.Clone(incorrect.attestations)
	incorrect.attestations[0].Signature[0] ^= 1
	upstream.sendAndWait(incorrect.encode(false, 0))
	// A correct attestation replaces only those of the members that it selects.
	upstream.sendAndWait(h.attestMember(origin, 5, makeBitmap(3, 6)).encode(false, 0))
	downstream.waitForAnnouncements(5)
	h.waitForEmptyQueues() // The refresh would send a prefix that is still being written in an announcement of its own.
	downstream.sendAndWait(routeRefresh)
	downstream.waitForAnnouncements(7)
	downstream.waitForPacked(5, h.originKey, h.upstreamKey, h.key)
	h.requireMetrics("stored_signatures 4")
}
