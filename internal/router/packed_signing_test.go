package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/rpki/roa"
)

func (h *harness) originatePrefixes(start, end int, change api.Origination) {
	h.t.Helper()
	var originations []api.Origination
	for _, prefix := range makeSet(start, end) {
		change.Prefix = prefix.Netip()
		originations = append(originations, change)
	}
	require.NoError(h.t, h.postRequest(h.operator, api.PathOriginate, originations))
}

func (h *harness) waitForEmptyQueues() {
	h.t.Helper()
	waitForValue(h.t, "queued prefixes", 0, func() int { return h.getStatus().QueuedCount })
}

// countSince returns the records that the peer has received after before.
func (p *packedPeer) countSince(before packedCounts) packedCounts {
	now := readField(&p.testPeer, &p.counts)
	return packedCounts{
		now.definitions - before.definitions, now.announcements - before.announcements, now.resigns - before.resigns,
		now.attestations - before.attestations, now.mismatches - before.mismatches,
	}
}

func (p *packedPeer) countSets() int {
	sets := map[packed.SetHash]bool{}
	for _, routes := range p.getPackedRoutes() {
		sets[routes.getHash()] = true
	}
	return len(sets)
}

func TestPackedRolloverSignsOncePerSetAndMergesFragments(t *testing.T) {
	const setCount, routeCount = 8, 8 * 256
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, upstreamASN)
	newOwnKey := newTestKey(t, routerASN)
	upstream, downstream := h.startPackedFabric(newKey, newOwnKey)
	// The indexes of the prefixes are not in the order of their sets.
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(routeCount) {
		upstream.announceUnsigned(number, number+1)
	}
	var origins []packedRoutes
	var messages [][]byte
	for start := 0; start < routeCount; start += 256 {
		origin := packedRoutes{set: makeSet(start, start+256)}.addHop(h.originKey, makeBitmap(0, 256), upstreamASN)
		origins = append(origins, origin)
		messages = append(messages, origin.addHop(h.upstreamKey, origin.members, routerASN).encode(true, 0))
	}
	upstream.sendAndWait(messages...)
	downstream.waitForPacked(routeCount, h.originKey, h.upstreamKey, h.key)

	// A change to one prefix costs one signature, and does not repeat the set.
	before := readField(&downstream.testPeer, &downstream.counts)
	for position := range 20 {
		upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(position, position+1)))
		downstream.waitForRoutes(routeCount-1, h.key)
		upstream.sendAndWait(origins[0].addHop(h.upstreamKey, makeBitmap(position, position+1), routerASN).encode(false, 0))
		downstream.waitForRoutes(routeCount, h.key)
	}
	require.Equal(t, packedCounts{announcements: 20, attestations: 20 * 3}, downstream.countSince(before))

	before = readField(&downstream.testPeer, &downstream.counts)
	counters := h.getStatus().Counters
	messages = nil
	for _, origin := range origins {
		messages = append(messages, origin.addHop(newKey, origin.members, routerASN).encode(false, 1))
	}
	upstream.sendAndWait(messages...)
	downstream.waitForPacked(routeCount, h.originKey, newKey, h.key)
	require.Equal(t, packedCounts{resigns: setCount, attestations: 2 * setCount}, downstream.countSince(before))
	after := h.getStatus().Counters
	require.Equal(t, []uint64{setCount, setCount, routeCount, 0}, []uint64{after.Verifications - counters.Verifications,
		after.Signatures - counters.Signatures, after.ResignsReceived - counters.ResignsReceived, after.BestChanges - counters.BestChanges})
	h.requireMetrics(fmt.Sprint("stored_signatures ", 2*setCount), fmt.Sprint("prefix_sets ", setCount))

	before = readField(&downstream.testPeer, &downstream.counts)
	h.deliverKey(newOwnKey)
	downstream.waitForPacked(routeCount, h.originKey, newKey, newOwnKey)
	require.Equal(t, packedCounts{resigns: setCount, attestations: setCount}, downstream.countSince(before))
}

