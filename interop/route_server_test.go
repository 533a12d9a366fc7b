//go:build interop

package interop

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router"
)

// The member with index n has AS 64500+n, the address 192.0.2.(n+1) and the prefix 10.n.0.0/24. The first four sign.
var exchangeMembers = []string{"server", "packed", "standard", "preferred", "bird", "frr"}

// The server selects the routes of "preferred" to the prefixes that it shares with the two other signing clients, which may not have them.
const exchangeClientsFile = `[[peer_group]]
name = "members"
route_server_client = true

[[policy]]
name = "prefer"
rule = [{ set_local_pref = 250 }]

[[policy]]
name = "without-preferred"
rule = [{ as_path_contains = ["64503"], action = "reject" }]
`

const exchangeBIRDConfig = `log stderr all;
router id 192.0.2.5;
protocol device {}
protocol static { ipv4; route 10.4.0.0/24 blackhole; route 10.45.0.0/24 blackhole; route 10.46.0.0/24 blackhole; }
protocol static { ipv6; route 2001:db8:4::/48 blackhole; }
protocol bgp server {
	local 192.0.2.5 port 1790 as 64504; neighbor 192.0.2.1 port 1790 as 64500; local role rs_client; require roles;
	strict bind; multihop; connect delay time 1; connect retry time 1;
	ipv4 { import all; export filter {
		bgp_med = 7;
		bgp_community.add((64504, 1));
		if net = 10.45.0.0/24 then bgp_community.add((0, 64501));
		if net = 10.46.0.0/24 then {
			bgp_large_community.add((64500, 0, 0)); bgp_large_community.add((64500, 1, 64505)); bgp_large_community.add((64500, 102, 64505));
		}
		accept;
	}; };
	ipv6 { import all; export all; next hop address 2001:db8::5; };
}
`

const exchangeFRRConfig = `route-map OUT permit 1
 set ip next-hop 192.0.2.6
 set as-path prepend 64505
 set metric 9
 set community 64505:1
router bgp 64505
 bgp router-id 192.0.2.6
 no bgp ebgp-requires-policy
 no bgp network import-check
 neighbor 192.0.2.1 remote-as 64500
 neighbor 192.0.2.1 local-role rs-client strict-mode
 neighbor 192.0.2.1 port 1790
 neighbor 192.0.2.1 update-source 192.0.2.6
 neighbor 192.0.2.1 ebgp-multihop
 neighbor 192.0.2.1 timers connect 1
 address-family ipv4 unicast
  network 10.5.0.0/24
  network 10.45.0.0/24
  neighbor 192.0.2.1 route-map OUT out
 exit-address-family
`

func getExchangeAddress(name string) string {
	return fmt.Sprintf("192.0.2.%d:%s", 1+slices.Index(exchangeMembers, name), bgpPort)
}

func startExchange(t *testing.T) *fabric {
	files := map[string]string{
		"routers.csv": "name,asn,signing\n", "links.csv": "router_a,router_b\n",
		"pfx2as.txt": "10.13.0.0\t24\t64501_64503\n10.23.0.0\t24\t64502_64503\n",
	}
	for index, name := range exchangeMembers {
		files["routers.csv"] += fmt.Sprintf("%s,%d,%t\n", name, 64500+index, index < 4)
		files["pfx2as.txt"] += fmt.Sprintf("10.%d.0.0\t24\t%d\n", index, 64500+index)
		if index > 0 {
			files["links.csv"] += "server," + name + "\n"
			files["as-rel.txt"] += fmt.Sprintf("64500|%d|0\n", 64500+index)
		}
	}
	f := initializeFabric(t, files)
	for _, name := range exchangeMembers[:4] {
		editConfig(f, "router:"+name, router.LoadConfig, func(settings *router.Config) {
			settings.Listen = getExchangeAddress(name)
			if name == "packed" {
				settings.SignatureFormat = model.FormatPacked
			}
			if name == "server" {
				settings.Peers = nil
				settings.Include = []config.Path{config.Path(f.resolvePath("clients/*.toml"))}
				return
			}
			peer := &settings.Peers[0]
			peer.NextHopIPv4 = netip.Addr{}
			peer.Address, peer.RouterID, peer.Passive, peer.RouteServer = getExchangeAddress("server"), netip.Addr{}, false, true
		})
	}
	f.writeFile("clients/0.toml", exchangeClientsFile)
	for index, name := range exchangeMembers[1:] {
		policies := map[string]string{
			"packed": "export_policies = ['without-preferred']", "standard": "export_policies = ['without-preferred']",
			"preferred": "import_policies = ['prefer']",
		}
		f.writeFile("clients/"+name+".toml", fmt.Sprintf("[[peer]]\nname = %q\ngroup = 'members'\naddress = %q\nasn = %d\n%s\n",
			name, getExchangeAddress(name), 64501+index, policies[name]))
	}
	f.runProgram(t, programPathseal, "config", "check", f.getConfigPath("router:server"))
	f.startNodes(func(node *inventory.Node) bool { return node.Role != identity.RoleRouter || node.Signing })
	f.startDaemon("bird", programBIRD, "-f", "-c", f.writeFile("bird.conf", exchangeBIRDConfig), "-s", f.resolvePath("bird.ctl"))
	f.startFRRWith("192.0.2.6", exchangeFRRConfig)
	return f
}

