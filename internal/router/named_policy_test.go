package router

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/rpki/roa"
)

func (h *harness) waitForRoutingAlarm(code string, isExpected bool) {
	waitForValue(h.t, "alarm "+code, isExpected, func() bool {
		return slices.ContainsFunc(getJSON[daemon.Health](h, daemon.HealthPath).Alarms,
			func(alarm daemon.Alarm) bool { return alarm.Code == code })
	})
}

func TestSignedRouteOfARouteServerMayHaveZeroPCount(t *testing.T) {
	t.Parallel()
	t.Run("route server", func(t *testing.T) { checkZeroPCount(t, true) })
	t.Run("other peer", func(t *testing.T) { checkZeroPCount(t, false) })
}

func checkZeroPCount(t *testing.T, isRouteServer bool) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].Role, h.config.Peers[0].RouteServer = RolePeer, isRouteServer
	server, _, legacy := h.startFabric()
	paths := signPaths(0, 1, h.originKey, h.upstreamKey)
	paths[0].Hops[0].PCount = 0
	var digester bgpsec.Digester
	digester.AddInputs(paths[0], 1, routerASN, makePrefix(0))
	h.upstreamKey.privateKey.SignBatch(digester.ComputeDigests(), paths[0].Signatures[:1])
	server.send(server.encodePaths(0, paths))
	if !isRouteServer {
		h.waitForReceived(api.ReceivedCounts{Filtered: 1})
		h.waitForRoutingAlarm("peer_routes_rejected", true)
		return
	}
	h.waitForReceived(api.ReceivedCounts{Valid: 1})
	legacy.waitForRoutes(1, nil)
	assert.Equal(t, []uint32{routerASN, originASN}, legacy.getRoute(0).asPath)
}

func TestOwnPrefixThatAROAContradictsRaisesAnAlarm(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Originate = []netip.Prefix{makePrefix(0).Netip()}
	_, _, legacy := h.startFabric()
	h.roas = []roa.Payload{{Prefix: makePrefix(0).Netip(), MaxLength: 24, ASN: originASN}}
	h.publishKeys(h.key)
	h.waitForRoutingAlarm("own_origin_invalid", true)
	legacy.waitForRoutes(1, nil)
	require.NoError(t, h.postRequest(h.operator, api.PathOriginate, []api.Origination{{Prefix: makePrefix(0).Netip(), Withdraw: true}}))
	h.waitForRoutingAlarm("own_origin_invalid", false)
}

func TestPoliciesKeepRoutesSignedAndFollowTheOriginState(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Policies = []policy.Config{
		{Name: "in", Rules: []policy.RuleConfig{{PathState: "valid", AddCommunities: []string{"1:1"}},
			{OriginState: "valid", AddCommunities: []string{"1:2"}}}},
		{Name: "out", Rules: []policy.RuleConfig{{ASPath: "_64500$", PrependCount: 2}}},
		{Name: "valid origins", Rules: []policy.RuleConfig{{OriginState: "not-found", Action: "reject"}}},
	}
	h.config.Peers[0].ImportPolicies = []string{"in"}
	h.config.Peers[1].ExportPolicies = []string{"out"}
	h.config.Peers[2].ExportPolicies = []string{"valid origins"}
	upstream, signed, legacy := h.startFabric()
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	signed.waitForRoutes(2, h.key)
	assert.Equal(t, []uint32{routerASN, routerASN, routerASN, upstreamASN, originASN}, signed.getRoute(0).asPath)
	assert.Equal(t, []string{"1:1"}, signed.getRoute(0).communities)

	nextKey := newTestKey(t, originASN)
	h.roas = []roa.Payload{{Prefix: makePrefix(1).Netip(), MaxLength: 24, ASN: originASN}}
	h.publishKeys(h.originKey, nextKey, h.upstreamKey, h.key)
	waitForValue(t, "community count", 2, func() int { return len(legacy.getRoute(1).communities) })
	legacy.waitForRoutes(1, nil)

	changeCount := h.getStatus().Counters.BestChanges
	upstream.announceRoutes(0, 2, nextKey, h.upstreamKey)
	waitForValue(t, "re-sign count", 2, func() uint64 { return h.getStatus().Counters.ResignsReceived })
	assert.Equal(t, changeCount, h.getStatus().Counters.BestChanges)
	assert.Equal(t, []string{"1:1", "1:2"}, h.getRoutes(1)[0].Communities)
}
