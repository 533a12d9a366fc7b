package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelaysApproachButNeverExceedMaxDelay(t *testing.T) {
	for _, maxDelay := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		policy := NewBackOff(maxDelay)
		for range 1000 {
			require.LessOrEqual(t, policy.NextBackOff(), maxDelay)
		}
		require.Greater(t, policy.NextBackOff(), maxDelay/2)
		policy.Reset()
		require.Less(t, policy.NextBackOff(), 2*initialDelay)
	}
}
