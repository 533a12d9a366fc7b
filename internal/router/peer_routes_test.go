package router

import (
	"bufio"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
)

// listPeerRoutes also requires each line to be what encoding/json gives for the route.
func (h *harness) listPeerRoutes(kind, peer string) (routes []api.PeerRoute, prefixes []string) {
	routes = h.fetchRouteList(api.PathPeerRoutes + "?kind=" + kind + "&peer=" + peer)
	for _, route := range routes {
		prefixes = append(prefixes, route.Prefix.String())
	}
	return routes, prefixes
}

func (h *harness) fetchRouteList(path string) (routes []api.PeerRoute) {
	body, err := h.operator.Stream(h.t.Context(), http.MethodGet, h.config.APIListen+path, nil)
	require.NoError(h.t, err)
	defer func() { _ = body.Close() }()
	scanner := bufio.NewScanner(body)
	for scanner.Scan() {
		var route api.PeerRoute
		require.NoError(h.t, json.Unmarshal(scanner.Bytes(), &route))
		encoded, err := json.Marshal(route)
		require.NoError(h.t, err)
		require.Equal(h.t, string(encoded), scanner.Text())
		routes = append(routes, route)
	}
	require.NoError(h.t, scanner.Err())
	return routes
}

func TestRouterListsAPeersRoutesInPrefixOrder(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Policies = []policy.Config{{Name: "p", Rules: []policy.RuleConfig{{Communities: []string{"1:2"}, Action: "reject"}}}}
	h.config.Peers[0].ImportPolicies = []string{"p"}
	h.config.Peers[2].DefaultOriginate = true
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(2, 3)
	upstream.announceUnsigned(1, 2, 0xc0, 8, 8, 0, 1, 0, 2, 0, 3, 0, 4)
	upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{
		ASPath: bgp.AppendPrepended(nil, nil, upstreamASN, 2), HasMED: true,
	}, makePrefix(0)))
	legacy.waitForRoutes(4, nil)

	received, prefixes := h.listPeerRoutes(api.PeerRoutesReceived, h.config.Peers[0].Name)
	require.Equal(t, []string{"10.0.0.0/24", "10.0.1.0/24", "10.0.2.0/24"}, prefixes)
	require.Equal(t, []any{new(uint32(0)), []uint32{upstreamASN, upstreamASN}}, []any{received[0].MED, received[0].ASPath})
	require.Equal(t, []any{`policy "p" rule 1`, []string{"1:2", "3:4"}}, []any{received[1].Reason, received[1].Communities})
	rejected, _ := h.listPeerRoutes(api.PeerRoutesRejected, h.config.Peers[0].Name)
	require.Equal(t, received[1:2], rejected)
	advertised, prefixes := h.listPeerRoutes(api.PeerRoutesAdvertised, h.config.Peers[2].Name)
	require.Equal(t, []string{"0.0.0.0/0", "10.0.0.0/24", "10.0.2.0/24", "::/0"}, prefixes)
	require.Equal(t, []uint32{routerASN, upstreamASN}, advertised[2].ASPath)
}
