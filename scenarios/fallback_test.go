package scenarios

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
)

var starUnsigned = api.BestCounts{Unsigned: starPrefixCount}

// prependPrefix changes one of a's routes and waits until the routers use the changed one.
func (s *starLab) prependPrefix(names ...string) {
	s.t.Helper()
	prefix := netip.MustParsePrefix("10.0.7.0/24")
	labtest.RunJSON(s.t, nil, "route", "announce", "a", prefix.String(), "--prepend", "2", "--lab", s.Directory)
	for _, name := range names {
		testutil.WaitUntil(s.t, starTimeout, name+" uses the changed route", func() bool {
			detail, _ := s.FetchRoutes(s.t.Context(), s.FindNode("router:"+name), prefix)
			return slices.ContainsFunc(detail.Routes, func(route api.Route) bool {
				return route.Best && len(route.ASPath)-slices.Index(route.ASPath, 64500) == 3
			})
		})
	}
}

func TestCutOffTransitRouterKeepsRoutesThroughTwoRollovers(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runInBothFormats(t, checkCutOffTransitRouter)
}

func checkCutOffTransitRouter(t *testing.T, formatFlag string) {
	star := startStar(t, false, formatFlag, "--push=false")
	star.watchRoutes("b", "c", "l")
	heal := star.cutOffRouters("router:b")
	star.rollKey("a")
	labtest.RunJSON(t, nil, "rollover", "start", "a", "--allow-fallback", "--lab", star.Directory)
	star.waitForRouter("b", "updates under the third key", func(status api.RouterStatus) bool {
		return status.Routes.Received.Stale == 0 || status.Routes.Received.Pending > 0
	})
	star.prependPrefix("b", "c", "l")
	star.waitForBest(starUnsigned, "b", "c", "l")
	heal()
	star.checkRecovery()
}

func TestFirstKeyLosesNoRouteBehindCutOffRouter(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	star.rollKey("a", "--emergency", "--quarantine")
	star.waitForBest(starUnsigned, "b", "c", "l")
	star.watchRoutes("b", "c", "l")
	heal := star.cutOffRouters("router:b")
	labtest.RunJSON(t, nil, "rollover", "start", "a", "--wait", "--lab", star.Directory)
	star.prependPrefix("b", "c", "l")
	heal()
	star.checkRecovery()
}

// b and b2 are clients of the two reflectors, so d's routes cross one of them.
func TestCutOffReflectorsKeepRoutesOfTheirClients(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, true, "--route-reflectors")
	star.watchRoutes("b2", "d")
	assert.Equal(t, api.DrainComplete, star.rollKey("a").DrainResult)
	star.waitForSignedRoutes() // The reflectors must have the new standby before they are cut off.
	heal := star.cutOffRouters("router:0-reflector", "router:1-reflector")
	star.rollKey("a")
	star.rollKey("a", "--allow-fallback")
	star.waitForBest(starUnsigned, "b2", "d")
	star.waitForBest(api.BestCounts{Valid: starPrefixCount}, "b", "c")
	heal()
	star.checkRecovery()
}

// b gets the new key while c, behind it, and its iBGP peer b2 are still cut off.
func TestChainOfCutOffRoutersKeepsRoutesAndRejectsForgeries(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	runInBothFormats(t, checkChainOfCutOffRouters)
}

func checkChainOfCutOffRouters(t *testing.T, formatFlag string) {
	star := startStar(t, true, formatFlag)
	stopWatching := star.watchRoutes("b", "b2", "c", "d", "e", "l")
	healFirst := star.cutOffRouters("router:b")
	healOthers := star.cutOffRouters("router:c", "router:b2")
	star.rollKey("a", "--emergency", "--all-keys")
	star.waitForBest(starUnsigned, "b", "b2", "c", "d", "e")
	healFirst()
	star.waitForBest(api.BestCounts{Valid: starPrefixCount}, "b")
	for _, name := range []string{"b2", "c"} {
		testutil.WaitUntil(t, starTimeout, name+" uses the fallback with b", func() bool {
			var view api.ViewStatus
			labtest.RunJSON(t, &view, "view", "show", name, "--lab", star.Directory)
			return len(view.Fallbacks) == 1 && view.Fallbacks[0].Peer == "b"
		})
	}
	star.prependPrefix("d", "e")
	star.waitForBest(starUnsigned, "b2", "c", "d", "e")
	stopWatching()

	for mutation, prefix := range map[string]string{
		"unpublished_key": "10.0.1.0/24", "flip_last_signature_bit": "10.0.2.0/24", "key_of_other_as": "10.0.3.0/24",
	} {
		labtest.RunJSON(t, nil, "lab", "fault", star.Directory, "forged_update", "--sender", "b", "--receiver", "c",
			"--prefix", prefix, "--mutation", mutation, "--expected", "rejected", "--duration", "0.3")
	}
	healOthers()
	star.checkRecovery()
}

func TestRestartedRouterIgnoresViewReadBeforeItsStart(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false)
	star.watchRoutes("c", "l")
	caches := star.FindNode("router:b").Caches
	heal := star.partitionNodes(scenario.ScopeRepository, caches[0])
	star.rollKey("a")
	star.rollKey("a", "--emergency")
	restartBackup, restartOtherBackup := star.crashNode(caches[1]), star.crashNode(caches[2])
	star.crashNode("router:b")()
	star.waitForRouter("b", "unsigned routes", func(status api.RouterStatus) bool {
		require.Zero(t, status.View.KeyCount, "b uses a view that holds revoked keys")
		return status.Routes.Best == starUnsigned
	})
	star.waitForBest(starUnsigned, "c")
	heal()
	restartBackup()
	restartOtherBackup()
	star.checkRecovery()
}

func TestKeyThatReturnsAfterManifestExpiryLosesNoRouteBehindLaggingCaches(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := initStar(t, false)
	star.editConfig("ca:64500", "key_file", "manifest_lifetime = '21s'\nkey_file")
	labtest.UpLab(t, star.Inventory)
	star.watchRoutes("b", "c", "l")
	before, err := star.fetchStatus("b")
	require.NoError(t, err)
	restart := star.crashNode("ca:64500")
	star.waitForRouter("b", "no key of a", func(status api.RouterStatus) bool { return status.View.KeyCount == before.View.KeyCount-2 })
	heal := star.partitionNodes(scenario.ScopeRepository, star.FindNode("router:b").Caches...)
	restart()
	star.waitForRouter("a", "a signing key", func(status api.RouterStatus) bool { return !status.SigningSKI.IsZero() })
	star.prependPrefix("b", "c", "l")
	heal()
	star.checkRecovery()
}

func TestCutOffRouterRollsItsOwnKeyByGoingUnsigned(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	star.watchRoutes("b", "c", "l")
	heal := star.cutOffRouters("router:b")
	star.rollKey("b")
	star.rollKey("b", "--allow-fallback")
	star.waitForBest(starUnsigned, "c")
	star.rollKey("b", "--emergency")
	heal()
	star.checkRecovery()
}
