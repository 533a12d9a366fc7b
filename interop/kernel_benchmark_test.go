//go:build interop

package interop

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"pathseal.example/pathseal/internal/bgp"
)

// BenchmarkKernelTable times the installation of a provider's full table, its move to a second
// provider after the first one's link loses its carrier, and its return. Run it with -benchtime 1x.
func BenchmarkKernelTable(b *testing.B) {
	seed := rand.Uint64()
	b.Log("seed", seed)
	groups := generateTable(rand.New(rand.NewPCG(seed, 0)), fullTableSize, drawUsualPrefix)
	b.Run("pathseal", func(b *testing.B) {
		measureKernelTable(b, groups, true, func(router *host) (isLoaded func() bool) {
			router.startRouter("10.0.0.1", kernelSettings+formatPeer("primary", "198.19.1.2", 64501, `role = "provider"`)+
				formatPeer("backup", "198.19.2.2", 64502, `role = "provider"`))
			return func() bool { return router.fetchPeer("backup").Received.Unsigned == fullTableSize }
		})
	})
	b.Run("bird", func(b *testing.B) {
		measureKernelTable(b, groups, false, func(router *host) (isLoaded func() bool) {
			channels := "passive;" + formatBIRDChannels("import all; export none;")
			router.startBIRDWith("10.0.0.1",
				"protocol kernel { persist; scan time 3600; ipv4 { export all; }; }\n"+
					"protocol kernel { persist; scan time 3600; ipv6 { export all; }; }\n"+
					formatBIRDPeer("as64501", 64500, "198.19.1.2", 64501, channels)+formatBIRDPeer("as64502", 64500, "198.19.2.2", 64502, channels))
			return func() bool {
				return strings.Contains(router.queryBIRD("show route count"), fmt.Sprint("Total: ", 2*fullTableSize))
			}
		})
	})
}

// BenchmarkKernelRepair times the return of one route of a full table, and of all of them, from when
// another program has finished deleting them. Run it with -benchtime 1x.
func BenchmarkKernelRepair(b *testing.B) {
	groups := generateTable(rand.New(rand.NewPCG(1, 0)), fullTableSize, drawUsualPrefix)
	router := newWorkspace(b).addHost("router")
	primaryHost := router.connectHost(router.addHost("primary"), 1)
	router.startRouter("10.0.0.1", kernelSettings+formatPeer("primary", "198.19.1.2", 64501, `role = "provider"`))
	primary := primaryHost.dialRouter("198.19.1.1", 64501)
	messages := encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2")
	router.timeKernelChange(groups, "primary", func() { primary.sendMessages(messages) })
	var deletions []string
	for _, group := range groups {
		for _, prefix := range group.prefixes {
			deletions = append(deletions, "route delete "+prefix.String()+"\n")
		}
	}
	for unit, routeCount := range map[string]int{"one-route-s": 1, "all-routes-s": fullTableSize} {
		router.runIP("-batch " + router.writeFile("deletions", strings.Join(deletions[:routeCount], "")))
		b.ReportMetric(router.timeKernelChange(groups, "primary", func() {}).Seconds(), unit)
	}
	b.ReportMetric(0, "ns/op")
}

func measureKernelTable(b *testing.B, groups []routeGroup, installsBackups bool, startRouter func(*host) (isLoaded func() bool)) {
	router := newWorkspace(b).addHost("router")
	primaryHost := router.connectHost(router.addHost("primary"), 1)
	backupHost := router.connectHost(router.addHost("backup"), 2)
	isLoaded := startRouter(router)
	primary := primaryHost.dialRouter("198.19.1.1", 64501)
	backup := backupHost.dialRouter("198.19.2.1", 64502)
	messages := encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2")
	installTime := router.timeKernelChange(groups, "primary", func() { primary.sendMessages(messages) })
	messages = encodeTable(groups, []uint32{64502, 64502}, "198.19.2.2", "2001:db8:ff:2::2")
	startedAt := time.Now()
	backup.sendMessages(messages)
	waitForValue(router.workspace, "whether the second table is loaded", true, isLoaded)
	if installsBackups {
		waitForValue(router.workspace, "the kernel write count", 2*fullTableSize, router.fetchKernelWriteCount)
		b.ReportMetric(time.Since(startedAt).Seconds(), "backups-s")
	}
	failoverTime := router.timeKernelChange(groups, "backup", func() { primaryHost.runIP("link set dev router down") })
	primaryHost.runIP("link set dev router up")
	primary = primaryHost.dialRouter("198.19.1.1", 64501)
	messages = encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2")
	startSeconds := router.readCPUSeconds()
	returnTime := router.timeKernelChange(groups, "primary", func() { primary.sendMessages(messages) })
	if installsBackups {
		router.waitForRouteCount("dev backup weight 1 ", fullTableSize)
		b.ReportMetric(router.readCPUSeconds()-startSeconds, "return-with-backups-cpu-s")
	}
	b.ReportMetric(returnTime.Seconds(), "return-s")
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(installTime.Seconds(), "install-s")
	b.ReportMetric(failoverTime.Seconds(), "failover-s")
}

