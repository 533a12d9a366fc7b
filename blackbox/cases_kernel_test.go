//go:build blackbox

package blackbox

import (
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	namespaceVariable = "BLACKBOX_IN_NAMESPACE"
	// repairTimeout is the manual's "within seconds".
	repairTimeout = 10 * time.Second
)

var nextHopPattern = regexp.MustCompile(`next_hop_ipv4 = .*\nnext_hop_ipv6 = .*\n`)

// runInNamespace runs the test t again in a new network namespace, in which the lab may change kernel routes.
func runInNamespace(t *testing.T, format string) {
	command := exec.Command("unshare", "--map-root-user", "--net", os.Args[0], "-test.v",
		"-test.run", "^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$",
		"-binary", *binaryFlag, "-cycle", cycleFlag.String(), "-case-formats", format)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}

func (l *caseLab) runIP(arguments string) string {
	var output []byte
	var err error
	waitUntil(repairTimeout, func() bool { // A flush fails if the churn withdraws a route that it has listed.
		output, err = exec.Command("ip", strings.Fields(arguments)...).CombinedOutput()
		return !strings.Contains(string(output), "Failed to send flush request: No such process")
	})
	if err != nil {
		l.test.Fatalf("ip %s: %v: %s", arguments, err, output)
	}
	return string(output)
}

// useKernelTable makes router d write its routes to table 100, through a gateway on a new link.
func useKernelTable(l *caseLab) {
	for _, arguments := range []string{
		"link add uplink type veth peer name gateway", "link set uplink up", "link set gateway up",
		"address add 192.0.2.2/24 dev uplink", "address add fd00::2/64 dev uplink nodad",
	} {
		l.runIP(arguments)
	}
	l.setOption("router:d", "kernel_table = 100")
	l.setPeerOption("d", "c", "multihop = true")
	file := "nodes/router-c/config.toml"
	l.writeFile(file, nextHopPattern.ReplaceAllString(string(l.readFile(file)), "next_hop_ipv4 = '192.0.2.1'\nnext_hop_ipv6 = 'fd00::1'\n"))
}

// countMissingKernelRoutes counts the stable prefixes that router d has learnt and table 100 lacks.
func (l *caseLab) countMissingKernelRoutes() (missingCount int) {
	isInstalled := map[netip.Prefix]bool{}
	for line := range strings.Lines(l.runIP("-4 route show table all proto 201") + l.runIP("-6 route show table all proto 201")) {
		prefix, err := netip.ParsePrefix(strings.Fields(line)[0])
		isInstalled[prefix] = err == nil
	}
	for prefix, asn := range l.Topology.Origins {
		if asn != asnD && !isInstalled[prefix] {
			missingCount++
		}
	}
	return missingCount
}

func (l *caseLab) expectKernelRepair() {
	start := time.Now()
	isRepaired := waitUntil(repairTimeout, func() bool { return l.countMissingKernelRoutes() == 0 })
	l.logStep("the kernel has every route after %s: %t", time.Since(start), isRepaired)
	l.recordOutcome("deleted kernel routes return within seconds", isRepaired, "%d routes are missing", l.countMissingKernelRoutes())
}

func (l *caseLab) deleteKernelRoutes() {
	for _, arguments := range []string{"nexthop flush protocol 201", "-4 route flush table all proto 201",
		"-6 route flush table all proto 201"} {
		l.runIP(arguments)
	}
}

// restartWithoutKernelRoutes deletes the kernel routes of d while the router nodeID is down. If that is d, it then
// clears the Forwarding State bit, and c withdraws the routes that it has retained (RFC 4724 section 4.2).
func (l *caseLab) restartWithoutKernelRoutes(nodeID string) {
	l.requireCommand("rollover start a")
	restart := l.crashNodes(nodeID)
	l.deleteKernelRoutes()
	if nodeID == "router:d" {
		defer l.startClaim(claimLossPermitted, "d")()
	}
	restart()
	l.expectKernelRepair()
	l.sleepCycles(1)
}

var kernelCases = []faultCase{
	{name: "kernel_routes_are_deleted_during_storms", needsNamespace: true, prefixCount: 2000, configure: useKernelTable,
		run: func(l *caseLab) {
			l.expectKernelRepair()
			l.requireCommand("rollover start a")
			l.deleteKernelRoutes()
			l.expectKernelRepair()
			for _, id := range []string{"router:c", "router:d"} {
				l.requireCommand("rollover start a") // A restart that keeps its kernel routes loses none during a rollover.
				l.crashNodes(id)()
				l.waitForListeners(id)
				l.sleepCycles(1)
				l.restartWithoutKernelRoutes(id)
				l.toggleFormat("a")
				l.requireRollover("a", "")
				missingCount := l.countMissingKernelRoutes()
				l.recordOutcome("a rollover deletes no kernel route", missingCount == 0, "%d routes are missing", missingCount)
			}
		}},
}
