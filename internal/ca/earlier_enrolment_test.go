package ca_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
)

// An intruder may have added r2, which the disk and the repository's record both have.
func TestUnlistedRouterOfAnEarlierEnrolmentIsNotEnrolledUntilItIsConfigured(t *testing.T) {
	f := startFixture(t, 2, nil)
	routers := f.memberSettings.Routers
	earlierSKI := f.fabric.getStatus("r2").DeliveredSKI
	f.enrolMemberAgain()
	f.memberSettings.Routers = routers[:1]
	for _, isRestored := range []bool{false, true} {
		f.restartMember(isRestored)
		require.NoError(t, f.reloadMember())
		f.runRollover(api.RolloverRequest{Router: "r1"}, api.PhaseDone)
		f.waitUntilIdle()
		require.Error(t, f.postRequest(api.PathRollovers, api.RolloverRequest{Router: "r2"}, nil))
		require.Equal(t, earlierSKI, f.fabric.getStatus("r2").DeliveredSKI)
		require.False(t, f.fabric.hasKey(earlierSKI))
	}
	f.memberSettings.Routers = routers
	require.NoError(t, f.reloadMember())
	f.waitUntilIdle()
	require.NotEqual(t, earlierSKI, f.fabric.getStatus("r2").DeliveredSKI)
}

func TestSuccessorWithAnOutdatedFileKeepsAnEmptyROASet(t *testing.T) {
	roas := []ca.ROAConfig{{Prefix: testPrefix}}
	f := startFixture(t, 1, func(settings *ca.Config) { settings.ROAs = roas })
	f.waitForROA(testPrefix)
	f.memberSettings.ROAs = nil
	require.NoError(t, f.reloadMember())
	f.waitForROACount(0)
	f.memberSettings.ROAs = roas
	f.restartMember(true)
	f.waitForAlarm("config_differs")
	f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone) // Its publication would carry the ROA.
	require.Empty(t, f.fabric.validateMirror().ROAs)
}