func TestPackedResignOmitsWithdrawnAndFilteredPrefixes(t *testing.T) {
	h := newHarness(t, time.Minute)
	newOwnKey := newTestKey(t, routerASN)
	h.config.Peers[1].ExportDeny = []string{makePrefix(19).String()}
	upstream, downstream := h.startPackedFabric(newOwnKey)
	upstream.sendAndWait(attestSet(makeSet(0, 20), h.upstreamKey).encode(true, 0))
	downstream.waitForPacked(19, h.upstreamKey, h.key)
	upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(0, 4)))
	h.deliverKey(newOwnKey)
	downstream.waitForPacked(15, h.upstreamKey, newOwnKey)
	for _, routes := range downstream.getPackedRoutes() {
		require.Equal(t, makeBitmap(4, 19), routes.attestations[0].Members)
	}
}

func TestFirstSignerSeparatesPrefixesThatItExportsDifferently(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.SignatureFormat = model.FormatPacked
	h.config.Peers[1].ExportDeny = []string{makePrefix(7).String()}
	upstream, downstream := h.startPackedFabric()
	h.originatePrefixes(0, 100, api.Origination{})
	h.originatePrefixes(100, 120, api.Origination{PrependCount: 2})
	upstream.waitForPacked(120, h.key)
	downstream.waitForPacked(119, h.key)
	require.Equal(t, [2]int{2, 2}, [2]int{upstream.countSets(), downstream.countSets()})
	require.NotContains(t, readField(&downstream.testPeer, &downstream.seenMembers), makePrefix(7))
	require.Equal(t, makeSet(100, 120), downstream.getPackedRoutes()[makePrefix(100)].set)
	require.Len(t, downstream.getRoute(100).asPath, 3)

	// A filter that changes sends only its own route, and the next rollover still reaches all.
	before := readField(&downstream.testPeer, &downstream.counts)
	newOwnKey := newTestKey(t, routerASN)
	h.config.Peers[1].ExportDeny = []string{makePrefix(8).String(), makePrefix(9).String()}
	require.NoError(t, h.reloadConfig())
	downstream.waitForPacked(118, h.key)
	require.Equal(t, packedCounts{definitions: 1, announcements: 1, attestations: 1}, downstream.countSince(before))
	h.publishKeys(h.key, newOwnKey)
	h.deliverKey(newOwnKey)
	downstream.waitForPacked(118, newOwnKey)
}

func TestFirstSignerRegroupsAndChangesOnlySignatures(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.SignatureFormat, h.config.MaxSetSize = model.FormatPacked, 16
	_, downstream := h.startPackedFabric()
	for number := range 64 {
		h.originatePrefixes(number, number+1, api.Origination{})
		downstream.waitForRoutes(number+1, h.key)
	}
	waitForValue(t, "at most twice the sets needed", true, func() bool { return downstream.countSets() <= 8 })
	downstream.waitForPacked(64, h.key)
	for number := 0; number < 64; number += 16 {
		h.originatePrefixes(number, number+15, api.Origination{Withdraw: true})
	}
	waitForValue(t, "at most twice the sets needed", true, func() bool { return downstream.countSets() <= 2 })
	downstream.waitForPacked(4, h.key)
	require.Equal(t, 60, readField(&downstream.testPeer, &downstream.withdrawalCount))
}

