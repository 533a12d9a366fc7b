package fib

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// testHost is a network namespace with two links and a monitor.
type testHost struct {
	*Monitor
	t          *testing.T
	east, west netlink.Link
}

// createTestHost moves the test's thread, which ends with the test, to a new namespace.
func createTestHost(t *testing.T) *testHost {
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if err != nil {
		t.Skipf("creating a network namespace requires root: %v", err)
	}
	h := &testHost{t: t}
	h.east = h.addLink("east", "10.0.1.1/24", "2001:db8:1::1/64")
	h.west = h.addLink("west", "10.0.2.1/24")
	h.Monitor, err = OpenMonitor(unix.RT_TABLE_MAIN)
	require.NoError(t, err)
	t.Cleanup(h.Close)
	return h
}

func (h *testHost) parseAddress(text string) *netlink.Addr {
	address, err := netlink.ParseAddr(text)
	require.NoError(h.t, err)
	address.Flags = unix.IFA_F_NODAD
	return address
}

func (h *testHost) addLink(name string, addresses ...string) netlink.Link {
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name, veth.PeerName = name, name+"-peer"
	require.NoError(h.t, netlink.LinkAdd(veth))
	require.NoError(h.t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: veth.PeerName}}))
	require.NoError(h.t, netlink.LinkSetUp(veth))
	for _, address := range addresses {
		require.NoError(h.t, netlink.AddrAdd(veth, h.parseAddress(address)))
	}
	return veth
}

func (h *testHost) addKernelRoute(prefix string, gateways ...string) {
	route := &netlink.Route{Dst: h.parseAddress(prefix).IPNet}
	for _, gateway := range gateways {
		route.MultiPath = append(route.MultiPath, &netlink.NexthopInfo{Gw: net.ParseIP(gateway)})
	}
	require.NoError(h.t, netlink.RouteAdd(route))
}

func parseNextHop(text string) policy.NextHop {
	address := netip.MustParseAddr(text)
	return policy.NextHop{Address: address.As16(), Family: bgp.PrefixFrom(netip.PrefixFrom(address, 0)).Family}
}

// findGateway applies all queued events and resolves nextHop.
func (h *testHost) findGateway(nextHop string) Gateway {
	socket, err := h.socket.SyscallConn()
	require.NoError(h.t, err)
	for {
		require.NoError(h.t, socket.Control(func(descriptor uintptr) { _, _, err = unix.Recvfrom(int(descriptor), nil, unix.MSG_PEEK) }))
		if err != nil {
			require.ErrorIs(h.t, err, unix.EAGAIN)
			return h.resolveNextHop(parseNextHop(nextHop), nil).gateway
		}
		_, err = h.readEvent(make([]byte, maxEventBytes))
		require.NoError(h.t, err)
	}
}

func (h *testHost) installRoute(prefix, nextHop string) {
	kernel, err := openKernelTable(unix.RT_TABLE_MAIN)
	require.NoError(h.t, err)
	defer kernel.close()
	request := routeRequest{prefix: bgp.PrefixFrom(netip.MustParsePrefix(prefix)), gateway: h.findGateway(nextHop)}
	require.NotZero(h.t, request.gateway)
	kernel.writeRoutes([]routeRequest{request}, func(_ int, err error) { require.NoError(h.t, err) })
}

func TestPathToPeerIgnoresOwnRoutes(t *testing.T) {
	h := createTestHost(t)
	h.addKernelRoute("0.0.0.0/0", "10.0.1.2")
	h.addKernelRoute("10.255.0.2/32", "10.0.1.2")
	h.installRoute("203.0.113.0/24", "10.0.1.2")
	h.installRoute("10.0.1.2/32", "10.0.1.2")
	for address, expected := range map[string]policy.Session{
		"203.0.113.9": {UsesDefaultRoute: true}, "10.0.1.2": {Interface: uint32(h.east.Attrs().Index)}, "10.255.0.2": {},
	} {
		var actual policy.Session
		actual.Interface, actual.UsesDefaultRoute = h.FindPathToPeer(netip.MustParseAddr(address))
		require.Equal(t, expected, actual, address)
	}
}

