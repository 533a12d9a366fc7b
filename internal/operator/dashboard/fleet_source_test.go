package dashboard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotWaitsWhileDaemonsKeepAnswering(t *testing.T) {
	const answerInterval = 110 * time.Millisecond
	for _, test := range []struct {
		answerCount, silentCount int
		expected                 time.Duration
	}{
		{3, 0, 3 * answerInterval},
		{3, 1, collectionTimeout},
		{20, 0, 20 * answerInterval},
		{20, 1, 2500 * time.Millisecond},
		{100, 0, maxCollectionTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			var running []chan struct{}
			for number := range test.silentCount + test.answerCount {
				refreshed := make(chan struct{})
				running = append(running, refreshed)
				if number >= test.silentCount {
					defer time.AfterFunc(time.Duration(number-test.silentCount+1)*answerInterval, func() { close(refreshed) }).Stop()
				}
			}
			startTime := time.Now()
			waitForQueries(t.Context(), running)
			require.Equal(t, test.expected, time.Since(startTime), "%+v", test)
		})
	}
}
