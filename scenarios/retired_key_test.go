package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

var starRetired = api.BestCounts{Retired: starPrefixCount}

func TestRoutesOfAPeerThatDoesNotResignAreRetiredAfterTheRevocation(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startStandardPeerLab(t, birdGracefulRestart)
	l.rollKey("a", "--allow-fallback")
	l.waitForBest(starRetired, "b")
	l.signRoutes()
	l.waitForBest(starValid, "b")
	assert.EqualValues(t, 1, l.transit.sessionCount.Load())
	assert.Zero(t, l.observer.withdrawalCount.Load())
}

func TestRoutesOfAPeerThatNeverResignsGoAfterTheirRetirement(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startStandardPeerLab(t, birdGracefulRestart)
	l.rollKey("a", "--allow-fallback")
	testutil.WaitUntil(t, starTimeout, "the observer has no route", func() bool { return l.observer.countReceived() == 0 })
	time.Sleep(starCycle)
	assert.Zero(t, l.observer.countReceived())
	assert.EqualValues(t, 1, l.transit.sessionCount.Load())
}

func TestRouterThatTheDrainSkippedKeepsItsRoutesWhenItHealsBeforeTheResignsArrive(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, true, "--hold-time", "30s") // It outlasts the drain's fixed wait.
	star.watchRoutes("c", "e")
	heal := star.cutOffRouters("router:b", "router:c")
	healCustomer := star.cutOffRouters("router:e")
	time.Sleep(2 * starCycle) // A drain now skips all three.
	// The blocked session stands for the re-sign time of a full table.
	resume := star.blockConnections(func(connection inventory.Connection) bool {
		return connection.Kind == inventory.KindBGP && connection.Source == "router:b" && connection.Destination == "router:c"
	})
	star.rollKey("a")
	heal()
	star.waitForBest(starRetired, "c")
	resume()
	healCustomer()
	star.checkRecovery()
}
