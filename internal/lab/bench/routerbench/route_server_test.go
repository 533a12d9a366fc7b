package routerbench

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestRouteServerGivesEveryClientTheExpectedRoutes(t *testing.T) {
	var result RouteServerResult
	labtest.RunJSON(t, &result, "bench", "route-server", "--prefixes", "20000", "--clients", "40", "--seed", "1")
	require.Greater(t, result.AnnouncedCount, result.RouteCount)
	require.Greater(t, result.Pathseal.Load.OutputBytes, result.Pathseal.Departure.OutputBytes)
	require.Positive(t, result.Pathseal.Departure.OutputBytes)
}

func TestExchangeClientCountsAChangedRouteAsWrong(t *testing.T) {
	e := generateExchange(RouteServerOptions{Seed: 1, RouteCount: 1, ClientCount: 3, Address: netip.MustParseAddr("127.0.0.1")})
	client := e.newClient((e.groups[0][0].client + 1) % 3)
	route := e.selectRoute(0, client.number, phaseLoad)
	countWrong := func(change func(*bgp.Attributes)) int64 {
		attributes := route.attributes
		attributes.OnlyToCustomer = routerASN
		change(&attributes)
		message, _ := bgp.AppendAnnouncements(nil, encoding, &attributes, e.addresses[route.client], []bgp.Prefix{getPrefix(0)})
		require.NoError(t, client.receiveMessage(bgp.Message{Type: bgp.TypeUpdate, Body: message[bgp.HeaderLength:]}))
		return client.wrongCounts[phaseLoad].Load()
	}
	require.Zero(t, countWrong(func(*bgp.Attributes) {}))
	require.Positive(t, countWrong(func(a *bgp.Attributes) { a.MED++ }))
	require.Positive(t, countWrong(func(a *bgp.Attributes) { a.ASPath = bgp.AppendPrepended(nil, a.ASPath, routerASN, 1) }))
	require.Positive(t, countWrong(func(a *bgp.Attributes) { a.Transitive, _ = bgp.ReplaceCommunityValues(nil, 4, []byte{0, 0, 0, 1}) }))
}
