package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartedRouterHoldsOnlyEndOfRIBForItsROASources(t *testing.T) {
	const restartTime = 2 * time.Minute
	deferral := newRestartDeferral(time.Second, restartTime, time.Hour)
	for index, step := range []struct {
		awaited    awaitedTables
		isComplete bool
	}{
		{awaitedTables{lacksROAs: true}, false},
		{awaitedTables{isMigratingOrigins: true}, false},
		{awaitedTables{}, true},
		{awaitedTables{isMigratingOrigins: true}, true}, // A later serial delays nothing.
	} {
		mayAdvertise, isComplete := deferral.advance(step.awaited, time.Duration(index)*time.Second)
		require.True(t, mayAdvertise)
		require.Equal(t, step.isComplete, isComplete, "step %d", index)
		require.Equal(t, step.isComplete, deferral.round > 0, "step %d", index)
	}
	_, isComplete := newRestartDeferral(time.Second, restartTime, time.Hour).advance(awaitedTables{lacksROAs: true}, restartTime)
	require.True(t, isComplete)
}
