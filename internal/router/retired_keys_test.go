package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// retireOriginKey publishes a view in which a scheduled rollover revoked originKey at revokedAt.
func (h *harness) retireOriginKey(revokedAt time.Time, newKeys ...*testKey) {
	h.retiredKeys = []rtr.RetiredKey{{KeyID: h.originKey.getID(), RevokedAt: revokedAt}}
	h.publishKeys(append(newKeys, h.upstreamKey, h.key)...)
}

// announceStripped sends the unsigned form of the routes that announce signs with keys.
func (p *testPeer) announceStripped(start, end int, keys ...*testKey) {
	var asPath []byte
	for _, key := range keys {
		asPath = bgp.AppendPrepended(nil, asPath, key.asn, 1)
	}
	for number := start; number < end; number++ {
		p.send(p.encodeAnnouncements(nil, bgp.Attributes{ASPath: asPath}, makePrefix(number)))
	}
}

// startRetirementFabric is startFabric with bgp.FeatureRetiredKeys at the peer "signed" and a standard BGPsec session to "legacy".
func (h *harness) startRetirementFabric() (upstream, signed, standard *testPeer) {
	h.startSigningRouter(nil)
	upstream, standard = h.connectPeer(upstreamASN, true), h.connectPeer(legacyASN, true)
	h.peerFeatures = bgp.FeatureRetiredKeys
	return upstream, h.connectPeer(signedASN, true), standard
}

func (h *harness) getBestRoute(number int) api.Route {
	return getJSON[api.RouteDetail](h, api.PathRoutes+"?prefix="+makePrefix(number).Netip().String()).Routes[0]
}

func TestRoutesUnderRetiredKeyChangeOnlyTheirLabelUntilTheirReplacementsArrive(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Peers[0].RequireBGPsec = true
	newKey := newTestKey(t, originASN)
	upstream, signed, standard := h.startRetirementFabric()
	upstream.announceRoutes(0, 6, h.originKey, h.upstreamKey)
	signed.waitForRoutes(6, h.key)
	standard.announceUnsigned(0, 1) // It is shorter, so it would displace an unsigned route.
	h.waitForReceived(api.ReceivedCounts{Valid: 6, Unsigned: 1})
	bestChangeCount := h.getStatus().Counters.BestChanges

	h.retireOriginKey(time.Now(), newKey)
	assert.Equal(t, api.BestCounts{Retired: 6}, h.getStatus().Routes.Best)
	assert.Equal(t, 6, getJSON[[]api.Peer](h, api.PathPeers)[0].Received.Retired)
	route := h.getBestRoute(0)
	assert.Equal(t, []string{"retired", "verified", "retired-key"}, []string{route.State, route.Hops[0].Result, route.Hops[1].Result})
	standard.waitForRoutes(6, nil)
	assert.Equal(t, bestChangeCount, h.getStatus().Counters.BestChanges)
	assert.Equal(t, 6, readField(signed, &signed.updateCount))

	// Route 7 has the signatures of another prefix.
	upstream.announceRoutes(4, 7, h.originKey, h.upstreamKey)
	upstream.send(upstream.encodePaths(7, signPaths(0, 1, h.originKey, h.upstreamKey)))
	h.waitForReceived(api.ReceivedCounts{Retired: 7, Unsigned: 1, Invalid: 1})
	signed.waitForRoutes(7, h.key)
	standard.waitForRoutes(7, nil)

	upstream.announceRoutes(0, 7, newKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 7, Unsigned: 1, Invalid: 1})
	standard.waitForRoutes(7, h.key)
	assert.Zero(t, readField(signed, &signed.withdrawalCount)+readField(standard, &standard.withdrawalCount))
}

