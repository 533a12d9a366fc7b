//go:build interop

package interop

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// mixedNetwork is AS64500 with its neighbours. Names in brackets run BIRD.
//
//	         +------ origin ------+
//	      transit             [upstream]
//	         |                    |
//	AS64500 edge ---- inner ---- [bird] -- [customer]
//	                    |
//	         [server] --+-- [member]
type mixedNetwork struct {
	*workspace
	lab   *inventory.Inventory
	hosts map[string]*host
	// stopNode stops a repository replica, cache, CA or the ROA source.
	stopNode map[string]func()
}

const (
	birdOwnPrefix  = "198.18.1.0/24"
	transitPrefix  = "198.18.2.0/24"
	upstreamPrefix = "198.18.3.0/24"
	customerPrefix = "198.18.4.0/24"
	memberPrefix   = "198.18.5.0/24"
	// wrongOriginPrefix is announced by upstream and has a ROA for another AS at the ROA source.
	wrongOriginPrefix = "198.18.6.0/24"
	servicesAddress   = "198.19.0.1"
)

// signingRouterNames are hosts 2 to 5 of the management subnet.
var signingRouterNames = []string{"edge", "inner", "transit", "origin"}

func newMixedNetwork(t *testing.T) *mixedNetwork {
	n := &mixedNetwork{workspace: newWorkspace(t), hosts: map[string]*host{}, stopNode: map[string]func(){}}
	h := n.hosts
	for _, name := range append([]string{"services", "bird", "upstream", "customer", "server", "member"}, signingRouterNames...) {
		h[name] = n.addHost(name)
	}
	n.addSwitch("management", 0, h["services"], h["edge"], h["inner"], h["transit"], h["origin"])
	n.addSwitch("core", 1, h["edge"], h["inner"], h["bird"])
	n.addSwitch("exchange", 2, h["inner"], h["server"], h["member"])
	for index, pair := range [][2]string{
		{"edge", "transit"}, {"bird", "upstream"}, {"bird", "customer"}, {"transit", "origin"}, {"upstream", "origin"},
	} {
		h[pair[0]].connectHost(h[pair[1]], 3+index)
	}
	h["edge"].runIP("route add default via " + servicesAddress)
	h["inner"].runIP("address add 198.18.0.1/32 dev lo", "address add 2001:db8:1::1/128 dev lo")
	h["origin"].runIP("address add "+remoteAddress+"/32 dev lo", "address add "+remoteAddressIPv6+"/128 dev lo")
	h["customer"].runIP("address add 198.18.4.1/32 dev lo")
	h["member"].runIP("address add 198.18.5.1/32 dev lo")
	n.initFederation()
	n.startPathsealRouters()
	n.startBIRDRouters()
	return n
}

func (n *mixedNetwork) initFederation() {
	for name, content := range map[string]string{
		"as-rel.txt":  "64501|64500|-1\n64501|64509|-1\n",
		"pfx2as.txt":  "198.18.0.0\t24\t64500\n198.18.2.0\t24\t64501\n198.18.9.0\t24\t64509\n2001:db8:9::\t48\t64509\n",
		"routers.csv": "name,asn,signing\nedge,64500,true\ninner,64500,true\ntransit,64501,true\norigin,64509,true\n",
		"links.csv":   "router_a,router_b\nedge,transit\ntransit,origin\n",
	} {
		n.writeFile("topology/"+name, content)
	}
	services := n.hosts["services"]
	n.runProgram(n.t, services.binary, "lab", "init", "lab", "--topology", "topology", "--cycle", "3s", "--hold-time", "90s", "--roas",
		"--hosts", servicesAddress)
	n.lab = testutil.Must(inventory.Load(n.resolvePath("lab")))
	(&fabric{workspace: n.workspace, lab: n.lab}).removeProxies()
	for index, name := range signingRouterNames {
		node := n.lab.FindNode("router:" + name)
		_, port, _ := net.SplitHostPort(node.APIAddress)
		n.editNodeConfig(n.lab.FindNode(fmt.Sprint("ca:", node.ASN)), func(text string) string {
			return strings.ReplaceAll(text, "127.0.0.1:"+port, fmt.Sprintf("198.19.0.%d:%s", index+2, port))
		})
		caAddress := n.lab.FindNode(fmt.Sprint("ca:", node.ASN)).APIAddress
		n.hosts[name].clientArguments = []string{
			"--server", "127.0.0.1:" + port, "--server", caAddress, "--credentials", n.lab.GetOperatorDirectory(node.ASN),
		}
	}
	for _, node := range n.lab.FilterNodes(func(node *inventory.Node) bool { return node.Role != identity.RoleRouter }) {
		n.stopNode[node.ID] = services.startProcess(node.ID, services.binary, string(node.Role), "run", "--config",
			n.lab.ResolvePath(node.ConfigFile))
	}
	roas := n.writeFile("roas.json",
		fmt.Sprintf(`{"roas": [{"prefix": %q, "maxLength": 24, "asn": 64511}, {"prefix": %q, "maxLength": 24, "asn": 64502}]}`,
			wrongOriginPrefix, upstreamPrefix))
	n.stopNode["stayrtr"] = services.startProcess("stayrtr", programStayRTR, "-cache", roas, "-checktime=false", "-bind",
		servicesAddress+":1324", "-metrics.addr", "")
}

