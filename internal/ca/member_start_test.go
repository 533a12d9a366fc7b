package ca_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

// restartAndDrainOutbox writes the file of process again, and returns once the changes of its start are committed or skipped.
func (f *fixture) restartAndDrainOutbox(process *testProcess) {
	process.stopDaemon()
	process.startDaemon()
	f.waitUntil("the outbox is empty", func() bool {
		return f.operator.Get(f.t.Context(), process.formatURL(api.PathLease), new(api.LeaseStatus)) == nil &&
			len(testutil.Must(filepath.Glob(filepath.Join(process.getDataDirectory(), "*.queued")))) == 0
	})
}

// listDifferences applies the file of the active CA, which reads the log first, and returns what that has changed.
func (f *fixture) listDifferences() []string {
	var result api.ConfigChanges
	require.NoError(f.t, f.postRequest(api.PathConfigApply, nil, &result))
	return result.Changes
}

func TestStartOfARewrittenFileUndoesNoLaterDecision(t *testing.T) {
	f := startFixture(t, 1, nil)
	standby, settings := f.startStandby()
	standby.stopDaemon()
	routers := settings.Routers
	settings.Routers, settings.RemovedRouters = nil, []ca.RouterRemoval{{Name: "r1", Time: time.Now()}}
	settings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}}
	f.memberSettings.Routers, f.memberSettings.ROAs = nil, settings.ROAs
	require.NoError(t, f.reloadMember())
	f.memberSettings.Routers, f.memberSettings.ROAs = routers, nil
	require.NoError(t, f.reloadMember())
	f.waitUntilIdle()
	for range 2 {
		f.restartAndDrainOutbox(standby)
	}
	require.Empty(t, f.listDifferences())
}

func TestReloadSubmitsWhatAStartHasSkipped(t *testing.T) {
	f := startFixture(t, 1, nil)
	standby, settings := f.startStandby()
	standby.stopDaemon()
	require.Empty(t, f.listDifferences())
	settings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}}
	for range 2 {
		f.restartAndDrainOutbox(standby)
	}
	require.NoError(t, f.operator.Post(t.Context(), standby.formatURL(daemon.ReloadPath), nil, nil))
	f.waitForROA(specificPrefix)
}

func TestReloadRefusesARemovalWhoseTimeKeepsADeletedRouter(t *testing.T) {
	f := startFixture(t, 2, nil)
	routers, earlierTime := f.memberSettings.Routers, time.Now()
	for _, f.memberSettings.Routers = range [][]ca.RouterConfig{routers[:1], routers} {
		require.NoError(t, f.reloadMember())
	}
	f.memberSettings.Routers, f.memberSettings.RemovedRouters = routers[:1], []ca.RouterRemoval{{Name: "r2", Time: earlierTime}}
	require.ErrorContains(t, f.reloadMember(), "time precedes the router's enrolment")
	f.memberSettings.RemovedRouters[0].Time = time.Now()
	require.NoError(t, f.reloadMember())
	require.Empty(t, f.listDifferences())
}

func TestTakeoverDoesNotTakeAnUnloadedEditForAnUnchangedFile(t *testing.T) {
	f := startFixture(t, 1, nil)
	standby, settings := f.startStandby()
	settings.ROAs = []ca.ROAConfig{{Prefix: specificPrefix}}
	require.NoError(t, config.Write(standby.configPath, settings))
	require.NoError(t, f.operator.Post(t.Context(), standby.formatURL(api.PathLease), nil, nil))
	for _, f.memberSettings.ROAs = range [][]ca.ROAConfig{settings.ROAs, nil} {
		f.waitUntil("the reload has succeeded", func() bool { return f.reloadMember() == nil })
	}
	var changes api.ConfigChanges
	listChanges := func() bool {
		return f.operator.Post(t.Context(), standby.formatURL(api.PathConfigApply), nil, &changes) == nil
	}
	f.waitUntil("the successor has applied its loaded file", listChanges)
	f.restartAndDrainOutbox(standby)
	f.waitUntil("the successor has applied its edited file", listChanges)
	require.Len(t, changes.Changes, 1, "the start has added the withdrawn ROA")
}

func TestReloadSubmitsARemovalThatAStartHasSkipped(t *testing.T) {
	f := startFixture(t, 1, nil)
	routers := f.memberSettings.Routers
	standby, settings := f.startStandby()
	standby.stopDaemon()
	settings.Routers, settings.RemovedRouters = nil, []ca.RouterRemoval{{Name: routers[0].Name, Time: time.Now()}}
	require.Empty(t, f.listDifferences())
	f.restartAndDrainOutbox(standby)
	require.NoError(t, f.operator.Post(t.Context(), standby.formatURL(daemon.ReloadPath), nil, nil))
	f.restartAndDrainOutbox(standby)
	require.Equal(t, []string{"enrol router r1"}, f.listDifferences())
}
