package scenarios

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/compliance"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func TestKeyReportIsCompliantOnlyWithCompleteHistories(t *testing.T) {
	t.Parallel()
	m := labtest.Start(t, "--topology", "../examples/topology", "--cycle", "3s")
	var rollover api.Rollover
	labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	labtest.RunJSON(t, &rollover, "rollover", "start", "umea-1", "--emergency", "--wait", "--lab", m.Directory)
	var report compliance.Report
	labtest.RunJSON(t, &report, "key", "report", "--lab", m.Directory)
	require.True(t, report.Compliant)
	require.Len(t, report.Keys, len(m.FilterNodes(func(node *inventory.Node) bool { return node.Signing }))+2)
	require.Len(t, report.Emergencies, 1)

	var oldKey, newKey fleet.KeyDetail
	labtest.RunJSON(t, &oldKey, "key", "show", rollover.OldSKI.String(), "--lab", m.Directory)
	labtest.RunJSON(t, &newKey, "key", "show", rollover.NewSKI.String()[:12], "--lab", m.Directory)
	require.Equal(t, []any{"umea-1", api.KeyRevoked, 0, 2}, []any{oldKey.Router, oldKey.State, oldKey.DependentRouteCount, len(oldKey.Rollovers)})
	require.Equal(t, api.KeyActive, newKey.State)
	require.Positive(t, newKey.DependentRouteCount)

	requireMissingData := func() {
		result := labtest.RunCommand(t, "key", "report", "--csv", "--lab", m.Directory)
		require.Equal(t, 1, result.ExitCode, result.Stdout)
		require.Contains(t, result.Stdout, "\nreport,unknown,")
		require.Contains(t, result.Stdout, "\nmissing,unknown,")
	}
	client, authority := supervisor.NewClient(m), testutil.Must(m.GetCA(newKey.ASN))
	restartWithoutHistory := func() {
		require.NoError(t, client.KillNodes(t.Context(), authority))
		requireMissingData()
		require.NoError(t, errors.Join(client.WipeData(t.Context(), authority), os.Remove(m.ResolvePath(authority.EventLog)), client.StartNodes(t.Context(), authority)))
		testutil.Must(client.WaitForConvergence(t.Context()))
	}
	// The repository has the latest part of the history, which is all of it so far.
	restartWithoutHistory()
	var recovered compliance.Report
	labtest.RunJSON(t, &recovered, "key", "report", "--lab", m.Directory)
	require.Len(t, recovered.Keys, len(report.Keys))
	require.Len(t, recovered.Emergencies, 1)
	for range 20 {
		labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	}
	restartWithoutHistory()
	requireMissingData()
}
