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
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/compliance"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func TestKeyReportCoversEveryMemberWithTheirCAsDownOrWiped(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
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
	require.Equal(t, []any{"umea-1", api.KeyRevoked, 0, 2}, []any{
		oldKey.Router, oldKey.State, oldKey.DependentRouteCount, len(oldKey.Rollovers),
	})
	require.Equal(t, api.KeyActive, newKey.State)
	require.Positive(t, newKey.DependentRouteCount)

	// The member loses its CA's disk and log, after more rollovers than its record in the repository holds.
	for range 20 {
		labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", m.Directory)
	}
	client := supervisor.NewClient(m)
	authority := testutil.Must(m.GetCA(newKey.ASN))
	require.NoError(t, client.KillNodes(t.Context(), authority))
	require.NoError(t, errors.Join(client.WipeData(t.Context(), authority), os.Remove(m.ResolvePath(authority.EventLog))))
	require.NoError(t, client.StartNodes(t.Context(), authority))
	testutil.Must(client.WaitForConvergence(t.Context()))

	// A member's operator lists only its CA, and gets its own network.
	var own compliance.Report
	labtest.RunJSON(t, &own, "key", "report", "--server", authority.APIAddress, "--credentials", m.GetOperatorDirectory(authority.ASN))
	require.Equal(t, []uint32{authority.ASN}, own.ASNs)

	authorities, replicas := m.ListNodes(identity.RoleCA), m.ListNodes(identity.RoleRepo)
	require.NoError(t, client.KillNodes(t.Context(), authorities...))
	for _, replica := range replicas {
		var actual compliance.Report
		labtest.RunJSON(t, &actual, "key", "report", "--server", replica.APIAddress, "--credentials", m.GetOperatorDirectory(0))
		require.Len(t, actual.ASNs, len(authorities)-1)
		require.Len(t, actual.Keys, len(report.Keys)+20)
		require.Equal(t, report.Emergencies, actual.Emergencies)
	}

	require.NoError(t, client.KillNodes(t.Context(), replicas...))
	result := labtest.RunCommand(t, "key", "report", "--csv", "--lab", m.Directory)
	require.Equal(t, 1, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stdout, "\nreport,unknown,")
	require.Contains(t, result.Stdout, "\nmissing,unknown,")
}
