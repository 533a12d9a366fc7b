//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	ownPrefix         = "198.18.0.0/24"
	birdStaticRoute   = "protocol static { ipv4; route " + remotePrefix + " blackhole; }\n"
	birdOpenChannel   = "ipv4 { import all; export all; };"
	originateSettings = "originate = ['" + ownPrefix + "']\n"
)

// connectBIRD returns the host of a router that is not yet started, and BIRD as AS64501, which announces remotePrefix.
func connectBIRD(t *testing.T, globalSettings, peerSettings string) (router, bird *host) {
	t.Parallel()
	router = newWorkspace(t).addHost("router")
	bird = router.connectHost(router.addHost("bird"), 1)
	bird.startBIRDWith("10.0.0.2", globalSettings+birdStaticRoute+formatBIRDPeer("pathseal", 64501, "198.19.1.1", 64500, peerSettings))
	return router, bird
}

func formatBIRDAsProvider(settings ...string) string {
	return originateSettings + formatPeer("bird", "198.19.1.2", 64501, append(settings, `role = "provider"`)...)
}

func (h *host) fetchBestRoute(routerName, prefix string) api.Route {
	var detail api.RouteDetail
	h.runCommand(&detail, "route show", routerName, prefix)
	if len(detail.Routes) == 0 || !detail.Routes[0].Best {
		return api.Route{}
	}
	return detail.Routes[0]
}

// waitForBIRDRoute waits until remotePrefix is selected from BIRD with the local preference expected.
func (h *host) waitForBIRDRoute(expected int) {
	h.t.Helper()
	waitForValue(h.workspace, "the best route", fmt.Sprint("bird ", expected), func() string {
		route := h.fetchBestRoute("router", remotePrefix)
		return fmt.Sprint(route.Peer, " ", route.LocalPref)
	})
}

func TestBFDEndsASessionOverASilentLink(t *testing.T) {
	router, bird := connectBIRD(t, "protocol bfd { interface \"*\" { interval 300 ms; }; }\n", "bfd on;"+birdOpenChannel)
	router.startRouter("10.0.0.1", formatBIRDAsProvider("bfd = true"))
	router.waitForBIRDRoute(100)
	bird.waitForBIRD("show bfd sessions", " Up ")
	router.waitForText("up", func() string { return router.fetchPeer("bird").BFDState })
	bird.runIP("route add blackhole 198.19.1.1", "neighbor replace 198.19.1.1 lladdr 02:00:00:00:00:01 dev router")
	router.waitForAlarm("peer_down", "BFD")
	router.waitForText("", func() string { return router.fetchBestRoute("router", remotePrefix).Peer })
	bird.runIP("route delete blackhole 198.19.1.1", "neighbor delete 198.19.1.1 dev router")
	router.waitForBIRDRoute(100)
	router.waitForAlarm("peer_down", "")
}

func TestGTSMAdmitsOnlyAPeerThatSendsTheHighestTTL(t *testing.T) {
	router, _ := connectBIRD(t, "", "ttl security on;"+birdOpenChannel)
	other := router.connectHost(router.addHost("other"), 2)
	other.startBIRDWith("10.0.0.3", formatBIRDPeer("pathseal", 64502, "198.19.2.1", 64500, birdOpenChannel))
	router.startRouter("10.0.0.1", formatBIRDAsProvider("gtsm_hops = 1")+
		formatPeer("other", "198.19.2.2", 64502, `role = "peer"`, "gtsm_hops = 1", "passive = true"))
	router.waitForBIRDRoute(100)
	other.waitForBIRD("show protocols", "pathseal")
	assert.Never(t, func() bool {
		return strings.Contains(other.queryBIRD("show protocols"), "Established")
	}, 2*time.Second, 100*time.Millisecond)
	assert.Zero(t, router.fetchPeer("other").EstablishedCount)
	router.reloadRouter("10.0.0.1", formatBIRDAsProvider("gtsm_hops = 1")+formatPeer("other", "198.19.2.2", 64502, `role = "peer"`))
	other.waitForBIRD("show protocols", "Established")
}

