package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
)

const retainedRouteCount = 100

// startSlowTransfer restarts upstream under a restart_time of 1 s. announceNext sends its next route, five per second.
func startSlowTransfer(h *harness) (announceNext func()) {
	h.config.RestartTime = config.Duration(time.Second)
	h.config.HoldTime = new(config.Duration(3 * time.Second))
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	upstream.speaker.Close()
	upstream = h.connectPeer(upstreamASN, true)
	number := 0
	return func() {
		upstream.announceUnsigned(number, number+1)
		number++
		time.Sleep(200 * time.Millisecond)
	}
}

func TestRetentionLastsWhileTheTableMakesProgress(t *testing.T) {
	const sentCount = 20
	h := newHarness(t, time.Minute)
	announceNext := startSlowTransfer(h)
	for range sentCount {
		announceNext()
	}
	assert.Equal(t, retainedRouteCount, h.getStatus().Routes.Best.Unsigned)
	waitForValue(t, "routes after a stall", sentCount, func() int { return h.getStatus().Routes.Best.Unsigned })
}

func TestProgressExtendsNoRetentionBeyondTwoCycles(t *testing.T) {
	const cycle = model.Cycle(3 * time.Second)
	h := newHarness(t, time.Duration(cycle))
	announceNext := startSlowTransfer(h)
	for start := time.Now(); time.Since(start) < cycle.FreshnessLimit(); {
		announceNext()
	}
	assert.Less(t, h.getStatus().Routes.Best.Unsigned, retainedRouteCount)
}

func (p *testPeer) sendEndOfRIB() {
	p.send(bgp.AppendEndOfRIB(bgp.AppendEndOfRIB(nil, bgp.IPv4), bgp.IPv6))
}

func TestConnectionCollisionKeepsRetainedRoutes(t *testing.T) {
	for name, reason := range map[string]error{
		"with NOTIFICATION": &bgp.Notification{Code: bgp.CodeCease, Subcode: bgp.CeaseConnectionCollision}, "without NOTIFICATION": nil,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Hour)
			h.config.RestartTime = config.Duration(30 * time.Minute)
			upstream, _, legacy := h.startFabric()
			upstream.announceUnsigned(0, retainedRouteCount)
			legacy.waitForRoutes(retainedRouteCount, nil)
			for step, closeReason := range []error{nil, reason} {
				readField(upstream, &upstream.session).Close(closeReason)
				upstream.waitForSession(step + 2)
				require.NoError(t, readField(upstream, &upstream.session).WaitOutputConsumed(t.Context()))
			}
			assert.Equal(t, retainedRouteCount, h.getStatus().Routes.Best.Unsigned)
			upstream.sendEndOfRIB()
			legacy.waitForRoutes(0, nil)
		})
	}
}

func TestSessionsWithoutUpdatesDoNotExtendRetention(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime = config.Duration(3 * time.Second)
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	waitForValue(t, "retained routes", 0, func() int {
		upstream.speaker.Close()
		upstream = h.connectPeer(upstreamASN, true)
		time.Sleep(200 * time.Millisecond)
		return h.getStatus().Routes.Best.Unsigned
	})
}

func TestNewSessionExtendsNoRetentionBeyondTwoCycles(t *testing.T) {
	// Two cycles less the hold time end 6 s after the session, and restart_time at least 7.2 s after it.
	h := newHarness(t, 4500*time.Millisecond)
	h.config.RestartTime = config.Duration(4 * time.Second)
	h.config.HoldTime = new(config.Duration(3 * time.Second))
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	upstream.speaker.Close()
	time.Sleep(3200 * time.Millisecond)
	reconnectedAt := time.Now()
	h.connectPeer(upstreamASN, true)
	waitForValue(t, "retained routes", 0, func() int { return h.getStatus().Routes.Best.Unsigned })
	assert.Less(t, time.Since(reconnectedAt), h.config.RestartTime.Duration())
}

func TestSecondRestartOfAPathsealPeerKeepsRetainedRoutes(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureExportClass
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	for number := range 3 {
		upstream.speaker.Close()
		upstream = h.connectPeer(upstreamASN, true)
		require.True(t, readField(upstream, &upstream.session).Remote.Features.Has(bgp.FeatureRetainsRoutes))
		upstream.announceUnsigned(number, number+1)
		require.NoError(t, readField(upstream, &upstream.session).WaitOutputConsumed(t.Context()))
		require.Equal(t, retainedRouteCount, h.getStatus().Routes.Best.Unsigned)
	}
	upstream.sendEndOfRIB()
	legacy.waitForRoutes(1, nil)
	require.NotNil(t, legacy.getRoute(2).asPath)
}

func TestRetentionLastsWhileAPathsealPeerWithholdsEndOfRIB(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureExportClass
	h.config.RestartTime = config.Duration(time.Second)
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	readField(upstream, &upstream.session).Close(nil)
	upstream.waitForSession(2)
	time.Sleep(5 * h.config.RestartTime.Duration() / 2)
	require.Equal(t, retainedRouteCount, h.getStatus().Routes.Best.Unsigned)
	upstream.sendEndOfRIB()
	legacy.waitForRoutes(0, nil)
}

func TestRetentionLastsWhileARestartedStandardPeerDefersItsTable(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime = config.Duration(time.Second)
	h.editCapabilities = func(capabilities *bgp.Capabilities) { capabilities.Restarting = true }
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	readField(upstream, &upstream.session).Close(nil)
	upstream.waitForSession(2)
	time.Sleep(5 * h.config.RestartTime.Duration() / 2)
	require.Equal(t, retainedRouteCount, h.getStatus().Routes.Best.Unsigned)
	upstream.announceUnsigned(0, 1) // The table then stalls.
	legacy.waitForRoutes(1, nil)
}

func TestRestartsOfAPathsealPeerExtendNoRetentionBeyondTwoCycles(t *testing.T) {
	h := newHarness(t, 4*time.Second)
	h.peerFeatures = bgp.FeatureExportClass
	h.config.RestartTime, h.config.HoldTime = config.Duration(time.Second), new(config.Duration(3*time.Second))
	upstream, _, legacy := h.startFabric()
	upstream.announceUnsigned(0, retainedRouteCount)
	legacy.waitForRoutes(retainedRouteCount, nil)
	waitForValue(t, "the end of the first retention", true, func() bool {
		upstream.speaker.Close()
		upstream = h.connectPeer(upstreamASN, true)
		upstream.announceUnsigned(0, 1)
		time.Sleep(200 * time.Millisecond)
		return h.getStatus().Routes.Best.Unsigned <= 1
	})
}
