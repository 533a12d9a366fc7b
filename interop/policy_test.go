//go:build interop

package interop

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
)

// transitASNs are those of the example's provider, customer, route server and iBGP peer.
var transitASNs = []uint32{1501, 1502, 1503, 64500}

func TestTransitExampleEqualsABIRDFilter(t *testing.T) {
	t.Parallel()
	compareTransitPolicy(t, 1, 20_000)
}

// BenchmarkTransitPolicy also compares the results. Run it with -benchtime 1x.
func BenchmarkTransitPolicy(b *testing.B) {
	pathsealSeconds, birdSeconds := compareTransitPolicy(b, rand.Uint64(), fullTableSize)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(pathsealSeconds, "pathseal-cpu-s")
	b.ReportMetric(birdSeconds, "bird-cpu-s")
}

// drawVariedPrefix returns one prefix in 20 from anywhere and of any length up to /32 or /64.
func drawVariedPrefix(random *rand.Rand, family bgp.Family) bgp.Prefix {
	if random.IntN(20) > 0 {
		return drawUsualPrefix(random, family)
	}
	return newPrefix(random.Uint64(), uint8(5+random.IntN(28+32*int(family))), family)
}

func (g *routeGroup) varyAttributes(random *rand.Rand) {
	g.attributes = bgp.Attributes{Origin: uint8(random.IntN(3)), HasMED: random.IntN(4) == 0, MED: random.Uint32N(100)}
	for index := range random.Uint32N(6) {
		g.addCommunity((2000+index)<<16 | random.Uint32N(1000))
	}
	for _, community := range [][]uint32{
		{64500<<16 | 80}, {64500<<16 | 7}, {0xffff0000}, {0xffff029a}, {0xffffff01},
		{64500, 1, 1}, {64500, 0, 1501}, {64500, 102, 1501}, {2000, 1, 2},
	} {
		if random.IntN(25) == 0 {
			g.addCommunity(community...)
		}
	}
	if unusual := []uint32{174, 3356, 23456, 64512, 131071, 131072, 4200000000}; random.IntN(20) == 0 {
		g.path[1] = unusual[random.IntN(len(unusual))]
	}
	if random.IntN(50) == 0 {
		g.path = append(g.path, slices.Repeat(g.path[len(g.path)-1:], random.IntN(60))...)
	}
}

func compareTransitPolicy(t testing.TB, seed uint64, routeCount int) (pathsealSeconds, birdSeconds float64) {
	return compareRouters(t, seed, routeCount, func(router *host) {
		router.writeFile("customer.txt", "ip prefix-list NN permit 0.0.0.0/2 le 24\nipv6 prefix-list NN permit 2400::/9 le 48\n")
		router.startExampleRouter(readFile(t, "../examples/transit/router.toml"))
	}, func(router *host) { router.startBIRDWith("192.0.2.1", readFile(t, "testdata/transit.conf")) })
}

// exampleASNReplacer gives an example's peers the transitASNs.
var exampleASNReplacer = strings.NewReplacer("64501", "1501", "64502", "1502", "64503", "1503")

// startExampleRouter runs a complete configuration, except for the settings that startRouter writes.
func (h *host) startExampleRouter(text string) {
	settings := regexp.MustCompile(`(?m)^(asn = 64500\nrouter_id|listen|data_directory) .*`).ReplaceAllString(text, "")
	h.startRouter("192.0.2.1", exampleASNReplacer.Replace(settings))
}

// compareRouters splits a table among three peers, and requires that each of the four peers
// gets the same routes and attributes from both routers.
func compareRouters(
	t testing.TB, seed uint64, routeCount int, startPathseal, startBIRD func(*host),
) (pathsealSeconds, birdSeconds float64) {
	random := rand.New(rand.NewPCG(seed, 0))
	tables := make([][]routeGroup, 3)
	for _, group := range generateTable(random, routeCount, drawVariedPrefix) {
		group.varyAttributes(random)
		sender := []int{1, 2, 2, 2, 0}[min(random.IntN(15), 4)]
		tables[sender] = append(tables[sender], group)
	}
	actual, pathsealSeconds := runTransitRouter(t, tables, startPathseal)
	expected, birdSeconds := runTransitRouter(t, tables, startBIRD)
	for index, asn := range transitASNs {
		for prefix, attributes := range expected[index] {
			require.Equal(t, attributes, actual[index][prefix], "%s at AS%d with seed %d", prefix, asn, seed)
		}
		require.Equal(t, len(expected[index]), len(actual[index]), "routes at AS%d with seed %d", asn, seed)
		require.Greater(t, len(actual[index]), routeCount/50)
		t.Logf("AS%d has the same %d routes from both routers", asn, len(actual[index]))
	}
	return pathsealSeconds, birdSeconds
}

func runTransitRouter(t testing.TB, tables [][]routeGroup, startRouter func(*host)) (routes []map[bgp.Prefix]string, cpuSeconds float64) {
	w := newWorkspace(t)
	hosts := []*host{w.addHost("router"), w.addHost("provider"), w.addHost("customer"), w.addHost("exchange"), w.addHost("core")}
	w.addSwitch("lan", 1, hosts...)
	for index, member := range hosts {
		member.runIP("address flush dev lan to 198.19.0.0/16", fmt.Sprintf("address add 192.0.2.%d/24 dev lan", index+1))
	}
	router := hosts[0]
	startRouter(router)
	defer router.stopProcess()
	var peers []*mockPeer
	for index, asn := range transitASNs {
		peers = append(peers, hosts[index+1].dialRouter("192.0.2.1", asn))
	}
	startSeconds := router.readCPUSeconds()
	for index, senderPath := range [][]uint32{{1501}, {1502}, nil} {
		peers[index].sendMessages(encodeTable(tables[index], senderPath, fmt.Sprint("192.0.2.", index+2), fmt.Sprint("2001:db8:ff:1::", index+2)))
	}
	routes = waitForStableRoutes(t, peers)
	return routes, router.readCPUSeconds() - startSeconds
}

// waitForStableRoutes returns the routes of each peer once no more arrive.
func waitForStableRoutes(t testing.TB, peers []*mockPeer) (routes []map[bgp.Prefix]string) {
	// BIRD can leave queued updates for 3 s, until its event loop next wakes.
	testutil.WaitUntil(t, testTimeout, "every peer has routes and no more arrive", func() bool {
		return !slices.ContainsFunc(peers, func(peer *mockPeer) bool {
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			return len(peer.routes) < 2 || time.Since(peer.lastUpdateAt) < 4*time.Second
		})
	})
	for _, peer := range peers {
		routes = append(routes, peer.copyRoutes())
	}
	return routes
}
