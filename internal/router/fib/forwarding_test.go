package fib_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/fib"
)

const testTimeout = time.Minute

// The routers r1 to r5 form a chain, each in its own network namespace. They are managed over a
// bridge in a sixth namespace, and forward over one veth pair per link. No packet leaves these.
const routerCount = 5

func TestMain(m *testing.M) { labtest.Main(m) }

// runOnThread runs work on a thread that ends with it, so that no other goroutine inherits its namespace.
func runOnThread(t *testing.T, work func()) {
	var thread sync.WaitGroup
	thread.Go(func() {
		runtime.LockOSThread()
		work()
	})
	thread.Wait()
	if t.Failed() {
		t.FailNow()
	}
}

func runInNamespace(t *testing.T, namespace netns.NsHandle, work func()) {
	runOnThread(t, func() {
		require.NoError(t, netns.Set(namespace))
		work()
	})
}

func createNamespace(t *testing.T) (namespace netns.NsHandle) {
	var err error
	runOnThread(t, func() { namespace, err = netns.New() })
	if err != nil {
		t.Skipf("creating a network namespace requires root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, namespace.Close()) })
	runInNamespace(t, namespace, func() {
		for name, value := range map[string]string{
			"ipv4/ip_forward": "1", "ipv6/conf/all/forwarding": "1", "ipv6/conf/default/accept_dad": "0",
		} {
			require.NoError(t, os.WriteFile("/proc/sys/net/"+name, []byte(value), 0o600))
		}
		configureLink(t, "lo")
	})
	return namespace
}

func configureLink(t *testing.T, name string, addresses ...string) netlink.Link {
	link, err := netlink.LinkByName(name)
	require.NoError(t, err)
	require.NoError(t, netlink.LinkSetUp(link))
	for _, text := range addresses {
		address, err := netlink.ParseAddr(text)
		require.NoError(t, err)
		require.NoError(t, netlink.AddrAdd(link, address))
	}
	return link
}

func addVethPair(t *testing.T, name, peerName string, peerNamespace netns.NsHandle) {
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name = name
	veth.PeerName = peerName
	veth.PeerNamespace = netlink.NsFd(peerNamespace)
	require.NoError(t, netlink.LinkAdd(veth))
}

func initChainLab(t *testing.T) *inventory.Inventory {
	files := map[string]string{"routers.csv": "name,asn,signing\n", "links.csv": "router_a,router_b\n"}
	var hosts []string
	for number := 1; number <= routerCount; number++ {
		hosts = append(hosts, fmt.Sprintf("198.19.0.%d", number))
		files["routers.csv"] += fmt.Sprintf("r%d,6450%[1]d,true\n", number)
		files["pfx2as.txt"] += fmt.Sprintf("198.18.%d.0\t24\t6450%[1]d\n2001:db8:%[1]d::\t48\t6450%[1]d\n", number)
		if number > 1 {
			files["links.csv"] += fmt.Sprintf("r%d,r%d\n", number-1, number)
			files["as-rel.txt"] += fmt.Sprintf("6450%d|6450%d|-1\n", number-1, number)
		}
	}
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return labtest.InitLab(t, "--topology", directory, "--hosts", strings.Join(hosts, ","))
}

// formatLinkAddresses returns the addresses of router number on the link to its neighbour.
func formatLinkAddresses(number, neighbor int) []string {
	link := min(number, neighbor)
	return []string{fmt.Sprintf("198.19.%d.%d/24", link, number), fmt.Sprintf("2001:db8:ffff:%d::%d/64", link, number)}
}

func enableKernelTable(t *testing.T, path string, number int) {
	settings, err := router.LoadConfig(path)
	require.NoError(t, err)
	settings.KernelTable = 254
	for index := range settings.Peers {
		peer := &settings.Peers[index]
		peer.Multihop = true // The sessions run over the bridge.
		addresses := formatLinkAddresses(number, int(peer.ASN-64500))
		peer.NextHopIPv4 = netip.MustParsePrefix(addresses[0]).Addr()
		peer.NextHopIPv6 = netip.MustParsePrefix(addresses[1]).Addr()
	}
	require.NoError(t, config.Write(path, settings))
}

// startChain returns the bridge's namespace followed by those of the routers.
func startChain(t *testing.T, lab *inventory.Inventory) []netns.NsHandle {
	namespaces := []netns.NsHandle{createNamespace(t)}
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "bridge"}}
	runInNamespace(t, namespaces[0], func() {
		require.NoError(t, netlink.LinkAdd(bridge))
		configureLink(t, "bridge", "198.19.0.254/24")
	})
	t.Cleanup(func() {
		runInNamespace(t, namespaces[0], func() { labtest.RunJSON(t, nil, "lab", "down", lab.Directory) })
	})
	var hosts sync.WaitGroup
	defer hosts.Wait()
	for number := 1; number <= routerCount; number++ {
		node := lab.FindNode(fmt.Sprintf("router:r%d", number))
		namespace := createNamespace(t)
		namespaces = append(namespaces, namespace)
		enableKernelTable(t, lab.ResolvePath(node.ConfigFile), number)
		runInNamespace(t, namespace, func() {
			configureLink(t, "lo", fmt.Sprintf("198.18.%d.1/32", number), fmt.Sprintf("2001:db8:%d::1/128", number))
			addVethPair(t, "management", node.Name, namespaces[0])
			configureLink(t, "management", node.Host+"/24")
			if number > 1 {
				addVethPair(t, "provider", "customer", namespaces[number-1])
				configureLink(t, "provider", formatLinkAddresses(number, number-1)...)
				runInNamespace(t, namespaces[number-1], func() { configureLink(t, "customer", formatLinkAddresses(number-1, number)...) })
			}
		})
		runInNamespace(t, namespaces[0], func() { require.NoError(t, netlink.LinkSetMaster(configureLink(t, node.Name), bridge)) })
		hosts.Go(func() {
			runInNamespace(t, namespace, func() { labtest.RunJSON(t, nil, "lab", "up", lab.Directory, "--host", node.Host) })
		})
	}
	return namespaces
}

