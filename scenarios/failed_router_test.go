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

// failedRouterLab is an extended star with the default timers. The transit router c fails. Its customer e
// requires BGPsec, and has no other path.
type failedRouterLab struct {
	*starLab
	// observers are legacy customers of e and d.
	observers []*standardSpeaker
}

// startFailedRouterLab calls configure, which may be nil, before the start.
func startFailedRouterLab(t *testing.T, configure func(*starLab), initArguments ...string) *failedRouterLab {
	star := initStar(t, true, append([]string{"--cycle", "10m"}, initArguments...)...)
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

// requireHeldDrain checks that the drain of rollover id is held for 20 s.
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

func TestDrainWaitsForAHungRouter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		configure     func(*starLab)
		initArguments []string
		flags         []string
	}{
		"scheduled":     {},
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

func TestDrainWaitsForRetainedRoutes(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	l := startFailedRouterLab(t, nil)
	restart := l.crashNode("router:c")
	id := l.startRollover()
	assert.Equal(t, map[string]string{"e": api.CauseDependent}, mapCauses(l.requireHeldDrain(id).BlockingRouters))
	restart()
	assert.Equal(t, api.DrainComplete, l.waitForResult(id).DrainResult)
	l.checkNoLoss()
}
