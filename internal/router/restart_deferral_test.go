package router

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// restartWithoutLegacyPeer returns once signed has upstream's routes from a restarted router, which legacy does not connect to.
func restartWithoutLegacyPeer(h *harness, beforeStop func()) (signed *testPeer) {
	h.config.RestartTime = config.Duration(time.Hour)
	h.config.ConnectRetry = config.Duration(200 * time.Millisecond)
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	h.deliverKey(h.key)
	beforeStop()
	h.stop()
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	upstream, signed := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	upstream.sendEndOfRIB()
	signed.sendEndOfRIB()
	signed.waitForRoutes(5, h.key)
	return signed
}

func (p *testPeer) waitForEndOfRIB() {
	p.t.Helper()
	waitForValue(p.t, "End-of-RIB count", 2, func() int { return len(readField(p, &p.endOfRIBRouteCounts)) })
}

func TestRestartedRouterDoesNotWaitForAShutDownPeer(t *testing.T) {
	h := newHarness(t, time.Hour)
	restartWithoutLegacyPeer(h, func() {
		h.connectPeer(legacyASN, false).speaker.Close()
		require.NoError(t, h.postRequest(h.operator, api.PathPeerCommand, api.PeerCommand{Peer: "legacy", Action: api.PeerActionShutdown}))
	}).waitForEndOfRIB()
}

func TestRestartedRouterAdvertisesWithoutAnAbsentPeerAndHoldsOnlyEndOfRIB(t *testing.T) {
	h := newHarness(t, time.Hour)
	signed := restartWithoutLegacyPeer(h, func() {})
	assert.Empty(t, readField(signed, &signed.endOfRIBRouteCounts))
	legacy := h.connectPeer(legacyASN, false)
	legacy.announceUnsigned(5, 8)
	legacy.sendEndOfRIB()
	signed.waitForEndOfRIB()
	assert.Equal(t, 8, readField(signed, &signed.endOfRIBRouteCounts)[0])
}

func TestRestartedRouterHoldsEndOfRIBWhileADialledPeerOpensItsSession(t *testing.T) {
	h := newHarness(t, time.Hour)
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It completes connections, and sends no OPEN.
	require.NoError(t, err)
	legacy := &h.config.Peers[2]
	legacy.Address = listener.Addr().String()
	legacy.Passive = false
	signed := restartWithoutLegacyPeer(h, func() {})
	hasEndOfRIB := func() bool { return len(readField(signed, &signed.endOfRIBRouteCounts)) > 0 }
	assert.Never(t, hasEndOfRIB, 3*deferralPollInterval, time.Millisecond)
	require.NoError(t, listener.Close())
	assert.Never(t, hasEndOfRIB, 5*deferralPollInterval, time.Millisecond, "the peer refuses connections")
	require.NoError(t, h.postRequest(h.operator, api.PathPeerCommand, api.PeerCommand{Peer: "legacy", Action: api.PeerActionShutdown}))
	signed.waitForEndOfRIB()
}

