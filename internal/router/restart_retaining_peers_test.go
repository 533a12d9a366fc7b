package router

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// startWithRetainingPeer starts a router with one prefix, whose other peers are missing, and a peer that retains its routes.
func startWithRetainingPeer(t *testing.T) (*harness, *testPeer) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime, h.config.Originate = config.Duration(30*time.Minute), []netip.Prefix{makePrefix(0).Netip()}
	h.startSigningRouter(nil)
	h.peerFeatures = bgp.FeatureRetainsRoutes
	retaining := h.connectPeer(signedASN, true)
	time.Sleep(3 * deferralPollInterval)
	require.Zero(t, readField(retaining, &retaining.updateCount))
	return h, retaining
}

func TestRouteRefreshReleasesTheTableForARetainingPeer(t *testing.T) {
	h, retaining := startWithRetainingPeer(t)
	retaining.send(bgp.AppendRouteRefresh(nil, bgp.IPv4))
	retaining.waitForRoutes(1, h.key)
}

func TestOnlyAnEmergencyDrainReleasesTheTableForARetainingPeer(t *testing.T) {
	h, retaining := startWithRetainingPeer(t)
	h.cache.SetProbes([]api.Probe{{Key: h.originKey.getID(), ProbeRound: 1}})
	time.Sleep(5 * deferralPollInterval)
	require.Zero(t, readField(retaining, &retaining.updateCount))
	h.cache.SetProbes([]api.Probe{{Key: h.originKey.getID(), ProbeRound: 2, Emergency: true}})
	retaining.waitForRoutes(1, h.key)
}

func TestRouterAsksForTheTableWhenARetainedRouteBecomesInvalid(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureExportClass
	upstream, _, legacy := h.startFabric()
	upstream.announceRoutes(0, 3, h.originKey, h.upstreamKey)
	legacy.waitForRoutes(3, nil)
	upstream.speaker.Close()
	upstream = h.connectPeer(upstreamASN, true)
	h.publishKeys(h.originKey, h.key)
	waitForValue(t, "the ROUTE-REFRESH count", 1, func() int { return readField(upstream, &upstream.refreshCount) })
}

func TestRepeatedRestartsAccumulateNoRoutesBeyondThePrefixLimit(t *testing.T) {
	const limit = 10
	h := newHarness(t, time.Hour)
	h.peerFeatures, h.config.Peers[0].MaxPrefixes = bgp.FeatureExportClass, limit
	upstream, _, _ := h.startFabric()
	for round := range 4 {
		upstream.announceUnsigned(round*limit, (round+1)*limit)
		require.NoError(t, readField(upstream, &upstream.session).WaitOutputConsumed(t.Context()))
		require.LessOrEqual(t, h.getStatus().Routes.Best.Unsigned, 2*limit)
		upstream.speaker.Close()
		upstream = h.connectPeer(upstreamASN, true)
	}
}

func TestRouterWithAnEmptyDataDirectoryDefersEndOfRIBForARestartedPeer(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime, h.config.Peers = config.Duration(30*time.Minute), h.config.Peers[:2]
	h.startSigningRouter(nil)
	h.peerFeatures = bgp.FeatureExportClass | bgp.FeatureRestartRounds | bgp.FeatureAwaitsTables
	h.editCapabilities = func(capabilities *bgp.Capabilities) { capabilities.Restarting = true }
	restarted := h.connectPeer(signedASN, true)
	time.Sleep(3 * deferralPollInterval)
	h.peerFeatures, h.editCapabilities = 0, nil
	upstream := h.connectPeer(upstreamASN, true)
	upstream.announceUnsigned(0, 2)
	upstream.sendEndOfRIB()
	waitForValue(t, "End-of-RIB count", 2, func() int { return len(readField(restarted, &restarted.endOfRIBRouteCounts)) })
	require.Equal(t, []int{2, 2}, readField(restarted, &restarted.endOfRIBRouteCounts))
}

func TestSessionForTheRelayOnlyExtendsNoRetention(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime, h.peerFeatures = config.Duration(time.Second), bgp.FeatureExportClass
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, 3)
	legacy.waitForRoutes(3, nil)
	upstream.speaker.Close()
	h.peerFeatures |= relayOnlyFeatures | bgp.FeatureRequiresBGPsec
	upstream = h.connectPeer(upstreamASN, false)
	require.True(t, isRelayOnly(readField(upstream, &upstream.session)))
	legacy.waitForRoutes(0, nil)
}
