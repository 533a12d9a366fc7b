package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/config"
)

func TestSessionThatBothSidesOpenedWithoutAViewIsUpgraded(t *testing.T) {
	h := newHarness(t, time.Minute)
	h.config.ViewWait = config.Duration(time.Millisecond)
	h.startRouter()
	legacy := h.connectPeer(legacyASN, false)
	h.peerFeatures = bgp.FeatureBGPsecConfigured
	upstream := h.connectPeer(upstreamASN, false)

	h.publishKeys(h.upstreamKey)
	upstream.waitForSession(2)
	require.Equal(t, selectFamilies(true), readField(upstream, &upstream.session).Remote.BGPsecReceive)
	require.Equal(t, 1, readField(legacy, &legacy.sessionCount))
}

// The peers send no End-of-RIB, so a router that waited for each would need a restart_time of two cycles per session.
func TestSlowPeerDoesNotKeepOtherSessionsOnAnExpiringView(t *testing.T) {
	const cycle = 5 * time.Second
	for _, hasGracefulRestart := range []bool{true, false} {
		t.Run(fmt.Sprint("graceful restart ", hasGracefulRestart), func(t *testing.T) {
			h := newHarness(t, cycle)
			h.editCapabilities = func(c *bgp.Capabilities) { c.GracefulRestart = hasGracefulRestart }
			h.upstreamKey.expiresAt = time.Now().Add(5 * cycle)
			upstream, signed, _ := h.startFabric()
			upstream.announceRoutes(0, 10, h.upstreamKey)
			signed.waitForRoutes(10, h.key)
			session := readField(upstream, &upstream.session)
			<-session.Done()
			if !hasGracefulRestart { // No End-of-RIB is awaited from such a peer, so it must stay away.
				upstream.speaker.Close()
			}
			require.Eventually(t, func() bool { return readField(signed, &signed.sessionCount) == 2 }, cycle+cycle/2, 10*time.Millisecond)
		})
	}
}