// queryFRR returns the output of a command on the socket of vtysh, which is empty while FRR is starting.
func (w *workspace) queryFRR(command string) string {
	connection, err := net.Dial("unix", w.resolvePath("frr/bgpd.vty"))
	if err != nil {
		return ""
	}
	defer func() { _ = connection.Close() }()
	_ = connection.SetDeadline(time.Now().Add(testTimeout))
	_, _ = connection.Write([]byte(command + "\x00")) // The read fails too.
	output, _ := bufio.NewReader(connection).ReadString(0)
	return strings.TrimSuffix(output, "\x00")
}

func (f *fabric) queryExchangeBIRD(command string) string {
	output, _ := f.createCommand(f.t.Context(), programBIRDClient, "-s", "bird.ctl", command).Output()
	return string(output)
}

// describeExchangeRoutes returns, by prefix, the routes that a signing client has from the server.
func (f *fabric) describeExchangeRoutes(name string) map[string]string {
	output, _ := f.tryProgram(programPathseal, "peer", "received", name, "server", "--json", "--lab", "lab")
	var routes []api.PeerRoute
	_ = json.Unmarshal([]byte(output), &routes) // A router that is starting has none.
	described := map[string]string{}
	for _, route := range routes {
		described[route.Prefix.String()] = fmt.Sprint(route.State, " ", route.NextHop, " ", route.ASPath)
		if route.MED != nil {
			described[route.Prefix.String()] += fmt.Sprint(" ", *route.MED, " ", route.Communities)
		}
	}
	return described
}

func (f *fabric) checkExchangeRoutes() {
	const fromBIRD, fromFRR = "unsigned 192.0.2.5 [64504] 7 [64504:1]", "unsigned 192.0.2.6 [64505 64505] 9 [64505:1]"
	const fromServer, fromPacked, fromStandard = "valid 192.0.2.1 [64500]", "valid 192.0.2.2 [64501]", "valid 192.0.2.3 [64502]"
	const ipv6FromBIRD = "unsigned 2001:db8::5 [64504]"
	for name, expected := range map[string]map[string]string{
		"packed":   {"10.2.0.0/24": fromStandard, "10.23.0.0/24": fromStandard, "10.45.0.0/24": fromFRR},
		"standard": {"10.1.0.0/24": fromPacked, "10.13.0.0/24": fromPacked, "10.45.0.0/24": fromBIRD},
		"preferred": {
			"10.1.0.0/24": fromPacked, "10.13.0.0/24": fromPacked, "10.2.0.0/24": fromStandard, "10.23.0.0/24": fromStandard,
			"10.45.0.0/24": fromBIRD,
		},
	} {
		expected["10.0.0.0/24"], expected["10.4.0.0/24"], expected["10.5.0.0/24"] = fromServer, fromBIRD, fromFRR
		expected["2001:db8:4::/48"] = ipv6FromBIRD
		waitForValue(f.workspace, "the routes of "+name, expected, func() map[string]string { return f.describeExchangeRoutes(name) })
	}
	for _, check := range []struct {
		query            func(string) string
		command, pattern string
	}{
		{f.queryExchangeBIRD, "show route 10.13.0.0/24 all", `as_path: 64503\s+BGP.next_hop: 192.0.2.4\s`},
		{f.queryExchangeBIRD, "show route 10.45.0.0/24 all protocol server",
			`as_path: 64505 64505\s+BGP.next_hop: 192.0.2.6\s+BGP.med: 9\s[^$]*community: \(64505,1\)\s+BGP.otc: 64500`},
		{f.queryFRR, "show bgp ipv4 unicast 10.1.0.0/24", `\n  64501\s+192.0.2.2 from 192.0.2.1 `},
		{f.queryFRR, "show bgp ipv4 unicast 10.46.0.0/24", `\n  64504 64504 64504\s+192.0.2.5 from [^$]*metric 7[^$]*Community: 64504:1\s+Last`},
	} {
		testutil.WaitForSuccess(f.t, testTimeout, func() error {
			if output := check.query(check.command); !regexp.MustCompile(check.pattern).MatchString(output) {
				return fmt.Errorf("%s printed %q, expected a match of %s", check.command, output, check.pattern)
			}
			return nil
		})
	}
}

