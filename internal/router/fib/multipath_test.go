package fib

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// writeEqualRoutes announces prefixCount IPv6 prefixes through each next hop, of which the first is selected.
// It returns the number of kernel routes by their number of gateways.
func (h *testHost) writeEqualRoutes(t *testing.T, prefixCount int, nextHops []string) (routeCounts map[int]int) {
	require.NotZero(t, h.findGateway(nextHops[0]))
	kernel := testutil.Must(openKernelTable(h.table))
	defer kernel.close()
	writer := h.createWriter()
	writer.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		writer.EnableMultipath(tx, MaxPathCount)
		for number, nextHop := range nextHops {
			source, attributes := tx.AddSource(fmt.Sprintf("%02d", number), true), &policy.Attributes{}
			attributes.NextHop = parseNextHop(nextHop)
			for index := range prefixCount {
				tx.Announce(source, &rib.Announcement{
					Prefix: bgp.PrefixFrom(netip.MustParsePrefix(fmt.Sprintf("2001:db8:9:%x::/64", index))),
					Path:   tx.InternPath(source, attributes, attributes), State: model.RouteUnsigned,
				})
			}
		}
	})
	for writer.GetStatus().QueuedCount > 0 {
		writer.writeBatch(kernel)
	}
	routeCounts = map[int]int{}
	require.NoError(t, dumpOwnRoutes(h.table, func(routes []kernelRoute) bool {
		for _, route := range routes {
			routeCounts[len(route.paths)]++
		}
		return true
	}))
	return routeCounts
}

func TestRoutesWithTheMostGatewaysFitInTheSocketBuffer(t *testing.T) {
	var nextHops []string
	for number := range MaxPathCount {
		nextHops = append(nextHops, fmt.Sprint("2001:db8:1::", number+2))
	}
	require.Equal(t, map[int]int{MaxPathCount: requestsPerWrite}, createTestHost(t).writeEqualRoutes(t, requestsPerWrite, nextHops))
}

// The kernel accepts no IPv6 route through an IPv4 gateway.
func TestRefusedEqualRouteLeavesTheSelectedOneInstalled(t *testing.T) {
	require.Equal(t, map[int]int{1: 3}, createTestHost(t).writeEqualRoutes(t, 3, []string{"2001:db8:1::2", "10.0.1.2"}))
}