func TestPackedRoutesUnderRetiredKeyGoUnsignedToAPeerThatWouldRejectThem(t *testing.T) {
	h := newHarness(t, time.Hour)
	newKey, newUpstreamKey := newTestKey(t, originASN), newTestKey(t, upstreamASN)
	upstream, downstream := h.startPackedFabric(newKey, newUpstreamKey)
	waitForPackedCount := func(expected int) {
		waitForValue(t, "packed route count", expected, func() int { return len(downstream.getPackedRoutes()) })
	}
	upstream.send(attestSet(makeSet(0, 4), h.originKey, h.upstreamKey).encode(true, 0))
	waitForPackedCount(4)
	h.retireOriginKey(time.Now(), newKey, newUpstreamKey)
	waitForPackedCount(0)
	upstream.sendAndWait(attestSet(makeSet(0, 4), h.originKey, newUpstreamKey).encode(false, 0))
	h.waitForReceived(api.ReceivedCounts{Retired: 4})
	upstream.send(attestSet(makeSet(0, 4), newKey, newUpstreamKey).encode(false, 0))
	h.waitForReceived(api.ReceivedCounts{Valid: 4})
	waitForPackedCount(4)
	assert.Zero(t, readField(&downstream.testPeer, &downstream.withdrawalCount))
}

func TestRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation(t *testing.T) {
	const cycle = model.Cycle(4 * time.Second)
	h := newHarness(t, time.Duration(cycle))
	upstream, signed, standard := h.startRetirementFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	revokedAt := time.Now()
	h.retireOriginKey(revokedAt)
	signed.waitForRoutes(0, nil)
	standard.waitForRoutes(0, nil)
	assert.Greater(t, time.Since(revokedAt), time.Duration(cycle))
	assert.Less(t, time.Since(revokedAt), cycle.FreshnessLimit())
	upstream.announceRoutes(5, 6, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Invalid: 6})
	assert.Equal(t, 1, readField(upstream, &upstream.sessionCount))
}

// The router has never held the key, so it recovers the public key from a signature.
func TestForgedRouteStaysInvalidUnderARetiredKeyWithoutARecordedPublicKey(t *testing.T) {
	h := newHarness(t, time.Hour)
	retiredKey, forger := newTestKey(t, upstreamASN), newTestKey(t, upstreamASN)
	forger.ski = retiredKey.ski
	h.retiredKeys = []rtr.RetiredKey{{KeyID: retiredKey.getID(), RevokedAt: time.Now()}}
	h.startSigningRouter(nil)
	upstream := h.connectPacked(upstreamASN)
	upstream.announceRoutes(0, 1, forger)
	upstream.announceRoutes(1, 3, h.originKey, retiredKey)
	upstream.announceRoutes(3, 4, h.originKey, forger)
	genuine := attestSet(makeSet(4, 8), h.originKey, retiredKey)
	upstream.sendAndWait(attestSet(makeSet(8, 12), h.originKey, retiredKey).replaceAttestation(0, genuine, 0).encode(true, 0),
		genuine.encode(true, 0))
	h.waitForReceived(api.ReceivedCounts{Retired: 6, Invalid: 6})
	assert.Equal(t, "retired-key", h.getBestRoute(1).Hops[0].Result)
	assert.Equal(t, "bad-signature", h.getBestRoute(0).Hops[0].Result)
}

func TestPendingRouteBecomesRetiredIfItsKeyWasRevokedUnseen(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, _, legacy := h.startFabric()
	unseenKey := newTestKey(t, originASN)
	upstream.announceRoutes(0, 2, unseenKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Pending: 2})
	h.retiredKeys = []rtr.RetiredKey{{KeyID: unseenKey.getID(), RevokedAt: time.Now()}}
	h.publishKeys(h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Retired: 2})
	legacy.waitForRoutes(2, nil)
}

func TestRouterThatLearnsOfARetirementTooLateKeepsNoRoute(t *testing.T) {
	const cycle = model.Cycle(time.Second)
	h := newHarness(t, time.Duration(cycle))
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	revokedAt := time.Now()
	time.Sleep(cycle.FreshnessLimit())
	h.retireOriginKey(revokedAt)
	assert.Zero(t, h.getStatus().Routes.Best)
}

