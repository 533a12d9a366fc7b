package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
)

const skipFlag = "--skip-hung-routers"

// failedRouterLab is an extended star with the default timers, whose CAs skip hung routers. The transit router c fails. Its customer e
// requires BGPsec, and has no other path.
type failedRouterLab struct {
	*starLab
	// observers are legacy customers of e and d.
	observers []*standardSpeaker
}

// startFailedRouterLab calls configure, which may be nil, before the start.
func startFailedRouterLab(t *testing.T, configure func(*starLab), initArguments ...string) *failedRouterLab {
	star := initStar(t, true, append([]string{"--cycle", "10m", skipFlag}, initArguments...)...)
	star.editConfig("router:e", "[[peer]]", "[[peer]]\nrequire_bgpsec = true")
	if configure != nil {
		configure(star)
	}
	labtest.UpLab(t, star.Inventory)
	return &failedRouterLab{star, []*standardSpeaker{star.addObserver("e", 65001, false), star.addObserver("d", 65002, false)}}
}

func (s *starLab) pauseNode(id string) (resume func()) {
	endFault := s.recordFault(inventory.FaultRecord{Type: scenario.TypePause, Nodes: []string{id}})
	require.NoError(s.t, s.supervisor.PauseNodes(s.t.Context(), s.FindNode(id)))
	return func() {
		require.NoError(s.t, s.supervisor.ResumeNodes(s.t.Context(), s.FindNode(id)))
		endFault()
	}
}

// requireEarlyRollover fails after labTimeout, which is below the hold time.
func (l *failedRouterLab) requireEarlyRollover() api.Rollover {
	l.t.Helper()
	result := l.waitForResult(l.startRollover())
	require.Equal(l.t, api.DrainUnconfirmed, result.DrainResult)
	l.t.Logf("revoked after %s, and done after %.2f s", result.RevocationAcknowledgedAt.Sub(result.RequestedAt), result.TotalSeconds)
	return result
}

// requireHeldDrain checks that the drain of rollover id lasts far longer than it takes to skip a failed router.
func (l *failedRouterLab) requireHeldDrain(id string) (held api.Rollover) {
	l.t.Helper()
	isHeld := func(r api.Rollover) bool { return r.Phase == api.PhaseDrain && r.BlockingRouterCount > 0 }
	l.waitForRollover(id, "the drain is held", isHeld)
	time.Sleep(20 * time.Second)
	return l.waitForRollover(id, "the drain is still held", isHeld)
}

func (l *failedRouterLab) checkNoLoss() {
	l.t.Helper()
	l.checkRecovery()
	for _, observer := range l.observers {
		assert.Zero(l.t, observer.withdrawalCount.Load())
		assert.Equal(l.t, starPrefixCount, observer.countReceived())
		assert.EqualValues(l.t, 1, observer.sessionCount.Load())
	}
}

func TestScheduledRolloversDoNotWaitForAFailedTransitRouter(t *testing.T) {
	t.Parallel()
	for name, failRouter := range map[string]func(*starLab) (repair func()){
		"hung":        func(s *starLab) func() { return s.pauseNode("router:c") },
		"killed":      func(s *starLab) func() { return s.crashNode("router:c") },
		"partitioned": func(s *starLab) func() { return s.partitionNodes(scenario.ScopeAll, "router:c") },
	} {
		for _, format := range []string{"packed", "bgpsec"} {
			if name != "hung" && (name == "killed") == (format == "packed") {
				continue
			}
			t.Run(name+" "+format, func(t *testing.T) {
				if labtest.RunOnVirtualTime(t) {
					return
				}
				l := startFailedRouterLab(t, nil, "--signature-format", format)
				repair := failRouter(l.starLab)
				prediction, risks := l.runDryRun("a")
				assert.Empty(t, risks)
				assert.Less(t, prediction.EstimatedSeconds, labTimeout.Seconds())
				causes := mapCauses(l.requireEarlyRollover().Skipped)
				assert.Equal(t, api.CauseRemainder, causes["e"])
				assert.NotContains(t, causes, "d")
				l.waitForBest(starRetired, "e")
				l.waitForBest(starValid, "b", "d")
				id := l.startRollover()
				if name == "killed" {
					l.waitForResult(id)
					l.runJSON(nil, "key", "revoke", getRolloverStatus(t, l.Inventory, "a").StandbySKI.String())
					time.Sleep(5 * time.Second)
					l.waitForBest(starRetired, "e")
				} else { // c lacks this standby, and may be cut off when it resumes.
					time.Sleep(20 * time.Second)
					l.waitForRollover(id, "c holds the stage gate", func(r api.Rollover) bool {
						return r.Phase == api.PhaseStage && mapCauses(r.BlockingRouters)["c"] != ""
					})
				}
				repair()
				l.waitForResult(id)
				l.checkNoLoss()
			})
		}
	}
}

