package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/rpki/rtr"
)

// orderFabric is a router at the start of an order: the standby keys of all networks have been revoked, and no probe has arrived.
type orderFabric struct {
	*harness
	upstream, downstream *packedPeer
	// originKeys each sign one packed route, and the first also a BGPsec route. keys are all of the view.
	originKeys, keys []*testKey
	// newKeys are those of the first origin, of the upstream peer and of the router.
	newKeys [3]*testKey
}

// startOrderFabric takes 10 ms for each of originKeyCount keys to end a postponement.
func startOrderFabric(t *testing.T, originKeyCount int) *orderFabric {
	return startFabricWithRemovedKeys(t, originKeyCount, false)
}

// startFabricWithRemovedKeys removes an unused key of each network: a standby key, or one at the end of its retirement.
func startFabricWithRemovedKeys(t *testing.T, originKeyCount int, areRetired bool) *orderFabric {
	f := &orderFabric{harness: newHarness(t, time.Hour)}
	var standbyKeys []*testKey
	for index, asn := range []uint32{originASN, upstreamASN, routerASN} {
		f.newKeys[index] = newTestKey(t, asn)
		standbyKeys = append(standbyKeys, newTestKey(t, asn))
	}
	for range originKeyCount {
		f.originKeys = append(f.originKeys, newTestKey(t, originASN))
	}
	f.upstream, f.downstream = f.startPackedFabric(slices.Concat(f.originKeys, standbyKeys)...)
	for number, key := range f.originKeys {
		f.upstream.send(attestSet(makeSet(number, number+1), key, f.upstreamKey).encode(true, 0))
	}
	f.upstream.announceRoutes(originKeyCount, originKeyCount+1, f.originKeys[0], f.upstreamKey)
	f.downstream.waitForRoutes(originKeyCount+1, f.key)
	f.keys = slices.Concat(f.originKeys, f.newKeys[:], []*testKey{f.upstreamKey, f.key})
	if areRetired {
		for _, key := range append(standbyKeys, f.originKey) {
			f.retiredKeys = append(f.retiredKeys, rtr.RetiredKey{KeyID: key.getID(), RevokedAt: time.Now()})
		}
		f.publishKeys(f.keys...)
		f.retiredKeys = nil
	}
	f.publishKeys(f.keys...)
	return f
}

// resignRoutes replaces both routes of the first origin, and waits until the router has stored them.
func (f *orderFabric) resignRoutes(keys ...*testKey) {
	expectedCount := f.getStatus().Counters.ResignsReceived + 2
	f.upstream.send(attestSet(makeSet(0, 1), keys...).encode(false, len(keys)))
	f.upstream.announceRoutes(len(f.originKeys), len(f.originKeys)+1, keys...)
	waitForValue(f.t, "received re-signs", expectedCount, func() uint64 { return f.getStatus().Counters.ResignsReceived })
}

func (f *orderFabric) waitForSigner(key *testKey) {
	for _, number := range []int{0, len(f.originKeys)} {
		waitForValue(f.t, "signer at the peer", true, func() bool { return f.downstream.getRoute(number).ski == key.ski })
	}
}

func TestOrderSignsEachRouteOnceWithoutProbes(t *testing.T) {
	for name, switchesFirst := range map[string]bool{"own key first": true, "own key last": false} {
		t.Run(name, func(t *testing.T) {
			f := startOrderFabric(t, 3000)
			signatureCount := f.getStatus().Counters.Signatures
			if switchesFirst {
				f.deliverKey(f.newKeys[2])
			}
			f.resignRoutes(f.originKeys[0], f.newKeys[1])
			f.resignRoutes(f.newKeys[0], f.newKeys[1])
			if !switchesFirst {
				time.Sleep(100 * time.Millisecond) // A router that does not wait for its own key signs meanwhile.
				f.deliverKey(f.newKeys[2])
			}
			f.waitForSigner(f.newKeys[2])
			assert.EqualValues(t, 2, f.getStatus().Counters.Signatures-signatureCount)
		})
	}
}

func TestOrderPostponesNoResignForeverIfTheOwnKeyStays(t *testing.T) {
	f := startOrderFabric(t, 8)
	signatureCount := f.getStatus().Counters.Signatures
	f.resignRoutes(f.newKeys[0], f.newKeys[1])
	waitForValue(t, "signatures", signatureCount+2, func() uint64 { return f.getStatus().Counters.Signatures })
}

func TestRevocationOfASentKeyEndsTheExpectationOfAnOrder(t *testing.T) {
	f := startOrderFabric(t, 4000)
	f.publishKeys(slices.Delete(f.keys, 1, 2)...)
	startTime := time.Now()
	f.deliverKey(f.newKeys[2])
	f.waitForSigner(f.newKeys[2])
	assert.Less(t, time.Since(startTime), 30*time.Second, "a postponement lasts 41 s")
}

func TestEndsOfRetirementsDoNotLookLikeAnOrder(t *testing.T) {
	f := startFabricWithRemovedKeys(t, 4000, true)
	startTime := time.Now()
	f.deliverKey(f.newKeys[2])
	f.waitForSigner(f.newKeys[2])
	assert.Less(t, time.Since(startTime), 30*time.Second, "a postponement lasts 41 s")
}
