//go:build interop

package interop

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router"
)

const (
	birdBFDProtocol = "protocol bfd { debug { events }; interface \"*\" { interval %d ms; multiplier 3; }; }\n"
	birdBFDPeer     = "bfd graceful; graceful restart on; ipv4 { import all; export none; };"
)

func TestBFDAndGTSMProtectLinksWithTheSameLinkLocalAddresses(t *testing.T) {
	t.Parallel()
	subject := newWorkspace(t).addHost("subject")
	settings := ""
	neighbours := []*host{subject.addHost("dialing"), subject.addHost("listening")}
	for index, bird := range neighbours {
		subject.addLink(bird)
		subject.runIP("address flush dev "+bird.name, "address add fe80::1/64 dev "+bird.name)
		bird.runIP("address flush dev subject", "address add fe80::2/64 dev subject")
		bird.startBIRDWith(fmt.Sprint("10.0.0.", index+2),
			fmt.Sprintf(birdBFDProtocol, 300)+formatBIRDPeer("pathseal", 64501, "fe80::1%subject", 64500,
				fmt.Sprintf("passive %d; source address fe80::2; bfd on; ttl security on; ipv6 { import all; export none; };", index)))
		settings += formatPeer(bird.name, "fe80::2%"+bird.name, 64501, "role = 'peer'\nbfd = true\ngtsm_hops = 1",
			fmt.Sprint("passive = ", index == 0))
	}
	subject.startRouter("10.0.0.1", settings)
	for _, bird := range neighbours {
		bird.waitForBIRD("show bfd sessions", " Up ")
	}
	// Only the router's packets are lost, so it learns of the failure from the peer.
	subject.runIP("neighbor replace fe80::2 lladdr 02:00:00:00:00:01 dev dialing")
	subject.waitForText(`"BGP session lost"`, func() string { return readFile(t, subject.resolvePath("subject.log")) })
	require.NotEqual(t, "established", subject.fetchPeer("dialing").State)
	intact := subject.fetchPeer("listening")
	require.Equal(t, "established 1", fmt.Sprint(intact.State, " ", intact.EstablishedCount))
}

func TestBFDLeavesGracefulRestartIntactWhenTheRouterIsKilled(t *testing.T) {
	t.Parallel()
	subject := newWorkspace(t).addHost("router")
	bird := subject.connectHost(subject.addHost("bird"), 1)
	// The detection time exceeds the test's timeout, so only AdminDown can end the BFD session.
	bird.startBIRDWith("10.0.0.2", fmt.Sprintf(birdBFDProtocol, convergenceTimeout.Milliseconds())+
		formatBIRDPeer("pathseal", 64501, "198.19.1.1", 64500, birdBFDPeer))
	subject.issueCredentials(subject.binary)
	process := subject.createCommand(context.Background(), subject.binary, "router", "run", "--config",
		subject.writeRouterConfig("10.0.0.1",
			"originate = ['198.18.0.0/24']\n"+formatPeer("bird", "198.19.1.2", 64501, "role = 'peer'\nbfd = true")))
	leave := subject.enterNamespace()
	require.NoError(t, process.Start())
	leave()
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	hasNoRoute := func() bool { return len(bird.listBIRDPrefixes("pathseal")) == 0 }
	waitForValue(bird.workspace, "the absence of the route", false, hasNoRoute)
	bird.waitForBIRD("show bfd sessions", " Up ")

	require.NoError(t, process.Process.Kill())
	bird.waitForBIRD("show bfd sessions", " Down ")
	testutil.RequireNever(t, 2*time.Second, 100*time.Millisecond, "a lost route", hasNoRoute)
}

// startResigningChain runs the signing routers r3, r1 and r4 of AS64503, AS64501 and AS64504, each
// the provider of the next. r3 originates prefixCount prefixes, and r1 also has the peer birdPeer.
func (h *host) startResigningChain(prefixCount int, birdPeer router.SessionConfig) {
	var origins strings.Builder
	for index := range prefixCount {
		fmt.Fprintf(&origins, "%d.%d.%d.0\t24\t64503\n", 11+index>>16, index>>8&0xff, index&0xff)
	}
	for name, content := range map[string]string{
		"routers.csv": "name,asn,signing\nr1,64501,1\nr3,64503,1\nr4,64504,1", "links.csv": "router_a,router_b\nr3,r1\nr1,r4",
		"as-rel.txt": "64503|64501|-1\n64501|64504|-1", "pfx2as.txt": origins.String(),
	} {
		h.writeFile("topology/"+name, content)
	}
	h.runIP("address add 198.19.1.3/32 dev lo", "address add 198.19.1.4/32 dev lo")
	defer h.enterNamespace()()
	h.runProgram(h.t, programPathseal, "lab", "init", "lab", "--topology", "topology", "--cycle", "30s", "--hold-time", "30s")
	f := &fabric{workspace: h.workspace, lab: testutil.Must(inventory.Load(h.resolvePath("lab")))}
	f.removeProxies()
	getAddress := func(name string) string { return "198.19.1." + name[1:] + ":179" }
	for _, name := range []string{"r1", "r3", "r4"} {
		editConfig(f, "router:"+name, router.LoadConfig, func(settings *router.Config) {
			settings.Listen = getAddress(name)
			for index := range settings.Peers {
				peer := &settings.Peers[index]
				// A next hop must not be an address of the receiver's host.
				peer.Address = getAddress(peer.Name)
				peer.NextHopIPv4 = netip.MustParseAddr("192.0.2." + name[1:])
			}
			if name == "r1" {
				settings.Peers = append(settings.Peers, router.PeerConfig{SessionConfig: birdPeer})
			}
		})
	}
	f.startNodes(func(*inventory.Node) bool { return true })
	h.clientArguments = []string{"--lab", "lab"}
}

func TestBFDStaysUpThroughAFullTableResign(t *testing.T) {
	const prefixCount = 950_000
	subject := newWorkspace(t).addHost("router")
	bird := subject.connectHost(subject.addHost("bird"), 1)
	bird.startBIRDWith("10.9.0.2", fmt.Sprintf(birdBFDProtocol, 100)+formatBIRDPeer("pathseal", 64502, "198.19.1.1", 64501, birdBFDPeer))
	subject.startResigningChain(prefixCount, router.SessionConfig{
		Name: "bird", Address: "198.19.1.2:179", ASN: 64502, Role: router.RoleCustomer,
		BFD: true, BFDInterval: config.Duration(100 * time.Millisecond), BFDMultiplier: 3,
	})
	testutil.WaitUntil(t, testTimeout, "r4 has verified the table", func() bool {
		var summary api.RouteSummary
		return subject.tryCommand(&summary, "route summary r4") == nil && summary.Best.Valid == prefixCount
	})
	require.Regexp(t, ` Up .* 0\.100 +0\.300`, bird.queryBIRD("show bfd sessions"))

	var rollover api.Rollover
	var detail api.RouteDetail
	subject.runCommand(&rollover, "rollover start r3 --wait")
	subject.runCommand(&detail, "route show r4 11.0.0.0/24")
	require.Equal(t, rollover.NewSKI, detail.Routes[0].Hops[1].SKI)
	require.Contains(t, bird.queryBIRD("show route count"), fmt.Sprint(prefixCount, " of"))
	log := readFile(t, bird.resolvePath("bird.log"))
	require.Contains(t, log, "to Up")
	require.NotContains(t, log, "from Up")
}