// exchangeState holds the keys, and what a rollover must leave unchanged.
type exchangeState struct {
	signingSKIs      map[string]model.SKI
	bestChangeCounts map[string]uint64
	// legacySentCounts holds the prefixes sent to BIRD and FRR, and sessionCount the server's sessions so far.
	legacySentCounts []uint64
	sessionCount     int
}

func (f *fabric) fetchExchangeState(t *testing.T) exchangeState {
	state := exchangeState{signingSKIs: map[string]model.SKI{}, bestChangeCounts: map[string]uint64{}}
	for _, name := range exchangeMembers[:4] {
		var status api.RouterStatus
		require.NoError(t, f.lab.Get(t.Context(), f.lab.FindNode("router:"+name), api.PathRouterStatus, &status))
		state.signingSKIs[name], state.bestChangeCounts[name] = status.SigningSKI, status.Counters.BestChanges
	}
	var peers []api.Peer
	require.NoError(t, f.lab.Get(t.Context(), f.lab.FindNode("router:server"), api.PathPeers, &peers))
	for _, peer := range peers {
		state.sessionCount += peer.EstablishedCount
		if !peer.BGPsec {
			state.legacySentCounts = append(state.legacySentCounts, peer.PrefixesSent)
		}
	}
	return state
}

// A client has one route to each prefix that it does not originate, so any loss or downgrade is a change of its best route.
func TestRouteServerKeepsSignaturesAndRoutesWhileKeysRoll(t *testing.T) {
	f := startExchange(t)
	f.checkExchangeRoutes()
	for index := range 4 {
		testutil.WaitForSuccess(t, testTimeout, func() error { return f.checkRolloverIdle(uint32(64500 + index)) })
	}
	f.checkExchangeRoutes()
	before := f.fetchExchangeState(t)
	for _, rollover := range []struct{ names, flags []string }{
		{[]string{"server"}, nil}, {[]string{"packed"}, nil}, {[]string{"standard"}, []string{"--emergency"}},
		{[]string{"server"}, []string{"--emergency"}}, {exchangeMembers[:4], nil},
	} {
		var group sync.WaitGroup
		for _, name := range rollover.names {
			group.Go(func() {
				_, err := f.tryProgram(programPathseal, append([]string{"rollover", "start", name, "--wait", "--lab", "lab"}, rollover.flags...)...)
				assert.NoError(t, err)
			})
		}
		group.Wait()
		f.checkExchangeRoutes()
		after := f.fetchExchangeState(t)
		for _, name := range rollover.names {
			require.NotEqual(t, before.signingSKIs[name], after.signingSKIs[name])
		}
		before.signingSKIs = after.signingSKIs
		require.Equal(t, before, after, "after the rollover %v", rollover)
	}
	for client, route := range map[string][2]string{"standard": {"packed", "10.13.0.0/24"}, "packed": {"standard", "10.23.0.0/24"}} {
		var detail api.RouteDetail
		require.NoError(t, f.lab.Get(t.Context(), f.lab.FindNode("router:"+client), api.PathRoutes+"?prefix="+route[1], &detail))
		hops := detail.Routes[0].Hops
		require.Len(t, hops, 2)
		assert.Equal(t, []model.SKI{before.signingSKIs["server"], before.signingSKIs[route[0]]}, []model.SKI{hops[0].SKI, hops[1].SKI})
		assert.Zero(t, hops[0].Count)
	}
}