func TestEmergencyWaitsForTheRetiredRoutesBehindAFailedRouter(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"one key": {"--emergency"}, "all keys": {"--emergency", "--all-keys"}} {
		t.Run(name, func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			l := startFailedRouterLab(t, nil)
			restart := l.crashNode("router:c")
			l.requireEarlyRollover()
			id := l.startRollover(flags...)
			assert.Equal(t, map[string]string{"e": api.CauseDependent}, mapCauses(l.requireHeldDrain(id).BlockingRouters))
			l.waitForBest(starRetired, "e")
			restart()
			assert.Equal(t, api.DrainComplete, l.waitForResult(id).DrainResult)
			l.checkNoLoss()
		})
	}
}

func TestRetiredRoutesSurviveAnOrderAndTheLossOfTheCA(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startFailedRouterLab(t, nil)
	resume := l.pauseNode("router:c")
	l.requireEarlyRollover()
	l.startOrder("--member", "64500")
	time.Sleep(2 * time.Second)
	restart := l.crashNode("ca:64500")
	require.NoError(t, l.supervisor.WipeData(t.Context(), l.FindNode("ca:64500")))
	restart()
	time.Sleep(20 * time.Second)
	l.waitForBest(starRetired, "e")
	resume()
	l.waitForOrder()
	l.checkNoLoss()
}

func TestLiveRouterWithoutResignsHoldsADrainBesideAHungOne(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startFailedRouterLab(t, nil)
	resume := l.pauseNode("router:c")
	unblock := l.blockConnections(func(connection inventory.Connection) bool {
		return connection.Kind == inventory.KindBGP && (connection.Source == "router:d" || connection.Destination == "router:d")
	})
	id := l.startRollover()
	causes := mapCauses(l.requireHeldDrain(id).BlockingRouters)
	assert.Equal(t, api.CauseDependent, causes["d"])
	assert.NotContains(t, causes, "c")
	assert.NotContains(t, causes, "e")
	unblock()
	assert.Equal(t, api.DrainUnconfirmed, l.waitForResult(id).DrainResult)
	resume()
	l.checkNoLoss()
}

func TestDrainWaitsForAHungRouterWhereARetiredKeyCouldCostRoutes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		configure     func(*starLab)
		initArguments []string
		flags         []string
	}{
		"by default":    {initArguments: []string{skipFlag + "=false"}},
		"emergency":     {flags: []string{"--emergency"}},
		"without relay": {configure: func(s *starLab) { s.editConfig("router:d", "[[peer]]", "[[peer]]\nrelay = false") }},
		"long timers":   {initArguments: []string{"--cycle", "4m", "--hold-time", "90s"}},
	} {
		t.Run(name, func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			l := startFailedRouterLab(t, test.configure, test.initArguments...)
			resume := l.pauseNode("router:c")
			id := l.startRollover(test.flags...)
			assert.Contains(t, mapCauses(l.requireHeldDrain(id).BlockingRouters), "c")
			resume()
			assert.Equal(t, api.DrainComplete, l.waitForResult(id).DrainResult)
			l.checkNoLoss()
		})
	}
}

func TestDrainWaitsForRetainedRoutesByDefault(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startFailedRouterLab(t, nil, skipFlag+"=false")
	restart := l.crashNode("router:c")
	id := l.startRollover()
	assert.Equal(t, map[string]string{"e": api.CauseDependent}, mapCauses(l.requireHeldDrain(id).BlockingRouters))
	restart()
	assert.Equal(t, api.DrainComplete, l.waitForResult(id).DrainResult)
	l.checkNoLoss()
}
