//go:build interop

package interop

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

// borderRouter is a router with a default route on subnet 9 and a mock peer on each of the subnets 1 to 4.
// Their sessions have no hold timer.
type borderRouter struct {
	*host
	primary, backup, customer, internal *mockPeer
	settings                            string
}

const (
	kernelSettings     = "kernel_table = 254\nmetrics_listen = '127.0.0.1:9100'\n"
	defaultGateway     = "198.19.9.2"
	remotePrefix       = "198.18.9.0/24"
	remoteAddress      = "198.18.9.1"
	remotePrefixIPv6   = "2001:db8:9::/48"
	remoteAddressIPv6  = "2001:db8:9::1"
	internalLoopbackIP = "198.18.200.1"
)

func startBorderRouter(t *testing.T, settings string) *borderRouter {
	t.Parallel()
	r := &borderRouter{host: newWorkspace(t).addHost("router")}
	r.connectHost(r.addHost("management"), 9)
	r.runIP("route add default via " + defaultGateway)
	var hosts []*host
	for index, name := range []string{"primary", "backup", "customer", "internal"} {
		hosts = append(hosts, r.connectHost(r.addHost(name), index+1))
	}
	r.settings = settings + formatPeer("primary", "198.19.1.2", 64501, `role = "provider"`) +
		formatPeer("backup", "198.19.2.2", 64502, `role = "provider"`) + formatPeer("customer", "198.19.3.2", 64503, `role = "customer"`) +
		formatPeer("internal", "198.19.4.2", 64500)
	r.startRouter("10.0.0.1", r.settings)
	r.primary = hosts[0].dialRouter("198.19.1.1", 64501)
	r.backup = hosts[1].dialRouter("198.19.2.1", 64502)
	r.customer = hosts[2].dialRouter("198.19.3.1", 64503)
	r.internal = hosts[3].dialRouter("198.19.4.1", 64500)
	return r
}

func (h *host) fetchKernelWriteCount() int {
	defer h.enterNamespace()()
	connection := testutil.Must(net.Dial("tcp", "127.0.0.1:9100"))
	defer func() { _ = connection.Close() }()
	testutil.Must(io.WriteString(connection, "GET /metrics HTTP/1.0\r\n\r\n"))
	match := regexp.MustCompile(`\npathseal_router_kernel_writes_total (\S+)`).FindSubmatch(testutil.Must(io.ReadAll(connection)))
	require.NotNil(h.t, match)
	return int(testutil.Must(strconv.ParseFloat(string(match[1]), 64)))
}

func TestRouteWithUnusableNextHopIsNotSelected(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	r.primary.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
	r.primary.announceRoute(remotePrefixIPv6, "2001:db8:ff:1::2", bgp.Attributes{})
	r.waitForGateway(remoteAddressIPv6, "2001:db8:ff:1::2")
	r.customer.announceRoute(remotePrefixIPv6, "::ffff:198.19.3.2", bgp.Attributes{})
	r.customer.announceRoute("224.0.0.0/4", "198.19.3.2", bgp.Attributes{})
	r.internal.announceRoute(remotePrefix, internalLoopbackIP, bgp.Attributes{HasLocalPref: true, LocalPref: 250})
	for index, nextHop := range []string{
		"0.0.0.0", "224.0.0.5", "255.255.255.255", "127.0.0.1", "198.19.3.1", "198.19.1.1", "198.19.3.255", "198.19.2.2", "198.19.77.1",
	} {
		r.customer.announceRoute(remotePrefix, nextHop, bgp.Attributes{})
		// A later route shows that the router has processed this one.
		marker := fmt.Sprintf("198.18.%d.0", 100+index)
		r.customer.announceRoute(marker+"/24", "198.19.3.2", bgp.Attributes{})
		r.backup.waitForRoute(marker+"/24", "64503")
		r.waitForGateway(marker, "198.19.3.2")
		assert.Equal(t, "198.19.1.2", r.getGateway(remoteAddress), nextHop)
		assert.Empty(t, r.backup.getRoute(remotePrefix), nextHop)
	}
	assert.Equal(t, "2001:db8:ff:1::2", r.getGateway(remoteAddressIPv6))
	require.Empty(t, r.backup.getRoute("224.0.0.0/4")+r.backup.getRoute(remotePrefixIPv6))
	var rejected []api.PeerRoute
	r.runCommand(&rejected, "peer rejected router customer")
	require.Len(t, rejected, 3)
	assert.Contains(t, rejected[0].Reason, "next hop")
	assert.Contains(t, rejected[1].Reason, "multicast")
	r.waitForAlarm("next_hop_unresolvable", internalLoopbackIP)

	r.runIP("route add " + internalLoopbackIP + " via 198.19.4.2")
	r.waitForGateway(remoteAddress, "198.19.4.2")
}

