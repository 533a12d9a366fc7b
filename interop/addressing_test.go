//go:build interop

package interop

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const birdExportsRemotePrefixIPv6 = "protocol static { ipv6; route " + remotePrefixIPv6 + " blackhole; }\n"

// addLinkLocalLink adds a link whose only addresses are local at h and remote at other.
func (h *host) addLinkLocalLink(other *host, local, remote string) {
	h.addLink(other)
	h.runIP("address flush dev "+other.name, "address add "+local+"/64 dev "+other.name)
	other.runIP("address flush dev "+h.name, "address add "+remote+"/64 dev "+h.name)
}

func (h *host) waitForPeerState(name, expected string) {
	h.t.Helper()
	waitForValue(h.workspace, "the session and BFD state of "+name, expected, func() string {
		peer := h.fetchPeer(name)
		return strings.TrimSpace(peer.State + " " + peer.BFDState)
	})
}

func TestInternalSessionRunsBetweenLoopbacksBesideAnExternalOneOnALink(t *testing.T) {
	t.Parallel()
	router := newWorkspace(t).addHost("router")
	core := router.connectHost(router.addHost("core"), 1)
	provider := router.connectHost(router.addHost("provider"), 2)
	router.runIP("address add 198.18.200.2/32 dev lo", "route add "+internalLoopbackIP+" via 198.19.1.2")
	core.runIP("address add "+internalLoopbackIP+"/32 dev lo", "route add 198.18.200.2 via 198.19.1.1")
	core.startBIRDWith("10.0.0.2", "protocol static { ipv4; route "+remotePrefix+" blackhole; }\n"+formatBIRDPeer("pathseal", 64500,
		"198.18.200.2", 64500, "passive; source address "+internalLoopbackIP+"; ipv4 { import all; export all; };"))
	provider.startBIRDWith("10.0.0.3",
		formatBIRDPeer("pathseal", 64501, "198.19.2.1", 64500, "passive; ipv4 { import all; export none; };"))
	router.startRouter("10.0.0.1", kernelSettings+"originate = ['198.18.0.0/24']\n"+
		formatPeer("core", internalLoopbackIP, 64500, "local_address = '198.18.200.2'")+
		formatPeer("provider", "198.19.2.2", 64501, "role = 'provider'"))
	router.waitForGateway(remoteAddress, "198.19.1.2")
	core.waitForBIRD("show route 198.18.0.0/24 all", "BGP.next_hop: 198.18.200.2")
	provider.waitForBIRD("show route 198.18.0.0/24 all", "BGP.next_hop: 198.19.2.1")
}

func TestPeerMayUseTheLinkLocalAddressThatTheRouterHasOnAnotherLink(t *testing.T) {
	t.Parallel()
	router := newWorkspace(t).addHost("router")
	bird := router.addHost("bird")
	router.addLinkLocalLink(bird, "fe80::1", "fe80::2")
	router.addLinkLocalLink(router.addHost("other"), "fe80::2", "fe80::1")
	bird.startBIRDWith("10.0.0.2", birdExportsRemotePrefixIPv6+
		formatBIRDPeer("pathseal", 64501, "fe80::1", 64500, `interface "router"; ipv6 { import all; export all; };`))
	router.startRouter("10.0.0.1", kernelSettings+formatPeer("bird", "fe80::2%bird", 64501, "role = 'provider'"))
	router.waitForRouteCount("via fe80::2 dev bird", 1)
}

func TestLinkLocalSessionAndBFDFollowTheInterfaceName(t *testing.T) {
	for name, test := range map[string]struct {
		isPassive bool
		listen    string
	}{"dialing": {false, "[::]"}, "accepting": {true, "[::]"}, "link-local listener": {true, "[fe80::1%bird]"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			router := newWorkspace(t).addHost("router")
			bird := router.addHost("bird")
			router.listenHost = test.listen
			startBIRD := func() {
				settings := fmt.Sprintf("passive %s; source address fe80::2; bfd on; ttl security on; ipv6 { import all; export all; };",
					map[bool]string{true: "off", false: "on"}[test.isPassive])
				bird.startBIRDWith("10.0.0.2", birdExportsRemotePrefixIPv6+fmt.Sprintf(birdBFDProtocol, 300)+
					formatBIRDPeer("pathseal", 64501, "fe80::1", 64500, `interface "router"; `+settings))
			}
			router.addLinkLocalLink(bird, "fe80::1", "fe80::2")
			startBIRD()
			router.startRouter("10.0.0.1", kernelSettings+formatPeer("bird", "fe80::2%bird", 64501,
				"role = 'provider'\nbfd = true\ngtsm_hops = 1", fmt.Sprint("passive = ", test.isPassive)))
			router.waitForPeerState("bird", "established up")
			for _, removeLink := range []func(){
				func() { router.runIP("link delete dev bird") },
				func() {
					router.runIP("link set dev bird down", "link set dev bird name old")
					bird.runIP("link set dev router down", "link set dev router name old")
				},
			} {
				removeLink()
				bird.stopProcess()
				router.waitForRouteCount("metric", 0)
				router.addLinkLocalLink(bird, "fe80::1", "fe80::2")
				startBIRD()
				router.waitForRouteCount("via fe80::2 dev bird", 1)
				bird.waitForBIRD("show bfd sessions", " Up ")
				router.waitForPeerState("bird", "established up")
			}
			require.Empty(t, router.fetchAlarm("bfd_down"))
		})
	}
}
