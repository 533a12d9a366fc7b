package router

import (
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