func TestGatewayBehindGlobalScopeRouteIsInstalled(t *testing.T) {
	h := createTestHost(t)
	require.NoError(t, netlink.RouteAdd(&netlink.Route{Dst: h.parseAddress("10.255.0.2/32").IPNet, LinkIndex: h.east.Attrs().Index}))
	h.installRoute("100.64.0.0/24", "10.255.0.2")
	require.NoError(t, createGroupObjects(idsPerGroup, gatewayPair{h.findGateway("10.255.0.2"), h.findGateway("10.0.2.2")}))
}

func TestHostRouteToIPv6GatewayDoesNotBlockLaterRoutes(t *testing.T) {
	h := createTestHost(t)
	h.installRoute("2001:db8:1::2/128", "2001:db8:1::2")
	h.installRoute("2001:db8:100::/48", "2001:db8:1::2")
}

func TestAddressPromotionKeepsRoutes(t *testing.T) {
	h := createTestHost(t)
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/conf/east/promote_secondaries", []byte("1"), 0o600))
	h.addKernelRoute("10.255.0.2/32", "10.0.1.2")
	require.NoError(t, netlink.AddrAdd(h.east, h.parseAddress("10.0.1.3/24")))
	require.NoError(t, netlink.AddrDel(h.east, h.parseAddress("10.0.1.1/24")))
	require.Equal(t, "10.0.1.2", h.findGateway("10.255.0.2").Address.String())
	require.NoError(t, netlink.AddrDel(h.east, h.parseAddress("10.0.1.3/24")))
	require.NoError(t, netlink.AddrAdd(h.east, h.parseAddress("10.0.1.3/24")))
	require.Zero(t, h.findGateway("10.255.0.2"))
}

func TestSilentlyFlushedIPv6RouteResolvesNothing(t *testing.T) {
	h := createTestHost(t)
	require.NoError(t, os.WriteFile("/proc/sys/net/ipv6/route/skip_notify_on_dev_down", []byte("1"), 0o600))
	h.addKernelRoute("2001:db8:ff::2/128", "2001:db8:1::2")
	require.NotZero(t, h.findGateway("2001:db8:ff::2"))
	require.NoError(t, netlink.LinkSetDown(h.east))
	require.NoError(t, netlink.LinkSetUp(h.east))
	require.Zero(t, h.findGateway("2001:db8:ff::2"))
}

func TestDeadMultipathHopIsUnusedUntilRevived(t *testing.T) {
	h := createTestHost(t)
	h.addKernelRoute("10.255.0.2/32", "10.0.1.2", "10.0.2.2")
	require.NoError(t, netlink.AddrDel(h.east, h.parseAddress("10.0.1.1/24")))
	require.Equal(t, "10.0.2.2", h.findGateway("10.255.0.2").Address.String())
	require.NoError(t, h.reloadNetwork(nil))
	require.Equal(t, "10.0.2.2", h.findGateway("10.255.0.2").Address.String())
	require.NoError(t, netlink.AddrAdd(h.east, h.parseAddress("10.0.1.1/24")))
	require.Equal(t, "10.0.1.2", h.findGateway("10.255.0.2").Address.String())
}

func TestNextHopDoesNotResolvePastOriginatedPrefix(t *testing.T) {
	h := createTestHost(t)
	routes := map[string][]policy.NextHop{"198.51.0.0/16": {parseNextHop("10.0.2.2")}}
	listNextHops := func(prefix bgp.Prefix) []policy.NextHop { return routes[prefix.String()] }
	require.NotZero(t, h.resolveNextHop(parseNextHop("198.51.100.2"), listNextHops).gateway)
	routes["198.51.100.0/24"] = []policy.NextHop{{}}
	require.Equal(t, resolution{isIndirect: true}, h.resolveNextHop(parseNextHop("198.51.100.2"), listNextHops))
}

