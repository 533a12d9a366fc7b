package router

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestDowngradeSendsBestExternalRouteInPlaceOfWithdrawal(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	upstream, _, _ := h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	upstream.announceRoutes(0, 2, h.upstreamKey)
	third.waitForRoutes(2, h.upstreamKey)
	border.announceRoutes(0, 2, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 4})

	upstream.announceUnsigned(0, 2)
	third.waitForRoutes(2, nil)
	upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0)}))
	third.waitForRoutes(1, nil)
	third.waitForRoutes(0, nil)
	waitForValue(t, "queued output", 0, func() int { return h.getStatus().QueuedCount })
}

func TestBetterIBGPRouteDoesNotWithdrawASignedRouteAtOnce(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	upstream, _, _ := h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	third.waitForRoutes(2, h.upstreamKey)

	border.announceRoutes(0, 2, h.originKey)
	third.waitForRoutes(2, nil)
	h.publishKeys(h.originKey, h.key)
	third.waitForRoutes(0, nil)
}

func TestUnsignedIBGPRouteDoesNotWithdrawADowngradedRouteAtOnce(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	h.peerFeatures = bgp.FeatureReplacementQuery
	upstream, _, _ := h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	queries := third.collectQueries(bgp.SubtypeReplacementQuery)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	third.waitForRoutes(1, h.upstreamKey)
	upstream.announceStripped(0, 1, h.originKey, h.upstreamKey)
	third.waitForRoutes(1, nil)

	border.announceStripped(0, 1, h.originKey)
	waitForValue(t, "query or withdrawal", true, func() bool { return len(queries) > 0 || readField(third, &third.withdrawalCount) > 0 })
	require.Zero(t, readField(third, &third.withdrawalCount))
	query := <-queries
	third.send(query.AppendMessages(nil, bgp.SubtypeReplacementAnswer))
	third.waitForRoutes(0, nil)
}

// startWithBestExternalRoute returns an iBGP peer that has route 0 of upstream, and never confirms that it has the selected one.
func startWithBestExternalRoute(t *testing.T, isSelectedSigned bool) (h *harness, upstream, third *testPeer) {
	h = newHarness(t, time.Hour)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	h.peerFeatures = bgp.FeatureReplacementQuery | bgp.FeatureMissingKeys | bgp.FeaturePathKeys
	upstream, _, _ = h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	third.endFirstList()
	queries := third.collectQueries(bgp.SubtypeReplacementQuery)
	if isSelectedSigned {
		upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
		third.waitForRoutes(1, h.upstreamKey)
		border.announceRoutes(0, 1, h.originKey)
	} else {
		upstream.announceStripped(0, 1, h.originKey, h.upstreamKey)
		third.waitForRoutes(1, nil)
		border.announceStripped(0, 1, h.originKey)
	}
	waitForValue(t, "whether the router has asked", true, func() bool { return len(queries) > 0 })
	return h, upstream, third
}

func TestBestExternalRouteBesideAnUnsignedRouteEndsWithItsWithdrawal(t *testing.T) {
	_, upstream, third := startWithBestExternalRoute(t, false)
	upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0)}))
	third.waitForRoutes(0, nil)
}

func TestBestExternalRouteGetsPathKeysWhenTheViewIsOutdated(t *testing.T) {
	h, _, third := startWithBestExternalRoute(t, true)
	third.sendMissingKeys(h.key)
	third.waitForPathKeys(0, h.upstreamKey, h.originKey)
}

// configureReflectorClient adds a route reflector client and returns its router ID.
func (h *harness) configureReflectorClient() netip.Addr {
	clientID := netip.MustParseAddr("10.9.9.9")
	h.config.Peers = append(h.config.Peers, PeerConfig{SessionConfig: SessionConfig{
		Name: "client", Address: "127.0.0.1:1", ASN: routerASN, RouterID: clientID, Role: RoleInternal, Passive: true,
	}})
	h.config.Peers[len(h.config.Peers)-1].RouteReflectorClient = true
	return clientID
}

func TestReflectorSendsItsClientsRouteInPlaceOfWithdrawal(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.configureTwoPeers(routerASN, RoleInternal)
	clientID := h.configureReflectorClient()
	h.startFabric()
	reflector, third := h.connectTwoPeers(routerASN)
	client := h.connectWithRouterID(routerASN, clientID, true)
	client.announceRoutes(0, 2, h.originKey)
	third.waitForRoutes(2, h.originKey)
	reflector.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 4})

	client.announceStripped(0, 2, h.originKey)
	third.waitForRoutes(2, nil)
	third.waitForRoutes(0, nil)
}

