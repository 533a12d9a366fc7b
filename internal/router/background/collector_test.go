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
