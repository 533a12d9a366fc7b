package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/compliance"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// The cycle is ten minutes, so no periodic refresh helps within the test's timeouts.
func TestFederationRunbookTakesOneKeyOutOfUseWhileItsCAsAreDown(t *testing.T) {
	t.Parallel()
	m := labtest.Start(t, "--topology", "../../../examples/topology", "--standby-cas")
	signer := m.FindNode("router:umea-1")
	routers := m.ListNodes(identity.RoleRouter)
	getStatus := func(router *inventory.Node) (status api.RouterStatus) {
		require.NoError(t, m.Get(t.Context(), router, api.PathRouterStatus, &status))
		return status
	}
	countLearnedRoutes := func() (counts []int) {
		for _, router := range routers {
			best := getStatus(router).Routes.Best
			counts = append(counts, best.Valid+best.Stale+best.Unsigned)
		}
		return counts
	}
	ski := getStatus(signer).SigningSKI
	expectedCounts := countLearnedRoutes()
	showKey := func() (key fleet.KeyDetail) {
		labtest.RunJSON(t, &key, "key", "show", ski.String(), "--lab", m.Directory)
		return key
	}
	require.Positive(t, showKey().DependentRouteCount)
	authorities := m.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleCA && node.ASN == signer.ASN })
	require.Len(t, authorities, 2)
	require.NoError(t, supervisor.NewClient(m).KillNodes(t.Context(), authorities...))

	// The operator reaches only the trust anchor and one replica. A file keeps the shell from rewriting the addresses.
	shell := labtest.StartShell(t, labtest.GetBinary(t))
	suspectedAt := time.Now().Add(-20 * time.Minute).UTC().Truncate(time.Second)
	servers := m.FindNode(inventory.TrustAnchorID).APIAddress + "," + m.ListNodes(identity.RoleRepo)[0].APIAddress
	environment := fmt.Sprintf("export PATHSEAL_SERVER=%s PATHSEAL_CREDENTIALS=%q ski=%s suspected_at=%s\n",
		servers, m.GetOperatorDirectory(identity.FederationASN), ski, suspectedAt.Format(time.RFC3339))
	require.NoError(t, os.WriteFile(filepath.Join(shell.Directory, "environment"), []byte(environment), 0o600))
	startedAt := time.Now()
	output := shell.Run("source environment\n" + labtest.ExtractScript(t, manualDirectory+"emergency.md", ""))
	for _, state := range []string{api.KeyActive, api.KeyRevoked} {
		require.Contains(t, output, fmt.Sprintf("Key %s of umea-1 in AS%d is %s.", ski, signer.ASN, state))
	}
	require.Regexp(t, `(?m)^emergency +compliant .* umea-1 +`+ski.String()+` .* federation +pathseal://federation/operator/\S+ +found in`,
		output)

	testutil.WaitUntil(t, time.Minute, "no router uses the key, and each has all its routes", func() bool {
		key := showKey()
		return key.RouterCount == len(routers) && key.DependentRouteCount == 0 && getStatus(signer).SigningSKI.IsZero() &&
			slices.Equal(countLearnedRoutes(), expectedCounts)
	})
	t.Logf("%d routers had replaced the key's routes after %s", len(routers), time.Since(startedAt))

	var report compliance.Report
	labtest.RunJSON(t, &report, "key", "report", "--lab", m.Directory)
	require.Len(t, report.Emergencies, 1)
	emergency := report.Emergencies[0]
	require.Equal(t, []any{ski, ledger.CauseFederation, suspectedAt}, []any{emergency.SKI, emergency.Cause, emergency.StartedAt.UTC()})
	require.True(t, strings.HasPrefix(emergency.Reason, "found in"))
}
