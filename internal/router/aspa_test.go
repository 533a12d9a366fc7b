package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

func createASPA(customer uint32, providers ...uint32) aspa.Record {
	return aspa.Record{Customer: customer, Providers: providers}
}

func (h *harness) publishASPAs(records ...aspa.Record) {
	h.aspas = records
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
}

// announceOriginRoute sends an unsigned route with the path "peer origin origin".
func (p *testPeer) announceOriginRoute(number int) {
	path := bgp.AppendPrepended(nil, bgp.AppendPrepended(nil, nil, originASN, 2), p.asn, 1)
	p.send(p.encodeAnnouncements(nil, bgp.Attributes{ASPath: path}, makePrefix(number)))
}

func TestASPARejectsAnInventedAdjacencyThatHadReplacedTheSignedRoute(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].Role = RoleProvider
	upstream, signed, legacy := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	require.Zero(t, h.getStatus().Counters.SignatureLosses)
	legacy.announceOriginRoute(0)
	signed.waitForRoutes(1, nil)
	require.Equal(t, "unknown", h.getRoutes(0)[0].ASPAState)
	require.Equal(t, makePrefix(0).Netip(), h.getStatus().LastSignatureLoss)

	h.publishASPAs(createASPA(originASN, upstreamASN))
	signed.waitForRoutes(1, h.key)
	routes := h.getRoutes(0)
	require.Equal(t, []string{"valid", "valid", "filtered", "invalid"},
		[]string{routes[0].State, routes[0].ASPAState, routes[1].State, routes[1].ASPAState})
	require.Contains(t, routes[1].Reason, "ASPA")
	legacy.announceOriginRoute(1)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Filtered: 2})
	require.EqualValues(t, 1, h.getStatus().Counters.SignatureLosses)

	h.publishASPAs()
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Unsigned: 2})
}

func TestASPAChangeRevalidatesOnlyTheSignedRoutesThatItAffects(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	upstream.announceRoutes(3, 10, h.upstreamKey)
	signed.waitForRoutes(10, h.key)
	before := h.getStatus().Counters

	h.publishASPAs(createASPA(originASN, upstreamASN))
	require.Equal(t, "valid", h.getRoutes(0)[0].ASPAState)
	h.publishASPAs(createASPA(originASN, 0))
	signed.waitForRoutes(7, h.key)
	h.publishASPAs(createASPA(originASN, upstreamASN, legacyASN))
	signed.waitForRoutes(10, h.key)
	after := h.getStatus().Counters
	require.Equal(t, [3]uint64{3 * 2, 3, 3 + 3},
		[3]uint64{after.Verifications - before.Verifications, after.Signatures - before.Signatures, after.BestChanges - before.BestChanges})
}

func TestPolicyMatchesTheASPAStateAndFollowsItsChanges(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Policies = []policy.Config{{Name: "rank", Rules: []policy.RuleConfig{
		{ASPAState: "valid", SetLocalPref: new(uint32(310))}, {ASPAState: "invalid", SetLocalPref: new(uint32(10))},
	}}}
	h.config.Peers[2].ImportPolicies, h.config.Peers[2].AcceptInvalidASPA = []string{"rank"}, true
	_, _, legacy := h.startFabric()
	legacy.announceOriginRoute(0)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 1})
	getLocalPref := func() uint32 { return h.getRoutes(0)[0].LocalPref }
	require.EqualValues(t, 300, getLocalPref())
	h.publishASPAs(createASPA(originASN, legacyASN))
	waitForValue(t, "local preference", 310, getLocalPref)
	h.publishASPAs(createASPA(originASN, upstreamASN))
	waitForValue(t, "local preference", 10, getLocalPref)

	h.config.Peers[2].AcceptInvalidASPA = false
	require.ErrorContains(t, h.reloadConfig(), "requires accept_invalid_aspa")
	h.config.Peers[2].ImportPolicies, h.config.Peers[2].ExportPolicies = nil, []string{"rank"}
	require.ErrorContains(t, h.reloadConfig(), "aspa_state applies only to imports")
	h.config.Peers[2].ExportPolicies = nil
	require.NoError(t, h.reloadConfig())
	h.waitForReceived(api.ReceivedCounts{Filtered: 1})
}

func TestOwnASPAThatOmitsAProviderRaisesAnAlarm(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].Role = RoleProvider
	h.startFabric()
	h.publishASPAs(createASPA(routerASN, 0))
	h.waitForRoutingAlarm("own_aspa_incomplete", true)
	h.publishASPAs(createASPA(routerASN, upstreamASN))
	h.waitForRoutingAlarm("own_aspa_incomplete", false)
}

func TestOwnASPAThatOmitsATransitRouteServerRaisesAnAlarm(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Peers[0].Role, h.config.Peers[0].RouteServer = RoleProvider, true
	h.startFabric()
	h.publishASPAs(createASPA(routerASN, 0))
	h.waitForRoutingAlarm("own_aspa_incomplete", true)
}
