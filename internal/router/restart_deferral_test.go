package router

import (
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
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
	blockedForAMinute := []deferredSession{{age: time.Minute, isBlocked: true}}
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
			{60, awaitedTables{dialledCount: 1, blockedCount: 1, sessionCount: 1, sessions: blockedForAMinute}, true, false},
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
			{1, awaitedTables{withholdingCount: 1, pathsealCount: 1, routeCount: 1}, false, false},
			{2, awaitedTables{withholdingCount: 1, pathsealCount: 1, routeCount: 2}, false, false},
			{3, awaitedTables{withholdingCount: 1, pathsealCount: 1, routeCount: 2}, true, false},
			{119, awaitedTables{withholdingCount: 1, pathsealCount: 1, routeCount: 2}, true, false},
			{120, awaitedTables{withholdingCount: 1, pathsealCount: 1, routeCount: 2}, true, true},
		},
		"peer flaps": {
			{119, awaitedTables{sendingCount: 1, sessionCount: 1, establishedCount: 1}, true, false},
			{179, awaitedTables{sendingCount: 1, sessionCount: 1, establishedCount: 2}, true, true},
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

func TestRestartedRouterWaitsForRoutesAfterTheEndOfRIBOfARestartedStandardPeer(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.RestartTime, h.config.ConnectRetry = config.Duration(time.Hour), config.Duration(time.Minute)
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	h.deliverKey(h.key)
	h.stop()
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	upstream, signed := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true)
	h.editCapabilities = func(c *bgp.Capabilities) { c.Restarting = true }
	legacy := h.connectPeer(legacyASN, false)
	require.True(t, readField(legacy, &legacy.session).Remote.Restarting)
	legacy.sendEndOfRIB()
	upstream.announceRoutes(0, 5, h.upstreamKey)
	upstream.sendEndOfRIB()
	signed.sendEndOfRIB()
	signed.waitForRoutes(5, h.key)
	assert.Never(t, func() bool { return len(readField(signed, &signed.endOfRIBRouteCounts)) > 0 }, 3*deferralPollInterval, time.Millisecond)
}

func TestEarlyEndOfRIBGoesOnlyToPeersThatCannotWait(t *testing.T) {
	standard, pathseal := deferredSession{isBlocked: true}, deferredSession{isBlocked: true, isPathseal: true}
	const never = -1
	// The sessions start at 20 s. A blocked peer finishes its table 5 s after the router's End-of-RIB.
	for name, test := range map[string]struct {
		sessions        []deferredSession
		dialledCount    int
		expectedSeconds []int
	}{
		"one Pathseal peer":           {[]deferredSession{pathseal}, 0, []int{20}},
		"Pathseal and dead peer":      {[]deferredSession{pathseal}, 1, []int{never}},
		"two Pathseal peers":          {[]deferredSession{pathseal, pathseal}, 0, []int{never, never}},
		"standard and Pathseal peer":  {[]deferredSession{pathseal, standard}, 0, []int{85, 80}},
		"three standard peers":        {[]deferredSession{standard, standard, standard}, 0, []int{20, 25, 30}},
		"two standard and dead peers": {[]deferredSession{standard, standard}, 1, []int{80, 85}},
		"revocation":                  {[]deferredSession{{isLegacy: true}, {isLegacy: true, isPathseal: true}, {}}, 1, []int{100, never, never}},
	} {
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		deferral.legacyLimit = 100 * time.Second
		links := make([]link, len(test.sessions))
		actualSeconds := slices.Repeat([]int{never}, len(links))
		for second := 20; second < 120; second++ {
			awaited := awaitedTables{dialledCount: test.dialledCount, sessionCount: len(links)}
			for index, session := range test.sessions {
				session.link, session.age = &links[index], time.Duration(second-20)*time.Second
				session.isBlocked = session.isBlocked && (actualSeconds[index] == never || second < actualSeconds[index]+5)
				awaited.sessions = append(awaited.sessions, session)
			}
			deferral.advance(awaited, time.Duration(second)*time.Second)
			for index := range links {
				if actualSeconds[index] == never && slices.Contains(deferral.earlyLinks, &links[index]) {
					actualSeconds[index] = second
				}
			}
		}
		assert.Equal(t, test.expectedSeconds, actualSeconds, name)
	}
}

