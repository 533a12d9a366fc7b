package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/config"
)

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
