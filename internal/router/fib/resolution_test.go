package fib

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

func (h *testHost) createWriter() (writer *Writer) {
	table := rib.NewTable()
	table.Update(transition.CauseLocal, func(tx *rib.Tx) { writer = NewWriter(table, tx, h.Monitor, slog.New(slog.DiscardHandler)) })
	return writer
}

func TestNextHopStaysResolvableWhileItsKernelRouteIsReplaced(t *testing.T) {
	h := createTestHost(t)
	const address, prefix = "2001:db8:ff::1", "2001:db8:ff::/48"
	listNextHops := func(covering bgp.Prefix) []policy.NextHop {
		return map[string][]policy.NextHop{
			"2001:db9::/48": {parseNextHop(address)}, "2001:db8::/32": {parseNextHop("2001:db8:1::9")},
		}[covering.Netip().String()]
	}
	// isResolvable reports whether address, and a next hop that depends on it, have the gateway of the kernel route.
	isResolvable := func() bool {
		h.findGateway(address)
		direct := h.resolveNextHop(parseNextHop(address), listNextHops)
		require.Equal(t, direct, h.resolveNextHop(parseNextHop("2001:db9::1"), listNextHops))
		return direct.gateway.Address.String() == "2001:db8:1::2"
	}
	h.replacementTimeout = time.Hour
	for range 2 {
		h.addKernelRoute(prefix, "2001:db8:1::2")
		require.True(t, isResolvable())
		require.NoError(t, netlink.RouteDel(&netlink.Route{Dst: h.parseAddress(prefix).IPNet}))
		require.True(t, isResolvable(), "directly after the deletion")
		require.True(t, h.resolveNextHop(parseNextHop(address), nil).usesDeletedRoute)
	}
	h.replacementTimeout = 0
	h.addKernelRoute(prefix, "2001:db8:1::2")
	require.NoError(t, netlink.RouteDel(&netlink.Route{Dst: h.parseAddress(prefix).IPNet}))
	require.False(t, isResolvable(), "after replacementTimeout")

	h.addKernelRoute(prefix, "2001:db8:1::2")
	require.True(t, isResolvable())
	require.NoError(t, netlink.LinkSetDown(h.east))
	require.False(t, isResolvable(), "directly after a link failure")
}

func TestNewNextHopIsResolvedRecursivelyWithinItsTransaction(t *testing.T) {
	h := createTestHost(t)
	require.NotZero(t, h.findGateway("10.0.1.2"))
	h.createWriter().table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		source := tx.AddSource("border", true)
		internPath := func(nextHop string) rib.PathID {
			var attributes policy.Attributes
			attributes.NextHop = parseNextHop(nextHop)
			return tx.InternPath(source, &attributes, &attributes)
		}
		subnet := bgp.PrefixFrom(netip.MustParsePrefix("198.51.100.0/24"))
		tx.Announce(source, &rib.Announcement{Prefix: subnet, Path: internPath("10.0.1.2"), State: model.RouteUnsigned})
		require.True(t, tx.IsResolvable(internPath("198.51.100.7")))
		require.False(t, tx.IsResolvable(internPath("203.0.113.7")))
	})
}

func TestReplacedRouteDoesNotResolveItsReplacement(t *testing.T) {
	type route struct{ prefix, nextHop string }
	const replaced = "203.0.113.0/24"
	h := createTestHost(t)
	require.NotZero(t, h.findGateway("10.0.1.2"))
	for name, test := range map[string]struct {
		other      route
		nextHop    string
		isSelected bool
		// isOtherSelected applies after the next resolution.
		isOtherSelected bool
	}{
		"own prefix":       {route{"198.51.100.0/24", "10.0.1.2"}, "203.0.113.1", false, true},
		"shared next hop":  {route{"198.51.100.0/24", "203.0.113.1"}, "203.0.113.1", false, false},
		"mutual recursion": {route{"198.51.100.0/24", "203.0.113.1"}, "198.51.100.1", false, false},
		"covering prefix":  {route{"203.0.0.0/16", "10.0.1.2"}, "203.0.113.1", true, true},
	} {
		writer := h.createWriter()
		isSelected := func(tx *rib.ReadTx, prefix string) bool {
			index, _ := tx.FindPrefix(bgp.PrefixFrom(netip.MustParsePrefix(prefix)), 0)
			return tx.GetBest(index).IsBest
		}
		writer.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
			source := tx.AddSource("border", true)
			for _, announced := range []route{{replaced, "10.0.1.2"}, test.other, {replaced, test.nextHop}} {
				var attributes policy.Attributes
				attributes.NextHop = parseNextHop(announced.nextHop)
				path, prefix := tx.InternPath(source, &attributes, &attributes), bgp.PrefixFrom(netip.MustParsePrefix(announced.prefix))
				tx.Announce(source, &rib.Announcement{Prefix: prefix, Path: path, State: model.RouteUnsigned})
				tx.ReleasePath(path)
			}
		})
		var actual [3]bool
		writer.table.Read(func(tx *rib.ReadTx) { actual[0] = isSelected(tx, replaced) })
		resolvability, _, _ := writer.tracker.resolveAll()
		writer.table.SetNextHopsResolvable(resolvability)
		writer.table.Read(func(tx *rib.ReadTx) {
			actual[1], actual[2] = isSelected(tx, replaced), isSelected(tx, test.other.prefix)
		})
		require.Equal(t, [3]bool{test.isSelected, test.isSelected, test.isOtherSelected}, actual, name)
	}
}