func TestFormatChangeByReloadKeepsEveryRouteSigned(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startPackedFabric()
	standard := h.connectPeer(legacyASN, true)
	h.originatePrefixes(0, 300, api.Origination{})
	upstream.announceRoutes(300, 400, h.upstreamKey)
	downstream.waitForRoutes(400, h.key)
	standard.waitForRoutes(400, h.key)
	bestChangeCount := h.getStatus().Counters.BestChanges

	h.config.SignatureFormat = model.FormatPacked
	require.NoError(t, h.reloadConfig())
	downstream.waitForPacked(300, h.key)
	h.config.SignatureFormat = model.FormatBGPsec
	require.NoError(t, h.reloadConfig())
	downstream.waitForPacked(0)
	require.Equal(t, 400, readField(standard, &standard.updateCount), "a peer without the format is sent nothing")

	// A transit router cannot convert, so the standard peer gets the routes unsigned while they are packed.
	upstream.sendAndWait(attestSet(makeSet(300, 400), h.upstreamKey).encode(true, 0))
	downstream.waitForPacked(100, h.upstreamKey, h.key)
	waitForValue(t, "unconvertible routes", 100, func() int { return getJSON[[]api.Peer](h, api.PathPeers)[2].UnconvertibleCount })
	h.waitForRoutingAlarm("peer_lacks_packed_format", true)
	waitForValue(t, "SKI at the standard peer", model.SKI{}, func() model.SKI { return standard.getRoute(399).ski })
	upstream.announceRoutes(300, 400, h.upstreamKey)
	downstream.waitForPacked(0)
	standard.waitForRoutes(400, h.key)
	h.waitForRoutingAlarm("peer_lacks_packed_format", false)

	downstream.waitForRoutes(400, h.key)
	require.Equal(t, bestChangeCount, h.getStatus().Counters.BestChanges)
	require.Zero(t, readField(&downstream.testPeer, &downstream.withdrawalCount)+readField(standard, &standard.withdrawalCount))
}

// sentRoute is what the upstream peer of a random test has announced last for one prefix.
type sentRoute struct {
	keys []*testKey
	// origin is set for a packed route.
	origin *packedRoutes
}

// Announcements and re-signs in both formats, withdrawals and the router's own rollovers are sent without waiting,
// so small updates overtake large ones, and changes coalesce in the queue.
func TestRandomPackedUpdatesKeepOrderPerPrefix(t *testing.T) {
	const prefixCount = 1024
	h := newHarness(t, time.Minute)
	random := rand.New(rand.NewPCG(22, 0))
	originKeys := []*testKey{h.originKey, newTestKey(t, originASN)}
	upstreamKeys := []*testKey{h.upstreamKey, newTestKey(t, upstreamASN)}
	ownKeys := []*testKey{newTestKey(t, routerASN), newTestKey(t, routerASN), newTestKey(t, routerASN)}
	allKeys := slices.Concat(originKeys, upstreamKeys, ownKeys, []*testKey{h.key})
	upstream, downstream := h.startPackedFabric(slices.Concat(originKeys[1:], upstreamKeys[1:], ownKeys)...)
	// An urgent batch can replace the peer's last route on a set, and overtake a bulk batch that refers to that set.
	downstream.mutex.Lock()
	downstream.requestedMembers = map[packed.SetHash]*packed.Bitmap{}
	downstream.mutex.Unlock()
	var sent [prefixCount]sentRoute
	for step := range 1500 {
		// Sets of two sizes overlap, so a prefix moves between sets.
		size := []int{256, 64}[random.IntN(2)]
		start := size * random.IntN(prefixCount/size)
		keys := []*testKey{originKeys[random.IntN(2)], upstreamKeys[random.IntN(2)]}
		first := random.IntN(size)
		count := 1
		if random.IntN(2) == 0 {
			first = 0
			count = size
		}
		origin := packedRoutes{set: makeSet(start, start+size)}.addHop(keys[0], makeBitmap(0, size), upstreamASN)
		switch choice := random.IntN(10); {
		case step%500 == 499:
			h.deliverKey(ownKeys[step/500])
		case choice < 4:
			upstream.send(origin.addHop(keys[1], makeBitmap(first, first+count), routerASN).encode(true, 0))
			copy(sent[start+first:], slices.Repeat([]sentRoute{{keys, &origin}}, count))
		case choice < 8:
			var members packed.Bitmap
			changedCount := 1
			for position, route := range sent[start : start+size] {
				if route.origin != nil && len(route.origin.set) == size {
					members.Add(uint8(position))
					sent[start+position].keys = keys
					if route.keys[0] != keys[0] {
						changedCount = 2
					}
				}
			}
			upstream.send(origin.addHop(keys[1], members, routerASN).encode(false, changedCount))
		case choice < 9:
			upstream.announceRoutes(start+first, start+first+1, keys...)
			sent[start+first] = sentRoute{keys: keys}
		default:
			upstream.send(bgp.AppendWithdrawals(nil, makeSet(start+first, start+first+1)))
			sent[start+first] = sentRoute{}
		}
	}
	upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(prefixCount, prefixCount+1)))
	expectedCount := len(slices.DeleteFunc(slices.Clone(sent[:]), func(route sentRoute) bool { return route.keys == nil }))
	require.Equal(t, api.ReceivedCounts{Valid: expectedCount}, h.getReceived())
	downstream.waitForRoutes(expectedCount, ownKeys[2])
	h.waitForEmptyQueues()
	for number, route := range sent {
		waitForValue(t, fmt.Sprint("route at the peer to prefix ", number), true, func() bool {
			routes := downstream.getPackedRoutes()[makePrefix(number)]
			if route.origin == nil || routes == nil {
				return route.origin == nil && routes == nil && (route.keys == nil) == (downstream.getRoute(number).asPath == nil)
			}
			return len(routes.set) == len(route.origin.set) && routes.hops[1].SKI == route.keys[1].ski && routes.hops[2].SKI == route.keys[0].ski
		})
	}
	downstream.verifyRoutes(allKeys)
	const setCount = prefixCount/256 + prefixCount/64
	require.LessOrEqual(t, readField(&downstream.testPeer, &downstream.sentRequestCount), setCount, "requests for dropped sets")
}