func TestBlockedPeersGetEndOfRIBAfterTimeToSendTheirTablesAndWithinTheRetention(t *testing.T) {
	// Neither of two blocked peers sends End-of-RIB. expectedSeconds is when each gets that of the router.
	for name, test := range map[string]struct {
		isPathseal                                   bool
		dialledCount, sessionSecond, lastRouteSecond int
		expectedSeconds                              [2]int
	}{
		"early sessions":                        {true, 0, 13, 23, [2]int{120, 120}},
		"late sessions":                         {true, 0, 55, 65, [2]int{125, 125}},
		"table never ends":                      {true, 0, 13, 600, [2]int{600, 600}},
		"standard, late sessions":               {false, 0, 55, 65, [2]int{55, 90}},
		"standard, table never ends":            {false, 0, 13, 600, [2]int{13, 90}},
		"standard, late sessions and dead peer": {false, 1, 68, 0, [2]int{80, 90}},
		"standard, last sessions and dead peer": {false, 1, 108, 0, [2]int{110, 112}},
		"standard, sessions after retention":    {false, 0, 130, 600, [2]int{130, 220}},
	} {
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		var links [2]link
		var actualSeconds [2]int
		for second := test.sessionSecond; second <= 600; second++ {
			awaited := awaitedTables{dialledCount: test.dialledCount, blockedCount: 2, sessionCount: 2}
			awaited.routeCount = min(second, test.lastRouteSecond)
			if test.isPathseal {
				awaited.pathsealCount = 2
			}
			age := time.Duration(second-test.sessionSecond) * time.Second
			for index := range links {
				session := deferredSession{link: &links[index], age: age, isBlocked: true, isPathseal: test.isPathseal}
				awaited.sessions = append(awaited.sessions, session)
			}
			_, isComplete := deferral.advance(awaited, time.Duration(second)*time.Second)
			for index := range links {
				if actualSeconds[index] == 0 && (isComplete || slices.Contains(deferral.earlyLinks, &links[index])) {
					actualSeconds[index] = second
				}
			}
		}
		assert.Equal(t, test.expectedSeconds, actualSeconds, name)
	}
}