// timeKernelChange returns the time from the start of change until the prefix of every 50th group is
// routed through device. It then requires that of all prefixes, which is too slow to poll.
func (h *host) timeKernelChange(groups []routeGroup, device string, change func()) time.Duration {
	link, err := h.netlink.LinkByName(device)
	require.NoError(h.t, err)
	isMoved := func(prefix bgp.Prefix) bool {
		address := prefix.Netip().Addr().AsSlice()
		routes, err := h.netlink.RouteGetWithOptions(address, &netlink.RouteGetOptions{FIBMatch: true})
		if err != nil {
			return false
		}
		length, _ := routes[0].Dst.Mask.Size()
		routes, err = h.netlink.RouteGet(address) // The matching route lists all gateways of a group, and this the one in use.
		return err == nil && length >= int(prefix.Bits) && routes[0].LinkIndex == link.Attrs().Index
	}
	startedAt := time.Now()
	change()
	for index := 0; index < len(groups); index += 50 {
		for !isMoved(groups[index].prefixes[0]) {
			require.Less(h.t, time.Since(startedAt), testTimeout)
			time.Sleep(5 * time.Millisecond)
		}
	}
	elapsed := time.Since(startedAt)
	waitForValue(h.workspace, "the number of kernel routes through "+device, fullTableSize, func() (count int) {
		_ = h.netlink.RouteListFilteredIter(netlink.FAMILY_ALL, &netlink.Route{}, 0, func(route netlink.Route) bool {
			if len(route.MultiPath) > 0 {
				route.LinkIndex, route.Gw = route.MultiPath[0].LinkIndex, route.MultiPath[0].Gw
			}
			if route.Gw != nil && route.LinkIndex == link.Attrs().Index {
				count++
			}
			return true
		})
		return count
	})
	return elapsed
}

// BenchmarkKernelMultipath times a second, equal full table until every kernel route has both gateways, and the loss of one session.
// Run it with -benchtime 1x.
func BenchmarkKernelMultipath(b *testing.B) {
	groups := generateTable(rand.New(rand.NewPCG(1, 0)), fullTableSize, drawUsualPrefix)
	router := newWorkspace(b).addHost("router")
	primaryHost, backupHost := router.connectHost(router.addHost("primary"), 1), router.connectHost(router.addHost("backup"), 2)
	router.startRouter("10.0.0.1", kernelSettings+"max_paths = 2\n"+formatPeer("primary", "198.19.1.2", 64501, `role = "provider"`)+
		formatPeer("backup", "198.19.2.2", 64502, `role = "provider"`))
	primary, backup := primaryHost.dialRouter("198.19.1.1", 64501), backupHost.dialRouter("198.19.2.1", 64502)
	messages := encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2")
	b.ReportMetric(router.timeKernelChange(groups, "primary", func() { primary.sendMessages(messages) }).Seconds(), "install-s")
	messages = encodeTable(groups, []uint32{64502}, "198.19.2.2", "2001:db8:ff:2::2")
	startedAt := time.Now()
	backup.sendMessages(messages)
	waitForValue(router.workspace, "whether both are written", true, func() bool { return router.fetchKernelWriteCount() >= 2*fullTableSize })
	b.ReportMetric(time.Since(startedAt).Seconds(), "second-path-s")
	router.waitForRouteCount("dev backup weight 1 ", fullTableSize)
	b.ReportMetric(router.timeKernelChange(groups, "backup", func() { _ = primary.connection.Close() }).Seconds(), "failover-s")
	b.ReportMetric(0, "ns/op")
}
