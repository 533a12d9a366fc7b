package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func TestKeyEnrolledAfterAMissedEmergencyIsStagedUrgently(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	r.reloadCA(ca.RouterConfig{Name: "r4", External: true})
	var emergency api.Rollover
	r.runJSON(&emergency, "rollover", "start", "r4", "--emergency", "--wait")
	assert.True(t, emergency.SignerNotStopped)
	status := r.runCommand("rollover", "status", "r4").Stdout
	assert.Contains(t, status, "stop signing")
	assert.NotContains(t, status, "idle")

	r.runJSON(nil, "rollover", "enrol", "r4", r.createRequest())
	assert.Less(t, r.waitForCause(api.WaitConfirmation).StageSeconds, r.Cycle.Duration().Seconds())
}

func TestExternalRouterWithoutRTRSessionIsAnAlarmAndARisk(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	_, risks := r.runDryRun("r2")
	assert.Empty(t, risks)

	node := r.FindNode("cache:64502")
	r.killNode(node)
	editSettings(r.testLab, node, func(settings *cache.Config) { settings.TCPListen = "" })
	r.startNode(node)
	assert.Contains(t, r.waitForAlarm(r.ca, "router_without_rtr_session").Text, "r4")
	_, risks = r.runDryRun("r2")
	assert.Equal(t, map[string]string{"r4": api.CauseNoRTRSession}, mapCauses(risks[api.RiskNoRTRSession].Routers))
}

func TestFixedWaitIsShownWithItsCauseUntilItEnds(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	r.runJSON(nil, "rollover", "start", "r2")
	var current *api.Rollover
	testutil.WaitUntil(t, labTimeout, "the drain has lasted a cycle", func() bool {
		current = getRolloverStatus(t, r.Inventory, "r2").Current
		require.NotNil(t, current)
		return !current.SigningSwitchedAt.IsZero() && time.Since(current.SigningSwitchedAt) > r.Cycle.Duration()
	})
	assert.Equal(t, api.WaitNonReporting, current.WaitCause, current.WaitReason)
}

func TestSwitchWithoutReadvertisementIsNotReportedAsComplete(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	r.settings.SwitchCommand = r.writeScript("confirm-only", "true")
	r.reloadCA(r.settings)
	// The rollover to the first external key may still be running.
	var started api.Rollover
	r.runJSON(&started, "rollover", "start", "r4", "--allow-fallback")
	result := r.waitForStatus("the drain has ended", func(status api.RolloverStatus) bool {
		return status.Last != nil && status.Last.ID == started.ID
	}).Last
	assert.Equal(t, api.DrainUnsigned, result.DrainResult)
	assert.Equal(t, api.CauseStalledPeer, mapCauses(result.Skipped)["r5"])
}

func TestStalledDrainWaitsWithoutAllowFallback(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	r := startExternalRouter(t)
	expected := getRouteSummary(t, r.Inventory, "r1").Best.Valid
	r.settings.SwitchCommand = r.writeScript("confirm-only", "true")
	r.reloadCA(r.settings)
	var started api.Rollover
	r.runJSON(&started, "rollover", "start", "r4")
	stallTimeout := r.HoldTime.Duration() + r.RestartTime.Duration()
	held := r.waitForStatus("the drain has outlasted the routers' stall timeout", func(status api.RolloverStatus) bool {
		require.Equal(t, expected, getRouteSummary(t, r.Inventory, "r1").Best.Valid)
		switchedAt := status.Current.SigningSwitchedAt
		return status.Current.ID == started.ID && !switchedAt.IsZero() && time.Since(switchedAt) > stallTimeout+r.Cycle.Duration()
	}).Current
	assert.Equal(t, api.PhaseDrain, held.Phase)
	assert.Equal(t, api.CauseDependent, mapCauses(held.BlockingRouters)["r3"])
}