func waitForKernelRoutes(t *testing.T, namespace netns.NsHandle, expected int) {
	runInNamespace(t, namespace, func() {
		testutil.WaitUntil(t, testTimeout, fmt.Sprintf("the kernel has %d routes", expected), func() bool {
			routes, err := netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Protocol: fib.Protocol}, netlink.RT_FILTER_PROTOCOL)
			return err == nil && len(routes) == expected
		})
	})
}

// startFlow sends datagrams until the returned function is called, which requires all of them to have arrived.
func startFlow(t *testing.T, source, destination netns.NsHandle, sourceIP, destinationIP string) (finish func()) {
	var sender, receiver *net.UDPConn
	var err error
	target := &net.UDPAddr{IP: net.ParseIP(destinationIP), Port: 9}
	runInNamespace(t, destination, func() { receiver, err = net.ListenUDP("udp", target) })
	require.NoError(t, err)
	runInNamespace(t, source, func() { sender, err = net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(sourceIP)}, target) })
	require.NoError(t, err)
	var sentCount, receivedCount atomic.Int64
	var stopped atomic.Bool
	var sending sync.WaitGroup
	go func() {
		for _, err := receiver.Read(make([]byte, 1)); err == nil; _, err = receiver.Read(make([]byte, 1)) {
			receivedCount.Add(1)
		}
	}()
	sending.Go(func() {
		const maxInFlight = 64 // A descheduled receiver must not overflow its socket.
		for ; !stopped.Load(); time.Sleep(100 * time.Microsecond) {
			if sentCount.Load()-receivedCount.Load() < maxInFlight {
				_, _ = sender.Write([]byte{0}) // A datagram that finds no route counts as lost.
				sentCount.Add(1)
			}
		}
	})
	testutil.WaitUntil(t, testTimeout, "a datagram reaches "+destinationIP, func() bool { return receivedCount.Load() > 0 })
	return func() {
		stopped.Store(true)
		sending.Wait()
		testutil.WaitUntil(t, testTimeout, "every datagram has reached "+destinationIP, func() bool {
			return receivedCount.Load() == sentCount.Load()
		})
		t.Logf("%s received %d of %d datagrams", destinationIP, receivedCount.Load(), sentCount.Load())
		require.NoError(t, sender.Close())
		require.NoError(t, receiver.Close())
	}
}

func TestPacketsCrossFiveRoutersThroughRollovers(t *testing.T) {
	lab := initChainLab(t)
	namespaces := startChain(t, lab)
	const routeCount = 2 * (routerCount - 1)
	for _, namespace := range namespaces[1:] {
		waitForKernelRoutes(t, namespace, routeCount)
	}
	finishIPv4 := startFlow(t, namespaces[1], namespaces[5], "198.18.1.1", "198.18.5.1")
	finishIPv6 := startFlow(t, namespaces[5], namespaces[1], "2001:db8:5::1", "2001:db8:1::1")
	runInNamespace(t, namespaces[0], func() {
		for _, name := range []string{"r1", "r2", "r3", "r4", "r5"} {
			labtest.RunJSON(t, nil, "rollover", "start", name, "--wait", "--lab", lab.Directory)
			labtest.RunJSON(t, nil, "rollover", "start", name, "--wait", "--emergency", "--lab", lab.Directory)
		}
		labtest.RunJSON(t, nil, "lab", "audit", lab.Directory)
		finishIPv4()
		finishIPv6()
		labtest.RunJSON(t, nil, "route", "withdraw", "r5", "198.18.5.0/24", "--lab", lab.Directory)
	})
	waitForKernelRoutes(t, namespaces[1], routeCount-1)

	// The kernel drops the routes of a link that goes down, and the router must put them back.
	runInNamespace(t, namespaces[1], func() {
		require.NoError(t, netlink.LinkSetDown(configureLink(t, "customer")))
		configureLink(t, "customer", formatLinkAddresses(1, 2)[1])
	})
	waitForKernelRoutes(t, namespaces[1], routeCount-1)
}