func TestRestartDeferralFollowsProgress(t *testing.T) {
	type step struct {
		second                   int
		awaited                  awaitedTables
		mayAdvertise, isComplete bool
	}
	for name, steps := range map[string][]step{
		"dialled peer is dead": {
			{9, awaitedTables{dialledCount: 1}, false, false},
			{10, awaitedTables{dialledCount: 1}, true, false},
			{119, awaitedTables{dialledCount: 1}, true, false},
			{120, awaitedTables{dialledCount: 1}, true, true},
		},
		"peer returns after half of restart_time": {
			{100, awaitedTables{dialledCount: 1}, true, false},
			{101, awaitedTables{sendingCount: 1, sessionCount: 1}, true, false},
			{102, awaitedTables{sessionCount: 1, routeCount: 1}, true, true},
		},
		"blocked peer has a full timeout after its End-of-RIB": {
			{15, awaitedTables{dialledCount: 1, blockedCount: 1, sessionCount: 1}, true, false},
			{60, awaitedTables{dialledCount: 1, blockedCount: 1, sessionCount: 1}, true, false},
			{119, awaitedTables{blockedCount: 1, sessionCount: 1}, true, false},
			{120, awaitedTables{blockedCount: 1, sessionCount: 1}, true, true},
		},
		"peer has no graceful restart": {
			{20, awaitedTables{deferringCount: 1}, true, false},
			{30, awaitedTables{unterminatedCount: 1, routeCount: 1}, true, false},
			{39, awaitedTables{unterminatedCount: 1, routeCount: 1}, true, false},
			{40, awaitedTables{unterminatedCount: 1, routeCount: 1}, true, true},
		},
		"two restarted routers wait for each other": {
			{1, awaitedTables{deferringCount: 1, routeCount: 1}, true, false},
			{60, awaitedTables{deferringCount: 1, routeCount: 1}, true, false},
			{61, awaitedTables{deferringCount: 1, routeCount: 1}, true, true},
		},
		"Pathseal peer withholds End-of-RIB": {
			{1, awaitedTables{withholdingCount: 1, routeCount: 1}, false, false},
			{2, awaitedTables{withholdingCount: 1, routeCount: 2}, false, false},
			{3, awaitedTables{withholdingCount: 1, routeCount: 2}, true, false},
			{61, awaitedTables{withholdingCount: 1, routeCount: 2}, true, false},
			{62, awaitedTables{withholdingCount: 1, routeCount: 2}, true, true},
		},
		"passive peer is dead": {
			{10, awaitedTables{passiveCount: 1}, true, false},
			{119, awaitedTables{passiveCount: 1}, true, false},
			{120, awaitedTables{passiveCount: 1}, true, true},
		},
		"peer opens its session slowly": {
			{19, awaitedTables{openingCount: 1}, false, false},
			{20, awaitedTables{openingCount: 1}, true, false},
			{119, awaitedTables{openingCount: 1}, true, false},
			{120, awaitedTables{openingCount: 1}, true, true},
		},
		"table stalls": {
			{59, awaitedTables{sendingCount: 1, routeCount: 1}, false, false},
			{100, awaitedTables{sendingCount: 1, routeCount: 2}, true, false},
			{159, awaitedTables{sendingCount: 1, routeCount: 2}, true, false},
			{160, awaitedTables{sendingCount: 1, routeCount: 2}, true, true},
		},
		"table never ends": {
			{599, awaitedTables{sendingCount: 1, routeCount: 1}, true, false},
			{600, awaitedTables{sendingCount: 1, routeCount: 2}, true, true},
		},
	} {
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		for _, expected := range steps {
			actual := expected
			actual.mayAdvertise, actual.isComplete = deferral.advance(expected.awaited, time.Duration(expected.second)*time.Second)
			assert.Equal(t, expected, actual, name)
		}
	}
}

func TestRestartedRouterHoldsEndOfRIBUntilARevokedSignerHasSentItsRoutesUnsigned(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureUnsignedFallback | bgp.FeatureSignedKeys
	h.config.RestartTime = config.Duration(time.Hour)
	h.startRouter()
	h.publishKeys(h.key)
	h.deliverKey(h.key)
	h.stop()
	h.startRouter()
	h.publishKeys(h.key)
	upstream := h.connectPeer(upstreamASN, true)
	signed := h.connectPeer(signedASN, true)
	legacy := h.connectPeer(legacyASN, false)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	legacy.announceUnsigned(5, 6)
	waitForValue(t, "received routes", api.ReceivedCounts{Unsigned: 1, Invalid: 5}, func() api.ReceivedCounts {
		h.publishKeys(h.key)
		return h.getStatus().Routes.Received
	})
	for _, peer := range []*testPeer{upstream, signed, legacy} {
		peer.sendEndOfRIB()
	}
	upstream.waitForUnsignedKeys(h.upstreamKey.getID())
	signed.waitForRoutes(1, nil)
	upstream.announceUnsigned(0, 5)
	signed.waitForEndOfRIB()
	assert.Equal(t, 6, readField(signed, &signed.endOfRIBRouteCounts)[0])
}

