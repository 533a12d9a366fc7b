package background

import (
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstRaisesTheGCPercentUntilItsTimeout(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	synctest.Test(t, func(t *testing.T) {
		p := collectorPacer{percent: 100}
		getPercent := func() int {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			return p.percent
		}
		for range 3 {
			p.extendBurst()
			time.Sleep(burstTimeout * 3 / 4)
			require.Greater(t, getPercent(), 100)
		}
		time.Sleep(burstTimeout)
		require.LessOrEqual(t, getPercent(), 100)
	})
}

func TestAllowanceFollowsTheAllocationRate(t *testing.T) {
	require.EqualValues(t, garbageAllowance, computeAllowance(garbageAllowance, time.Minute))
	require.EqualValues(t, 2*garbageAllowance, computeAllowance(garbageAllowance, targetInterval/2))
	require.EqualValues(t, 2*garbageAllowance, computeAllowance(2*garbageAllowance, targetInterval))
	require.EqualValues(t, burstAllowance, computeAllowance(1<<30, time.Second))
	require.EqualValues(t, garbageAllowance, computeAllowance(1<<20, time.Millisecond), "after a forced collection")
}