func TestThrowRouteEndsTheLookupOnlyInItsTable(t *testing.T) {
	h := createTestHost(t)
	h.table = 100
	h.addKernelRoute("198.51.0.0/16", "10.0.1.2")
	for _, route := range []*netlink.Route{
		{Table: 100, Dst: h.parseAddress("198.51.96.0/20").IPNet, Gw: h.parseAddress("10.0.2.2/32").IP},
		{Table: 100, Dst: h.parseAddress("198.51.100.0/24").IPNet, Type: unix.RTN_THROW},
		{Dst: h.parseAddress("198.51.100.128/25").IPNet, Type: unix.RTN_THROW},
	} {
		require.NoError(t, netlink.RouteAdd(route))
	}
	require.Equal(t, "10.0.1.2", h.findGateway("198.51.100.1").Address.String())
	require.Zero(t, h.findGateway("198.51.100.129"))
	for bgpPrefix, expected := range map[string]string{"198.51.100.0/23": "10.0.1.2", "198.51.100.0/25": "10.0.2.9"} {
		result := h.resolveNextHop(parseNextHop("198.51.100.1"), func(prefix bgp.Prefix) []policy.NextHop {
			return map[string][]policy.NextHop{bgpPrefix: {parseNextHop("10.0.2.9")}}[prefix.Netip().String()]
		})
		require.Equal(t, expected, result.gateway.Address.String(), bgpPrefix)
	}
}

func TestReloadKeepsIPv6RoutesWhileTheRouterWrites(t *testing.T) {
	h := createTestHost(t)
	kernel := testutil.Must(openKernelTable(unix.RT_TABLE_MAIN))
	t.Cleanup(kernel.close)
	gateway := h.findGateway("2001:db8:1::2")
	requests := make([]routeRequest, 4000)
	var addresses []string
	for index := range requests {
		requests[index].prefix = bgp.PrefixFrom(netip.MustParsePrefix(fmt.Sprintf("2a00:%x::/48", index)))
		if index%10 == 0 {
			addresses = append(addresses, fmt.Sprintf("2a00:%x:1::1", index))
			h.addKernelRoute(addresses[index/10]+"/128", "2001:db8:1::2")
		}
	}
	require.NotZero(t, h.findGateway(addresses[0]))
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for random := rand.New(rand.NewPCG(1, 0)); t.Context().Err() == nil; {
			for index := range requests {
				requests[index].gateway = [2]Gateway{gateway}[random.IntN(2)]
			}
			for batch := range slices.Chunk(requests, 200) {
				h.writeRoutes(kernel, batch, func(int, error) {})
			}
		}
	})
	for index := range 60 {
		require.NoError(t, h.reloadNetwork([2]map[uint32]link{h.network.links}[index%2]))
		for _, address := range addresses {
			require.NotZero(t, h.resolveNextHop(parseNextHop(address), nil).gateway, "%s after reload %d", address, index)
		}
	}
}

