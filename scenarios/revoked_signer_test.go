package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
)

var starValid = api.BestCounts{Valid: starPrefixCount}

// isolateExceptBGP cuts a router from its caches, the relay and its CA.
func (s *starLab) isolateExceptBGP(id string) (heal func()) {
	endFault := s.recordFault(inventory.FaultRecord{Type: scenario.TypePartition, Scope: scenario.ScopeView, Nodes: []string{id}})
	unblock := s.blockConnections(func(connection inventory.Connection) bool {
		return connection.Kind != inventory.KindBGP && (connection.Source == id || connection.Destination == id)
	})
	return func() {
		unblock()
		endFault()
	}
}

func TestSignerThatCannotLearnOfItsRevocationStaysReachableUnsigned(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	heal := star.isolateExceptBGP("router:b")
	star.rollKey("b", "--emergency")
	star.waitForBest(starUnsigned, "c")
	star.watchRoutes("c")
	time.Sleep(2 * starCycle) // c checks twice whether b still uses the key.
	heal()
	star.checkRecovery()
}

func TestSignerThatStopsSigningReadmitsNoRouteWithARevokedEarlierHop(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	for name, order := range map[string][]string{"origin first": {"a", "b"}, "signer first": {"b", "a"}} {
		t.Run(name, func(t *testing.T) {
			star := startStar(t, false)
			star.runJSON(nil, "route", "announce", "b", "203.0.113.0/24")
			star.waitForBest(api.BestCounts{Valid: starPrefixCount + 1}, "c")
			star.isolateExceptBGP("router:a")
			star.isolateExceptBGP("router:b")
			for _, router := range order {
				star.rollKey(router, "--emergency")
			}
			expected := api.RouteSummary{
				Best: api.BestCounts{Unsigned: 1}, Received: api.ReceivedCounts{Unsigned: 1, Invalid: starPrefixCount},
			}
			star.waitForRouter("c", "only b's own prefix", func(status api.RouterStatus) bool { return status.Routes == expected })
			require.Never(t, func() bool {
				status, err := star.fetchStatus("c")
				return err == nil && status.Routes.Best != expected.Best
			}, starCycle, 20*time.Millisecond)
		})
	}
}