func TestMonitorOutlastsADescriptorShortage(t *testing.T) {
	h := createTestHost(t)
	h.addKernelRoute("10.255.0.2/32", "10.0.1.2", "10.0.2.2")
	require.NoError(t, netlink.LinkSetDown(h.east))
	require.Equal(t, "10.0.2.2", h.findGateway("10.255.0.2").Address.String())
	require.NoError(t, h.reloadNetwork(nil))
	require.NoError(t, netlink.LinkSetUp(h.east)) // This revives a path without an event, so the monitor needs a dump.

	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	restoreLimit := func() { assert.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }
	defer restoreLimit()
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	defer time.AfterFunc(200*time.Millisecond, restoreLimit).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, h.Run(ctx, slog.New(slog.DiscardHandler), func([]uint32) {
		if h.resolveNextHop(parseNextHop("10.255.0.2"), nil).gateway.Address.String() == "10.0.1.2" {
			cancel()
		}
	}))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestDeletedLinkRemovesTheWholeMultipathRoute(t *testing.T) {
	h := createTestHost(t)
	h.addKernelRoute("10.255.0.2/32", "10.0.1.2", "10.0.2.2")
	require.NotZero(t, h.findGateway("10.255.0.2"))
	require.NoError(t, netlink.LinkDel(h.east))
	require.Zero(t, h.findGateway("10.255.0.2"))
}

func TestNextHopDoesNotResolveItselfPastAnUnselectedBlackholeRoute(t *testing.T) {
	h := createTestHost(t)
	nextHop := parseNextHop("198.51.100.2")
	routes := map[string][]policy.NextHop{"198.51.0.0/16": {parseNextHop("10.0.2.2")}, "198.51.100.0/24": {nextHop, {}}}
	listNextHops := func(prefix bgp.Prefix) []policy.NextHop { return routes[prefix.String()] }
	require.Zero(t, h.resolveNextHop(nextHop, listNextHops).gateway)
	routes["198.51.100.0/24"] = []policy.NextHop{nextHop, {}, parseNextHop("10.0.1.2")}
	require.Equal(t, "10.0.1.2", h.resolveNextHop(nextHop, listNextHops).gateway.Address.String())
}

func TestTiedRoutesResolveInTheKernelsOrder(t *testing.T) {
	h := createTestHost(t)
	// RouteAddEcmp sets NLM_F_CREATE alone, which prepends an IPv4 route.
	for index, step := range []struct {
		change  func(*netlink.Route) error
		gateway string
	}{
		{netlink.RouteAdd, "10.0.1.2"}, {netlink.RouteAddEcmp, "10.0.1.3"}, {netlink.RouteAppend, "10.0.1.4"},
		{netlink.RouteReplace, "10.0.1.5"}, {netlink.RouteDel, "10.0.1.5"}, {netlink.RouteDel, "10.0.1.2"},
	} {
		require.NoError(t, step.change(&netlink.Route{Dst: h.parseAddress("10.255.0.2/32").IPNet, Gw: net.ParseIP(step.gateway)}))
		expected, err := netlink.RouteGet(net.ParseIP("10.255.0.2"))
		require.NoError(t, err)
		require.Equal(t, expected[0].Gw.String(), h.findGateway("10.255.0.2").Address.String(), "step %d", index)
	}
}

