package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

func TestDrainResultHasAResignTimeOnlyAfterASwitch(t *testing.T) {
	require.Equal(t, "no re-sign", describeDrainResult(api.Rollover{DrainResult: api.DrainComplete}))
	require.Equal(t, "re-sign 1.5 s", describeDrainResult(api.Rollover{DrainResult: api.DrainComplete, ResignSeconds: 1.5}))
}

func TestDrainWaitHasARateOnlyWhileRoutesAreLeft(t *testing.T) {
	rollover := api.Rollover{Phase: api.PhaseDrain, WaitCause: api.WaitBlockingRouters, WaitReason: "1 of 9 routers have not confirmed",
		Drain: &api.DrainProgress{RouteCount: 10, PeakRouteCount: 50, RoutesPerSecond: 40}}
	require.Equal(t, "10 of 50 routes left, 40 routes/s", describeWait(rollover))
	rollover.Drain.RouteCount = 0
	require.Equal(t, rollover.WaitReason, describeWait(rollover))
}
