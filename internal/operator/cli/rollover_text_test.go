package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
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

func TestRolloverTextsStateNothingThatTheRolloverDoesNotShow(t *testing.T) {
	rollover := api.Rollover{Emergency: true, IsOldKeyRevoked: true, SwitchResult: api.SwitchSigning, SignerNotStopped: true}
	require.NotContains(t, describeSigner(rollover), "may still sign")
	command, printed := &cobra.Command{}, &strings.Builder{}
	command.SetOut(printed)
	require.NoError(t, printResult(command, rollover, func(output *textOutput) { addRolloverResult(output, rollover, true) }))
	require.Contains(t, printed.String(), "has not published the CRL")
	require.NotContains(t, printed.String(), "has no leader")
}
