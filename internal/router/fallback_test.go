package router

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/policy"
)

// waitWhileFresh publishes the usual keys until duration has passed.
func (h *harness) waitWhileFresh(duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
	}
}

func TestFallbackForForgedKeyStartsUnderAStaleViewAndEndsWithInvalidRoutes(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	upstream, signed, _ := h.startFabric()
	forged := newTestKey(t, originASN)
	readAt := time.Now()
	h.publishKeys(h.originKey, h.upstreamKey, h.key)
	upstream.announceRoutes(0, 5, forged, h.upstreamKey)
	upstream.waitForSession(2)
	assert.Greater(t, time.Since(readAt), 3900*time.Millisecond)
	offer := readField(upstream, &upstream.session).Remote
	assert.Zero(t, offer.BGPsecReceive)
	assert.NotZero(t, offer.BGPsecSend)
	assert.Equal(t, []api.Fallback{{Peer: "upstream", Key: forged.getID(), Reason: api.FallbackKeyUnavailable, WholeSession: true}},
		getJSON[api.ViewStatus](h, api.PathView).Fallbacks)
	assert.Zero(t, h.getStatus().Routes.Best)
	upstream.announceUnsigned(0, 5)
	upstream.sendEndOfRIB()
	signed.waitForRoutes(5, nil)

	waitForValue(t, "session count", 3, func() int {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return readField(upstream, &upstream.sessionCount)
	})
	upstream.announceRoutes(0, 5, forged, h.upstreamKey)
	waitForValue(t, "received routes", api.ReceivedCounts{Invalid: 5}, func() api.ReceivedCounts {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return h.getStatus().Routes.Received
	})
	signed.waitForRoutes(0, nil)
}

func TestFallbackThatEndsDuringItsTableTransferDoesNotWaitForTheRestartTime(t *testing.T) {
	const restartTime = 10 * time.Second
	h := newHarness(t, restartTime/2)
	h.config.RestartTime = config.Duration(restartTime)
	upstream, _, _ := h.startFabric()
	upstream.announceRoutes(0, 5, newTestKey(t, originASN), h.upstreamKey)
	upstream.waitForSession(2)
	restartedAt := time.Now()
	waitForValue(t, "fallback count", 0, func() int {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return len(getJSON[api.ViewStatus](h, api.PathView).Fallbacks)
	})
	upstream.sendEndOfRIB()
	waitForValue(t, "session count", 3, func() int {
		h.publishKeys(h.originKey, h.upstreamKey, h.key)
		return readField(upstream, &upstream.sessionCount)
	})
	assert.Less(t, time.Since(restartedAt), restartTime*9/10)
	assert.NotZero(t, readField(upstream, &upstream.session).Remote.BGPsecReceive)
}

func TestOutdatedPredecessorStaysUntilASlowCacheBringsTheKey(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{AddCommunities: []string{"1:1"}}}}}
	upstream, signed, _ := h.startFabric()
	newKey := newTestKey(t, originASN)
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	upstream.announceRoutes(0, 1, newKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Valid: 1, Pending: 1})
	h.config.Peers[0].ImportPolicies = []string{"in"}
	require.NoError(t, h.reloadConfig())
	time.Sleep(3 * model.Cycle(time.Minute).RefreshTimeout())
	h.publishKeys(newKey, h.upstreamKey, h.key)
	waitForValue(t, "path length", 3, func() int { return len(signed.getRoute(0).asPath) })
	assert.Zero(t, readField(signed, &signed.withdrawalCount))
	assert.Equal(t, 1, readField(upstream, &upstream.sessionCount))
}

func TestOutdatedPredecessorExpiresAfterTwoCyclesWhereNoFallbackApplies(t *testing.T) {
	t.Parallel()
	const cycle = model.Cycle(time.Second)
	for name, preventFallback := range map[string]func(*harness){
		"no graceful restart": func(h *harness) {
			h.editCapabilities = func(capabilities *bgp.Capabilities) { capabilities.GracefulRestart = false }
		},
		"require_bgpsec": func(h *harness) { h.config.Peers[0].RequireBGPsec = true },
		"import policy": func(h *harness) {
			h.config.Policies = []policy.Config{{Name: "in", Rules: []policy.RuleConfig{{PathState: "unsigned", Action: "reject"}}}}
			h.config.Peers[0].ImportPolicies = []string{"in"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Duration(cycle))
			preventFallback(h)
			upstream, signed, _ := h.startFabric()
			upstream.announceRoutes(0, 1, h.upstreamKey)
			upstream.announceRoutes(1, 2, h.originKey, h.upstreamKey)
			signed.waitForRoutes(2, h.key)
			changedAt := time.Now()
			upstream.announceRoutes(0, 2, newTestKey(t, originASN), h.upstreamKey)
			signed.waitForRoutes(1, h.key)
			assert.GreaterOrEqual(t, time.Since(changedAt), cycle.FreshnessLimit())
			assert.NotEmpty(t, signed.getRoute(1).message, "a re-signed route keeps its predecessor")
			assert.Equal(t, 1, readField(upstream, &upstream.sessionCount))
		})
	}
}

