package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestStandardPeerWithARevokedKeyIsUnsignedOnlyInRoutesWithValidEarlierHops(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{PathState: "valid", AddCommunities: []string{"1:1"}}}}}
	h.config.Peers[0].ImportPolicies = []string{"in"}
	stolenKey, newKey := newTestKey(t, originASN), newTestKey(t, upstreamASN)
	upstream, signed, _ := h.startFabric()
	h.publishKeys(h.originKey, stolenKey, h.upstreamKey, h.key)
	upstream.announceRoutes(0, 1, h.upstreamKey)
	upstream.announceRoutes(1, 2, h.originKey, h.upstreamKey)
	upstream.announceRoutes(2, 3, stolenKey, h.upstreamKey)
	signed.waitForRoutes(3, h.key)

	h.publishKeys(h.originKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 2, Invalid: 1})
	signed.waitForRoutes(2, nil)
	assert.Empty(t, signed.getRoute(1).communities, "the import policy must match the route as unsigned")
	assert.Zero(t, getJSON[api.KeyUsage](h, api.PathKeyUsage+"?ski="+h.upstreamKey.ski.String()).DependentRouteCount)

	// Route 3 has a revoked earlier hop, and route 4 has the signatures of another prefix.
	upstream.announceRoutes(3, 4, stolenKey, h.upstreamKey)
	upstream.send(upstream.encodePaths(4, signPaths(0, 1, h.originKey, h.upstreamKey)))
	upstream.announceRoutes(5, 6, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 3, Invalid: 3})

	h.publishKeys(newKey, h.key)
	assert.Equal(t, api.BestCounts{Unsigned: 1}, h.getStatus().Routes.Best, "a later revocation applies at once")
	upstream.announceRoutes(0, 1, newKey)
	signed.waitForRoutes(1, h.key)
	assert.Equal(t, []string{"1:1"}, signed.getRoute(0).communities)
	assert.Equal(t, 1, getJSON[[]api.Peer](h, api.PathPeers)[0].EstablishedCount)
}

func TestForgedRouteStaysInvalidWhileItsKeyIsRevokedAndWhenItReturns(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	upstream, _, _ := h.startFabric()
	h.publishKeys(h.originKey, h.key)
	paths := signPaths(0, 2, h.originKey, h.upstreamKey)
	paths[1].Signatures[0] = paths[0].Signatures[0]
	upstream.send(upstream.encodePaths(0, paths))
	h.waitForReceived(api.ReceivedCounts{Unsigned: 1, Invalid: 1})
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Invalid: 1})
}

func TestSignatureWithoutARecordedPublicKeyIsVerifiedWhenItsKeyReturns(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	unrecordedKey := newTestKey(t, upstreamASN)
	h.retiredKeys = []rtr.RetiredKey{{KeyID: unrecordedKey.getID()}}
	upstream, _, _ := h.startFabric()
	paths := signPaths(0, 2, h.originKey, unrecordedKey)
	paths[1].Signatures[0] = paths[0].Signatures[0]
	upstream.send(upstream.encodePaths(0, paths))
	h.waitForReceived(api.ReceivedCounts{Unsigned: 1, Invalid: 1})
	h.retiredKeys = nil
	h.publishKeys(h.originKey, unrecordedKey, h.key)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Invalid: 1})
}

func TestPackedRoutesUnderTheRevokedKeyOfThePeerNeedValidEarlierHops(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	upstream, _ := h.startPackedFabric()
	h.publishKeys(h.originKey, h.key)
	genuine := attestSet(makeSet(0, 4), h.originKey, h.upstreamKey)
	upstream.send(genuine.encode(true, 0))
	h.waitForReceived(api.ReceivedCounts{Unsigned: 4})
	forged := attestSet(makeSet(4, 8), h.originKey, h.upstreamKey).replaceAttestation(1, genuine, 1)
	upstream.send(forged.encode(true, 0))
	h.waitForReceived(api.ReceivedCounts{Unsigned: 4, Invalid: 4})
	forged = attestSet(makeSet(8, 12), h.originKey, h.upstreamKey).replaceAttestation(0, genuine, 0)
	upstream.send(forged.encode(true, 0))
	h.waitForReceived(api.ReceivedCounts{Unsigned: 4, Invalid: 8})
}

func TestImportReloadKeepsRoutesUnderARetiredKey(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{AddCommunities: []string{"1:1"}}}}}
	upstream, _, legacy := h.startFabric()
	upstream.announceRoutes(0, 2, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(2, nil)
	h.retireOriginKey(time.Now())
	h.config.Peers[0].ImportPolicies = []string{"in"}
	require.NoError(t, h.reloadConfig())
	require.Equal(t, api.ReceivedCounts{Unsigned: 2}, h.getReceived())
	waitForValue(t, "community count", 1, func() int { return len(legacy.getRoute(1).communities) })

	h.retiredKeys = nil
	h.publishKeys(h.upstreamKey, h.key)
	assert.Zero(t, h.getStatus().Routes.Best, "an emergency has made the key a stolen one")
}

func TestImportReloadKeepsThePredecessorOfAPendingResign(t *testing.T) {
	h := newHarness(t, 20*time.Second)
	h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{AddCommunities: []string{"1:1"}}}}}
	upstream, _, legacy := h.startFabric()
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(1, nil)
	upstream.announceRoutes(0, 1, newTestKey(t, originASN), h.upstreamKey)
	waitForValue(t, "pending count", 1, func() int { return h.getReceived().Pending })
	h.config.Peers[0].ImportPolicies = []string{"in"}
	require.NoError(t, h.reloadConfig())
	time.Sleep(3 * time.Second) // The predecessor timeout of this cycle is 2 s.
	assert.Zero(t, readField(legacy, &legacy.withdrawalCount))
}

func TestRoutesUnderTheRevokedKeyOfAPeerExpireAfterItsFirstValidRoute(t *testing.T) {
	h := newHarness(t, 3*time.Second)
	newKey := newTestKey(t, upstreamASN)
	upstream, _, _ := h.startFabric()
	h.publishKeys(h.originKey, newKey, h.key)
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Unsigned: 3})
	upstream.announceRoutes(0, 1, h.originKey, newKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Unsigned: 2})
	waitForValue(t, "unsigned best route count", 0, func() int {
		h.publishKeys(h.originKey, newKey, h.key) // It keeps the view fresh.
		return h.getStatus().Routes.Best.Unsigned
	})
	upstream.announceRoutes(3, 4, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Invalid: 3})
}