func TestRebootedRouterDialsOnlyPassivePeersWithTheirOwnEndpoint(t *testing.T) {
	h := newHarness(t, time.Hour)
	var listeners [2]*net.TCPListener
	for index := range listeners {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners[index] = listener
	}
	shared, exclusive := listeners[0], listeners[1]
	for index, listener := range []net.Listener{shared, shared, exclusive} {
		h.config.Peers[index].Address = listener.Addr().String()
	}
	h.startRouter()
	h.stop()
	require.NoError(t, os.WriteFile(filepath.Join(h.config.DataDirectory.String(), bootIDFileName), []byte("earlier boot"), 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(h.config.DataDirectory.String(), idlePeersFileName))) // Each peer may retain routes.
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	h.deliverKey(h.key)
	require.NoError(t, exclusive.SetDeadline(time.Now().Add(20*time.Second)))
	connection, err := exclusive.Accept()
	require.NoError(t, err)
	require.NoError(t, connection.Close())
	require.NoError(t, shared.SetDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = shared.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

// A provider returns within restart_time, possibly after a session that ended during its table. It is either
// the router's own peer, or that of a Pathseal peer which withholds End-of-RIB meanwhile.
func TestEndOfRIBFollowsEveryTableThatStartsWithinTheRetention(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		returnSecond, tableSize := 2+random.IntN(117), 1+random.IntN(200)
		firstSessionSeconds, isIndirect := random.IntN(returnSecond), random.IntN(2) == 0
		retentionTime := time.Duration(4+random.IntN(117)) * time.Second
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		for second := range returnSecond + tableSize {
			awaited := awaitedTables{minRetentionTime: retentionTime, sessionCount: 1, establishedCount: 1}
			switch {
			case isIndirect:
				awaited.withholdingCount, awaited.pathsealCount, awaited.routeCount = 1, 1, max(second-returnSecond, 0)
			case second < firstSessionSeconds:
				awaited.sendingCount, awaited.routeCount = 1, second
			case second < returnSecond:
				awaited.dialledCount, awaited.sessionCount = 1, 0
			default:
				awaited.sendingCount, awaited.establishedCount, awaited.routeCount = 1, 2, second-returnSecond
			}
			elapsed := time.Duration(second) * time.Second
			mayAdvertise, isComplete := deferral.advance(awaited, elapsed)
			require.False(t, isComplete, "seed %d, second %d", seed, second)
			require.True(t, mayAdvertise || elapsed < retentionTime/2, "seed %d, second %d", seed, second)
		}
		finished := awaitedTables{sessionCount: 1, routeCount: tableSize}
		_, isComplete := deferral.advance(finished, time.Duration(returnSecond+tableSize)*time.Second)
		require.True(t, isComplete, "seed %d", seed)
	}
}

func TestPauseOfTheRouterIsNoIdleTimeOfItsPeers(t *testing.T) {
	for _, awaited := range []awaitedTables{{unterminatedCount: 1, sessionCount: 1}, {sendingCount: 1, sessionCount: 1}} {
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		isCompleteAt := func(elapsed time.Duration) bool {
			_, isComplete := deferral.applyPoll(awaited, elapsed)
			return isComplete
		}
		const resumedAt = 70 * time.Second
		require.False(t, isCompleteAt(0) || isCompleteAt(resumedAt))
		elapsed := resumedAt
		for !isCompleteAt(elapsed) {
			elapsed += deferralPollInterval
		}
		assert.InDelta(t, []float64{60, 10}[awaited.unterminatedCount], (elapsed - resumedAt).Seconds(), 1)
	}
}

func TestEndedSessionHidesNoGrowthOfAnotherTable(t *testing.T) {
	deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
	slow, other := &link{peer: &peer{}}, &link{peer: &peer{}}
	for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += deferralPollInterval {
		awaited := awaitedTables{sendingCount: 1, sessions: []deferredSession{{link: slow, routeCount: int(elapsed.Seconds())}}}
		if elapsed < 3*time.Minute {
			awaited.sessions = append(awaited.sessions, deferredSession{link: other, routeCount: 1000})
		}
		_, isComplete := deferral.applyPoll(awaited, elapsed)
		require.False(t, isComplete, "after %v", elapsed)
	}
}

func TestRestartedRouterAwaitsTheTableOfAPathsealPeerUnlessThatWithholdsEndOfRIB(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.peerFeatures = bgp.FeatureExportClass | bgp.FeatureRestartRounds | bgp.FeatureAnnouncesDeferral
	h.config.RestartTime, h.config.ConnectRetry = config.Duration(time.Hour), config.Duration(time.Minute)
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	h.deliverKey(h.key)
	h.stop()
	h.startRouter()
	h.publishKeys(h.upstreamKey, h.key)
	upstream, signed, legacy := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true), h.connectPeer(legacyASN, false)
	legacy.announceUnsigned(0, 5)
	legacy.sendEndOfRIB()
	signed.sendEndOfRIB()
	require.Never(t, func() bool { return readField(signed, &signed.updateCount) > 0 }, 2*advertisingIdleTimeout, deferralPollInterval)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	upstream.send(bgp.AppendExtension(nil, bgp.SubtypeRestartRound, []byte{0}))
	signed.waitForRoutes(5, h.key)
}

func TestPeerThatAnnouncesNoDeferralMayWithholdEndOfRIB(t *testing.T) {
	features := bgp.FeatureExportClass | bgp.FeatureRestartRounds
	current := &link{session: &bgp.Session{Features: features, Remote: bgp.Capabilities{Features: features}}}
	require.True(t, current.mayWithholdEndOfRIB())
	current.session.Remote.Features |= bgp.FeatureAnnouncesDeferral
	require.False(t, current.mayWithholdEndOfRIB())
}