func (n *mixedNetwork) editNodeConfig(node *inventory.Node, edit func(string) string) string {
	return n.writeFile("lab/"+node.ConfigFile, edit(readFile(n.t, n.lab.ResolvePath(node.ConfigFile))))
}

func (n *mixedNetwork) startPathsealRouters() {
	for name, peers := range map[string]string{
		"edge": formatPeer("transit", "198.19.3.2", 64501, `role = "provider"`) + formatPeer("inner", "198.19.1.2", 64500) +
			formatPeer("bird", "198.19.1.3", 64500),
		"inner": formatPeer("server", "198.19.2.2", 64505, `role = "peer"`, "route_server = true") +
			formatPeer("edge", "198.19.1.1", 64500) + formatPeer("bird", "198.19.1.3", 64500),
		"transit": formatPeer("edge", "198.19.3.1", 64500, `role = "customer"`) + formatPeer("origin", "198.19.6.2", 64509, `role = "customer"`),
		"origin": formatPeer("transit", "198.19.6.1", 64501, `role = "provider"`) +
			formatPeer("upstream", "198.19.7.1", 64502, `role = "provider"`),
	} {
		node := n.lab.FindNode("router:" + name)
		path := n.editNodeConfig(node, func(text string) string {
			text, _, _ = strings.Cut(regexp.MustCompile(`(?m)^listen = .*`).ReplaceAllString(text, `listen = "0.0.0.0:179"`), "[[peer]]")
			text = strings.ReplaceAll(text, "127.0.0.1", servicesAddress)
			return fmt.Sprintf("kernel_table = 254\ncustomer_community = '%d:1'\n%s[[roa_source]]\naddress = '%s:1324'\n%s",
				node.ASN, text, servicesAddress, peers)
		})
		n.hosts[name].startProcess(name, n.hosts[name].binary, "router", "run", "--config", path)
	}
}

func formatBIRDChannels(settings string) string {
	return fmt.Sprintf("ipv4 { %s }; ipv6 { %[1]s };", settings)
}

func formatBIRDOrigin(prefixes ...string) string {
	return "protocol direct { ipv4; ipv6; }\nprotocol kernel { ipv4 { export where source = RTS_BGP; }; }\n" +
		"protocol kernel { ipv6 { export where source = RTS_BGP; }; }\n" +
		"protocol static { ipv4; route " + strings.Join(prefixes, " blackhole; route ") + " blackhole; }\n"
}

// startBIRDRouters uses no RFC 9234 roles at "bird", whose local preferences are the reverse of Pathseal's.
func (n *mixedNetwork) startBIRDRouters() {
	const exportAll = "export where source ~ [RTS_STATIC, RTS_BGP];"
	open := formatBIRDChannels("import all;" + exportAll)
	internal := "direct;" + formatBIRDChannels("next hop self; import all;"+exportAll)
	n.hosts["bird"].startBIRDWith("10.9.0.1", formatBIRDOrigin(birdOwnPrefix)+
		formatBIRDPeer("edge", 64500, "198.19.1.1", 64500, internal)+formatBIRDPeer("inner", 64500, "198.19.1.2", 64500, internal)+
		formatBIRDPeer("upstream", 64500, "198.19.4.2", 64502, formatBIRDChannels(
			"import filter { bgp_local_pref = 90; if bgp_path.len = 1 then bgp_local_pref = 300; accept; }; "+
				"export where source = RTS_STATIC || (64500, 1) ~ bgp_community;"))+
		formatBIRDPeer("downstream", 64500, "198.19.5.2", 64504,
			formatBIRDChannels("import filter { bgp_community.add((64500, 1)); accept; };"+exportAll)))
	n.hosts["upstream"].startBIRDWith("10.9.0.2", formatBIRDOrigin(upstreamPrefix, wrongOriginPrefix)+
		formatBIRDPeer("as64500", 64502, "198.19.4.1", 64500, open)+formatBIRDPeer("as64509", 64502, "198.19.7.2", 64509, open))
	n.hosts["customer"].startBIRDWith("10.9.0.3", formatBIRDOrigin(customerPrefix)+formatBIRDPeer("as64500", 64504, "198.19.5.1", 64500, open))
	n.hosts["member"].startBIRDWith("10.9.0.4", formatBIRDOrigin(memberPrefix)+formatBIRDPeer("as64505", 64506, "198.19.2.2", 64505, open))
	n.hosts["server"].startBIRDWith("10.9.0.5",
		formatBIRDPeer("inner", 64505, "198.19.2.1", 64500, "rs client; local role rs_server; require roles;"+open)+
			formatBIRDPeer("as64506", 64505, "198.19.2.3", 64506, "rs client;"+open))
}

