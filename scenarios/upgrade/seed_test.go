package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// An upgraded standby with an outdated file takes over while every replica runs the previous release, and later seeds the log.
func TestRollingUpgradeOfACABeforeTheReplicasKeepsItsState(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t, "--standby-cas", "--roas")
	first, successor := f.FindNode("ca:64502"), f.FindNode("ca:64502-standby")
	expectedCount := f.countROAs()
	addROA := func(node *inventory.Node, prefix string) {
		path := f.ResolvePath(node.ConfigFile)
		require.NoError(t, os.WriteFile(path, fmt.Appendf(testutil.Must(os.ReadFile(path)), "\n[[roa]]\nprefix = '%s'\n", prefix), 0o600))
		require.NoError(t, f.Post(t.Context(), node, daemon.ReloadPath, nil, nil))
		expectedCount++
		testutil.WaitUntil(t, cycle, "the ROA of "+prefix+" is published", func() bool { return f.countROAs() == expectedCount })
	}
	// checkState rolls the key, whose publication would carry any change of the ROAs.
	checkState := func(flags ...string) {
		labtest.RunJSON(t, nil, append([]string{"rollover", "start", "r4", "--wait",
			"--server", successor.APIAddress, "--credentials", f.GetOperatorDirectory(64502)}, flags...)...)
		var freeze api.Freeze
		require.NoError(t, f.Get(t.Context(), successor, api.PathFreeze, &freeze))
		require.True(t, freeze.Frozen)
		require.Equal(t, expectedCount, f.countROAs())
	}

	f.takeLease(first)
	addROA(first, "10.2.0.128/25")
	f.stopNode(successor)()
	f.stopNode(first)
	f.takeLease(successor)
	addROA(successor, "10.2.0.0/25")
	require.NoError(t, f.Post(t.Context(), successor, api.PathFreeze, api.Freeze{Frozen: true}, nil))
	checkState("--emergency")
	f.stopNode(successor)()
	f.takeLease(successor)
	checkState()

	for _, replica := range f.ListNodes(identity.RoleRepo) {
		f.stopNode(replica)()
		testutil.WaitForSuccess(t, 2*cycle, func() error { return f.Get(t.Context(), replica, daemon.ReadyPath, nil) })
	}
	testutil.WaitUntil(t, 2*cycle, "the log is seeded and the outbox empty", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(f.ResolvePath(successor.DataDirectory), "*.queued")))) == 0
	})
	start := f.stopNode(successor)
	require.NoError(t, os.RemoveAll(f.ResolvePath(successor.DataDirectory)))
	start()
	f.takeLease(successor)
	checkState("--emergency")
}
