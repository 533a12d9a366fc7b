package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/rib"
)

func TestDelayedRevalidationPausesInputOnlyAfterItsWaitBudget(t *testing.T) {
	for waitBudget, expected := range map[time.Duration][]bool{time.Hour: {true, true}, -time.Hour: {false, false}} {
		f := newFixture(t)
		f.pipeline.options.RevalidationTimeout = waitBudget
		prefix := makePrefix(0)
		f.announcePath(t, prefix, signPath(prefix, 0, 0), nil)
		acceptsInput := func() bool {
			isLocked := f.mutex.TryLock()
			if isLocked {
				f.mutex.Unlock()
			}
			return isLocked
		}
		var actual []bool
		step := RevalidationStep{
			GetScope: func(tx *rib.ReadTx) rib.Scope { return tx.GetSourceScope(f.source) },
			Matches: func(*rib.ReadTx, rib.Index, rib.Route) bool {
				actual = append(actual, acceptsInput())
				return true
			},
		}
		f.RevalidatePaused(func() []RevalidationStep { return []RevalidationStep{step, step} })
		require.Equal(t, expected, actual, "wait budget %s", waitBudget)
		require.True(t, acceptsInput())
	}
}
