//go:build interop

package interop

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
)

const groupedRouteCount = 8000

// waitForIPCount waits until text occurs expected times in the output of an ip command.
func (h *host) waitForIPCount(command, text string, expected int) {
	h.t.Helper()
	waitForValue(h.workspace, "the count of "+text+" in ip "+command, expected, func() int {
		defer h.enterNamespace()()
		return strings.Count(h.runProgram(h.t, programIP, strings.Fields(command)...), text)
	})
}

func (h *host) waitForRouteCount(text string, expected int) {
	h.t.Helper()
	h.waitForIPCount("route show table all proto 201", text, expected)
}

func (r *borderRouter) loadTablesWithBackups() []routeGroup {
	groups := generateTable(rand.New(rand.NewPCG(1, 0)), groupedRouteCount, drawUsualPrefix)
	r.primary.sendMessages(encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2"))
	r.backup.sendMessages(encodeTable(groups, []uint32{64502, 64502}, "198.19.2.2", "2001:db8:ff:2::2"))
	r.waitForRouteCount("dev backup weight 1 ", groupedRouteCount)
	return groups
}

func (r *borderRouter) checkGateways(groups []routeGroup, expected ...string) {
	for _, group := range groups {
		assert.Equal(r.t, expected[group.prefixes[0].Family], r.getGateway(group.prefixes[0].Netip().Addr().String()))
	}
}

func TestLinkFailureMovesALargeTableWithoutWritingRoutes(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	groups := r.loadTablesWithBackups()
	r.checkGateways(groups, "198.19.1.2", "2001:db8:ff:1::2")
	writeCount := r.fetchKernelWriteCount()
	last := groups[len(groups)-1].prefixes[0]
	r.primary.runIP("link set dev router down")
	r.customer.waitForRoute(last.String(), "64502")
	r.checkGateways(groups, "198.19.2.2", "2001:db8:ff:2::2")
	assert.Equal(t, writeCount, r.fetchKernelWriteCount())

	r.backup.withdrawRoute(last.String())
	r.waitForRouteCount("dev backup", groupedRouteCount-1)
	r.backup.runIP("link set dev router down")
	r.waitForRouteCount("metric", 0)
	r.primary.runIP("link set dev router up")
	r.backup.runIP("link set dev router up")
	r.primary = r.primary.dialRouter("198.19.1.1", 64501)
	r.backup = r.backup.dialRouter("198.19.2.1", 64502)
	r.checkGateways(r.loadTablesWithBackups(), "198.19.1.2", "2001:db8:ff:1::2")
}

func TestLostSessionMovesALargeTableWithoutWritingRoutes(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	groups := r.loadTablesWithBackups()
	writeCount := r.fetchKernelWriteCount()
	assert.NoError(t, r.primary.connection.Close())
	r.customer.waitForRoute(groups[len(groups)-1].prefixes[0].String(), "64502")
	r.waitForRouteCount("dev primary", 0)
	r.checkGateways(groups, "198.19.2.2", "2001:db8:ff:2::2")
	assert.Equal(t, writeCount, r.fetchKernelWriteCount())
}

func TestRoutesWhoseBackupIsKnownAreWrittenOnce(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	groups := generateTable(rand.New(rand.NewPCG(1, 0)), groupedRouteCount, drawUsualPrefix)
	r.backup.sendMessages(encodeTable(groups, []uint32{64502, 64502}, "198.19.2.2", "2001:db8:ff:2::2"))
	r.waitForRouteCount("dev backup", groupedRouteCount)
	writeCount := r.fetchKernelWriteCount()
	r.primary.sendMessages(encodeTable(groups, []uint32{64501}, "198.19.1.2", "2001:db8:ff:1::2"))
	r.waitForRouteCount("dev backup weight 1 ", groupedRouteCount)
	r.checkGateways(groups, "198.19.1.2", "2001:db8:ff:1::2")
	// Up to two batches of each family precede its group, and one batch of the first table may not have been counted yet.
	assert.LessOrEqual(t, r.fetchKernelWriteCount()-writeCount, groupedRouteCount+5*1024)
}

func TestWithdrawnRouteIsNoLongerABackup(t *testing.T) {
	r := startBorderRouter(t, kernelSettings)
	for _, group := range r.loadTablesWithBackups() {
		r.backup.sendMessages(bgp.AppendWithdrawals(nil, group.prefixes))
	}
	r.waitForIPCount("nexthop", "proto 201", 0)
	r.waitForRouteCount("dev primary", groupedRouteCount)
}

func TestRestartedRouterRemovesOnlyItsLeftovers(t *testing.T) {
	r := startBorderRouter(t, kernelSettings+"restart_time = '2s'\n")
	groups := r.loadTablesWithBackups()
	r.stopProcess()
	r.checkGateways(groups, "198.19.1.2", "2001:db8:ff:1::2")
	r.runIP("nexthop add id 1 via 198.19.4.4 dev internal")
	r.startRouter("10.0.0.1", r.settings)
	r.backup.dialRouter("198.19.2.1", 64502).sendMessages(encodeTable(groups[:1], []uint32{64502}, "198.19.2.2", "2001:db8:ff:2::2"))
	r.waitForIPCount("nexthop", "\n", 1)
	r.waitForRouteCount("metric", len(groups[0].prefixes))
	r.checkGateways(groups[:1], "198.19.2.2", "2001:db8:ff:2::2")
}
