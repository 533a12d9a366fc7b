package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
)

// The peers without a filter share one encoding, which each gets with signatures towards its own AS.
func TestSharedResignsNameNoFilteredPrefix(t *testing.T) {
	for _, signsTrees := range []bool{false, true} {
		t.Run(fmt.Sprint("batch_signatures=", signsTrees), func(t *testing.T) { checkSharedResigns(t, signsTrees) })
	}
}

func checkSharedResigns(t *testing.T, signsTrees bool) {
	const (
		firstASN   = 65000
		peerCount  = 12
		setSize    = 4
		routeCount = setSize * packed.MaxLeafCount
	)
	isFiltered := func(number int) bool { return number%4 == 1 }
	h := newHarness(t, time.Minute)
	h.config.BatchSignatures = signsTrees
	h.peerFeatures = bgp.FeatureBatchSignatures
	filtered := makePrefix(routeCount - 1)
	for number := range peerCount {
		peer := PeerConfig{SessionConfig: SessionConfig{
			Name: fmt.Sprint(number), Address: "127.0.0.1:1", ASN: firstASN + uint32(number), Role: RoleCustomer, Passive: true,
		}}
		if isFiltered(number) {
			peer.ExportDeny = []string{filtered.String()}
		}
		h.config.Peers = append(h.config.Peers, peer)
	}
	newKeys := []*testKey{newTestKey(t, routerASN), newTestKey(t, upstreamASN), newTestKey(t, upstreamASN), newTestKey(t, routerASN)}
	h.startSigningRouter(newKeys)
	upstream := h.connectPacked(upstreamASN)
	var peers []*packedPeer
	for number := range peerCount {
		peers = append(peers, h.connectPacked(firstASN+uint32(number)))
	}
	var sets []packedRoutes
	for first := 0; first < routeCount; first += setSize {
		sets = append(sets, packedRoutes{set: makeSet(first, first+setSize), members: makeBitmap(0, setSize)})
	}
	keys := map[uint32]*testKey{upstreamASN: h.upstreamKey, routerASN: h.key}
	checkPeers := func() (encodingCount int) {
		proofs := map[string]bool{}
		for number, peer := range peers {
			if isFiltered(number) {
				peer.waitForPacked(routeCount-1, keys[upstreamASN], keys[routerASN])
				require.False(t, peer.getPackedRoutes()[makePrefix(routeCount-2)].attestations[0].Members.Contains(setSize-1))
			} else {
				peer.waitForPacked(routeCount, keys[upstreamASN], keys[routerASN])
				proofs[string(peer.getPackedRoutes()[filtered].attestations[0].AppendProof(nil))] = true
			}
		}
		return len(proofs)
	}
	upstream.sendAndWait(encodeTogether(attestTrees(sets, h.upstreamKey), 0))
	checkPeers()
	encodingCount := 0
	for _, key := range newKeys {
		keys[key.asn] = key
		if key.asn == routerASN {
			h.deliverKey(key)
		} else {
			upstream.sendAndWait(encodeTogether(attestTrees(sets, key), 1))
		}
		encodingCount += checkPeers()
	}
	if signsTrees {
		require.Equal(t, routeCount, peers[0].countLeaves(0))
		require.Less(t, encodingCount, len(newKeys)*peerCount*3/4, "distinct trees at the peers without a filter")
	}
}