// fetchRouteStates returns the state of each route from a peer.
func (h *host) fetchRouteStates(peer string) map[string]string {
	var routes []api.PeerRoute
	states := map[string]string{}
	if err := h.tryCommand(&routes, "peer received", h.name, peer); err != nil {
		states["error"] = err.Error()
	}
	for _, route := range routes {
		states[route.Prefix.String()] = route.State
	}
	return states
}

// checkRoutes requires that providers and the route server get exactly the own and customer prefixes.
func (n *mixedNetwork) checkRoutes(signedState string) {
	n.t.Helper()
	for _, session := range []struct {
		router, peer string
		expected     map[string]string
	}{
		{"inner", "edge", map[string]string{
			ownPrefix: signedState, transitPrefix: signedState, remotePrefix: signedState, remotePrefixIPv6: signedState,
		}},
		{"inner", "server", map[string]string{memberPrefix: "unsigned"}},
		{"edge", "bird", map[string]string{
			birdOwnPrefix: "unsigned", upstreamPrefix: "unsigned", customerPrefix: "unsigned", wrongOriginPrefix: "invalid",
		}},
		{"transit", "edge", map[string]string{ownPrefix: signedState, birdOwnPrefix: "unsigned", customerPrefix: "unsigned"}},
	} {
		waitForValue(n.workspace, "the table of "+session.router+" from "+session.peer, session.expected,
			func() map[string]string { return n.hosts[session.router].fetchRouteStates(session.peer) })
	}
	waitForValue(n.workspace, "the route server's table", []string{ownPrefix, birdOwnPrefix, customerPrefix},
		func() []string { return n.hosts["server"].listBIRDPrefixes("inner") })
	assert.NotContains(n.t, readFile(n.t, n.resolvePath("server.log")), "leak")
}

// measureFlows sends packets to a signed origin in both families, and from the customer to the exchange, during action.
func (n *mixedNetwork) measureFlows(action func()) (lostCount int, longestOutage time.Duration) {
	h := n.hosts
	flows := []*flow{
		startFlow(h["inner"], h["origin"], "198.18.0.1", remoteAddress), startFlow(h["inner"], h["origin"], "2001:db8:1::1", remoteAddressIPv6),
		startFlow(h["customer"], h["member"], "198.18.4.1", "198.18.5.1"),
	}
	action()
	for _, flow := range flows {
		flow.stopFlow()
		lostCount += flow.lostCount
		longestOutage = max(longestOutage, flow.longestOutage)
	}
	return lostCount, longestOutage
}

func TestNetworkOfPathsealAndBIRDRoutersForwardsAndLeaksNothing(t *testing.T) {
	t.Parallel()
	n := newMixedNetwork(t)
	n.checkRoutes("valid")
	n.hosts["bird"].waitForBIRD("show route protocol upstream", remotePrefixIPv6)

	lostCount, _ := n.measureFlows(func() {
		for _, name := range signingRouterNames {
			n.hosts[name].runCommand(nil, "rollover start --wait", name)
		}
		n.hosts["transit"].runCommand(nil, "rollover start --wait --emergency transit")
	})
	assert.Zero(t, lostCount, "rollovers")

	_, outage := n.measureFlows(func() {
		n.hosts["edge"].runIP("link set dev transit down")
		n.hosts["inner"].waitForGateway(remoteAddress, "198.19.1.3")
	})
	assert.Less(t, outage, time.Second, "link failure")
	n.hosts["edge"].runIP("address add 2001:db8:ff:3::1/64 dev transit", "link set dev transit up")
	n.checkRoutes("valid")

	lostCount, _ = n.measureFlows(func() {
		n.stopNode["stayrtr"]()
		testutil.WaitUntil(t, convergenceTimeout, "the router has lost its ROA source", func() bool {
			var view api.ViewStatus
			n.hosts["edge"].runCommand(&view, "view show edge")
			require.Len(t, view.ROASources, 1)
			return !view.ROASources[0].Connected
		})
		n.checkRoutes("valid")
		for node := range slices.Values(n.lab.ListNodes(identity.RoleCache)) {
			n.stopNode[node.ID]()
		}
		n.checkRoutes("stale")
	})
	assert.Zero(t, lostCount, "loss of the ROA source and of the caches")
}
