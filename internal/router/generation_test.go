package router

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

func TestReloadThatRenamesACommunityInImportAndExportPoliciesLeaksNoRoute(t *testing.T) {
	const routeCount = 10_000
	h := newHarness(t, time.Hour)
	communities := []string{"1:1"}
	h.config.Policies = []policy.Config{
		{Name: "in", Rules: []policy.RuleConfig{{AddCommunities: communities}}},
		{Name: "out", Rules: []policy.RuleConfig{{Communities: communities, Action: "reject"}}},
	}
	h.config.Peers[0].ImportPolicies, h.config.Peers[2].ExportPolicies = []string{"in"}, []string{"out"}
	upstream, _, legacy := h.startFabric()
	upstream.announceStripped(0, routeCount, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: routeCount})
	for _, community := range []string{"1:2", "1:3", "1:4"} {
		communities[0] = community
		require.NoError(t, h.reloadConfig())
		h.waitForEmptyQueues()
	}

	h.config.Peers[0].ImportPolicies, h.config.Peers[2].ExportPolicies = nil, nil
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(routeCount, nil)
	require.Zero(t, readField(legacy, &legacy.withdrawalCount))
}

func TestReloadThatRenumbersTwoLocalPreferencesWithdrawsNoRoute(t *testing.T) {
	const routeCount = 10_000
	h := newHarness(t, time.Hour)
	preferences := []uint32{9000, 8000}
	for index, name := range []string{"customer", "provider"} {
		h.config.Policies = append(h.config.Policies, policy.Config{Name: name, Rules: []policy.RuleConfig{{SetLocalPref: &preferences[index]}}})
		h.config.Peers[index].ImportPolicies = []string{name}
	}
	h.config.Peers[1].Role, h.config.Peers[2].Role = RoleProvider, RoleProvider
	customer, provider, observer := h.startFabric()
	customer.announceUnsigned(0, routeCount)
	provider.announceUnsigned(0, routeCount)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 2 * routeCount})
	observer.waitForRoutes(routeCount, nil)
	for range 3 {
		preferences[0], preferences[1] = preferences[0]/2, preferences[1]/2
		require.NoError(t, h.reloadConfig())
		h.waitForEmptyQueues()
	}
	customer.announceUnsigned(routeCount, routeCount+1)
	observer.waitForRoutes(routeCount+1, nil)
	require.Zero(t, readField(observer, &observer.withdrawalCount))
}

func TestReloadThatAddsOrRemovesAROASourceWithItsRuleWithdrawsNoRoute(t *testing.T) {
	const routeCount = 10_000
	h := newHarness(t, time.Hour)
	source, err := rtrtest.StartCache(rtr.ServerOptions{})
	require.NoError(t, err)
	t.Cleanup(source.Close)
	source.SetData(nil, coveringROAs)
	h.config.Policies = []policy.Config{{Name: "covered", Rules: []policy.RuleConfig{{OriginState: "not-found", Action: "reject"}}}}
	upstream, _, legacy := h.startFabric()
	upstream.announceStripped(0, routeCount, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(routeCount, nil)
	for _, policies := range []*[]string{&h.config.Peers[2].ExportPolicies, &h.config.Peers[0].ImportPolicies} {
		*policies, h.config.ROASources = []string{"covered"}, []view.ROASourceConfig{{Address: source.Address}}
		require.NoError(t, h.reloadConfig())
		h.waitForEmptyQueues()
		*policies, h.config.ROASources = nil, nil
		require.NoError(t, h.reloadConfig())
		h.waitForEmptyQueues()
	}
	upstream.announceUnsigned(routeCount, routeCount+1)
	legacy.waitForRoutes(routeCount+1, nil)
	require.Zero(t, readField(legacy, &legacy.withdrawalCount))
}

func TestReloadClosesHungPeersConcurrently(t *testing.T) {
	const hungCount = 8
	h := newHarness(t, time.Hour)
	kept := h.config.Peers
	for index := range uint32(hungCount) {
		added := kept[2]
		added.Name, added.ASN = fmt.Sprint("hung", index), 65100+index
		h.config.Peers = append(h.config.Peers, added)
	}
	upstream, _, legacy := h.startFabric()
	for _, settings := range h.config.Peers[len(kept):] {
		h.connectPeer(settings.ASN, false).pauseReading()
	}
	upstream.announceUnsigned(0, 1)
	legacy.waitForRoutes(1, nil)
	h.waitForEmptyQueues()
	h.config.Peers = kept
	startTime := time.Now()
	require.NoError(t, h.reloadConfig())
	require.Less(t, time.Since(startTime), (hungCount-1)*time.Second, "closing a hung session takes 1 s")
}

func TestReloadDoesNotWaitForAROASourceThatItKeeps(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.ROASources = []view.ROASourceConfig{{Address: "127.0.0.1:1"}, {Address: "127.0.0.2:1"}}
	h.config.ViewWait = config.Duration(time.Millisecond)
	h.startRouter()
	h.config.ROASources, h.config.Peers = h.config.ROASources[:1], h.config.Peers[1:]
	startTime := time.Now()
	require.NoError(t, h.reloadConfig())
	require.Less(t, time.Since(startTime), model.Cycle(time.Hour).RefreshTimeout())
}

func TestReloadThatWaitsForAROASourceDelaysNoWithdrawalAndFailsWithoutAChange(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, 2)
	legacy.waitForRoutes(2, nil)
	source, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = source.Close() })
	h.config.Policies = []policy.Config{{Name: "covered", Rules: []policy.RuleConfig{{OriginState: "not-found", Action: "reject"}}}}
	h.config.Peers[2].ExportPolicies, h.config.ROASources = []string{"covered"}, []view.ROASourceConfig{{Address: source.Addr().String()}}
	result := make(chan error, 1)
	go func() { result <- h.reloadConfig() }()
	connection, err := source.Accept()
	require.NoError(t, err)

	upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(1)}))
	legacy.waitForRoutes(1, nil)
	require.Empty(t, result, "the withdrawal waited for the reload")
	require.NoError(t, errors.Join(source.Close(), connection.Close()))
	require.ErrorContains(t, <-result, "has not delivered its ROAs")
	upstream.announceUnsigned(2, 3)
	legacy.waitForRoutes(2, nil)
	require.Equal(t, 1, readField(legacy, &legacy.withdrawalCount))
}

func TestReloadThatReplacesAPeerOrAnOriginationByAFilteredRouteWithdrawsNoRoute(t *testing.T) {
	const routeCount = 10_000
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "none", Rules: []policy.RuleConfig{{Action: "reject"}}}}
	h.config.Peers[1].Role, h.config.Peers[1].ImportPolicies = RoleCustomer, []string{"none"}
	for number := routeCount / 2; number < routeCount; number++ {
		h.config.Originate = append(h.config.Originate, makePrefix(number).Netip())
	}
	removed, replacement, observer := h.startFabric()
	removed.announceUnsigned(0, routeCount/2)
	replacement.announceUnsigned(0, routeCount)
	h.waitForReceived(api.ReceivedCounts{Unsigned: routeCount / 2, Filtered: routeCount})
	observer.waitForRoutes(routeCount, nil)
	h.config.Peers[1].ImportPolicies = nil
	h.config.Peers, h.config.Originate = h.config.Peers[1:], nil
	require.NoError(t, h.reloadConfig())
	h.waitForEmptyQueues()
	replacement.announceUnsigned(routeCount, routeCount+1)
	observer.waitForRoutes(routeCount+1, nil)
	require.Zero(t, readField(observer, &observer.withdrawalCount))
}
