package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

// The tests of this file repeat the faults of tests with cut-off routers, but leave those routers the relay.

func TestFirstKeyIsValidAtOnceBehindARouterWithoutCaches(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false)
	star.rollKey("a", "--emergency", "--quarantine")
	star.waitForBest(starUnsigned, "b", "c", "l")
	star.watchRoutes("b", "c", "l")
	heal := star.blockCaches("b")
	star.runJSON(nil, "rollover", "start", "a", "--wait")
	star.waitForBest(starValid, "b", "c")
	heal()
	star.checkRecovery()
}

func TestRouterWithoutCachesRollsItsOwnKeySigned(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false)
	stopWatching := star.watchValidRoutes("b", "c")
	heal := star.blockCaches("b")
	for range 2 {
		assert.Equal(t, api.DrainComplete, star.rollKey("b").DrainResult)
	}
	stopWatching()
	star.rollKey("b", "--emergency")
	star.waitForBest(starValid, "c")
	heal()
	star.checkRecovery()
}

func TestSignerWithoutCachesAndCALearnsOfItsRevocation(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	heal := star.blockCaches("b")
	reconnectCA := star.blockConnections(func(connection inventory.Connection) bool {
		return connection.Kind == inventory.KindActivation && connection.Destination == "router:b"
	})
	star.rollKey("b", "--emergency")
	star.waitForRouter("b", "a fresh view and no signing key", func(status api.RouterStatus) bool {
		return status.View.State == "fresh" && status.SigningSKI.IsZero()
	})
	star.waitForBest(starUnsigned, "c")
	time.Sleep(2 * starCycle)
	star.waitForBest(starValid, "b")
	reconnectCA()
	heal()
	star.checkRecovery()
}

// b's sessions with standard peers carry its routes, and only its session with c the relay.
func TestRouterWithoutCachesNeedsNoFallbackWithAStandardPeer(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, capability := range map[string][]byte{"graceful restart": birdGracefulRestart, "none": nil} {
		t.Run(name, func(t *testing.T) {
			l := startStandardPeerLab(t, capability, "c")
			l.watchValidRoutes("b")
			l.blockCaches("b")
			l.rollOriginKey()
			l.rollOriginKey()
			l.waitForRelayPeers("b", "c", "c")
			assert.EqualValues(t, 1, l.transit.sessionCount.Load())
			assert.Zero(t, l.observer.withdrawalCount.Load())
		})
	}
}

func TestRouterWithoutCachesDoesNotHoldARolloverForAStrictRouter(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := initStar(t, false)
	star.editConfig("router:b", "[[peer]]", "[[peer]]\nrequire_bgpsec = true")
	labtest.UpLab(t, star.Inventory)
	star.watchValidRoutes("b", "c")
	heal := star.blockCaches("b")
	for range 2 {
		rollover := star.rollKey("a")
		assert.Equal(t, api.DrainComplete, rollover.DrainResult)
		assert.False(t, rollover.Overridden)
	}
	heal()
	star.checkRecovery()
}
