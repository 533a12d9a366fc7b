//go:build interop

package interop

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
)

const (
	bgpPort     = "1790"
	cachePort   = "1323" // plain TCP listener of a Pathseal cache
	stayRTRPort = "1324"
	// prefixesPerFamily is the number of IPv4 prefixes, and of IPv6 prefixes, of each network.
	prefixesPerFamily = 20
)

// network is an index into routerNames. Each network has one router and is the provider of the next.
type network int

// routerNames describes three signed islands, with BIRD and FRR between them.
var routerNames = []string{"a1", "a2", "bird", "b1", "b2", "frr", "c1", "c2", "c3"}

const (
	birdNetwork    network = 2
	frrNetwork     network = 5
	stayRTRNetwork network = 7 // Its router has StayRTR as its only cache.
)

func listNetworks() (networks []network) {
	for index := range routerNames {
		networks = append(networks, network(index))
	}
	return networks
}

func listSigningNetworks() []network { return slices.DeleteFunc(listNetworks(), network.isLegacy) }

func (n network) isLegacy() bool        { return n == birdNetwork || n == frrNetwork }
func (n network) getRouterName() string { return routerNames[n] }
func (n network) getAddress() string    { return fmt.Sprintf("192.0.2.%d", n+1) }

// getIPv6NextHop is needed because the sessions run over IPv4.
func (n network) getIPv6NextHop() netip.Addr {
	return netip.MustParseAddr(fmt.Sprint("2001:db8::", n+1))
}

// getASN alternates between 2-byte and 4-byte numbers.
func (n network) getASN() uint32 { return []uint32{64500, 65540}[n%2] + uint32(n) }

func (n network) listPrefixes() (prefixes []netip.Prefix) {
	for index := range prefixesPerFamily {
		prefixes = append(prefixes, netip.MustParsePrefix(fmt.Sprintf("10.%d.%d.0/24", n, index)),
			netip.MustParsePrefix(fmt.Sprintf("2001:db8:%d%02x::/48", n+1, index)))
	}
	return prefixes
}

// listHopsTo returns the networks on the path to origin, the nearest first.
func (n network) listHopsTo(origin network) []network {
	if origin > n {
		return listNetworks()[n+1 : origin+1]
	}
	hops := listNetworks()[origin:n]
	slices.Reverse(hops)
	return hops
}

// fabric is a lab whose processes the test runs itself, without proxies, so that other
// implementations can replace some of its nodes.
type fabric struct {
	*workspace
	lab *inventory.Inventory
}

func newFabric(t *testing.T) *fabric {
	relationships, origins, routers, links := "", "", "name,asn,signing\n", "router_a,router_b\n"
	for _, n := range listNetworks() {
		routers += fmt.Sprintf("%s,%d,%t\n", n.getRouterName(), n.getASN(), !n.isLegacy())
		for _, prefix := range n.listPrefixes() {
			origins += fmt.Sprintf("%s\t%d\t%d\n", prefix.Addr(), prefix.Bits(), n.getASN())
		}
		if provider := n - 1; provider >= 0 {
			relationships += fmt.Sprintf("%d|%d|-1\n", provider.getASN(), n.getASN())
			links += fmt.Sprintf("%s,%s\n", provider.getRouterName(), n.getRouterName())
		}
	}
	f := initializeFabric(t, map[string]string{"as-rel.txt": relationships, "pfx2as.txt": origins, "routers.csv": routers, "links.csv": links})
	f.connectOtherImplementations()
	return f
}

// initializeFabric creates a lab from the files of a topology, and makes 192.0.2.0/24 local.
func initializeFabric(t *testing.T, topologyFiles map[string]string) *fabric {
	f := &fabric{workspace: newWorkspace(t)}
	f.runProgram(t, programIP, "link", "set", "lo", "up")
	f.runProgram(t, programIP, "address", "replace", "192.0.2.254/24", "dev", "lo")
	for name, content := range topologyFiles {
		f.writeFile("topology/"+name, content)
	}
	f.runProgram(t, programPathseal, "lab", "init", "lab", "--topology", "topology", "--cycle", "5s", "--hold-time", "30s", "--roas",
		"--signature-format", "bgpsec", "--aspa")
	var err error
	f.lab, err = inventory.Load(f.resolvePath("lab"))
	require.NoError(t, err)
	t.Cleanup(f.lab.CloseClients)
	f.removeProxies()
	return f
}

func (f *fabric) getConfigPath(nodeID string) string {
	return f.lab.ResolvePath(f.lab.FindNode(nodeID).ConfigFile)
}

func (f *fabric) removeProxies() {
	for _, connection := range f.lab.Connections {
		path := f.getConfigPath(connection.Source)
		text := strings.ReplaceAll(readFile(f.t, path), "'"+connection.Listen+"'", strconv.Quote(connection.Target))
		require.NoError(f.t, os.WriteFile(path, []byte(text), 0o644))
	}
}

func editConfig[T any](f *fabric, nodeID string, load func(string) (*T, error), edit func(*T)) {
	settings, err := load(f.getConfigPath(nodeID))
	require.NoError(f.t, err)
	edit(settings)
	require.NoError(f.t, config.Write(f.getConfigPath(nodeID), settings))
}

func (f *fabric) connectOtherImplementations() {
	for _, n := range listSigningNetworks() {
		editConfig(f, "router:"+n.getRouterName(), router.LoadConfig, func(settings *router.Config) {
			settings.Listen = n.getAddress() + ":" + bgpPort
			for index := range settings.Peers {
				peer := &settings.Peers[index]
				peer.Address = network(slices.Index(routerNames, peer.Name)).getAddress() + ":" + bgpPort
				peer.RouterID = netip.Addr{}
				peer.Passive = false
				peer.NextHopIPv6 = n.getIPv6NextHop()
			}
			if n == stayRTRNetwork {
				settings.Caches = []view.CacheConfig{{Address: "127.0.0.1:" + stayRTRPort, Transport: view.TransportTCP}}
			}
		})
	}
	editConfig(f, fmt.Sprint("ca:", stayRTRNetwork.getASN()), ca.LoadConfig, func(settings *ca.Config) {
		settings.Routers[0].StandardRTR = true
	})
	editConfig(f, referenceCacheID, cache.LoadConfig, func(settings *cache.Config) { settings.TCPListen = "127.0.0.1:" + cachePort })
}

func (f *fabric) startNodes(include func(*inventory.Node) bool) {
	for _, node := range f.lab.FilterNodes(include) {
		f.startDaemon(node.ID, programPathseal, string(node.Role), "run", "--config", f.getConfigPath(node.ID))
	}
}

func (f *fabric) queryRouter(n network, path string, output any) error {
	return f.lab.Get(f.t.Context(), f.lab.FindNode("router:"+n.getRouterName()), path, output)
}
