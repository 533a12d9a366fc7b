//go:build interop

package interop

import (
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
)

func (h *host) readIP(command string) string {
	defer h.enterNamespace()()
	return h.runProgram(h.t, programIP, strings.Fields(command)...)
}

// findObjectID returns the ID of the first nexthop object whose line contains text.
func (h *host) findObjectID(text string) string {
	match := regexp.MustCompile(`(?m)^id (\d+) .*` + regexp.QuoteMeta(text)).FindStringSubmatch(h.readIP("nexthop"))
	require.NotNil(h.t, match, text)
	return match[1]
}

func (r *borderRouter) installRemotePrefixes() {
	r.primary.announceRoute(remotePrefix, "198.19.1.2", bgp.Attributes{})
	r.primary.announceRoute(remotePrefixIPv6, "2001:db8:ff:1::2", bgp.Attributes{})
	r.waitForRouteCount("dev primary", 2)
}

func TestKernelRoutesThatAnotherProgramChangesAreRepaired(t *testing.T) {
	r := startBorderRouter(t, kernelSettings+"restart_time = '1s'\n")
	r.installRemotePrefixes()
	r.runIP("route add 198.18.77.0/24 via 198.19.2.2 metric 2010")
	listRoutes := func() string { return r.readIP("route show") + r.readIP("-6 route show proto 201") }
	expected := listRoutes()
	for _, command := range []string{
		"route flush proto 201",
		"-6 route flush proto 201",
		"route replace " + remotePrefix + " via 198.19.2.2 metric 2010 proto 201",
		"route replace " + remotePrefix + " via 198.19.2.2 metric 2010 proto static",
		"route replace blackhole " + remotePrefixIPv6 + " metric 2010",
		"route append " + remotePrefixIPv6 + " via 2001:db8:ff:2::2 metric 2010",
		"route add 198.18.78.0/24 via 198.19.2.2 metric 2010 proto 201",
	} {
		r.runIP(command)
		waitForValue(r.workspace, "the table after ip "+command, expected, listRoutes)
	}
}

func TestLastingKernelDifferenceRaisesAnAlarm(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	r.installRemotePrefixes()
	deleteRoute := func() {
		r.runIP("route delete " + remotePrefix)
		r.waitForGateway(remoteAddress, "198.19.1.2")
	}
	deleteRoute()
	testutil.RequireNever(t, time.Second, 200*time.Millisecond, "an alarm", func() bool { return r.fetchAlarm("kernel_routes_differ") != "" })
	deleteRoute()
	deleteRoute()
	r.waitForAlarm("kernel_routes_differ", "another program keeps changing")
	r.waitForAlarm("kernel_routes_differ", "")
}

func TestNexthopGroupsThatAnotherProgramChangesAreRepaired(t *testing.T) {
	for name, formatCommand := range map[string]func(*borderRouter) string{
		"all deleted":    func(*borderRouter) string { return "nexthop flush" },
		"group deleted":  func(r *borderRouter) string { return "nexthop delete id " + r.findObjectID("group") },
		"member deleted": func(r *borderRouter) string { return "nexthop delete id " + r.findObjectID("via 198.19.1.2") },
		"member replaced": func(r *borderRouter) string {
			return "nexthop replace id " + r.findObjectID("via 198.19.1.2") + " via 198.19.3.2 dev customer"
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startBorderRouter(t, kernelSettings)
			groups := r.loadTablesWithBackups()
			r.runIP(formatCommand(r))
			r.waitForRouteCount("dev primary weight 255 ", groupedRouteCount)
			r.waitForRouteCount("dev backup weight 1 ", groupedRouteCount)
			r.checkGateways(groups, "198.19.1.2", "2001:db8:ff:1::2")
		})
	}
}

func TestKernelChangesAreFollowedAfterLostEvents(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	r.installRemotePrefixes()
	r.runIP("route add 198.18.200.0/24 via 198.19.4.2")
	r.internal.announceRoute("198.18.10.0/24", internalLoopbackIP, bgp.Attributes{})
	r.waitForGateway("198.18.10.1", "198.19.4.2")

	// The socket holds the first of these events, and overflows before the last three.
	commands := []string{"route add " + internalLoopbackIP + " via 198.19.4.3"}
	for index := range 30_000 {
		commands = append(commands, fmt.Sprintf("route add blackhole 10.%d.%d.0/24 table 7", index>>8, index&0xff))
	}
	commands = append(commands, "route delete "+internalLoopbackIP, "route replace 198.18.200.0/24 via 198.19.4.4",
		"route replace "+remotePrefix+" via 198.19.2.2 metric 2010")
	require.NoError(t, r.process.Process.Signal(syscall.SIGSTOP))
	r.runIP("-batch " + r.writeFile("commands", strings.Join(commands, "\n")+"\n"))
	require.NoError(t, r.process.Process.Signal(syscall.SIGCONT))
	r.waitForGateway(remoteAddress, "198.19.1.2")
	r.waitForGateway("198.18.10.1", "198.19.4.4")
	testutil.RequireNever(t, time.Second, 50*time.Millisecond, "a new gateway", func() bool {
		return r.getGateway("198.18.10.1") != "198.19.4.4"
	})
}

