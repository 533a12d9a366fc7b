//go:build interop

package interop

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

const convergenceTimeout = 40 * time.Second

// host is a network namespace. It has no link other than those to the test's other hosts.
type host struct {
	*workspace
	name      string
	namespace netns.NsHandle
	netlink   *netlink.Handle
	// binary is the host's pathseal, and clientArguments lead its commands to the host's router.
	binary          string
	clientArguments []string
	// listenHost, unless empty, replaces [::] in the router's listen setting.
	listenHost string
	// process and stopProcess belong to the daemon started last.
	process     *exec.Cmd
	stopProcess func()
}

func (w *workspace) addHost(name string) *host {
	h := &host{workspace: w, name: name, binary: cmp.Or(os.Getenv("PATHSEAL_TEST_BINARY"), programPathseal)}
	defer h.lockThread()()
	h.namespace = testutil.Must(netns.New())
	h.netlink = testutil.Must(netlink.NewHandle())
	w.t.Cleanup(func() {
		h.netlink.Close()
		require.NoError(w.t, h.namespace.Close())
	})
	for setting, value := range map[string]string{
		"ipv4/ip_forward": "1", "ipv6/conf/all/forwarding": "1", "ipv6/conf/default/accept_dad": "0",
		"ipv4/conf/all/rp_filter": "0", "ipv4/conf/default/rp_filter": "0",
	} {
		h.setSysctl(setting, value)
	}
	h.runIP("link set lo up")
	return h
}

// setSysctl sets a value below /proc/sys/net in the host's namespace.
func (h *host) setSysctl(setting, value string) {
	defer h.enterNamespace()()
	require.NoError(h.t, os.WriteFile("/proc/sys/net/"+setting, []byte(value), 0o600))
}

// lockThread returns a function that restores the thread's namespace and unlocks it.
func (h *host) lockThread() (restore func()) {
	runtime.LockOSThread()
	original := testutil.Must(netns.Get())
	return func() {
		require.NoError(h.t, cmp.Or(netns.Set(original), original.Close()))
		runtime.UnlockOSThread()
	}
}

// enterNamespace makes the calling goroutine's new sockets and processes belong to the host.
func (h *host) enterNamespace() (leave func()) {
	leave = h.lockThread()
	require.NoError(h.t, netns.Set(h.namespace))
	return leave
}

func (h *host) runIP(commands ...string) {
	h.t.Helper()
	defer h.enterNamespace()()
	for _, command := range commands {
		h.runProgram(h.t, programIP, strings.Fields(command)...)
	}
}

// addLink joins two hosts. At each, the interface has the other's name.
func (h *host) addLink(other *host) {
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name = other.name
	veth.PeerName = h.name
	veth.PeerNamespace = netlink.NsFd(other.namespace)
	require.NoError(h.t, h.netlink.LinkAdd(veth))
	h.runIP("link set dev " + other.name + " up")
	other.runIP("link set dev " + h.name + " up")
}

func (h *host) addAddresses(device string, subnet, number int) {
	h.runIP(fmt.Sprintf("address add 198.19.%d.%d/24 dev %s", subnet, number, device),
		fmt.Sprintf("address add 2001:db8:ff:%d::%d/64 dev %s", subnet, number, device))
}

// connectHost adds a link on which h has 198.19.SUBNET.1 and 2001:db8:ff:SUBNET::1, and other has number 2.
func (h *host) connectHost(other *host, subnet int) *host {
	h.addLink(other)
	h.addAddresses(other.name, subnet, 1)
	other.addAddresses(h.name, subnet, 2)
	return other
}

// addSwitch puts members, numbered from 1, on one subnet.
func (w *workspace) addSwitch(name string, subnet int, members ...*host) {
	bridge := w.addHost(name)
	bridge.runIP("link add bridge0 up type bridge mcast_snooping 0")
	for index, member := range members {
		bridge.addLink(member)
		bridge.runIP("link set dev " + member.name + " master bridge0")
		member.addAddresses(name, subnet, index+1)
	}
}

// getGateway returns the kernel's gateway to address, or "" if it has none. It sends no packet.
func (h *host) getGateway(address string) string {
	routes, err := h.netlink.RouteGet(netip.MustParseAddr(address).AsSlice())
	if err != nil || routes[0].Gw == nil {
		return ""
	}
	return routes[0].Gw.String()
}

func waitForValue[T any](w *workspace, description string, expected T, getValue func() T) {
	w.t.Helper()
	testutil.WaitForSuccess(w.t, convergenceTimeout, func() error {
		if actual := getValue(); !assert.ObjectsAreEqual(expected, actual) {
			return fmt.Errorf("%s is %#v, expected %#v", description, actual, expected)
		}
		return nil
	})
}

func (h *host) waitForGateway(address, expected string) {
	h.t.Helper()
	waitForValue(h.workspace, "the gateway of "+h.name+" to "+address, expected, func() string { return h.getGateway(address) })
}

func (h *host) startProcess(name, program string, arguments ...string) (stop func()) {
	defer h.enterNamespace()()
	ctx, cancel := context.WithCancel(h.t.Context())
	h.process = h.createCommand(ctx, program, arguments...)
	h.stopProcess = h.superviseCommand(ctx, cancel, name, h.process)
	return h.stopProcess
}