func TestRoutesThatBecomePackedWhileUnsignedCountAsUnconvertible(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, downstream := h.startPackedFabric()
	standard := h.connectPeer(legacyASN, true)
	upstream.announceRoutes(0, 10, h.upstreamKey)
	standard.waitForRoutes(10, h.key)
	h.publishKeys(h.upstreamKey)
	standard.waitForRoutes(10, nil)
	upstream.sendAndWait(attestSet(makeSet(0, 10), h.upstreamKey).encode(true, 0))
	h.waitForEmptyQueues()
	newOwnKey := newTestKey(t, routerASN)
	h.publishKeys(h.upstreamKey, newOwnKey)
	h.deliverKey(newOwnKey)
	downstream.waitForPacked(10, h.upstreamKey, newOwnKey)
	h.waitForEmptyQueues()
	require.Equal(t, 10, getJSON[[]api.Peer](h, api.PathPeers)[2].UnconvertibleCount)
}

func TestRegroupingOmitsAPrefixThatAROAMadeWithheld(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.SignatureFormat, h.config.MaxSetSize = model.FormatPacked, 16
	h.config.Policies = []policy.Config{{Name: "out", Rules: []policy.RuleConfig{{OriginState: "invalid", Action: "reject"}}}}
	h.config.Peers[1].ExportPolicies = []string{"out"}
	_, downstream := h.startPackedFabric()
	h.originatePrefixes(0, 2, api.Origination{})
	downstream.waitForPacked(2, h.key)
	h.roas = []roa.Payload{{Prefix: makePrefix(0).Netip(), MaxLength: 24, ASN: originASN}}
	h.publishKeys(h.key)
	downstream.waitForPacked(1, h.key)
	for number := 2; number < 5; number++ {
		h.originatePrefixes(number, number+1, api.Origination{})
		downstream.waitForRoutes(number, h.key)
	}
	waitForValue(t, "at most twice the sets needed", true, func() bool { return downstream.countSets() <= 2 })
	require.NotContains(t, downstream.getPackedRoutes()[makePrefix(1)].set, makePrefix(0))
}
