package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// waitForRollover polls a rollover of router a until condition holds.
func (l *testLab) waitForRollover(id, description string, condition func(api.Rollover) bool) (rollover api.Rollover) {
	l.t.Helper()
	testutil.WaitForSuccess(l.t, labTimeout, func() error {
		rollover = api.Rollover{}
		err := l.Get(l.t.Context(), l.FindNode("ca:64500"), api.PathRollovers+"/"+id, &rollover)
		if err == nil && !condition(rollover) {
			err = fmt.Errorf("the rollover is %+v, expected that %s", rollover, description)
		}
		return err
	})
	return rollover
}

func (l *testLab) startRollover(flags ...string) (id string) {
	l.t.Helper()
	var rollover api.Rollover
	l.runJSON(&rollover, append([]string{"rollover", "start", "a"}, flags...)...)
	return rollover.ID
}

func (l *testLab) waitForResult(id string) api.Rollover {
	l.t.Helper()
	return l.waitForRollover(id, "it has finished", func(rollover api.Rollover) bool { return rollover.IsFinished() })
}

func mapCauses(routers []api.BlockingRouter) map[string]string {
	causes := map[string]string{}
	for _, router := range routers {
		causes[router.Router] = router.Cause
	}
	return causes
}

// startStarWithStrictRouter makes c reject unsigned routes.
func startStarWithStrictRouter(t *testing.T) *starLab {
	star := initStar(t, false)
	star.editConfig("router:c", "[[peer]]", "[[peer]]\nrequire_bgpsec = true")
	labtest.UpLab(t, star.Inventory)
	return star
}

func TestRolloverWaitsForCutOffRouterWhileAnotherRejectsUnsignedRoutes(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	t.Parallel()
	for _, name := range []string{"a", "b"} {
		t.Run(name+" is cut off", func(t *testing.T) {
			star := startStarWithStrictRouter(t)
			star.watchRoutes("c")
			heal := star.cutOffRouters("router:" + name)
			star.rollKey("a")
			id := star.startRollover()
			held := star.waitForRollover(id, "it has left the stage or been in it for three cycles", func(rollover api.Rollover) bool {
				return !rollover.SigningSwitchedAt.IsZero() || time.Since(rollover.StartedAt) > 3*starCycle
			})
			require.Equal(t, api.WaitBlockingRouters, held.WaitCause, "phase %s", held.Phase)
			require.Equal(t, api.PhaseStage, held.Phase)
			assert.Equal(t, map[string]string{name: api.CauseSilent}, mapCauses(held.BlockingRouters))
			assert.Greater(t, time.Until(held.Deadline), 100*starCycle)
			assert.Contains(t, star.runCommand("rollover", "status", "a").Stdout, "--allow-fallback")
			heal()
			assert.Equal(t, api.DrainComplete, star.waitForResult(id).DrainResult)
			star.checkRecovery()
		})
	}
}

func TestStatusTellsAPausedRouterFromItsCutOffCaches(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	star := startStar(t, false, "--hold-time", "30s")
	paused := star.FindNode("router:c")
	require.NoError(t, star.supervisor.PauseNodes(t.Context(), paused))
	id := star.startRollover()
	waitForCause := func(expected string) {
		star.waitForRollover(id, "c has the cause "+expected, func(rollover api.Rollover) bool {
			return mapCauses(rollover.BlockingRouters)["c"] == expected
		})
	}
	waitForCause(api.CauseSilent)
	assert.Contains(t, star.runCommand("rollover", "status", "a").Stdout, "its cache is connected")
	heal := star.partitionNodes(scenario.ScopeRepository, paused.Caches...)
	require.NoError(t, star.supervisor.ResumeNodes(t.Context(), paused))
	waitForCause(api.CauseCachesSilent)
	heal()
	star.waitForResult(id)
}

func TestResultNamesTheRouterThatConfirmedNeitherDrainNorRevocation(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	star.cutOffRouters("router:c")
	result := star.waitForResult(star.startRollover())
	assert.Equal(t, api.DrainUnconfirmed, result.DrainResult)
	assert.Equal(t, map[string]string{"c": api.CauseSilent}, mapCauses(result.Skipped))
	assert.Equal(t, map[string]string{"c": api.CauseSilent}, mapCauses(result.BlockingRouters))
}

func TestEmergencyOnASignerThatCannotBeToldIsNotShownAsClean(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false)
	heal := star.isolateExceptBGP("router:a")
	result := star.waitForResult(star.startRollover("--emergency"))
	require.True(t, result.SignerNotStopped)
	assert.Contains(t, star.runCommand("rollover", "list", "a").Stdout, "could not be told to stop")
	assert.Contains(t, star.runCommand("rollover", "status", "a").Stdout, "may still sign with the revoked key "+result.OldSKI.String())
	assert.Equal(t, daemon.SeverityCritical, star.waitForAlarm(star.FindNode("ca:64500"), "revoked_key_in_use").Severity)
	heal()
	star.waitForSignedRoutes()
	assert.Zero(t, getRolloverStatus(t, star.Inventory, "a").RevokedSigningSKI)
}
