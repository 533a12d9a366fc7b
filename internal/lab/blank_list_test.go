package lab_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

func TestBlankListFilesWithdrawNothing(t *testing.T) {
	t.Parallel()
	m := labtest.Start(t, "--topology", exampleTopology)
	client := supervisor.NewClient(m)
	waitForState := func() (roaCount int, best api.BestCounts) {
		_, err := client.WaitForConvergence(t.Context())
		require.NoError(t, err)
		var status api.RouterStatus
		require.NoError(t, m.Get(t.Context(), m.FindNode("router:umea-1"), api.PathRouterStatus, &status))
		return status.View.ROACount, status.Routes.Best
	}
	expectedROACount, expectedBest := waitForState()
	for _, name := range []string{"roas.txt", "prefixes.txt"} {
		require.NoError(t, os.Truncate(m.ResolvePath("networks/as64501/"+name), 0))
	}
	expectFailure(t, 2, "roas.txt: the file is blank", "config", "reload", "ca", "ca-64501", "--lab", m.Directory)
	expectFailure(t, 2, "prefixes.txt: the file is blank", "config", "reload", "router", "lulea-1", "--lab", m.Directory)
	require.NoError(t, client.KillNodes(t.Context(), m.FindNode("ca:64501")))
	labtest.RunJSON(t, nil, "lab", "up", m.Directory)
	// The rollover shows that the restarted CA has published.
	labtest.RunJSON(t, nil, "rollover", "start", "lulea-1", "--wait", "--lab", m.Directory)
	roaCount, best := waitForState()
	require.Equal(t, expectedROACount, roaCount)
	require.Equal(t, expectedBest, best)
}