// The router's previous view is fresh and has the key, as after a rollback of the repository.
func TestRetirementCountsOnTheRepositorysClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{-5 * time.Hour, 0, 5 * time.Hour} {
		for age, expected := range map[time.Duration]api.ReceivedCounts{85 * time.Minute: {Retired: 5}, 95 * time.Minute: {Invalid: 5}} {
			t.Run(fmt.Sprint("offset ", clockOffset, " age ", age), func(t *testing.T) {
				h := newHarness(t, time.Hour)
				h.repositoryClockOffset = clockOffset
				upstream, signed, _ := h.startRetirementFabric()
				upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
				signed.waitForRoutes(5, h.key)
				h.retireOriginKey(h.getRepositoryTime().Add(-age))
				assert.Equal(t, expected, h.getReceived())
			})
		}
	}
}

func TestEarlierVersionOfARecordEndsTheRetirement(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, signed, _ := h.startRetirementFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	h.retireOriginKey(time.Now())
	h.retireOriginKey(time.Now().Add(-85 * time.Minute))
	require.Equal(t, api.ReceivedCounts{Retired: 5}, h.getReceived())
	h.retireOriginKey(time.Now().Add(-95 * time.Minute))
	assert.Equal(t, api.ReceivedCounts{Invalid: 5}, h.getReceived())
}

func TestRetirementWithoutTheRepositorysClockCountsFromThePreviousRead(t *testing.T) {
	id, now := model.KeyID{ASN: originASN}, view.Instant{Boot: 10 * time.Hour, Wall: time.Now()}
	previous := validationSnapshot{cycle: model.Cycle(time.Hour), view: &view.View{ReadAt: now.Boot, Keys: keytable.New(view.Key{KeyID: id})}}
	next := &view.View{KeysVersion: 1, RetiredKeys: []rtr.RetiredKey{{KeyID: id, RevokedAt: now.Wall.Add(-5 * time.Hour)}}}
	derived, _ := previous.deriveNext(next, nil, now, &missingKeyRanking{}, nil)
	assert.Equal(t, []retirement{{id, now.Boot + 90*time.Minute}}, derived.retired.ListItems())
}

func TestEmergencyMakesARetiredKeyACompromisedOne(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{PathState: "valid", AddCommunities: []string{"1:1"}}}}}
	upstream, signed, standard := h.startRetirementFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	h.retireOriginKey(time.Now())
	h.config.Peers[0].ImportPolicies = []string{"in"}
	require.NoError(t, h.reloadConfig())
	require.Equal(t, api.ReceivedCounts{Retired: 5}, h.getReceived())
	waitForValue(t, "community count", 1, func() int { return len(standard.getRoute(4).communities) })

	h.retiredKeys = nil
	h.publishKeys(h.upstreamKey, h.key)
	assert.Zero(t, h.getStatus().Routes.Best)
	signed.waitForRoutes(0, nil)
	standard.waitForRoutes(0, nil)
	upstream.announceRoutes(5, 6, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Invalid: 6})
}

func TestReloadAndPeerDrainKeepTheTimeoutOfARetiredKey(t *testing.T) {
	t.Parallel()
	const cycle = model.Cycle(4 * time.Second)
	for name, applyChange := range map[string]func(*harness) error{
		"reload": func(h *harness) error {
			h.config.Peers[0].ImportPolicies = []string{"in"}
			return h.reloadConfig()
		},
		"peer drain": func(h *harness) error {
			return h.postRequest(h.operator, api.PathPeerCommand, api.PeerCommand{Peer: "upstream", Action: api.PeerActionDrain})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Duration(cycle))
			h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{AddCommunities: []string{"1:1"}}}}}
			upstream, _, legacy := h.startFabric()
			upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
			legacy.waitForRoutes(1, nil)

			revokedAt := time.Now()
			h.retireOriginKey(revokedAt)
			require.NoError(t, applyChange(h))
			waitForValue(t, "withdrawal count", 1, func() int { return readField(legacy, &legacy.withdrawalCount) })
			assert.Greater(t, time.Since(revokedAt), time.Duration(cycle)*14/10)
		})
	}
}
