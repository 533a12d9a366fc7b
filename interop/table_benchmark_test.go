//go:build interop

package interop

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
)

const (
	pathRuleCount     = 60
	pathCustomerCount = 4
)

// generateVariedTable returns routeCount routes with MEDs, communities and some long paths.
func generateVariedTable(random *rand.Rand, routeCount int) []routeGroup {
	groups := generateTable(random, routeCount, drawUsualPrefix)
	for index := range groups {
		groups[index].varyAttributes(random)
	}
	return groups
}

func (h *host) readCPUSeconds() float64 {
	return testutil.Must(testutil.Must(procfs.NewProc(h.process.Process.Pid)).Stat()).CPUTime()
}

// BenchmarkRouteListing times the listing of a peer's full table. Run it with -benchtime 1x.
func BenchmarkRouteListing(b *testing.B) {
	seed := rand.Uint64()
	b.Log("seed", seed)
	groups := generateVariedTable(rand.New(rand.NewPCG(seed, 0)), fullTableSize)
	loadTable := func(b *testing.B, startRouter func(*host)) *host {
		router := newWorkspace(b).addHost("router")
		provider := router.connectHost(router.addHost("provider"), 1)
		startRouter(router)
		provider.dialRouter("198.19.1.1", 64501).sendMessages(encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2"))
		return router
	}
	b.Run("pathseal", func(b *testing.B) {
		router := loadTable(b, func(router *host) {
			router.startRouter("10.0.0.1", formatPeer("provider", "198.19.1.2", 64501, `role = "provider"`))
		})
		waitForValue(router.workspace, "the route count", fullTableSize, func() int {
			return router.fetchPeer("provider").Received.Unsigned
		})
		arguments := append([]string{"peer", "received", "router", "provider"}, router.clientArguments...)
		router.measureListing(b, "text", router.binary, arguments...)
		router.measureListing(b, "json", router.binary, append(arguments, "--json")...)
	})
	b.Run("bird", func(b *testing.B) {
		router := loadTable(b, func(router *host) {
			channels := "passive;" + formatBIRDChannels("import all; export none;")
			router.startBIRDWith("10.0.0.1", formatBIRDPeer("provider", 64500, "198.19.1.2", 64501, channels))
		})
		router.waitForBIRD("show route count", fmt.Sprint("Total: ", fullTableSize))
		router.measureListing(b, "all", programBIRDClient, "-s", "router.ctl", "show route protocol provider all")
		router.measureListing(b, "brief", programBIRDClient, "-s", "router.ctl", "show route protocol provider")
	})
}

// measureListing reports the wall time of a client, its CPU time plus the daemon's, and its peak memory.
// It requires one line with a prefix for each route.
func (h *host) measureListing(b *testing.B, name, program string, arguments ...string) {
	defer h.enterNamespace()()
	command := h.createCommand(b.Context(), program, arguments...)
	scanner := bufio.NewScanner(testutil.Must(command.StdoutPipe()))
	scanner.Buffer(make([]byte, 1<<16), 1<<20)
	startedAt := time.Now()
	startSeconds := h.readCPUSeconds()
	require.NoError(b, command.Start())
	client := testutil.Must(procfs.NewProc(command.Process.Pid))
	var routeCount int
	var peakBytes uint64
	for scanner.Scan() {
		if bytes.IndexByte(scanner.Bytes(), '/') < 0 {
			continue
		}
		routeCount++
		// The resource usage of an exited child includes the memory of this process.
		if routeCount%10_000 == 0 && routeCount < fullTableSize {
			peakBytes = testutil.Must(client.NewStatus()).VmHWM
		}
	}
	require.NoError(b, command.Wait())
	elapsed := time.Since(startedAt)
	clientTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	require.Equal(b, fullTableSize, routeCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(elapsed.Seconds(), name+"-s")
	b.ReportMetric(clientTime.Seconds()+h.readCPUSeconds()-startSeconds, name+"-cpu-s")
	b.ReportMetric(float64(peakBytes)/1e6, name+"-client-MB")
}

func TestASPathRulesEqualBIRDPathMasks(t *testing.T) {
	t.Parallel()
	comparePathRules(t, 1, 20_000)
}

// BenchmarkASPathRules also compares the results. Run it with -benchtime 1x.
func BenchmarkASPathRules(b *testing.B) {
	seed := rand.Uint64()
	b.Log("seed", seed)
	pathseal, bird := comparePathRules(b, seed, fullTableSize)
	b.ReportMetric(0, "ns/op")
	for name, cost := range map[string]pathRuleCost{"pathseal": pathseal, "bird": bird} {
		b.ReportMetric(cost.importTime.Seconds(), name+"-import-s")
		b.ReportMetric(cost.importCPUSeconds, name+"-import-cpu-s")
		b.ReportMetric(cost.exportCPUSeconds, name+"-export-cpu-s")
	}
}

// drawPathRules returns a policy and an equivalent BIRD filter, whose rules each reject some paths of groups.
func drawPathRules(random *rand.Rand, groups []routeGroup, name string) (policy, filter string) {
	for index := range pathRuleCount {
		path := groups[random.IntN(len(groups))].path
		last, beforeLast := path[len(path)-1], path[len(path)-2]
		expressionAndMask := [][2]string{
			{fmt.Sprintf("_%d_", path[0]), fmt.Sprintf("* %d *", path[0])},
			{fmt.Sprintf("_%d$", last), fmt.Sprintf("* %d", last)},
			{fmt.Sprintf("_%d_[0-9]+$", beforeLast), fmt.Sprintf("* %d ?", beforeLast)},
			{fmt.Sprintf("_%d( .*)? %d$", path[0], last), fmt.Sprintf("* %d * %d", path[0], last)},
		}[index%4]
		policy += fmt.Sprintf("[[policy.rule]]\nas_path = %q\naction = 'reject'\n", expressionAndMask[0])
		filter += fmt.Sprintf("if bgp_path ~ [= %s =] then reject;\n", expressionAndMask[1])
	}
	return fmt.Sprintf("[[policy]]\nname = %q\n%s", name, policy), fmt.Sprintf("filter %s {\n%saccept; }\n", name, filter)
}

type pathRuleCost struct {
	importTime                         time.Duration
	importCPUSeconds, exportCPUSeconds float64
}

// comparePathRules filters a provider's table on import, and with other rules on export to each customer.
// It requires that the customers get the same prefixes from both routers.
func comparePathRules(t testing.TB, seed uint64, routeCount int) (pathseal, bird pathRuleCost) {
	random := rand.New(rand.NewPCG(seed, 0))
	groups := generateTable(random, routeCount, drawUsualPrefix)
	importPolicy, importFilter := drawPathRules(random, groups, "inbound")
	exportPolicy, exportFilter := drawPathRules(random, groups, "outbound")
	// No rule matches the last route, which marks the end of the table.
	groups = append(groups, routeGroup{prefixes: []bgp.Prefix{parsePrefix("198.18.0.0/24")}})
	settings := importPolicy + exportPolicy +
		formatPeer("provider", "198.19.1.2", 64501, "role = 'provider'", "import_policies = ['inbound']")
	birdSettings := importFilter + exportFilter +
		formatBIRDPeer("provider", 64500, "198.19.1.2", 64501, "passive;"+formatBIRDChannels("import filter inbound; export none;"))
	for index := range pathCustomerCount {
		name := fmt.Sprint("customer", index)
		address := fmt.Sprintf("198.19.%d.2", index+2)
		settings += formatPeer(name, address, 64502+index, "role = 'customer'", "export_policies = ['outbound']")
		channels := "passive;" + formatBIRDChannels("import none; export filter outbound;")
		birdSettings += formatBIRDPeer(name, 64500, address, 64502+index, channels)
	}
	actual, pathseal := runPathRules(t, groups, func(router *host) { router.startRouter("10.0.0.1", settings) }, func(router *host) bool {
		var detail struct{ Routes []struct{} }
		return router.tryCommand(&detail, "route show router 198.18.0.0/24") == nil && len(detail.Routes) > 0
	})
	startBIRD := func(router *host) { router.startBIRDWith("10.0.0.1", birdSettings) }
	expected, bird := runPathRules(t, groups, startBIRD, func(router *host) bool {
		return strings.Contains(router.queryBIRD("show route 198.18.0.0/24"), "provider")
	})
	for index, routes := range expected {
		require.Less(t, len(routes), routeCount-pathRuleCount)
		require.Equal(t, len(routes), len(actual[index]), "seed %d", seed)
		for prefix := range routes {
			require.NotEmpty(t, actual[index][prefix], "%s with seed %d", prefix, seed)
		}
	}
	return pathseal, bird
}

func runPathRules(t testing.TB, groups []routeGroup, startRouter func(*host), hasLastRoute func(*host) bool) (
	routes []map[bgp.Prefix]string, cost pathRuleCost,
) {
	router := newWorkspace(t).addHost("router")
	providerHost := router.connectHost(router.addHost("provider"), 1)
	var customerHosts []*host
	for index := range pathCustomerCount {
		customerHosts = append(customerHosts, router.connectHost(router.addHost(fmt.Sprint("customer", index)), index+2))
	}
	startRouter(router)
	defer router.stopProcess()
	provider := providerHost.dialRouter("198.19.1.1", 64501)
	messages := encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2")
	startedAt := time.Now()
	startSeconds := router.readCPUSeconds()
	provider.sendMessages(messages)
	testutil.WaitUntil(t, testTimeout, "the last route has arrived", func() bool { return hasLastRoute(router) })
	cost.importTime = time.Since(startedAt)
	cost.importCPUSeconds = router.readCPUSeconds() - startSeconds
	var customers []*mockPeer
	for index, customerHost := range customerHosts {
		customers = append(customers, customerHost.dialRouter(fmt.Sprintf("198.19.%d.1", index+2), uint32(64502+index)))
	}
	routes = waitForStableRoutes(t, customers)
	cost.exportCPUSeconds = router.readCPUSeconds() - startSeconds - cost.importCPUSeconds
	return routes, cost
}
