package scenarios

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router"
)

// blockCaches cuts routers from their caches, and leaves them the relay.
func (s *starLab) blockCaches(names ...string) (heal func()) {
	var ids []string
	for _, name := range names {
		ids = append(ids, "router:"+name)
	}
	return s.partitionNodes(scenario.ScopeCacheRouter, ids...)
}

// watchValidRoutes fails the test if one of the routers is seen without a valid route to each prefix before stop is called.
func (s *starLab) watchValidRoutes(names ...string) (stop func()) {
	return s.watchBest(names, func(best api.BestCounts) bool { return best == starValid })
}

// listRelayPeers returns the peer of each connected relayed session of a router.
func (s *starLab) listRelayPeers(name string) (peers []string) {
	var view api.ViewStatus
	_ = s.Get(s.t.Context(), s.FindNode("router:"+name), api.PathView, &view) // A router that does not answer has none.
	for _, cache := range view.Caches {
		if cache.Relay != nil && cache.Relay.Connected {
			peers = append(peers, cache.Relay.Peer)
		}
	}
	return peers
}

func (s *starLab) waitForRelayPeers(name string, expected ...string) {
	s.t.Helper()
	var actual []string
	if !assert.Eventually(s.t, func() bool {
		actual = s.listRelayPeers(name)
		return slices.Equal(actual, expected)
	}, starTimeout, 20*time.Millisecond) {
		s.t.Fatalf("%s has relayed sessions through %v, expected %v", name, actual, expected)
	}
}

func (s *starLab) countSessions(name string) (count int) {
	var peers []api.Peer
	require.NoError(s.t, s.Get(s.t.Context(), s.FindNode("router:"+name), api.PathPeers, &peers))
	for _, peer := range peers {
		count += peer.EstablishedCount
	}
	return count
}

// Only a has caches. e is three relays away from them, and d's path crosses iBGP.
func TestRoutersWithoutCachesStayFreshAndValidThroughRollovers(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runInBothFormats(t, func(t *testing.T, formatFlag string) {
		for _, pushFlag := range []string{"--push=true", "--push=false"} {
			t.Run(pushFlag, func(t *testing.T) { checkRelayedRouters(t, formatFlag, pushFlag) })
		}
	})
}

func checkRelayedRouters(t *testing.T, initArguments ...string) {
	star := startStar(t, true, initArguments...)
	names := []string{"b", "b2", "c", "d", "e"}
	sessionCount := star.countSessions("b")
	stopWatching := star.watchValidRoutes(names...)
	heal := star.blockCaches(names...)
	for _, name := range []string{"a", "a", "b", "e"} {
		assert.Equal(t, api.DrainComplete, star.rollKey(name).DrainResult)
	}
	star.prependPrefix(names...)
	star.waitForRelayPeers("e", "c", "c")
	star.waitForRelayPeers("b2", "b", "b")
	star.waitForAlarm(star.FindNode("router:e"), "caches_unreachable")
	assert.Regexp(t, `through c +yes`, star.runCommand("view", "show", "e").Stdout)
	time.Sleep(2 * starCycle)
	stopWatching()

	star.rollKey("a", "--emergency", "--all-keys")
	star.waitForBest(starValid, names...)
	heal()
	for _, name := range names {
		star.waitForRelayPeers(name)
	}
	testutil.WaitUntil(t, starTimeout, "e has no alarm", func() bool {
		var health daemon.Health
		return star.Get(t.Context(), star.FindNode("router:e"), daemon.HealthPath, &health) == nil && len(health.Alarms) == 0
	})
	assert.Equal(t, sessionCount, star.countSessions("b"))
	star.checkRecovery()
}

func TestInternalPeerRelaysTheNetworksOwnCache(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, true, "--route-reflectors")
	star.watchValidRoutes("b2", "d")
	restarts := []func(){star.crashNode("cache:backup-0"), star.crashNode("cache:backup-1")}
	heal := star.blockCaches("b2", "0-reflector", "1-reflector")
	for range 2 {
		assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
	}
	time.Sleep(2 * starCycle)
	assert.Len(t, star.listRelayPeers("b2"), 1)
	heal()
	for _, restart := range restarts {
		restart()
	}
	star.checkRecovery()
}

func TestRouterThatRestartsWithoutCachesGetsItsFirstViewThroughTheRelay(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	runInBothFormats(t, func(t *testing.T, formatFlag string) {
		star := initStar(t, false, formatFlag)
		// The wait for the first view is a third of restart_time, which the short cycle would make too brief for a busy machine.
		for _, name := range []string{"a", "b", "c", "l"} {
			editSettings(star.testLab, star.FindNode("router:"+name), func(settings *router.Config) {
				settings.RestartTime, settings.ViewWait = config.Duration(starTimeout), config.Duration(starTimeout)
			})
		}
		labtest.UpLab(t, star.Inventory)
		star.watchValidRoutes("c")
		star.watchRoutes("l")
		heal := star.blockCaches("b")
		for range 2 {
			star.crashNode("router:b")()
			star.waitForSignedRoutes()
			assert.Equal(t, 3, star.countSessions("b"), "b has renegotiated a session")
			assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
		}
		heal()
		star.checkRecovery()
	})
}

