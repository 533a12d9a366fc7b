package router

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func drawSalt() (salt packed.Salt) {
	rand.Read(salt[:])
	return salt
}

// makeSets returns count sets of two prefixes, without hops.
func makeSets(count int) (sets []packedRoutes) {
	for number := range count {
		sets = append(sets, packedRoutes{set: makeSet(2*number, 2*number+2), members: makeBitmap(0, 2)})
	}
	return sets
}

// addTreeHop returns copies of at most packed.MaxLeafCount routes with one more hop, whose attestations share a signature.
func addTreeHop(routes []packedRoutes, key *testKey, targetASN uint32) []packedRoutes {
	return addTreeHops(routes, slices.Repeat([]*testKey{key}, len(routes)), targetASN)
}

// addTreeHops is addTreeHop with the key that the hop of each route names. The first signs the tree.
func addTreeHops(routes []packedRoutes, keys []*testKey, targetASN uint32) []packedRoutes {
	routes = slices.Clone(routes)
	tree := packed.NewTree(drawSalt(), len(routes))
	var digester bgpsec.Digester
	for leaf, key := range keys {
		r := &routes[leaf]
		r.hops = slices.Concat([]bgpsec.Hop{{ASN: key.asn, PCount: 1, SKI: key.ski}}, r.hops)
		r.attestations = slices.Concat([]packed.Attestation{{Members: r.members, Tree: tree, Salt: drawSalt(), Leaf: uint8(leaf)}},
			r.attestations)
		r.attestations[0].AddDigestInput(&digester, new(r.getHash()), r.hops, targetASN)
	}
	tree.SetLeaves(digester.ComputeDigests())
	new(packed.TreeHasher).ComputeRoots([]*packed.Tree{tree})
	signatures := make([]p256.Signature, 1)
	keys[0].privateKey.SignBatch([][32]byte{tree.ComputeRootDigest(targetASN)}, signatures)
	tree.Signature = signatures[0]
	return routes
}

// attestTrees signs routes with keys, the origin's first, toward the router.
func attestTrees(routes []packedRoutes, keys ...*testKey) []packedRoutes {
	for position, key := range keys[1:] {
		routes = addTreeHop(routes, keys[position], key.asn)
	}
	return addTreeHop(routes, keys[len(keys)-1], routerASN)
}

// encodeTogether is packedRoutes.encode for one message, which has each tree once.
func encodeTogether(routes []packedRoutes, changedCount int) (message []byte) {
	var encoder packed.Encoder
	for _, r := range routes {
		encoder.ExpectLeaves(r.attestations)
	}
	for key, r := range routes {
		record := r.buildRecord(true, changedCount)
		record.PathKey = key
		message = encoder.Append(message, &record)
	}
	return encoder.Finish(message)
}

func (h *harness) startBatchFabric(keys ...*testKey) (upstream, downstream *packedPeer) {
	h.peerFeatures = bgp.FeatureBatchSignatures
	return h.startPackedFabric(keys...)
}

// countLeaves returns the number of the peer's routes whose attestation of hop is a leaf.
func (p *packedPeer) countLeaves(hop int) (count int) {
	for _, routes := range p.getPackedRoutes() {
		if routes.attestations[hop].Tree != nil {
			count++
		}
	}
	return count
}