func TestLinkFailureMovesRoutesWithoutAHoldTimer(t *testing.T) {
	for name, failLink := range map[string]func(*borderRouter){
		"disabled":     func(r *borderRouter) { r.runIP("link set dev primary down") },
		"carrier lost": func(r *borderRouter) { r.primary.runIP("link set dev router down") },
		"removed":      func(r *borderRouter) { r.runIP("link delete dev primary") },
	} {
		for _, settings := range []string{kernelSettings, ""} {
			t.Run(fmt.Sprintf("%s, kernel %t", name, settings != ""), func(t *testing.T) {
				r := startBorderRouter(t, settings)
				r.backup.announceRoute(remotePrefix, "198.19.2.2", bgp.Attributes{ASPath: encodePath(64502, 64502)})
				r.primary.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
				r.customer.waitForRoute(remotePrefix, "[64500 64501]")
				failLink(r)
				r.customer.waitForRoute(remotePrefix, "[64500 64502 64502]")
				if settings != "" {
					r.waitForGateway(remoteAddress, "198.19.2.2")
				}
				r.waitForAlarm("peer_down", "the link to the peer is down")
			})
		}
	}
}

func TestKernelRoutesFollowTheRouteToTheirNextHop(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	for index := range 50 {
		r.customer.announceRoute(fmt.Sprintf("198.18.%d.0/24", 100+index), "198.19.3.2", bgp.Attributes{})
	}
	r.waitForGateway("198.18.149.1", "198.19.3.2")
	r.internal.announceRoute(remotePrefix, internalLoopbackIP, bgp.Attributes{})
	r.backup.announceRoute("198.18.200.0/24", "198.19.2.2", bgp.Attributes{ASPath: encodePath(64502, 64502)})
	r.waitForGateway(remoteAddress, "198.19.2.2")
	r.primary.announceRoute("198.18.200.0/24", "198.19.1.2", bgp.Attributes{})
	r.waitForGateway(remoteAddress, "198.19.1.2")

	// A preferred route that covers its own next hop must not make the selection oscillate.
	writeCount := r.fetchKernelWriteCount()
	r.internal.announceRoute("198.18.200.0/24", internalLoopbackIP, bgp.Attributes{})
	r.customer.waitForRoute("198.18.200.0/24", "[64500]")
	r.primary.withdrawRoute("198.18.200.0/24")
	r.waitForGateway(remoteAddress, "198.19.2.2")

	r.runIP("route add " + internalLoopbackIP + " nexthop via 198.19.4.2 nexthop via 198.19.4.3")
	r.waitForGateway(remoteAddress, "198.19.4.2")
	r.runIP("nexthop add id 1 via 198.19.4.4 dev internal", "route replace "+internalLoopbackIP+" nhid 1")
	r.waitForGateway(remoteAddress, "198.19.4.4")
	r.runIP("link add unrelated up type bridge", "address add 198.19.20.1/24 dev unrelated",
		"nexthop replace id 1 via 198.19.4.5 dev internal")
	r.waitForGateway(remoteAddress, "198.19.4.5")
	r.runIP("nexthop delete id 1")
	r.waitForGateway(remoteAddress, "198.19.2.2")
	r.backup.withdrawRoute("198.18.200.0/24")
	r.customer.waitForRoute(remotePrefix, "")
	r.waitForGateway(remoteAddress, defaultGateway)
	assert.Less(t, r.fetchKernelWriteCount()-writeCount, 50, "the customer's routes were written again")

	// The kernel drops a link's IPv4 routes, without events, together with its last address.
	r.runIP("address delete 198.19.3.1/24 dev customer", "address add 198.19.3.1/24 dev customer")
	r.waitForGateway("198.18.149.1", "198.19.3.2")
}

