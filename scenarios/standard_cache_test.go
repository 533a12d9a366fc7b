package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
)

// useStandardRTR restarts a router so that it reaches only its network's cache, over plain TCP.
func (s *starLab) useStandardRTR(name string, expected api.BestCounts) {
	routerNode := s.FindNode("router:" + name)
	cacheNode := s.FindNode(routerNode.Caches[0])
	address := s.allocateAddress()
	s.killNode(routerNode)
	s.killNode(cacheNode)
	editSettings(s.testLab, cacheNode, func(settings *cache.Config) { settings.TCPListen = address })
	editSettings(s.testLab, routerNode, func(settings *router.Config) {
		settings.Caches = []view.CacheConfig{{Address: address, Transport: view.TransportTCP}}
	})
	s.startNode(cacheNode)
	s.startNode(routerNode)
	s.waitForBest(expected, name)
}

// expectUnusedRoutes waits until the router has received every prefix, and requires that it then uses none for half a cycle.
func (s *starLab) expectUnusedRoutes(name string) {
	s.t.Helper()
	s.waitForRouter(name, "every route", func(status api.RouterStatus) bool {
		return status.Routes.Received.Invalid+status.Routes.Received.Pending+status.Routes.Best.Sum() == starPrefixCount
	})
	for start := time.Now(); time.Since(start) < starCycle/2; time.Sleep(50 * time.Millisecond) {
		require.Zero(s.t, testutil.Must(s.fetchStatus(name)).Routes.Best.Sum(), "%s uses routes under the revoked key", name)
	}
}

func TestRevokedRoutesAreNotReadmittedBehindStandardCache(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, revokeKey := range map[string]func(*starLab){
		"one key": func(star *starLab) {
			star.runJSON(nil, "key", "revoke", testutil.Must(star.fetchStatus("a")).SigningSKI.String())
		},
		"every key of the network": func(star *starLab) { star.rollKey("a", "--emergency", "--quarantine") },
	} {
		t.Run(name, func(t *testing.T) {
			star := initStar(t, false)
			labtest.UpLab(t, star.Inventory)
			star.useStandardRTR("c", starValid)
			star.cutOffRouters("router:a", "router:b")
			star.blockConnections(func(connection inventory.Connection) bool {
				return connection.Kind == inventory.KindActivation && connection.Source == "ca:64500"
			})
			revokeKey(star)
			star.waitForBest(api.BestCounts{}, "c")
			time.Sleep(2 * starCycle)
			star.rollKey("c", "--emergency") // Any later change of the view's keys.

			star.runJSON(nil, "peer", "shutdown", "b", "c")
			star.waitForRouter("c", "no route",
				func(status api.RouterStatus) bool { return status.Routes.Received == api.ReceivedCounts{} })
			star.runJSON(nil, "peer", "enable", "b", "c")
			star.expectUnusedRoutes("c")

			star.crashNode("router:c")()
			star.expectUnusedRoutes("c")
		})
	}
}
