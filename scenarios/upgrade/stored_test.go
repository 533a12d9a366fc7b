package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// Every node of an earlier release is killed, and starts as this release. The repository is then recovered from a disk of the earlier
// release, and two CAs are restored from its backups.
func TestStoppedFederationOfEachReleaseOpensWhole(t *testing.T) {
	binaries := strings.Fields(os.Getenv("PATHSEAL_STORED_BINARIES"))
	if len(binaries) == 0 {
		t.Skip("PATHSEAL_STORED_BINARIES is not set: run 'make upgrade'")
	}
	for _, binary := range binaries {
		t.Run(filepath.Base(filepath.Dir(binary)), func(t *testing.T) {
			t.Parallel()
			checkStoredFiles(startRelease(t, binary, "--roas"))
		})
	}
}

func checkStoredFiles(f *fabric) {
	t, replicas := f.t, f.ListNodes(identity.RoleRepo)
	f.replacedKeys = append(f.replacedKeys, f.waitUntilIdle()["r1"])
	f.createHistory()
	backups, expectedROACount := f.backUpCAs(), f.countROAs()
	require.Positive(t, expectedROACount)
	// checkState requires step to change no active key, ROA, quarantine, freeze or revocation.
	checkState := func(step func()) {
		t.Helper()
		before := f.waitUntilIdle()
		step()
		for name, after := range f.waitUntilIdle() {
			f.requireSameActiveKey(before[name], after)
		}
		f.checkDurableState()
		f.checkLedger()
		require.Equal(t, expectedROACount, f.countROAs())
	}

	checkState(func() {
		require.NoError(t, f.supervisor.KillNodes(t.Context(), f.Nodes...))
		require.NoError(t, f.supervisor.BackUpData(t.Context(), "release", replicas[0]))
		for _, node := range f.Nodes {
			f.adaptConfig(node)
		}
		require.NoError(t, f.supervisor.StartNodes(t.Context(), f.Nodes...))
	})
	for _, node := range f.Nodes {
		f.requireExecutable(node, labtest.GetBinary(t))
	}
	if f.startsFromV040() { // Its standby keys have outlasted the stop of their CA and router, so an emergency would replace two keys.
		f.runStep(func() { f.startRollover(api.RolloverRequest{Router: "r4"}) })
	}
	f.runStep(func() { f.startRollover(api.RolloverRequest{Router: "r4", Emergency: true}) })
	checkState(func() {
		require.NoError(t, f.supervisor.KillNodes(t.Context(), replicas...))
		require.NoError(t, f.supervisor.WipeData(t.Context(), replicas...))
		require.NoError(t, f.supervisor.RestoreData(t.Context(), "release", replicas[0]))
		labtest.RunJSON(t, nil, "repo", "recover", "--config", f.ResolvePath(replicas[0].ConfigFile))
		lostEpoch := f.getCacheStatus().Epoch
		require.NoError(t, f.supervisor.StartNodes(t.Context(), replicas...))
		testutil.WaitUntil(t, 3*cycle, "the new epoch is served", func() bool { return f.getCacheStatus().Epoch > lostEpoch })
	})
	checkState(func() {
		for node, backup := range backups {
			f.restoreCA(node, backup)
		}
	})
	f.checkHistory()
}

func (f *fabric) countROAs() int { return f.getCacheStatus().ROACount }

func (f *fabric) getCacheStatus() (status api.ValidationStatus) {
	require.NoError(f.t, f.Get(f.t.Context(), f.FindNode("cache:64500"), api.PathCacheStatus, &status))
	return status
}

func (f *fabric) takeLease(node *inventory.Node) {
	testutil.WaitForSuccess(f.t, 2*cycle, func() error { return f.Post(f.t.Context(), node, api.PathLease, nil, nil) })
	testutil.WaitForSuccess(f.t, cycle, func() error { return f.Get(f.t.Context(), node, api.PathKeys, nil) })
}