// startBIRDWith runs BIRD with settings after its identity and the device protocol.
func (h *host) startBIRDWith(routerID, settings string) {
	path := h.writeFile(h.name+".conf", fmt.Sprintf("log stderr all;\nrouter id %s;\nprotocol device {}\n%s", routerID, settings))
	h.startProcess(h.name, programBIRD, "-f", "-c", path, "-s", h.name+".ctl")
}

// queryBIRD returns the output of a command, which is empty while BIRD is starting.
func (h *host) queryBIRD(command string) string {
	output, _ := h.createCommand(h.t.Context(), programBIRDClient, "-s", h.name+".ctl", command).Output()
	return string(output)
}

// listBIRDPrefixes returns the sorted prefixes that BIRD has received from one protocol.
func (h *host) listBIRDPrefixes(protocol string) (prefixes []string) {
	for field := range strings.FieldsSeq(h.queryBIRD("show route protocol " + protocol)) {
		if _, err := netip.ParsePrefix(field); err == nil {
			prefixes = append(prefixes, field)
		}
	}
	slices.Sort(prefixes)
	return prefixes
}

func formatBIRDPeer(name string, localASN int, address string, asn int, settings string) string {
	return fmt.Sprintf(
		"protocol bgp %s { local as %d; neighbor %s as %d; connect delay time 1; connect retry time 1; error wait time 1, 1;\n%s }\n",
		name, localASN, address, asn, settings)
}

func formatPeer(name, address string, asn int, settings ...string) string {
	return fmt.Sprintf("[[peer]]\nname = %q\naddress = %q\nasn = %d\n%s\n",
		name, netip.AddrPortFrom(netip.MustParseAddr(address), 179), asn, strings.Join(settings, "\n"))
}

// issueCredentials writes those of a router and an operator of AS64500, which hosts share.
func (w *workspace) issueCredentials(binary string) {
	if _, err := os.Stat(w.resolvePath("tls")); err == nil {
		return
	}
	for _, command := range []string{
		"federation init federation --repository 127.0.0.1:1", "member request member --asn 64500 --output request.json",
		"federation certify federation request.json --asn 64500 --prefix 198.18.0.0/24 --output response.json",
		"member install member response.json", "tls issue member operator operator --output operator",
		"tls issue member router router --output tls",
	} {
		w.runProgram(w.t, binary, strings.Fields(command)...)
	}
}

func (h *host) writeRouterConfig(routerID, settings string) string {
	return h.writeFile(h.name+".toml", fmt.Sprintf(`asn = 64500
router_id = %q
listen = "%s:179"
data_directory = %q
connect_retry = "250ms"
api_listen = "127.0.0.1:8443"
tls = { ca_file = "tls/ca.pem", cert_file = "tls/cert.pem", key_file = "tls/key.pem" }
%s`, routerID, cmp.Or(h.listenHost, "[::]"), h.name+"-data", settings))
}

// startRouter runs a legacy Pathseal router of AS64500, which commands call "router".
func (h *host) startRouter(routerID, settings string) {
	h.issueCredentials(h.binary)
	h.clientArguments = []string{"--server", "127.0.0.1:8443", "--credentials", "operator"}
	h.startProcess(h.name, h.binary, "router", "run", "--config", h.writeRouterConfig(routerID, settings))
	h.runCommand(nil, "health --wait "+convergenceTimeout.String())
}

func (h *host) reloadRouter(routerID, settings string) {
	h.writeRouterConfig(routerID, settings)
	h.runCommand(nil, "config reload router")
}

// tryCommand runs an operator command against the host's router, and decodes its result even if it fails.
func (h *host) tryCommand(result any, command string, arguments ...string) error {
	defer h.enterNamespace()()
	var diagnostics strings.Builder
	process := h.createCommand(h.t.Context(), h.binary, slices.Concat(strings.Fields(command+" --json"), arguments, h.clientArguments)...)
	process.Stderr = &diagnostics
	output, err := process.Output()
	if result != nil {
		err = cmp.Or(err, json.Unmarshal(output, result))
	}
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, &diagnostics)
	}
	return nil
}

func (h *host) runCommand(result any, command string, arguments ...string) {
	h.t.Helper()
	require.NoError(h.t, h.tryCommand(result, command, arguments...))
}

func (h *host) fetchPeer(name string) api.Peer {
	var peers []api.Peer
	h.runCommand(&peers, "peer list router")
	return peers[slices.IndexFunc(peers, func(peer api.Peer) bool { return peer.Name == name })]
}

// fetchAlarm returns the text of an alarm, or "" if it is not raised.
func (h *host) fetchAlarm(code string) string {
	var nodes []daemon.Health
	err := h.tryCommand(&nodes, "health")
	require.Len(h.t, nodes, 1, err)
	for _, alarm := range nodes[0].Alarms {
		if alarm.Code == code {
			return alarm.Text
		}
	}
	return ""
}

func (h *host) waitForText(expected string, getText func() string) {
	h.t.Helper()
	testutil.WaitForSuccess(h.t, convergenceTimeout, func() error {
		if text := getText(); !strings.Contains(text, expected) || expected == "" && text != "" {
			return fmt.Errorf("%s shows %q, expected %q", h.name, text, expected)
		}
		return nil
	})
}

// waitForAlarm waits until the alarm's text contains expected, or for an empty expected until it is cleared.
func (h *host) waitForAlarm(code, expected string) {
	h.t.Helper()
	h.waitForText(expected, func() string { return h.fetchAlarm(code) })
}

func (h *host) waitForBIRD(command, expected string) {
	h.t.Helper()
	h.waitForText(expected, func() string { return h.queryBIRD(command) })
}
