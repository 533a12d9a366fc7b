package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
)

func TestRoutesOfAPeerThatDoesNotResignStayUnsignedAfterTheRevocation(t *testing.T) {
	l := startStandardPeerLab(t, birdGracefulRestart)
	l.rollKey("a")
	l.waitForSessionFallback(api.FallbackKeyRetired)

	// b checks again after two cycles, gets routes under the retired key, and returns to the fallback.
	testutil.WaitUntil(t, starTimeout, "the session is restarted twice more", func() bool { return l.transit.sessionCount.Load() >= 4 })
	l.waitForRouter("b", "only unsigned routes", func(status api.RouterStatus) bool {
		return status.Routes.Received == api.ReceivedCounts{Unsigned: starPrefixCount}
	})
	l.signRoutes()
	l.waitForBest(starValid, "b")
	assert.Zero(t, l.observer.withdrawalCount.Load())
}

func TestRouterThatTheDrainSkippedKeepsItsRoutesWhenItHealsBeforeTheResignsArrive(t *testing.T) {
	star := startStar(t, true, "--hold-time", "9s")
	star.watchRoutes("c", "e")
	heal := star.cutConnections(inventory.KindRTR, "router:b", "router:c")
	healCustomer := star.cutConnections(inventory.KindRTR, "router:e")
	time.Sleep(star.HoldTime.Duration() + star.RestartTime.Duration()) // A drain now skips all three at once.
	// The blocked session stands for the re-sign time of a full table.
	resume := star.blockConnections(func(connection inventory.Connection) bool {
		return connection.Kind == inventory.KindBGP && connection.Source == "router:b" && connection.Destination == "router:c"
	})
	star.rollKey("a")
	heal()
	star.waitForBest(starUnsigned, "c")
	resume()
	healCustomer()
	star.checkRecovery()
}