// A peer that answers no queries gets a fixed time for the selected route to arrive.
func TestIBGPWithdrawalWaitsForAFixedTimeAtAStandardPeer(t *testing.T) {
	t.Parallel()
	const cycle = model.Cycle(10 * time.Second)
	for name, test := range map[string]struct{ isClient, becomesUnsigned bool }{
		"eBGP route":                         {},
		"client route":                       {isClient: true},
		"client route that becomes unsigned": {isClient: true, becomesUnsigned: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Duration(cycle))
			h.configureTwoPeers(routerASN, RoleInternal)
			h.config.Peers[0].Role = RoleProvider
			clientID := h.configureReflectorClient()
			source, _, _ := h.startFabric()
			border, third := h.connectTwoPeers(routerASN)
			if test.isClient {
				source = h.connectWithRouterID(routerASN, clientID, true)
			}
			source.announceRoutes(0, 1, h.originKey, h.upstreamKey)
			third.waitForRoutes(1, h.upstreamKey)

			replacedAt := time.Now()
			if test.becomesUnsigned {
				border.announceRoutes(0, 1, h.originKey, h.originKey, h.upstreamKey)
				h.waitForReceived(api.ReceivedCounts{Valid: 2})
				source.announceStripped(0, 1, h.originKey, h.upstreamKey)
			} else {
				border.announceRoutes(0, 1, h.originKey)
			}
			waitForValue(t, "withdrawal count", 1, func() int { return readField(third, &third.withdrawalCount) })
			assert.Greater(t, time.Since(replacedAt), cycle.RefreshTimeout()+time.Second)
		})
	}
}

// collectQueries makes the peer pass on the router's messages of subtype.
func (p *testPeer) collectQueries(subtype bgp.ExtensionSubtype) <-chan bgp.ReplacementQuery {
	queries := make(chan bgp.ReplacementQuery, 1000)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleMessage = func(message bgp.Message, encoding bgp.Encoding) error {
		if message.Type != bgp.TypeExtension || message.Subtype != subtype {
			return p.applyStandardMessage(message, encoding)
		}
		query, err := bgp.ParseReplacementQuery(message.Body)
		queries <- query
		return err
	}
	return queries
}

func (p *testPeer) getRouterID() uint32 {
	return binary.BigEndian.Uint32(p.routerID.AsSlice())
}

func TestIBGPWithdrawalWaitsUntilThePeerHasTheReplacement(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.config.Peers[0].Role = RoleProvider
	h.peerFeatures = bgp.FeatureReplacementQuery
	upstream, _, _ := h.startFabric()
	border, third := h.connectTwoPeers(routerASN)
	queries := third.collectQueries(bgp.SubtypeReplacementQuery)
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	third.waitForRoutes(2, h.upstreamKey)
	border.announceRoutes(0, 2, h.originKey)
	third.waitForRoutes(2, nil)

	// A peer without the feature would lose the routes after the second interval.
	var query bgp.ReplacementQuery
	for range 3 {
		query = <-queries
	}
	assert.Equal(t, bgp.ReplacementQuery{OriginatorID: border.getRouterID(), Prefixes: []bgp.Prefix{makePrefix(0), makePrefix(1)}}, query)
	assert.Zero(t, readField(third, &third.withdrawalCount))
	query.Prefixes = query.Prefixes[:1]
	third.send(query.AppendMessages(nil, bgp.SubtypeReplacementAnswer))
	third.waitForRoutes(1, nil)
	assert.NotEmpty(t, third.getRoute(1).message)

	upstream.send(bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(0), makePrefix(1)}))
	third.waitForRoutes(0, nil)
	waitForValue(t, "queued output", 0, func() int { return h.getStatus().QueuedCount })
}

func TestRouterConfirmsOnlyTheReplacementsThatItHas(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.configureTwoPeers(routerASN, RoleInternal)
	h.peerFeatures = bgp.FeatureReplacementQuery
	upstream, _, _ := h.startFabric()
	asker, border := h.connectTwoPeers(routerASN)
	answers := asker.collectQueries(bgp.SubtypeReplacementAnswer)
	asker.announceStripped(0, 7, h.originKey, h.upstreamKey)
	border.announceRoutes(1, 2, h.originKey)
	border.announceRoutes(2, 3, newTestKey(t, originASN))
	border.announceStripped(3, 4, h.originKey)
	upstream.announceRoutes(4, 5, h.upstreamKey)
	upstream.announceUnsigned(6, 7)
	h.waitForReceived(api.ReceivedCounts{Valid: 2, Unsigned: 9, Pending: 1})

	// An unsigned iBGP route counts only if it is the one that the asker has selected.
	for originatorID, numbers := range map[uint32][]int{border.getRouterID(): {1, 3, 4, 6}, 1: {1, 4, 6}} {
		query := bgp.ReplacementQuery{OriginatorID: originatorID}
		var expected []bgp.Prefix
		for number := range 7 {
			query.Prefixes = append(query.Prefixes, makePrefix(number))
			if slices.Contains(numbers, number) {
				expected = append(expected, makePrefix(number))
			}
		}
		asker.send(query.AppendMessages(nil, bgp.SubtypeReplacementQuery))
		assert.Equal(t, expected, (<-answers).Prefixes)
	}
}
