package host

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRaceAttemptsPassesASilentAttemptAndDiscardsItsLateSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, discarded := time.Now(), make(chan int, 1)
		winner, err := raceAttempts(t.Context(), 3, func(ctx context.Context, index int) (int, error) {
			switch index {
			case 0:
				<-ctx.Done()
			case 1:
				return 0, context.Canceled
			}
			return index, nil
		}, func(index int) { discarded <- index })
		require.NoError(t, err)
		require.Equal(t, []any{2, attemptDelay, 0}, []any{winner, time.Since(startedAt), <-discarded})
	})
}

func TestRaceAttemptsReturnsTheErrorOfTheFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := raceAttempts(t.Context(), 3, func(_ context.Context, index int) (int, error) {
			time.Sleep(time.Duration(3-index) * time.Second)
			return 0, fmt.Errorf("attempt %d", index)
		}, nil)
		require.EqualError(t, err, "attempt 0")
	})
}