func TestExtendedMessagesCarryLargeAttributesBothWays(t *testing.T) {
	var statements, communities []string
	for index := range 500 {
		statements = append(statements, fmt.Sprintf("bgp_large_community.add((64501, 1, %d));", index))
		communities = append(communities, fmt.Sprintf(`"64500:1:%d"`, index))
	}
	router, bird := connectBIRD(t, "",
		"enable extended messages; ipv4 { import all; export filter {"+strings.Join(statements, "\n")+" accept; }; };")
	router.startRouter("10.0.0.1", formatBIRDAsProvider(`export_policies = ["large"]`)+
		"[[policy]]\nname = 'large'\nrule = [{ add_communities = ["+strings.Join(communities, ",")+"] }]")
	router.waitForBIRDRoute(100)
	assert.Len(t, router.fetchBestRoute("router", remotePrefix).Communities, 500)
	bird.waitForBIRD("show route where bgp_large_community.len = 500", ownPrefix)
}

func TestGracefulShutdownFromAPeerIsApplied(t *testing.T) {
	router, _ := connectBIRD(t, "", "ipv4 { import all; export filter { bgp_community.add((65535, 0)); accept; }; };")
	router.startRouter("10.0.0.1", formatBIRDAsProvider())
	router.waitForBIRDRoute(0)
}

func TestPeerCommandsLastAcrossARestart(t *testing.T) {
	router, bird := connectBIRD(t, "", "local role provider; require roles;"+birdOpenChannel)
	settings := "restart_time = '2s'\n" + formatBIRDAsProvider()
	router.startRouter("10.0.0.1", settings)
	router.waitForBIRDRoute(100)
	router.runCommand(nil, "peer drain router bird")
	router.waitForBIRDRoute(0)
	bird.waitForBIRD("show route all "+ownPrefix, "(65535,0)")
	var advertised, received []api.PeerRoute
	router.runCommand(&advertised, "peer advertised router bird")
	router.runCommand(&received, "peer received router bird 198.18.0.0/16")
	require.Len(t, advertised, 1)
	require.Len(t, received, 1)
	assert.Equal(t, "[64500] [65535:0], [64501] []",
		fmt.Sprintf("%v %v, %v %v", advertised[0].ASPath, advertised[0].Communities, received[0].ASPath, received[0].Communities))

	router.runCommand(nil, "peer shutdown router bird", "--message=ticket 42")
	bird.waitForBIRD("show protocols all pathseal", "ticket 42")
	router.stopProcess()
	router.startRouter("10.0.0.1", settings)
	assert.Equal(t, "idle", router.fetchPeer("bird").State)
	assert.ErrorContains(t, router.tryCommand(nil, "peer reset router bird"), "peer enable")
	assert.ErrorContains(t, router.tryCommand(nil, "peer enable router missing"), "no peer is named")
	router.runCommand(nil, "peer enable router bird")
	router.waitForBIRDRoute(100)
	router.runCommand(nil, "peer reset router bird")
	waitForValue(router.workspace, "the session count", 2, func() int { return router.fetchPeer("bird").EstablishedCount })
}

func TestMismatchedRolesAndMissingBGPsecRefuseTheSession(t *testing.T) {
	router, _ := connectBIRD(t, "", "local role peer;"+birdOpenChannel)
	const signing = "bgpsec = true\nview_wait = '1ms'\ncache = [{ address = '127.0.0.1:1', transport = 'tcp' }]\n"
	getLastError := func() string { return strings.ToLower(router.fetchPeer("bird").LastError) }
	router.startRouter("10.0.0.1", signing+formatBIRDAsProvider())
	router.waitForText("role", getLastError)
	router.reloadRouter("10.0.0.1", signing+formatBIRDAsProvider("skip_role_check = true"))
	router.waitForBIRDRoute(100)
	router.reloadRouter("10.0.0.1", signing+formatBIRDAsProvider("skip_role_check = true", "require_bgpsec = true"))
	router.waitForText("require_bgpsec", getLastError)
	router.waitForAlarm("peer_down", "bird")
	assert.Equal(t, 1, strings.Count(readFile(t, router.resolvePath("router.log")), "BGP session established"))
}