func TestLinkLocalSessionInstallsRoutesOnItsInterface(t *testing.T) {
	t.Parallel()
	router := newWorkspace(t).addHost("router")
	other, bird := router.addHost("other"), router.addHost("bird")
	for _, neighbor := range []*host{other, bird} {
		router.addLink(neighbor)
		router.runIP("address flush dev "+neighbor.name, "address add fe80::1/64 dev "+neighbor.name)
		neighbor.runIP("address flush dev router", "address add fe80::2/64 dev router")
	}
	router.runIP("address add 2001:db8:1::1/128 dev lo")
	bird.runIP("address add " + remoteAddressIPv6 + "/128 dev lo")
	bird.startBIRDWith("10.0.0.2", "protocol kernel { ipv6 { export where source = RTS_BGP; }; }\nprotocol static { ipv6; route "+
		remotePrefixIPv6+" blackhole; }\n"+
		formatBIRDPeer("pathseal", 64501, "fe80::1", 64500, `interface "router"; ipv6 { import all; export all; };`))
	router.startRouter("10.0.0.1", kernelSettings+"originate = ['2001:db8:1::/48']\n"+
		formatPeer("bird", "fe80::2%bird", 64501, `role = "provider"`))
	router.waitForGateway(remoteAddressIPv6, "fe80::2")
	bird.waitForGateway("2001:db8:1::1", "fe80::1")
	assert.Zero(t, startFlow(router, bird, "2001:db8:1::1", remoteAddressIPv6).stopFlow().lostCount)
}

func TestDeadNextHopDoesNotResolvePastABlackholeRoute(t *testing.T) {
	blackholeCommunity := []byte{0xc0, 8, 4, 0xff, 0xff, 0x02, 0x9a}
	for name, addBlackhole := range map[string]func(*borderRouter){
		"kernel": func(r *borderRouter) { r.runIP("route add blackhole 198.18.200.0/24") },
		"BGP": func(r *borderRouter) {
			r.reloadRouter("10.0.0.1", r.settings+"accept_blackhole = true\n")
			r.internal.announceRoute("198.18.200.0/24", "198.19.4.2", bgp.Attributes{Transitive: blackholeCommunity})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startBorderRouter(t, kernelSettings)
			r.primary.announceRoute("198.18.128.0/17", "198.19.1.2", bgp.Attributes{})
			r.backup.announceRoute(remotePrefix, "198.19.2.2", bgp.Attributes{})
			r.internal.announceRoute(remotePrefix, internalLoopbackIP, bgp.Attributes{HasLocalPref: true, LocalPref: 250})
			r.waitForGateway(remoteAddress, "198.19.1.2")
			addBlackhole(r)
			r.waitForGateway(remoteAddress, "198.19.2.2")
			r.runIP("route add " + internalLoopbackIP + " via 198.19.4.2")
			r.waitForGateway(remoteAddress, "198.19.4.2")
			r.runIP("route delete " + internalLoopbackIP)
			r.waitForGateway(remoteAddress, "198.19.2.2")
		})
	}
}

func TestNextHopIsOwnOnlyWhileTheRouterHasTheAddress(t *testing.T) {
	const sharedAddress = "198.19.4.100"
	r := startBorderRouter(t, "")
	r.internal.announceRoute(remotePrefix, sharedAddress, bgp.Attributes{})
	r.customer.waitForRoute(remotePrefix, "[64500]")
	r.runIP("address add " + sharedAddress + "/32 dev internal")
	r.customer.waitForRoute(remotePrefix, "")
	r.runIP("address delete " + sharedAddress + "/32 dev internal")
	r.customer.waitForRoute(remotePrefix, "[64500]")
}

func TestRoutesFollowTheSessionAddressToABridge(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	r.primary.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
	r.waitForGateway(remoteAddress, "198.19.1.2")
	r.runIP("link add bridge0 up type bridge", "link set dev primary master bridge0",
		"address add 198.19.1.1/24 dev bridge0", "address delete 198.19.1.1/24 dev primary")
	r.waitForGateway(remoteAddress, "198.19.1.2")
	r.customer.waitForRoute(remotePrefix, "[64500 64501]")
	r.runIP("link set dev bridge0 down")
	r.waitForAlarm("peer_down", "the link to the peer is down")
}
