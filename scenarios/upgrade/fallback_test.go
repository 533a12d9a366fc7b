package upgrade

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// Of the chain r3, r4 and r5, only r4 is upgraded. Neither neighbour relays for it, and it takes no request per key from them.
func TestFallbackBetweenTwoReleasesKeepsEveryRoute(t *testing.T) {
	t.Parallel()
	for cutOffRouter, peer := range map[string]string{"r4": "r3", "r5": "r4"} {
		t.Run(cutOffRouter+" is cut off", func(t *testing.T) {
			t.Parallel()
			f := startPreviousRelease(t, "--cycle", "10s", "--hold-time", "10s")
			startedAt := time.Now()
			stopChurn := f.startChurn()
			upgraded := append(slices.Concat(f.ListNodes(identity.RoleRepo), f.ListNodes(identity.RoleCache)), f.FindNode("router:r4"))
			for _, node := range upgraded {
				f.stopNode(node)()
				testutil.WaitForSuccess(t, 2*cycle, func() error { return f.Get(t.Context(), node, daemon.ReadyPath, nil) })
			}
			f.waitUntilIdle()

			node := f.FindNode("router:" + cutOffRouter)
			connections := scenario.ListCutConnections(f.Inventory, scenario.ScopeView, node)
			fault := inventory.FaultRecord{
				ID: "caches", Phase: inventory.FaultStart, Type: scenario.TypePartition, Scope: scenario.ScopeView, Nodes: []string{node.ID},
			}
			require.NoError(t, f.AppendFault(fault))
			require.NoError(t, f.supervisor.BlockConnections(t.Context(), fault.ID, connections))
			// The second rollover's key is in no view of the cut-off router.
			for range 2 {
				labtest.RunJSON(t, nil, "rollover", "start", "r3", "--allow-fallback", "--lab", f.Directory)
			}
			testutil.WaitUntil(t, 6*cycle, cutOffRouter+" uses the fallback with "+peer, func() bool {
				var view api.ViewStatus
				return f.Get(t.Context(), node, api.PathView, &view) == nil &&
					slices.ContainsFunc(view.Fallbacks, func(fallback api.Fallback) bool { return fallback.Peer == peer && fallback.WholeSession })
			})
			testutil.WaitUntil(t, 6*cycle, "both rollovers are done", func() bool {
				var statuses []api.RolloverStatus
				labtest.RunJSON(t, &statuses, "rollover", "status", "r3", "--lab", f.Directory)
				return statuses[0].Current == nil
			})
			require.NoError(t, f.supervisor.UnblockConnections(t.Context(), fault.ID, connections))
			fault.Phase = inventory.FaultEnd
			require.NoError(t, f.AppendFault(fault))
			stopChurn()
			testutil.Must(f.supervisor.WaitForConvergence(t.Context()))
			labtest.RunJSON(t, nil, "lab", "audit", f.Directory)
			f.checkTransitions(startedAt)
		})
	}
}