func TestRolloverWithBatchSignaturesSignsOncePerTree(t *testing.T) {
	const setCount, routeCount = packed.MaxLeafCount, 2 * packed.MaxLeafCount
	h := newHarness(t, time.Minute)
	h.config.BatchSignatures = true
	h.config.Peers[1].ExportDeny = []string{makePrefix(4).String(), makePrefix(5).String(), makePrefix(9).String()}
	newKey := newTestKey(t, originASN)
	upstream, downstream := h.startBatchFabric(newKey)
	upstream.sendAndWait(encodeTogether(attestTrees(makeSets(setCount), h.originKey, h.upstreamKey), 0))
	downstream.waitForPacked(routeCount-3, h.originKey, h.upstreamKey, h.key)

	before := h.getStatus().Counters
	rolled := attestTrees(makeSets(setCount), newKey, h.upstreamKey)
	upstream.sendAndWait(encodeTogether(rolled, 2))
	downstream.waitForPacked(routeCount-3, newKey, h.upstreamKey, h.key)
	after := h.getStatus().Counters
	require.Equal(t, []uint64{2, 1}, []uint64{after.Verifications - before.Verifications, after.Signatures - before.Signatures})
	require.Equal(t, routeCount-3, downstream.countLeaves(0))
	hop := h.getRoutes(7)[0].Hops[1]
	require.Equal(t, "verified", hop.Result)
	require.Equal(t, rolled[3].attestations[1].AppendProof(nil), hop.Proof)

	// A single change gets a signature of its own, and the proofs of the earlier hops.
	upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(0, 1)))
	downstream.waitForRoutes(routeCount-4, h.key)
	upstream.sendAndWait(rolled[0].selectMembers(0, 1).encode(true, 0))
	downstream.waitForPacked(routeCount-3, newKey, h.upstreamKey, h.key)
	require.Equal(t, []int{routeCount - 4, routeCount - 3}, []int{downstream.countLeaves(0), downstream.countLeaves(2)})

	h.publishKeys(h.upstreamKey, h.key)
	require.Equal(t, api.ReceivedCounts{Invalid: routeCount}, h.getReceived())
	upstream.sendAndWait(bgp.AppendWithdrawals(nil, makeSet(0, routeCount)))
	h.requireMetrics("prefix_sets 0", "stored_signatures 0")
}

func TestForgedLeavesAreNeverValid(t *testing.T) {
	h := newHarness(t, time.Minute)
	middleKey, otherKey, newKey := newTestKey(t, middleASN), newTestKey(t, otherASN), newTestKey(t, originASN)
	upstream, _ := h.startBatchFabric(middleKey, otherKey, newKey)
	sets := makeSets(4)
	genuine := attestTrees(sets, h.originKey, middleKey, h.upstreamKey)
	alterLeaf := func(alter func(*packed.Attestation)) packedRoutes {
		altered := genuine[0].replaceAttestation(1, genuine[0], 1)
		alter(&altered.attestations[1])
		return altered
	}
	// The origin has signed all four sets towards the middle network only.
	origin := packedRoutes{set: sets[0].set, hops: genuine[0].hops[2:], attestations: genuine[0].attestations[2:]}
	narrow := addTreeHop([]packedRoutes{origin.selectMembers(1, 2)}, middleKey, upstreamASN)[0].
		addHop(h.upstreamKey, sets[0].members, routerASN)
	narrow.attestations[1].Members = sets[0].members
	for name, forged := range map[string]packedRoutes{
		"leaf of another set":    genuine[0].replaceAttestation(1, genuine[1], 1),
		"leaf of another hop":    genuine[0].replaceAttestation(1, genuine[0], 2),
		"leaf of another path":   genuine[0].replaceAttestation(1, attestTrees(sets, otherKey, middleKey, h.upstreamKey)[0], 1),
		"tree of another target": origin.addHop(otherKey, sets[0].members, upstreamASN).addHop(h.upstreamKey, sets[0].members, routerASN),
		"leaf from before a rollover of an earlier hop": attestTrees(sets, newKey, middleKey, h.upstreamKey)[0].
			replaceAttestation(1, genuine[0], 1),
		"bits added to a leaf": narrow,
		"another salt":         alterLeaf(func(a *packed.Attestation) { a.Salt[0]++ }),
		"another index":        alterLeaf(func(a *packed.Attestation) { a.Leaf++ }),
		"the tree's signature without the tree": alterLeaf(func(a *packed.Attestation) {
			*a = packed.Attestation{Members: a.Members, Signature: a.Tree.Signature}
		}),
	} {
		for _, changedCount := range []int{0, 3} {
			upstream.sendAndWait(encodeTogether(genuine, 0))
			require.Equal(t, api.ReceivedCounts{Valid: 8}, h.getReceived())
			if changedCount > 0 && forged.hops[1].ASN != middleASN {
				continue // No re-sign applies to another path.
			}
			// The correct leaves of the same trees come before and after the forgery, and stay valid.
			upstream.sendAndWait(encodeTogether([]packedRoutes{genuine[1], forged, genuine[2]}, changedCount))
			require.Equal(t, api.ReceivedCounts{Valid: 6, Invalid: 2}, h.getReceived(), "%s, with %d changed hops", name, changedCount)
			require.True(t, slices.ContainsFunc(h.getRoutes(0)[0].Hops, func(hop api.RouteHop) bool { return hop.Result == "bad-signature" }), name)
		}
	}
	require.Equal(t, 1, readField(&upstream.testPeer, &upstream.sessionCount))
}

