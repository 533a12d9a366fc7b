package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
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

func TestRoutesUnderRetiredKeyStayUnsignedUntilTheirReplacementsArrive(t *testing.T) {
	h := newHarness(t, time.Minute)
	newKey := newTestKey(t, originASN)
	h.peerFeatures = bgp.FeatureUnsignedFallback
	upstream, signed, legacy := h.startFabric()
	upstream.announceRoutes(0, 6, h.originKey, h.upstreamKey)
	signed.waitForRoutes(6, h.key)

	h.retireOriginKey(time.Now(), newKey)
	assert.Equal(t, api.BestCounts{Unsigned: 6}, h.getStatus().Routes.Best)
	signed.waitForRoutes(6, nil)
	upstream.waitForUnsignedKeys(h.originKey.getID())

	// A repeated or re-signed route keeps its predecessor, and a new one is not accepted.
	upstream.announceRoutes(4, 7, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 6, Invalid: 3})
	assert.Equal(t, api.BestCounts{Unsigned: 6}, h.getStatus().Routes.Best)

	upstream.announceRoutes(0, 7, newKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 7})
	signed.waitForRoutes(7, h.key)
	legacy.waitForRoutes(7, nil)
	upstream.waitForUnsignedKeys()
	assert.Zero(t, readField(signed, &signed.withdrawalCount)+readField(legacy, &legacy.withdrawalCount))
}

func TestRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation(t *testing.T) {
	const cycle = model.Cycle(4 * time.Second)
	h := newHarness(t, time.Duration(cycle))
	h.peerFeatures = bgp.FeatureUnsignedFallback
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	revokedAt := time.Now()
	h.retireOriginKey(revokedAt)
	upstream.announceStripped(0, 2, h.originKey, h.upstreamKey)
	signed.waitForRoutes(2, nil)
	assert.Greater(t, time.Since(revokedAt), time.Duration(cycle))
	assert.Less(t, time.Since(revokedAt), cycle.FreshnessLimit())
	h.waitForReceived(api.ReceivedCounts{Unsigned: 2, Invalid: 3})

	// The request ends too, and the signed routes that return keep no unsigned predecessor.
	upstream.waitForUnsignedKeys()
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Invalid: 5})
	signed.waitForRoutes(0, nil)
}

func TestStandardPeersRoutesUnderRetiredKeyGoWithinTwoCyclesOfTheRevocation(t *testing.T) {
	const cycle = model.Cycle(4 * time.Second)
	h := newHarness(t, time.Duration(cycle))
	upstream, _, legacy := h.startFabric()
	waitForSession := func(expectedCount int) {
		waitForValue(t, "session count", expectedCount, func() int {
			h.publishKeys(h.upstreamKey, h.key) // The view stays fresh.
			return readField(upstream, &upstream.sessionCount)
		})
	}
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	upstream.sendEndOfRIB()
	legacy.waitForRoutes(5, nil)
	revokedAt := time.Now()
	h.retireOriginKey(revokedAt)
	waitForSession(2)
	upstream.announceStripped(0, 5, h.originKey, h.upstreamKey)
	upstream.sendEndOfRIB()

	waitForSession(3)
	assert.Zero(t, readField(legacy, &legacy.withdrawalCount))
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	upstream.sendEndOfRIB()
	legacy.waitForRoutes(0, nil)
	assert.Less(t, time.Since(revokedAt), cycle.FreshnessLimit())
	h.waitForReceived(api.ReceivedCounts{Invalid: 5})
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

func TestEmergencyMakesARetiredKeyAStolenOne(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureUnsignedFallback
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	h.retireOriginKey(time.Now())
	upstream.waitForUnsignedKeys(h.originKey.getID())
	upstream.announceStripped(0, 2, h.originKey, h.upstreamKey)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 5, Invalid: 1})

	h.retiredKeys = nil
	h.publishKeys(h.upstreamKey, h.key)
	assert.Equal(t, api.BestCounts{Unsigned: 1}, h.getStatus().Routes.Best)
	upstream.waitForUnsignedKeys()
	upstream.announceRoutes(1, 2, h.originKey, h.upstreamKey)
	signed.waitForRoutes(0, nil)
}

func TestRouteThatChangesDuringARecheckKeepsItsPredecessorForATimeout(t *testing.T) {
	h := newHarness(t, 4*time.Second)
	h.peerFeatures = bgp.FeatureUnsignedFallback | bgp.FeatureSignedKeys
	upstream, _, legacy := h.startFabric()
	h.publishKeys(h.originKey, h.key) // An emergency revokes the peer's key.
	upstream.announceRoutes(0, 2, h.upstreamKey)
	upstream.waitForUnsignedKeys(h.upstreamKey.getID())
	upstream.announceStripped(0, 2, h.upstreamKey)
	legacy.waitForRoutes(2, nil)

	upstream.waitForUnsignedKeys()
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	upstream.waitForUnsignedKeys(h.upstreamKey.getID())
	assert.Equal(t, api.BestCounts{Unsigned: 2}, h.getStatus().Routes.Best)
	upstream.announceStripped(0, 1, h.originKey, h.upstreamKey)

	// Only the route that the peer never sends unsigned goes.
	h.waitForReceived(api.ReceivedCounts{Unsigned: 1, Invalid: 1})
	legacy.waitForRoutes(1, nil)
	assert.Equal(t, 1, readField(legacy, &legacy.withdrawalCount))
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
