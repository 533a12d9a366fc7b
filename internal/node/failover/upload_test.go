package failover

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
)

func TestUploadThatMakesProgressCompetesOnlyBriefly(t *testing.T) {
	const blockCount, slowInterval = 300, 499 * time.Millisecond
	for addresses, expectedDuration := range map[string]time.Duration{
		"slow slow slow slow slow": blockCount * slowInterval,
		"slow fast slow":           slowInterval + 30*time.Second + blockCount*50*time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, group := time.Now(), newOrderedGroup(strings.Fields(addresses), 10*time.Minute)
			_, err := Call(t.Context(), group, 0, func(ctx context.Context, attempt Attempt) (bool, error) {
				interval := map[string]time.Duration{"https://slow": slowInterval, "https://fast": 50 * time.Millisecond}[attempt.BaseURL]
				isCompetitor := time.Since(startedAt) > 0
				for index := range blockCount {
					if !clock.Sleep(ctx, interval) {
						return false, ctx.Err()
					}
					if isCompetitor && interval == slowInterval && time.Duration(index)*interval > uploadTrialDuration {
						t.Errorf("%s: a slow competitor has outlasted its trial", addresses)
						return true, nil
					}
					attempt.observeUpload()
				}
				return true, nil
			})
			require.NoError(t, err)
			require.Equal(t, expectedDuration, time.Since(startedAt), addresses)
		})
	}
}