func TestCleanupKeepsTheGroupsOfATableWithTheSameLowOctet(t *testing.T) {
	h := createTestHost(t)
	kernel := testutil.Must(openKernelTable(h.table + 256))
	defer kernel.close()
	pair := gatewayPair{h.findGateway("10.0.1.2"), h.findGateway("10.0.2.2")}
	foreignID := h.table<<tableIDShift | idsPerGroup
	require.NoError(t, createGroupObjects(foreignID, pair))
	request := routeRequest{prefix: bgp.PrefixFrom(netip.MustParsePrefix("203.0.113.0/24")), gateway: pair[0], objectID: foreignID}
	kernel.writeRoutes([]routeRequest{request}, func(_ int, err error) { require.NoError(t, err) })
	expected := testutil.Must(listObjects())
	require.NoError(t, createGroupObjects(foreignID+idsPerGroup, pair))
	require.NoError(t, h.createWriter().groups.removeEarlierObjects())
	require.Equal(t, expected, testutil.Must(listObjects()))
}

func TestHeldPrefixStaysQueuedUntilItsRelease(t *testing.T) {
	h := createTestHost(t)
	require.NotZero(t, h.findGateway("10.0.1.2"))
	writer := h.createWriter()
	announceRoute := func(prefix, nextHop string) {
		writer.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
			source, attributes := tx.AddSource(prefix, true), &policy.Attributes{}
			attributes.NextHop = parseNextHop(nextHop)
			path := tx.InternPath(source, attributes, attributes)
			tx.Announce(source, &rib.Announcement{Prefix: bgp.PrefixFrom(netip.MustParsePrefix(prefix)), Path: path, State: model.RouteUnsigned})
		})
	}
	announceRoute("192.0.2.0/24", "10.0.1.2")
	announceRoute("203.0.113.0/24", "198.51.100.7")
	<-writer.tracker.signal
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { writer.tracker.run(t.Context(), func() bool { return true }, func([]policy.NextHop) {}) })
	require.True(t, writer.ResolveNextHops(t.Context()))

	writer.accessGateways(func(tx *rib.ReadTx) { require.True(t, writer.dequeueRoutes(tx)) })
	const coveringIndex = 2
	writer.table.Update(transition.CausePolicy, func(tx *rib.Tx) { tx.HoldPrefix(coveringIndex) })
	announceRoute("198.51.100.0/24", "10.0.1.2")
	<-writer.signal
	writer.accessGateways(func(tx *rib.ReadTx) {
		writer.dequeueRoutes(tx) // The resolution may have queued the other prefix.
		require.True(t, writer.changed.Contains(coveringIndex))
	})
	require.True(t, writer.table.FindNextHopPrefixes().Contains(coveringIndex))
	require.True(t, writer.ResolveNextHops(t.Context()))
	require.Empty(t, writer.GetStatus().UnresolvableNextHops)
	select {
	case <-writer.signal:
	default:
	}
	writer.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		require.True(t, tx.HoldPrefixes(&rib.Set{}).Contains(coveringIndex), "the hold must report the queued prefix")
		tx.ReleaseHeld(0, 1<<coveringIndex)
	})
	require.Len(t, writer.signal, 1)
	writer.accessGateways(func(tx *rib.ReadTx) {
		require.True(t, writer.dequeueRoutes(tx))
		require.False(t, writer.changed.Contains(coveringIndex))
	})
}

func TestThrowRouteHidesAShorterRouteWithANexthopObject(t *testing.T) {
	h := createTestHost(t)
	pair := gatewayPair{h.findGateway("10.0.1.2"), h.findGateway("10.0.2.2")}
	require.NoError(t, createGroupObjects(idsPerGroup, pair))
	h.network.editPaths(netip.MustParsePrefix("198.51.0.0/16"), path.isDeleted,
		[]path{{table: unix.RT_TABLE_MAIN, routeType: unix.RTN_UNICAST, objectID: idsPerGroup}})
	require.NoError(t, netlink.RouteAdd(&netlink.Route{Dst: h.parseAddress("198.51.100.0/24").IPNet, Type: unix.RTN_THROW}))
	require.Equal(t, pair[0], h.findGateway("198.51.99.1"))
	require.Zero(t, h.findGateway("198.51.100.1"))
}

func TestTOSSpecificRouteNeitherResolvesNorHidesANextHop(t *testing.T) {
	h := createTestHost(t)
	for _, route := range []*netlink.Route{
		{Tos: 0x10, Dst: h.parseAddress("198.51.100.0/24").IPNet, Gw: h.parseAddress("10.0.2.2/32").IP},
		{Tos: 0x10, Dst: h.parseAddress("10.0.1.0/25").IPNet, Type: unix.RTN_BLACKHOLE},
	} {
		require.NoError(t, netlink.RouteAdd(route))
	}
	require.Zero(t, h.findGateway("198.51.100.1"))
	require.NotZero(t, h.findGateway("10.0.1.2"))
}
