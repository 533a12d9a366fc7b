package router

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestExportChangeSendsOnlyRoutesThatDiffer(t *testing.T) {
	const routeCount = 300
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, routeCount, h.originKey, h.upstreamKey)
	signed.waitForRoutes(routeCount, h.key)
	// countWork returns the UPDATEs that the peer has received, and the signatures made, once the queues are empty.
	countWork := func() [2]int {
		waitForValue(t, "queued prefixes", 0, func() int { return h.getStatus().QueuedCount })
		return [2]int{readField(signed, &signed.updateCount), int(h.getStatus().Counters.Signatures)}
	}
	before := countWork()

	h.config.Peers[1].ExportDeny = []string{makePrefix(7).String()}
	require.NoError(t, h.reloadConfig())
	signed.waitForRoutes(routeCount-1, h.key)
	require.Equal(t, [2]int{before[0] + 1, before[1]}, countWork())

	h.config.Peers[1].ExportDeny = []string{makePrefix(8).String()}
	require.NoError(t, h.reloadConfig())
	waitForValue(t, "path length of the permitted route", 3, func() int { return len(signed.getRoute(7).asPath) })
	require.Equal(t, [2]int{before[0] + 3, before[1] + 1}, countWork())

	h.config.PrependCount = 1
	require.NoError(t, h.reloadConfig())
	require.NoError(t, h.postRequest(h.operator, api.PathOriginate, []api.Origination{{Prefix: netip.MustParsePrefix("192.0.2.0/24")}}))
	signed.waitForRoutes(routeCount, h.key)
	countWork()
	for number := range routeCount {
		if number != 8 {
			require.Len(t, signed.getRoute(number).asPath, 4)
		}
	}
}
