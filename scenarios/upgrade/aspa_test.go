package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// Only the replicas, one member's CA, one router and one of the federation's caches are upgraded.
func TestASPAInAFederationOfTwoReleasesChangesNoRoute(t *testing.T) {
	t.Parallel()
	f := startPreviousRelease(t, "--roas")
	startedAt, verifier := time.Now(), f.FindNode("router:r3")
	stopChurn := f.startChurn()
	for _, node := range append(f.ListNodes(identity.RoleRepo), f.FindNode("cache:backup-1"), verifier, f.getCA("r4")) {
		f.stopNode(node)()
		testutil.WaitForSuccess(t, 2*cycle, func() error { return f.Get(t.Context(), node, daemon.ReadyPath, nil) })
	}
	f.runStep(func() {
		// r4 runs the previous release, and still tells the CA its providers.
		var refused api.ASPAResult
		testutil.WaitForSuccess(t, 2*cycle, func() error {
			return f.Post(t.Context(), f.getCA("r4"), api.PathASPAs, api.ASPAChange{Operation: api.ASPASet, Providers: []uint32{0}}, &refused)
		})
		require.False(t, refused.Applied)
		change := api.ASPAChange{Operation: api.ASPASet}
		for _, relationship := range f.Relationships {
			if relationship.B == f.getCA("r4").ASN && !relationship.Peering {
				change.Providers = append(change.Providers, relationship.A)
			}
		}
		require.NoError(t, f.Post(t.Context(), f.getCA("r4"), api.PathASPAs, change, nil))
		f.startRollover(api.RolloverRequest{Router: "r4"})
	})
	var view api.ViewStatus
	require.NoError(t, f.Get(t.Context(), verifier, api.PathView, &view))
	require.Equal(t, 1, view.ASPACount, "%+v", view)
	var status api.ValidationStatus
	require.NoError(t, f.Get(t.Context(), f.FindNode("cache:backup-0"), api.PathCacheStatus, &status))
	require.Len(t, status.Problems, 1)
	require.Empty(t, status.DegradedASNs)
	stopChurn()
	testutil.Must(f.supervisor.WaitForConvergence(t.Context()))
	labtest.RunJSON(t, nil, "lab", "audit", f.Directory)
	f.checkTransitions(startedAt)
}
