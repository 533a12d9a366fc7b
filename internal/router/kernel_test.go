package router

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/fib"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestSessionIgnoresKernelRoutesOfAnEarlierProcess(t *testing.T) {
	runtime.LockOSThread() // The thread and its namespace end with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("creating a network namespace requires root: %v", err)
	}
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name, veth.PeerName = "local", "remote"
	require.NoError(t, netlink.LinkAdd(veth))
	require.NoError(t, netlink.LinkSetUp(testutil.Must(netlink.LinkByName(veth.PeerName))))
	require.NoError(t, netlink.LinkSetUp(veth))
	require.NoError(t, netlink.AddrAdd(veth, testutil.Must(netlink.ParseAddr("10.0.1.1/24"))))
	gateway := net.ParseIP("10.0.1.2")
	require.NoError(t, netlink.RouteAdd(&netlink.Route{Gw: gateway}))
	for _, prefix := range []string{"203.0.113.0/24", "10.0.1.2/32"} {
		destination := testutil.Must(netlink.ParseIPNet(prefix))
		require.NoError(t, netlink.RouteAdd(&netlink.Route{Dst: destination, Gw: gateway, Protocol: fib.Protocol, Priority: fib.Metric}))
	}
	monitor := testutil.Must(fib.OpenMonitor(unix.RT_TABLE_MAIN))
	defer monitor.Close()
	var session bgp.Session
	session.LocalAddress, session.RemoteAddress = netip.MustParseAddr("10.0.1.1"), netip.MustParseAddr("203.0.113.9")
	assert.True(t, describeSession(&session, session.LocalAddress, monitor).UsesDefaultRoute)
	session.RemoteAddress = netip.MustParseAddr("10.0.1.2")
	assert.EqualValues(t, veth.Index, describeSession(&session, session.LocalAddress, monitor).Interface)
}

func TestAdvertisingAndEndOfRIBWaitForNextHopResolution(t *testing.T) {
	r := &router{
		daemon: &daemon.Daemon{}, config: &Config{}, table: rib.NewTable(),
		advertising: make(chan struct{}), endOfRIBGates: endOfRIBGates{byLink: map[*link]chan struct{}{}},
	}
	// The writer does not run, so no resolution ends.
	r.table.Update(transition.CauseLocal, func(tx *rib.Tx) { r.kernel.writer = fib.NewWriter(r.table, tx, &fib.Monitor{}, slog.Default()) })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	r.deferAdvertising(ctx)
	assert.Equal(t, [2]bool{}, [2]bool{isClosed(r.advertising), isClosed(r.endOfRIBGates.getGate(&link{}))})
}
