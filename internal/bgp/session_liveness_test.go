package bgp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestLivenessMonitorTellsABusyPeerFromAHungOne(t *testing.T) {
	t.Parallel()
	local, peer := connectSessions(t, PeerConfig{})
	local.Features = FeatureRelay
	discardMessages(local)
	var localMonitor, peerMonitor LivenessMonitor
	waitForSilence := func(isExpected func(checkCount int) bool, description string) {
		testutil.WaitUntil(t, time.Minute, description, func() bool {
			localMonitor.CheckPeer(local)
			return isExpected(localMonitor.SilentCheckCount)
		})
	}
	waitForSilence(func(count int) bool { return count >= 3 }, "the hung peer is silent")

	peerMonitor.CheckPeer(peer)
	for range 3 { // The peer runs, but has not read the marker.
		waitForSilence(func(count int) bool { return count >= 3 }, "the peer is silent")
		peerMonitor.CheckPeer(peer)
		waitForSilence(func(count int) bool { return count == 0 }, "a heartbeat has arrived")
		require.Equal(t, 1, local.UnacknowledgedMarkers())
	}
	discardMessages(peer)
	require.NoError(t, local.WaitOutputConsumed(t.Context()))
	require.NoError(t, local.Err())
}
