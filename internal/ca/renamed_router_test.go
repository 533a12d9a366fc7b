package ca_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestEmergencyRevokesTheDrainingKeyOfTheRoutersFormerName(t *testing.T) {
	f := startFixture(t, 2, nil)
	// A drain waits only for routers with sessions, so r2 is the peer of r1. Its rollover shows that both have reported that.
	f.fabric.runLocked(func() {
		f.fabric.details = map[string]*api.RouterDetails{
			"r1": {PeerIDs: []uint64{api.ComputeReporterID(testASN, "r2")}},
			"r2": {PeerIDs: []uint64{api.ComputeReporterID(testASN, "r1")}},
		}
	})
	f.runRollover(api.RolloverRequest{Router: "r2"}, api.PhaseDone)
	former := f.fabric.getStatus("r1")
	f.fabric.blockPhases(api.PhaseDrain)
	renamed := f.fabric.startRouter()
	f.fabric.runLocked(func() {
		status := former
		status.History = []model.SKI{former.SigningSKI}
		f.fabric.routers[renamed.Name] = &status
	})
	f.memberSettings.Routers[0] = renamed
	require.NoError(t, f.reloadMember())
	f.waitUntil("the new name has a key", func() bool { return f.fabric.getStatus(renamed.Name).SigningSKI != former.SigningSKI })
	require.True(t, f.fabric.hasKey(former.SigningSKI))

	result := f.runRollover(api.RolloverRequest{Router: renamed.Name, Emergency: true, AllKeys: true}, api.PhaseDone)
	require.Contains(t, result.RevokedSKIs, former.SigningSKI)
	f.waitUntil("the former key is withdrawn", func() bool { return !f.fabric.hasKey(former.SigningSKI) })
}
