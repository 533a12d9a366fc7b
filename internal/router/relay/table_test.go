package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/identity"
)

// testFabric is a set of routers whose IDs are their indexes plus one.
type testFabric struct {
	tables []*Table
	// remotes has the other end of each link, and owners the router that has it.
	remotes map[*Link]*Link
	owners  map[*Link]*Table
}

func newTestFabric(asns ...uint32) *testFabric {
	f := &testFabric{remotes: map[*Link]*Link{}, owners: map[*Link]*Table{}}
	for index, asn := range asns {
		f.tables = append(f.tables, &Table{ID: NodeID(index + 1), ASN: asn})
	}
	return f
}

func (f *testFabric) connectRouters(first, second int) (atFirst *Link) {
	isInternal := f.tables[first].ASN == f.tables[second].ASN
	links := [2]*Link{{IsInternal: isInternal}, {IsInternal: isInternal}}
	for side, index := range []int{first, second} {
		f.tables[index].AddLink(links[side])
		f.remotes[links[side]], f.owners[links[side]] = links[1-side], f.tables[index]
	}
	return links[0]
}

// exchangeAnnouncements returns the number of synchronous rounds that changed something.
func (f *testFabric) exchangeAnnouncements() (roundCount int) {
	for hasChanged := true; hasChanged; roundCount++ {
		announcements := map[*Link]Announcement{}
		for link, owner := range f.owners {
			announcements[f.remotes[link]] = owner.CreateAnnouncement(link)
		}
		hasChanged = false
		for link, announcement := range announcements {
			hasChanged = f.owners[link].ApplyAnnouncement(link, announcement) || hasChanged
		}
	}
	return roundCount - 1
}

// traceStream returns the address that a stream of the router reaches, or "", and ends the stream.
func (f *testFabric) traceStream(table *Table, cache identity.Identity) string {
	var source *Link
	for path := (Path{Cache: cache}); ; {
		next := table.SelectLink(source, path)
		if next == nil {
			return ""
		}
		stream, recordEnd := table.OpenStream(next, source, path)
		next.AbortStreams()
		recordEnd()
		source, path = f.remotes[next], stream.Path
		table = f.owners[source]
		if address := table.FindAddress(source, path); address != "" {
			return address
		}
	}
}

func TestEveryConnectedRouterReachesTheCacheDespiteLiars(t *testing.T) {
	const routerCount, liarCount = 9, 2
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newTestFabric(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
		for index := 1; index < routerCount; index++ {
			for _, other := range slices.Compact([]int{random.IntN(index), random.IntN(index)}) {
				f.connectRouters(index, other)
			}
		}
		f.tables[0].Caches = []Cache{{federationCache, "cache"}}
		for index := routerCount; index < routerCount+liarCount; index++ {
			f.connectRouters(index, 1+random.IntN(routerCount-1))
			f.tables[index].Caches = []Cache{{federationCache, "nowhere"}}
		}
		f.exchangeAnnouncements()
		for _, table := range f.tables[1:routerCount] {
			for attemptCount := 0; f.traceStream(table, federationCache) != "cache"; attemptCount++ {
				require.Less(t, attemptCount, 30, "seed %d, router %d", seed, table.ID)
			}
		}
		for _, table := range f.tables {
			table.Caches = nil
		}
		require.LessOrEqual(t, f.exchangeAnnouncements(), MaxHopCount+1)
		for _, table := range f.tables {
			require.Nil(t, table.SelectLink(nil, Path{Cache: federationCache}))
		}
	}
}

func TestChainEndsAtTheHopLimit(t *testing.T) {
	f := newTestFabric(make([]uint32, MaxHopCount+2)...)
	for index := range MaxHopCount + 1 {
		f.connectRouters(index, index+1)
	}
	f.tables[0].Caches = []Cache{{federationCache, "cache"}}
	f.exchangeAnnouncements()
	require.Equal(t, "cache", f.traceStream(f.tables[MaxHopCount], federationCache))
	require.Empty(t, f.traceStream(f.tables[MaxHopCount+1], federationCache))
}

func TestNetworksCacheIsReachableOnlyOverIBGP(t *testing.T) {
	own := createCache(1, "own")
	f := newTestFabric(1, 1, 1, 2)
	external := f.connectRouters(0, 3)
	f.connectRouters(0, 1)
	f.connectRouters(1, 2)
	transit := f.connectRouters(1, 3)
	f.tables[0].Caches = []Cache{{own, "own"}, {federationCache, ""}}
	f.exchangeAnnouncements()
	require.Equal(t, "own", f.traceStream(f.tables[2], own))
	require.Empty(t, f.tables[0].CreateAnnouncement(external).Paths)
	for _, cache := range []identity.Identity{own, federationCache, createCache(identity.FederationASN, "127.0.0.1:22")} {
		require.Empty(t, f.tables[0].FindAddress(external, Path{cache, []NodeID{4}}))
		require.Nil(t, f.tables[1].SelectLink(transit, Path{cache, []NodeID{4}}))
	}
}

func TestFloodingPeerLeavesStreamsAndPathsToOthers(t *testing.T) {
	f := newTestFabric(1, 2, 3, 4)
	table := f.tables[1]
	upstream, flooder, other := f.connectRouters(1, 0), f.connectRouters(1, 2), f.connectRouters(1, 3)
	f.tables[0].Caches, table.Caches = []Cache{{federationCache, "cache"}}, []Cache{{Identity: federationCache}}
	for index := range MaxPathCount {
		f.tables[2].Caches = append(f.tables[2].Caches, Cache{createCache(identity.FederationASN, fmt.Sprint(index)), "nowhere"})
	}
	f.exchangeAnnouncements()
	for path := (Path{federationCache, []NodeID{3}}); table.SelectLink(flooder, path) != nil; {
		table.OpenStream(upstream, flooder, path)
	}
	require.Equal(t, MaxStreamCount/2, upstream.CountFreeStreams())
	require.Len(t, table.CreateAnnouncement(other).Paths, MaxPathCount)
	require.Equal(t, "cache", f.traceStream(f.tables[3], federationCache))
}

func TestThirdAttemptAvoidsTheRouterThatAllFailedPathsShare(t *testing.T) {
	const client, direct, hung, indirectCount = 0, 1, 2, 9
	f := newTestFabric(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	f.tables[client].Caches = []Cache{{Identity: federationCache}}
	f.tables[direct].Caches, f.tables[hung].Caches = []Cache{{federationCache, "cache"}}, []Cache{{federationCache, "nowhere"}}
	f.connectRouters(client, direct)
	for index := hung + 1; index <= hung+indirectCount; index++ {
		f.connectRouters(client, index)
		f.connectRouters(hung, index)
	}
	f.exchangeAnnouncements()
	for failureCount, attempt := 0, 0; attempt < 4*indirectCount; attempt++ {
		if failureCount++; f.traceStream(f.tables[client], federationCache) == "cache" {
			failureCount = 0
		}
		require.Less(t, failureCount, 3)
	}
}