func TestDefaultRouteIsOriginatedOnlyInThePeersFamilies(t *testing.T) {
	router, bird := connectBIRD(t, "", birdOpenChannel+"ipv6 { import all; export all; };")
	listPrefixes := func() []string { return bird.listBIRDPrefixes("pathseal") }
	router.startRouter("10.0.0.1", formatBIRDAsProvider("default_originate = true"))
	waitForValue(bird.workspace, "BIRD's table", []string{"0.0.0.0/0", ownPrefix, "::/0"}, listPrefixes)
	var advertised []api.PeerRoute
	router.runCommand(&advertised, "peer advertised router bird")
	assert.Len(t, advertised, 3)
	router.reloadRouter("10.0.0.1", formatBIRDAsProvider())
	waitForValue(bird.workspace, "BIRD's table", []string{ownPrefix}, listPrefixes)
	router.reloadRouter("10.0.0.1", formatBIRDAsProvider("default_originate = true", `families = ["ipv6"]`))
	waitForValue(bird.workspace, "BIRD's table", []string{"::/0"}, listPrefixes)
}

func TestEmptyAllowListPermitsNothing(t *testing.T) {
	router, _ := connectBIRD(t, "", birdOpenChannel)
	router.startRouter("10.0.0.1", formatBIRDAsProvider())
	router.waitForBIRDRoute(100)
	router.reloadRouter("10.0.0.1", formatBIRDAsProvider("import_allow = []"))
	assert.Equal(t, api.ReceivedCounts{Filtered: 1}, router.fetchPeer("bird").Received)
}

func TestRouteServerWithoutItsSettingIsCountedAndAlarmed(t *testing.T) {
	router, _ := connectBIRD(t, "", "rs client; ipv4 { import all; export filter { bgp_path.prepend(64510); accept; }; };")
	router.startRouter("10.0.0.1", formatBIRDAsProvider())
	router.waitForAlarm("peer_routes_rejected", "route_server = true")
	assert.Equal(t, api.ReceivedCounts{Filtered: 1}, router.fetchPeer("bird").Received)
	router.reloadRouter("10.0.0.1", formatBIRDAsProvider("route_server = true"))
	router.waitForBIRDRoute(100)
	router.waitForAlarm("peer_routes_rejected", "")
}

func TestBlackholeRouteDiscardsTrafficAndStaysInTheNetwork(t *testing.T) {
	t.Parallel()
	router := newWorkspace(t).addHost("router")
	customerHost := router.connectHost(router.addHost("customer"), 1)
	providerHost := router.connectHost(router.addHost("provider"), 2)
	router.startRouter("10.0.0.1", kernelSettings+formatPeer("provider", "198.19.2.2", 64502, `role = "provider"`)+
		formatPeer("customer", "198.19.1.2", 64501, `role = "customer"`, "accept_blackhole = true", "import_allow = ['"+remotePrefix+"']"))
	customer := customerHost.dialRouter("198.19.1.1", 64501)
	provider := providerHost.dialRouter("198.19.2.1", 64502)
	blackhole, _ := bgp.ReplaceCommunityValues(nil, 4, []byte{0xff, 0xff, 2, 0x9a})
	customer.announceRoute(remoteAddress+"/32", "198.19.1.2", bgp.Attributes{Transitive: blackhole})
	customer.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
	provider.waitForRoute(remotePrefix, "64501")
	router.waitForGateway("198.18.9.2", "198.19.1.2")
	assert.Empty(t, router.getGateway(remoteAddress)+provider.getRoute(remoteAddress+"/32"))
	customer.withdrawRoute(remoteAddress + "/32")
	router.waitForGateway(remoteAddress, "198.19.1.2")
}
