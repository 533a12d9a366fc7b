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

// Once the logs have started, a member on the previous release still fails over. After its active CA has seeded the log,
// its standby gets the lease only when it is upgraded too.
func TestRollingUpgradeOfAMemberAfterTheReplicasKeepsItsStateAcrossTakeovers(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t, "--standby-cas", "--roas")
	first, second := f.FindNode("ca:64502"), f.FindNode("ca:64502-standby")
	for _, replica := range f.ListNodes(identity.RoleRepo) {
		f.stopNode(replica)()
		testutil.WaitForSuccess(t, 2*cycle, func() error { return f.Get(t.Context(), replica, daemon.ReadyPath, nil) })
	}
	f.waitUntilIdle()
	f.takeLease(first)
	expectedCount, path := f.countROAs()+1, f.ResolvePath(first.ConfigFile)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(testutil.Must(os.ReadFile(path)), "\n[[roa]]\nprefix = '10.2.0.0/25'\n"), 0o600))
	require.NoError(t, f.Post(t.Context(), first, daemon.ReloadPath, nil, nil))
	testutil.WaitUntil(t, cycle, "the ROA is published", func() bool { return f.countROAs() == expectedCount })
	require.NoError(t, f.Post(t.Context(), first, api.PathFreeze, api.Freeze{Frozen: true}, nil))
	// checkState rolls the key, whose publication would carry any change of the ROAs.
	checkState := func(node *inventory.Node) {
		t.Helper()
		f.takeLease(node)
		labtest.RunJSON(t, nil, "rollover", "start", "r4", "--emergency", "--wait",
			"--server", node.APIAddress, "--credentials", f.GetOperatorDirectory(64502))
		var freeze api.Freeze
		require.NoError(t, f.Get(t.Context(), node, api.PathFreeze, &freeze))
		require.True(t, freeze.Frozen)
		require.Equal(t, expectedCount, f.countROAs())
	}

	startFirst := f.stopNode(first)
	checkState(second)
	startFirst()
	checkState(first)
	testutil.WaitUntil(t, cycle, "the log is seeded", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(f.ResolvePath(first.DataDirectory), "as64502-*.log")))) == 1
	})
	f.stopNode(first)
	f.requireExecutable(second, f.previousBinary)
	require.Error(t, f.Post(t.Context(), second, api.PathLease, nil, nil))
	f.stopNode(second)()
	checkState(second)
}
