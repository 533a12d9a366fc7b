//go:build interop

package interop

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	singleUpdateCount = 5000
	// singleUpdateInterval lets each router become idle between two updates.
	singleUpdateInterval = time.Millisecond
)

// transitRouter is a router between a provider and a customer.
type transitRouter struct {
	*host
	provider, customer *mockPeer
	startCPUTime       time.Duration
}

func startTransitRouter(t testing.TB, start func(*host)) *transitRouter {
	router := newWorkspace(t).addHost("router")
	provider, customer := router.connectHost(router.addHost("provider"), 1), router.connectHost(router.addHost("customer"), 2)
	start(router)
	return &transitRouter{host: router, provider: provider.dialRouter("198.19.1.1", 64501), customer: customer.dialRouter("198.19.2.1", 64502)}
}

// readCPUTime is readCPUSeconds without the rounding to clock ticks.
func (h *host) readCPUTime() time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var now unix.Timespec
	require.NoError(h.t, unix.ClockGettime(int32(^h.process.Process.Pid<<3|schedulerClock), &now))
	return time.Duration(now.Nano())
}

// BenchmarkSingleUpdates reports the CPU time for one changed route on a full table. The routers get each update in turn.
// Run it with -benchtime 1x.
func BenchmarkSingleUpdates(b *testing.B) {
	seed := rand.Uint64()
	b.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	peers := formatPeer("provider", "198.19.1.2", 64501, "role = 'provider'") +
		formatPeer("customer", "198.19.2.2", 64502, "role = 'customer'")
	birdPeers := formatBIRDPeer("provider", 64500, "198.19.1.2", 64501, "passive;"+formatBIRDChannels("import all; export none;")) +
		formatBIRDPeer("customer", 64500, "198.19.2.2", 64502, "passive;"+formatBIRDChannels("import none; export all;"))
	routers := map[string]*transitRouter{
		"pathseal": startTransitRouter(b, func(h *host) { h.startRouter("10.0.0.1", peers) }),
		"logging":  startTransitRouter(b, func(h *host) { h.startRouter("10.0.0.1", "transitions.file = 'transitions.bin'\n"+peers) }),
		"bird":     startTransitRouter(b, func(h *host) { h.startBIRDWith("10.0.0.1", birdPeers) }),
	}
	groups := generateTable(random, fullTableSize, drawUsualPrefix)
	var customers []*mockPeer
	for _, router := range routers {
		router.provider.sendMessages(encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2"))
		customers = append(customers, router.customer)
	}
	waitForStableRoutes(b, customers)
	for _, router := range routers {
		router.startCPUTime = router.readCPUTime()
	}
	expected := map[bgp.Prefix]string{}
	nextHops := [...]netip.Addr{netip.MustParseAddr("198.19.1.2"), netip.MustParseAddr("2001:db8:ff:1::2")}
	for index := range uint32(singleUpdateCount) {
		group := groups[random.IntN(len(groups))]
		prefix := group.prefixes[0]
		path := append([]uint32{64500, 64501, 300_000 + index}, group.path...)
		expected[prefix] = fmt.Sprint("path ", path)
		attributes := bgp.Attributes{ASPath: encodePath(path[1:]...)}
		message, _ := bgp.AppendAnnouncements(nil, bgp.Encoding{FourByteASN: true}, &attributes, nextHops[prefix.Family], group.prefixes[:1])
		for _, router := range routers {
			router.provider.sendMessages(message)
			time.Sleep(singleUpdateInterval)
		}
	}
	b.ReportMetric(0, "ns/op")
	for name, router := range routers {
		b.ReportMetric(float64((router.readCPUTime()-router.startCPUTime).Microseconds())/singleUpdateCount, name+"-cpu-µs")
	}
	for _, routes := range waitForStableRoutes(b, customers) {
		require.Len(b, routes, fullTableSize)
		for prefix, path := range expected {
			require.Contains(b, routes[prefix], path)
		}
	}
}