func TestStalledPeerGetsARouteRefreshAndHoldsOnlyADrainThatKeepsSignatures(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	h.config.HoldTime = new(config.Duration(3 * time.Second))
	h.config.RestartTime = config.Duration(time.Second)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.originKey, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	id := h.originKey.getID()
	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 1, KeepsSignatures: true}})
	waitForValue(t, "has a ROUTE-REFRESH", true, func() bool { return readField(upstream, &upstream.refreshCount) > 0 })
	h.waitWhileFresh(time.Second)
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 1, RouteCount: 5}, h.getAnswer)
	assert.Empty(t, h.getReport().Details.StalledPeers)

	h.cache.SetProbes([]api.Probe{{Key: id, ProbeRound: 2}})
	waitForValue(t, "answer", api.ProbeAnswer{Key: id, ProbeRound: 2}, h.getAnswer)
	assert.Equal(t, []api.StalledPeer{{Key: id, Peer: "upstream"}}, h.getReport().Details.StalledPeers)
	signed.waitForRoutes(5, h.key)
	assert.Equal(t, 1, readField(upstream, &upstream.sessionCount))
	assert.Zero(t, readField(signed, &signed.refreshCount))
}

func TestStopRequestNeedsTheNewestSignedLease(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 5, h.upstreamKey)
	signed.waitForRoutes(5, h.key)
	assert.Equal(t, api.KeyUsage{SKI: h.upstreamKey.ski, ASNs: []uint32{upstreamASN}, DependentRouteCount: 5},
		getJSON[api.KeyUsage](h, api.PathKeyUsage+"?ski="+h.upstreamKey.ski.String()))

	stop := api.SigningKeyStop{Lease: api.Lease{ASN: routerASN, LeaseID: api.LeaseID{Epoch: 1, Counter: 2}}, SKIs: []model.SKI{h.key.ski}}
	assert.Equal(t, http.StatusForbidden, httpapi.GetStatus(h.postRequest(h.ca, api.PathSigningKeyStop, stop)))
	require.NoError(t, stop.Lease.Sign(h.replica))
	require.NoError(t, h.postRequest(h.ca, api.PathSigningKeyStop, stop))
	signed.waitForRoutes(5, nil)

	activation := api.KeyActivation{Lease: stop.Lease, PrivateKey: newTestKey(t, routerASN).der}
	activation.Lease.Counter--
	require.NoError(t, activation.Lease.Sign(h.replica))
	assert.Equal(t, http.StatusConflict, httpapi.GetStatus(h.postRequest(h.ca, api.PathSigningKey, activation)))
}

func TestFallbackReadmitsNoRouteThatWasRejectedForARevokedKey(t *testing.T) {
	h := newHarness(t, 2*time.Second)
	upstream, signed, _ := h.startFabric()
	newKey, revokedPeerKey := newTestKey(t, originASN), newTestKey(t, upstreamASN)
	h.publishKeys(h.originKey, revokedPeerKey, h.upstreamKey, h.key)
	h.publishKeys(h.upstreamKey, h.key)
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	upstream.announceRoutes(3, 4, revokedPeerKey)
	h.waitForReceived(api.ReceivedCounts{Invalid: 4})
	upstream.announceRoutes(4, 5, newKey, h.upstreamKey)

	// The second unsigned session follows one that has withdrawn every route.
	for sessionCount := 2; sessionCount <= 3; sessionCount++ {
		upstream.waitForSession(sessionCount)
		require.Zero(t, readField(upstream, &upstream.session).Remote.BGPsecReceive)
		asPath := bgp.AppendPrepended(nil, bgp.AppendPrepended(nil, nil, originASN, 1), upstreamASN, 1)
		upstream.send(upstream.encodeAnnouncements(nil, bgp.Attributes{ASPath: asPath}, makePrefix(0), makePrefix(4), makePrefix(1)))
		upstream.announceUnsigned(2, 4) // Route 2 has another path, and route 3 had only the peer's own key.
		upstream.sendEndOfRIB()
		h.waitForReceived(api.ReceivedCounts{Unsigned: 3, Invalid: 2})
		signed.waitForRoutes(3, nil)
		assert.Empty(t, signed.getRoute(0).message+signed.getRoute(1).message)
		readField(upstream, &upstream.session).Close(&bgp.Notification{Code: bgp.CodeCease})
		signed.waitForRoutes(0, nil)
	}
}

func TestRouterThatRestartsWithoutAViewNamesTheKeysOfRoutesThatItHadRejected(t *testing.T) {
	h := newHarness(t, 10*time.Second)
	upstream, _, _ := h.startFabric()
	h.publishKeys(h.upstreamKey, h.key)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	waitForValue(t, "whether the routes are saved", true, func() bool {
		content, _ := os.ReadFile(filepath.Join(h.config.DataDirectory.String(), revokedRoutesFileName))
		return strings.Contains(string(content), makePrefix(0).String())
	})
	h.stop()
	h.cache.Close()
	h.config.ViewWait = config.Duration(time.Millisecond)
	h.config.Listen = strings.Replace(h.config.Listen, ":11790", ":11791", 1) // The earlier peers do not connect there.
	h.config.Peers = slices.Delete(h.config.Peers, 1, 2)
	h.startRouter()
	upstream, legacy := h.connectPeer(upstreamASN, true), h.connectPeer(legacyASN, false)
	upstream.announceStripped(0, 2, h.originKey, h.upstreamKey)
	upstream.sendEndOfRIB()
	legacy.sendEndOfRIB()
	legacy.waitForKeyCommunities(0, h.originKey)
	legacy.waitForKeyCommunities(1)
}

func TestRouterSavesItsRevokedRoutesWhenItStops(t *testing.T) {
	h := newHarness(t, time.Hour)
	upstream, _, _ := h.startFabric()
	h.publishKeys(h.upstreamKey, h.key)
	upstream.announceRoutes(0, 1, h.originKey, h.upstreamKey)
	h.waitForReceived(api.ReceivedCounts{Invalid: 1})
	h.stop()
	content, err := os.ReadFile(filepath.Join(h.config.DataDirectory.String(), revokedRoutesFileName))
	require.NoError(t, err)
	assert.Contains(t, string(content), makePrefix(0).String())
}