func TestNextHopsResolveThroughNexthopObjects(t *testing.T) {
	for _, compatibilityMode := range []string{"0", "1"} {
		t.Run("nexthop_compat_mode="+compatibilityMode, func(t *testing.T) {
			r := startBorderRouter(t, kernelSettings)
			r.setSysctl("ipv4/nexthop_compat_mode", compatibilityMode)
			r.runIP("nexthop add id 1 via 198.19.4.3 dev internal", "nexthop add id 2 via 198.19.2.3 dev backup",
				"nexthop add id 3 via 198.19.3.3 dev customer", "nexthop add id 10 group 1/2/3",
				"route add "+internalLoopbackIP+" nhid 10 proto ospf", "route add 198.18.200.0/24 via 198.19.1.3",
				"nexthop add id 6 via 2001:db8:ff:4::3 dev internal", "route add 2001:db8:200::1 nhid 6 proto ospf")
			r.internal.announceRoute(remotePrefix, internalLoopbackIP, bgp.Attributes{})
			r.internal.announceRoute(remotePrefixIPv6, "2001:db8:200::1", bgp.Attributes{})
			r.waitForGateway(remoteAddress, "198.19.4.3")
			for _, step := range []struct{ command, address, expected string }{
				{"nexthop replace id 6 via 2001:db8:ff:4::4 dev internal", remoteAddressIPv6, "2001:db8:ff:4::4"},
				{"nexthop delete id 6", remoteAddressIPv6, ""},
				{"nexthop replace id 1 via 198.19.4.4 dev internal", remoteAddress, "198.19.4.4"},
				{"nexthop delete id 1", remoteAddress, "198.19.2.3"},
				{"link set dev backup down", remoteAddress, "198.19.3.3"},
				{"link set dev backup up", remoteAddress, "198.19.3.3"},
				{"nexthop replace id 3 blackhole", remoteAddress, defaultGateway},
				{"nexthop replace id 3 via 198.19.3.4 dev customer", remoteAddress, "198.19.3.4"},
				{"nexthop delete id 3", remoteAddress, "198.19.1.3"},
			} {
				r.runIP(step.command)
				r.waitForGateway(step.address, step.expected)
			}
		})
	}
}

func TestDocumentedCommandsRemoveAllKernelRoutes(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	r.loadTablesWithBackups()
	r.customer.announceRoute(remotePrefix, "198.19.3.2", bgp.Attributes{})
	r.customer.announceRoute(remotePrefixIPv6, "2001:db8:ff:3::2", bgp.Attributes{})
	r.waitForRouteCount("dev customer", 2)
	r.stopProcess()
	commandPattern := regexp.MustCompile(`\bip ([-\w ]* flush [\w ]*)`)
	for _, match := range commandPattern.FindAllStringSubmatch(readFile(t, "../docs/router.md"), -1) {
		r.runIP(match[1])
	}
	assert.Empty(t, r.readIP("route show table all proto 201")+r.readIP("nexthop"))
	assert.Equal(t, defaultGateway, r.getGateway(remoteAddress))
}

func TestUnchangedKernelRoutesAreNotWrittenAgain(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	r.loadTablesWithBackups()
	r.customer.announceRoute(remotePrefix, "198.19.3.2", bgp.Attributes{})
	r.customer.announceRoute(remotePrefixIPv6, "2001:db8:ff:3::2", bgp.Attributes{})
	r.waitForRouteCount("dev customer", 2)
	writeCount := r.fetchKernelWriteCount()
	r.runIP("route delete " + remotePrefix)
	r.waitForGateway(remoteAddress, "198.19.3.2")
	testutil.WaitUntil(t, convergenceTimeout, "the write is counted", func() bool { return r.fetchKernelWriteCount() > writeCount })
	testutil.RequireNever(t, time.Second, 100*time.Millisecond, "a second write", func() bool {
		return r.fetchKernelWriteCount() > writeCount+1
	})
}

func TestKernelRoutesOfAnEarlierProcessStayWhileATableArrives(t *testing.T) {
	const restartTime, gracefulRestartCapability = 2 * time.Second, 64
	r := startBorderRouter(t, kernelSettings+"restart_time = '"+restartTime.String()+"'\n")
	r.installRemotePrefixes()
	r.stopProcess()
	r.startRouter("10.0.0.1", r.settings)
	primary := r.primary.dialRouter("198.19.1.1", 64501, gracefulRestartCapability, 2, 0, 120)
	for index := range 50 {
		primary.announceRoute(fmt.Sprintf("198.18.%d.0/24", 100+index), "198.19.1.2", bgp.Attributes{})
		time.Sleep(restartTime / 20)
		require.Equal(t, "198.19.1.2", r.getGateway(remoteAddress), "after %d routes", index+1)
	}
	r.waitForGateway(remoteAddress, defaultGateway) // The table has stalled.
}