func TestLeafUnderAnotherKeyThanItsTreeIsInvalid(t *testing.T) {
	h := newHarness(t, time.Minute)
	otherKey := newTestKey(t, otherASN)
	upstream, _ := h.startBatchFabric(otherKey)
	routes := addTreeHops(makeSets(3), []*testKey{h.originKey, otherKey, h.originKey}, upstreamASN)
	upstream.sendAndWait(encodeTogether(addTreeHop(routes, h.upstreamKey, routerASN), 0))
	require.Equal(t, api.ReceivedCounts{Valid: 4, Invalid: 2}, h.getReceived())
}

func TestPendingLeavesAreVerifiedFromTheTable(t *testing.T) {
	h := newHarness(t, time.Minute)
	lateKey := newTestKey(t, originASN)
	upstream, downstream := h.startBatchFabric()
	routes := attestTrees(makeSets(20), lateKey, h.upstreamKey)
	routes[0].attestations[1].Salt[0]++
	upstream.sendAndWait(encodeTogether(routes, 0))
	require.Equal(t, api.ReceivedCounts{Pending: 40}, h.getReceived())
	h.publishKeys(lateKey, h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 38, Invalid: 2})
	downstream.waitForPacked(38, lateKey, h.upstreamKey, h.key)
	require.Zero(t, downstream.countLeaves(0), "leaves of a router without batch_signatures")
}

func TestPeerWithoutBatchSignaturesGetsNoTree(t *testing.T) {
	const routeCount = 2 * packed.MaxLeafCount
	h := newHarness(t, time.Minute)
	h.config.BatchSignatures = true
	newKey := newTestKey(t, upstreamASN)
	h.startSigningRouter([]*testKey{newKey})
	older := h.connectPacked(signedASN)
	h.peerFeatures = bgp.FeatureBatchSignatures
	upstream := h.connectPacked(upstreamASN)
	sets := makeSets(packed.MaxLeafCount)
	var plain []packedRoutes
	for _, set := range sets {
		plain = append(plain, attestSet(set.set, h.upstreamKey))
	}
	upstream.sendAndWait(encodeTogether(plain, 0))
	older.waitForPacked(routeCount, h.upstreamKey, h.key)
	require.Zero(t, older.countLeaves(0))

	// The router cannot convert another hop's leaf, so it replaces those routes with unsigned ones.
	upstream.sendAndWait(encodeTogether(attestTrees(sets[:10], newKey), 1))
	older.waitForPacked(routeCount-20, h.upstreamKey, h.key)
	require.Equal(t, []uint32{routerASN, upstreamASN}, older.getRoute(0).asPath)
	require.Equal(t, model.SKI{}, older.getRoute(0).ski)
	h.waitForRoutingAlarm("peer_lacks_packed_format", true)

	upstream.sendAndWait(encodeTogether(plain, 1))
	older.waitForPacked(routeCount, h.upstreamKey, h.key)
	h.waitForRoutingAlarm("peer_lacks_packed_format", false)
	require.Zero(t, readField(&older.testPeer, &older.withdrawalCount))

	older.send(encodeTogether(attestTrees(sets[:1], h.upstreamKey), 0))
	older.waitForSession(2)
}