func TestRequiredBGPsecDoesNotKeepALateViewFromTheRelay(t *testing.T) {
	t.Parallel()
	for _, requiring := range []string{"b", "c"} {
		t.Run(requiring, func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			star := initStar(t, false)
			editSettings(star.testLab, star.FindNode("router:"+requiring), func(settings *router.Config) {
				for index := range settings.Peers {
					settings.Peers[index].RequireBGPsec = settings.Peers[index].Name != "l"
				}
			})
			labtest.UpLab(t, star.Inventory)
			star.blockCaches("c")
			restartPeer := star.crashNode("router:b")
			star.crashNode("router:c")()
			time.Sleep(time.Minute)
			restartPeer()
			star.waitForSignedRoutes()
		})
	}
}

// b has a path through a and one through c.
func TestRelayThatStallsOrDiesIsReplaced(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runInBothFormats(t, func(t *testing.T, formatFlag string) {
		star := startStar(t, false, formatFlag)
		stallRelay := func(name string) (resume func()) {
			return star.blockConnections(func(connection inventory.Connection) bool {
				return connection.Kind == inventory.KindRelay && slices.Contains([]string{connection.Source, connection.Destination}, "router:"+name)
			})
		}
		star.watchValidRoutes("b")
		heal := star.blockCaches("b")
		for stalled, other := range map[string]string{"a": "c", "c": "a"} {
			resume := stallRelay(stalled)
			star.waitForRelayPeers("b", other, other)
			assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
			resume()
		}
		resume := stallRelay("a")
		star.waitForRelayPeers("b", "c", "c")
		resume()
		restart := star.crashNode("router:c")
		star.waitForRelayPeers("b", "a", "a")
		restart()
		heal()
		star.checkRecovery()
	})
}

func TestSlowRelaysDoNotEndEveryRelayedSession(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false, "--cycle", "30s")
	star.blockCaches("b")
	waitForSessionCount := func(isExpected func(count int) bool) {
		require.Eventually(t, func() bool { return isExpected(len(star.listRelayPeers("b"))) }, starTimeout, 20*time.Millisecond)
	}
	waitForSessionCount(func(count int) bool { return count == 2 })
	star.blockConnections(func(connection inventory.Connection) bool { return connection.Kind == inventory.KindRelay })
	waitForSessionCount(func(count int) bool { return count < 2 })
	time.Sleep(5 * time.Second) // It exceeds the query interval and the short timeout together.
	assert.Len(t, star.listRelayPeers("b"), 1)
}

func TestRelayCanBeTurnedOff(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := initStar(t, false)
	editSettings(star.testLab, star.FindNode("router:c"), func(settings *router.Config) { settings.Peers[0].Relay = new(false) })
	labtest.UpLab(t, star.Inventory)
	heal := star.blockCaches("c")
	star.waitForBest(api.BestCounts{Stale: starPrefixCount}, "c")
	assert.Empty(t, star.listRelayPeers("c"))
	heal()
	star.waitForSignedRoutes()
}

func TestMissingFederationCacheRaisesAlarms(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	node := star.FindNode("router:c")
	editSettings(star.testLab, node, func(settings *router.Config) { settings.Caches = settings.Caches[:1] })
	star.runJSON(nil, "config", "reload", "router", "c")
	star.waitForAlarm(node, "federation_cache_missing")
	hasAlarm := func() bool { return strings.Contains(star.runCommand("health").Stdout, "no cache of the federation") }
	assert.False(t, hasAlarm())
	star.crashNode("cache:backup-0")
	restart := star.crashNode("cache:backup-1")
	testutil.WaitUntil(t, starTimeout, "the leader raises the alarm", hasAlarm)
	restart()
	testutil.WaitUntil(t, starTimeout, "the alarm ends", func() bool { return !hasAlarm() })
}

func TestConfiguredIdentityLetsARouterWithAnEmptyDiskUseTheRelay(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false)
	node := star.FindNode("router:c")
	editSettings(star.testLab, node, func(settings *router.Config) { settings.Caches[1].Identity = "pathseal://federation/cache/backup-0" })
	star.blockCaches("c")
	star.killNode(node)
	require.NoError(t, star.supervisor.WipeData(t.Context(), node))
	star.startNode(node)
	star.waitForRelayPeers("c", "b")
	star.waitForBest(starValid, "c")
}
