package fib

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestRouteWithForeignOptionsDiffersUntilItIsWrittenAgain(t *testing.T) {
	h := createTestHost(t)
	for _, test := range []struct{ prefix, nextHop, source string }{
		{"192.0.2.0/24", "10.0.1.2", "10.0.1.1/24"}, {"2001:db8:9::/48", "2001:db8:1::2", "2001:db8:1::1/64"},
	} {
		expected := routeRequest{gateway: h.findGateway(test.nextHop)}
		isInstalled := func() (isFound bool) {
			require.NoError(t, dumpOwnRoutes(unix.RT_TABLE_MAIN, func(routes []kernelRoute) bool {
				for _, route := range routes {
					isFound = isFound || expected.matches(&route)
				}
				return true
			}))
			return isFound
		}
		h.installRoute(test.prefix, test.nextHop)
		for _, route := range []netlink.Route{{MTU: 1300}, {Src: h.parseAddress(test.source).IP}} {
			route.Dst, route.Gw = h.parseAddress(test.prefix).IPNet, net.ParseIP(test.nextHop)
			route.Protocol, route.Priority = Protocol, Metric
			require.NoError(t, netlink.RouteReplace(&route))
			require.False(t, isInstalled(), route)
			h.installRoute(test.prefix, test.nextHop)
			require.True(t, isInstalled(), route)
		}
	}
}

func TestNexthopGroupIsReplacedIfOneOfItsRoutesHasForeignOptions(t *testing.T) {
	h := createTestHost(t)
	kernel, err := openKernelTable(unix.RT_TABLE_MAIN)
	require.NoError(t, err)
	defer kernel.close()
	table := rib.NewTable()
	var writer *Writer
	table.Update(transition.CauseLocal, func(tx *rib.Tx) { writer = NewWriter(table, tx, h.Monitor, slog.New(slog.DiscardHandler)) })
	key := groupKey{pair: gatewayPair{h.findGateway("10.0.1.2"), h.findGateway("10.0.2.2")}}
	reconcileAndGetGroupID := func() uint32 {
		writer.handleDumpChunk(kernel, dumpChunk{isFirst: true})
		require.NoError(t, dumpOwnRoutes(unix.RT_TABLE_MAIN, func(routes []kernelRoute) bool {
			writer.handleDumpChunk(kernel, dumpChunk{routes: routes})
			return true
		}))
		writer.handleDumpChunk(kernel, dumpChunk{isLast: true})
		for range minGroupRouteCount {
			writer.groups.selectGroup(0, &key)
		}
		_, err := writer.groups.createGroups()
		require.NoError(t, err)
		number := writer.groups.selectGroup(0, &key)
		require.NotZero(t, number)
		return writer.groups.byNumber[number].id
	}
	groupID := reconcileAndGetGroupID()
	prefix := netip.MustParsePrefix("192.0.2.0/24")
	route := routeRequest{prefix: bgp.PrefixFrom(prefix), gateway: key.pair[0], objectID: groupID}
	kernel.writeRoutes([]routeRequest{route}, func(_ int, err error) { require.NoError(t, err) })
	require.Equal(t, groupID, reconcileAndGetGroupID())

	change := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, unix.NLM_F_REPLACE|unix.NLM_F_ACK)
	header := nl.NewRtMsg()
	header.Family, header.Dst_len, header.Protocol = unix.AF_INET, 24, Protocol
	metrics := nl.NewRtAttr(unix.RTA_METRICS, nil)
	metrics.AddRtAttr(unix.RTAX_MTU, nl.Uint32Attr(600))
	change.Data = append(change.Data, header, metrics, nl.NewRtAttr(unix.RTA_DST, prefix.Addr().AsSlice()),
		nl.NewRtAttr(unix.RTA_PRIORITY, nl.Uint32Attr(Metric)), nl.NewRtAttr(attributeNexthopID, nl.Uint32Attr(groupID)))
	_, err = change.Execute(unix.NETLINK_ROUTE, 0)
	require.NoError(t, err)
	require.NotEqual(t, groupID, reconcileAndGetGroupID())
}

func TestSilentFlushByDisablingIPv6CorrectsForeignAndOwnRoutes(t *testing.T) {
	h := createTestHost(t)
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv6/route/skip_notify_on_dev_down", []byte("1"), 0o600))
	h.addKernelRoute("2001:db8:ff::2/128", "2001:db8:1::2")
	h.installRoute("2001:db8:9::/48", "2001:db8:ff::2")
	select {
	case <-h.ownRoutesFlushed:
	default:
	}
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv6/conf/east/disable_ipv6", []byte("1"), 0o600))
	require.Zero(t, h.findGateway("2001:db8:ff::2"))
	require.Len(t, h.ownRoutesFlushed, 1)
}

func TestComparisonAfterOnlyAnAddressRemovalCountsNoRepair(t *testing.T) {
	h := createTestHost(t)
	kernel, err := openKernelTable(unix.RT_TABLE_MAIN)
	require.NoError(t, err)
	defer kernel.close()
	for expectedCount := range uint64(2) {
		monitor := &Monitor{table: h.table, network: h.network,
			ownRoutesChanged: make(chan struct{}, 1), ownRoutesFlushed: make(chan struct{}, 1)}
		monitor.ownRoutesFlushed <- struct{}{}
		if expectedCount > 0 {
			monitor.ownRoutesChanged <- struct{}{}
		}
		table := rib.NewTable()
		var writer *Writer
		table.Update(transition.CauseLocal, func(tx *rib.Tx) { writer = NewWriter(table, tx, monitor, slog.New(slog.DiscardHandler)) })
		ctx, cancel := context.WithCancel(t.Context())
		chunks := make(chan dumpChunk)
		go writer.dumpOnDemand(ctx, chunks)
		chunk := <-chunks
		writer.handleDumpChunk(kernel, chunk)
		writer.comparison.differenceCount = 1
		for !chunk.isLast {
			chunk = <-chunks
		}
		cancel()
		writer.handleDumpChunk(kernel, chunk)
		require.Equal(t, expectedCount, writer.repairs.totalRouteCount)
	}
}
