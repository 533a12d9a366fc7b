package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// startRetiredRoutesLab leaves c and e with routes under a retired key of a, until resume lets the re-signs of b reach c.
func startRetiredRoutesLab(t *testing.T) (l *failedRouterLab, resume func()) {
	const cycle = 20 * time.Second
	l = startFailedRouterLab(t, nil, "--cycle", cycle.String(), "--hold-time", "200s")
	heal := l.cutOffRouters("router:b", "router:c", "router:e")
	time.Sleep(2 * cycle) // A drain now skips all three.
	resume = l.blockConnections(func(connection inventory.Connection) bool {
		return connection.Kind == inventory.KindBGP && connection.Source == "router:b" && connection.Destination == "router:c"
	})
	require.Equal(t, api.DrainUnconfirmed, l.rollKey("a").DrainResult)
	heal()
	l.waitForBest(starRetired, "c", "e")
	return l, resume
}

func TestEmergencyWaitsForRetiredRoutes(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"one key": {"--emergency"}, "all keys": {"--emergency", "--all-keys"}} {
		t.Run(name, func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			l, resume := startRetiredRoutesLab(t)
			id := l.startRollover(flags...)
			time.Sleep(6 * time.Second)
			held := l.waitForRollover(id, "the drain is held", func(r api.Rollover) bool { return r.Phase == api.PhaseDrain })
			assert.Equal(t, api.CauseDependent, mapCauses(held.BlockingRouters)["e"])
			l.waitForBest(starRetired, "c", "e")
			resume()
			assert.Equal(t, api.DrainComplete, l.waitForResult(id).DrainResult)
			l.checkNoLoss()
		})
	}
}

func TestRetiredRoutesSurviveAnOrderAndTheLossOfTheCA(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l, resume := startRetiredRoutesLab(t)
	l.startOrder("--member", "64500")
	time.Sleep(2 * time.Second)
	restart := l.crashNode("ca:64500")
	require.NoError(t, l.supervisor.WipeData(t.Context(), l.FindNode("ca:64500")))
	restart()
	time.Sleep(15 * time.Second)
	l.waitForBest(starRetired, "c", "e")
	resume()
	l.waitForOrder()
	l.checkNoLoss()
}