func TestNextHopIsUnresolvableWhileTheKernelRefusesItsGateway(t *testing.T) {
	h := createTestHost(t)
	kernel, err := openKernelTable(unix.RT_TABLE_MAIN)
	require.NoError(t, err)
	defer kernel.close()
	require.NoError(t, kernel.probeGateway(h.findGateway("10.0.1.2")))
	table := rib.NewTable()
	var writer *Writer
	table.Update(transition.CauseLocal, func(tx *rib.Tx) { writer = NewWriter(table, tx, h.Monitor, slog.New(slog.DiscardHandler)) })
	nextHop := parseNextHop("fe80::2")
	nextHop.Interface = uint32(h.east.Attrs().Index)
	require.True(t, writer.tracker.OnNextHopAdded(nil, nextHop))
	requireChanges := func(expected map[policy.NextHop]bool) {
		t.Helper()
		writer.queueRefused(kernel)
		actual, _, _ := writer.tracker.resolveAll()
		require.Equal(t, expected, actual)
	}

	require.NoError(t, netlink.LinkSetMTU(h.east, 1200)) // IPv6 requires 1280.
	writer.probeGateways(kernel, map[Gateway]bool{writer.tracker.nextHops[nextHop].gateway: true})
	requireChanges(map[policy.NextHop]bool{nextHop: false})
	requireChanges(map[policy.NextHop]bool{})
	require.NoError(t, netlink.LinkSetMTU(h.east, 1500))
	requireChanges(map[policy.NextHop]bool{nextHop: true})
	probeRoutes, err := netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Protocol: Protocol}, netlink.RT_FILTER_PROTOCOL)
	require.NoError(t, err)
	require.Empty(t, probeRoutes)
}

func TestRefusedGatewayOfANexthopGroupIsDetectedWithoutAWrite(t *testing.T) {
	h := createTestHost(t)
	kernel, err := openKernelTable(unix.RT_TABLE_MAIN)
	require.NoError(t, err)
	defer kernel.close()
	backup := h.findGateway("10.0.2.2")
	table := rib.NewTable()
	var writer *Writer
	table.Update(transition.CauseLocal, func(tx *rib.Tx) { writer = NewWriter(table, tx, h.Monitor, slog.New(slog.DiscardHandler)) })
	nextHop := parseNextHop("fe80::2")
	nextHop.Interface = uint32(h.east.Attrs().Index)
	require.True(t, writer.tracker.OnNextHopAdded(nil, nextHop))
	writer.groups.dueKeys = []groupKey{{pair: gatewayPair{writer.tracker.nextHops[nextHop].gateway, backup}}}
	_, err = writer.groups.createGroups()
	require.NoError(t, err)

	for _, mtu := range []int{1500, 1200} {
		require.NoError(t, netlink.LinkSetMTU(h.east, mtu))
		writer.queueRefused(kernel)
		actual, _, _ := writer.tracker.resolveAll()
		require.Equal(t, map[policy.NextHop]bool{nextHop: mtu >= 1280}, actual, "MTU %d", mtu)
	}
}

func TestQueuedChangesOfTiedRoutesDoNotDelayALinkFailure(t *testing.T) {
	h := createTestHost(t)
	destination := h.parseAddress("10.255.0.2/32").IPNet
	h.addKernelRoute("10.255.0.2/32", "10.0.1.2")
	require.NotZero(t, h.findGateway("10.255.0.2"))
	for host := byte(3); host <= 20; host++ {
		require.NoError(t, netlink.RouteAddEcmp(&netlink.Route{Dst: destination, Gw: net.IPv4(10, 0, 1, host)}))
	}
	require.NoError(t, netlink.LinkSetDown(h.west))

	initialNetwork := h.network
	var failedInterfaces []uint32
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, h.Run(ctx, slog.New(slog.DiscardHandler), func(downInterfaces []uint32) {
		if h.network == initialNetwork {
			failedInterfaces = append(failedInterfaces, downInterfaces...)
		} else {
			cancel()
		}
	}))
	require.Contains(t, failedInterfaces, uint32(h.west.Attrs().Index), "link failures reported before the first reload")
	require.Equal(t, "10.0.1.20", h.resolveNextHop(parseNextHop("10.255.0.2"), nil).gateway.Address.String())
}