func TestRestartedRouterHoldsEndOfRIBUntilItCarriesARevokedStandardSignerUnsigned(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime = config.Duration(time.Hour)
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	h.deliverKey(h.key)
	h.publishKeys(h.key)
	h.stop()
	h.startRouter()
	h.publishKeys(h.key)
	upstream := h.connectPeer(upstreamASN, true)
	signed := h.connectPeer(signedASN, true)
	legacy := h.connectPeer(legacyASN, false)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	for _, peer := range []*testPeer{upstream, signed, legacy} {
		peer.sendEndOfRIB()
	}
	signed.waitForEndOfRIB()
	assert.Equal(t, 5, readField(signed, &signed.endOfRIBRouteCounts)[0])
}

func TestRestartedRouterHoldsEndOfRIBForPeersThatDoNotDelayItsAdvertising(t *testing.T) {
	for name, editCapabilities := range map[string]func(*bgp.Capabilities){
		"without graceful restart": func(c *bgp.Capabilities) { c.GracefulRestart = false },
		"restarted":                func(c *bgp.Capabilities) { c.Restarting = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, time.Hour)
			signed := restartWithoutLegacyPeer(h, func() {})
			h.editCapabilities = editCapabilities
			legacy := h.connectPeer(legacyASN, false)
			hasEndOfRIB := func() bool { return len(readField(signed, &signed.endOfRIBRouteCounts)) > 0 }
			require.Never(t, hasEndOfRIB, 3*deferralPollInterval, time.Millisecond)
			legacy.announceUnsigned(5, 6)
			require.Never(t, hasEndOfRIB, 3*deferralPollInterval, time.Millisecond)
			legacy.announceUnsigned(6, 8)
			legacy.sendEndOfRIB()
			require.Eventually(t, hasEndOfRIB, tableIdleTimeout+time.Minute, deferralPollInterval)
			assert.Equal(t, 8, readField(signed, &signed.endOfRIBRouteCounts)[0])
		})
	}
}

func TestNeighbourThatRestartsAfterTheRouterHasAdvertisedWaitsForItsTable(t *testing.T) {
	h := newHarness(t, time.Hour)
	signed := restartWithoutLegacyPeer(h, func() {})
	h.editCapabilities = func(c *bgp.Capabilities) { c.Restarting = true }
	legacy := h.connectPeer(legacyASN, false)
	require.False(t, readField(legacy, &legacy.session).Remote.Restarting)
	// The neighbour defers its table until End-of-RIB, which the other peers must not get before that table.
	legacy.waitForEndOfRIB()
	assert.Equal(t, 5, readField(legacy, &legacy.endOfRIBRouteCounts)[0])
	assert.Never(t, func() bool { return len(readField(signed, &signed.endOfRIBRouteCounts)) > 0 }, 3*deferralPollInterval, time.Millisecond)
	legacy.announceUnsigned(5, 8)
	legacy.sendEndOfRIB()
	signed.waitForEndOfRIB()
	assert.Equal(t, 8, readField(signed, &signed.endOfRIBRouteCounts)[0])
}

func TestRestartedRouterAdvertisesWhileAPathsealPeerWithholdsEndOfRIB(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureExportClass
	h.config.RestartTime = config.Duration(time.Hour)
	h.config.ConnectRetry = config.Duration(200 * time.Millisecond)
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	h.deliverKey(h.key)
	h.stop()
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	upstream, signed, legacy := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true), h.connectPeer(legacyASN, false)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	signed.sendEndOfRIB()
	legacy.sendEndOfRIB()
	signed.waitForRoutes(5, h.key)
	assert.Empty(t, readField(signed, &signed.endOfRIBRouteCounts))
	upstream.sendEndOfRIB()
	signed.waitForEndOfRIB()
}

func TestSeveralBlockedPeersGetEndOfRIBOnlyAfterTimeToSendTheirTables(t *testing.T) {
	for name, test := range map[string]struct {
		sessionSecond, lastRouteSecond, expectedSecond int
	}{
		"early sessions":   {13, 23, 60},
		"late sessions":    {55, 65, 86},
		"table never ends": {13, 600, 120},
	} {
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		for second := test.sessionSecond; second <= test.expectedSecond; second++ {
			awaited := awaitedTables{blockedCount: 2, sessionCount: 2, routeCount: min(second, test.lastRouteSecond)}
			deferral.advance(awaited, time.Duration(second)*time.Second)
			require.Equal(t, second == test.expectedSecond, deferral.isUnblocking, "%s, second %d", name, second)
		}
	}
}
