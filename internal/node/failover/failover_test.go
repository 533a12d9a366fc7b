package failover

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
)

// simulateReplica behaves as the replica's address says.
func simulateReplica(ctx context.Context, attempt Attempt) (string, error) {
	name := strings.TrimPrefix(attempt.BaseURL, "https://")
	switch name {
	case "failing":
		return "", errors.New("failure")
	case "silent":
		<-ctx.Done()
		return "", ctx.Err()
	case "streaming":
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			_, _ = io.Copy(io.Discard, attempt.TrackProgress(bytes.NewReader(make([]byte, progressBytes))))
		}
	}
	return name, nil
}

func TestCallHedgesAndPrefersLastSuccessfulReplica(t *testing.T) {
	for _, test := range []struct {
		addresses, expected string
		expectedDurations   []time.Duration
	}{
		{"failing healthy", "healthy", []time.Duration{0}},
		{"silent silent healthy", "healthy", []time.Duration{400 * time.Millisecond, 0}},
		{"streaming healthy", "streaming", []time.Duration{time.Second}},
		{"silent failing", "", []time.Duration{3200 * time.Millisecond}},
		{"failing failing", "", []time.Duration{0}},
		{"", "", []time.Duration{0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := newOrderedGroup(strings.Fields(test.addresses), 3*time.Second)
			for _, expectedDuration := range test.expectedDurations {
				startedAt := time.Now()
				actual, err := Call(t.Context(), group, 0, simulateReplica)
				if elapsed := time.Since(startedAt); actual != test.expected || (err != nil) != (actual == "") || elapsed != expectedDuration {
					t.Errorf("%s: result is %q with error %v after %s, expected %q after %s",
						test.addresses, actual, err, elapsed, test.expected, expectedDuration)
				}
			}
		})
	}
}

func TestSilentReplicaCostsAtMostThreeSecondsAfterSlowAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newOrderedGroup([]string{"silent", "healthy"}, 10*time.Minute)
		group.recordLatency(5 * time.Second)
		group.recordLatency(5 * time.Second)
		startedAt := time.Now()
		name, err := Call(t.Context(), group, 0, simulateReplica)
		require.NoError(t, err)
		require.Equal(t, "healthy", name)
		require.Equal(t, 3*time.Second, time.Since(startedAt))
	})
}

func TestSlowAnswersLengthenTheHedgeDelayUntilAFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newOrderedGroup(strings.Fields("a b c d e"), 3*time.Second)
		for index, step := range []struct {
			latency              time.Duration
			expectedAttemptCount int64
		}{
			{900 * time.Millisecond, 5},
			{900 * time.Millisecond, 5},
			{900 * time.Millisecond, 1},
			{1500 * time.Millisecond, 2},
			{time.Millisecond, 1},
			{900 * time.Millisecond, 5},
		} {
			var attemptCount atomic.Int64
			_, err := Call(t.Context(), group, 0, func(ctx context.Context, _ Attempt) (bool, error) {
				attemptCount.Add(1)
				return clock.Sleep(ctx, step.latency), nil
			})
			require.NoError(t, err)
			require.Equal(t, step.expectedAttemptCount, attemptCount.Load(), "step %d", index)
		}
	})
}

func TestSlowTransferCompetesWithOneFurtherReplicaAtATime(t *testing.T) {
	const blockCount, slowInterval = 200, 100 * time.Millisecond
	for addresses, expectedDuration := range map[string]time.Duration{
		"slow slow fast slow":      6400 * time.Millisecond,
		"slow slow slow slow slow": blockCount * slowInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			var runningCount atomic.Int64
			startedAt := time.Now()
			group := newOrderedGroup(strings.Fields(addresses), 3*time.Second)
			_, err := Call(t.Context(), group, 0, func(ctx context.Context, attempt Attempt) (bool, error) {
				runningCount.Add(1)
				defer runningCount.Add(-1)
				interval := map[string]time.Duration{"https://slow": slowInterval, "https://fast": time.Millisecond}[attempt.BaseURL]
				for index := range blockCount {
					if !clock.Sleep(ctx, interval) {
						return false, ctx.Err()
					}
					if index == 1 && runningCount.Load() > 2 {
						t.Errorf("%d attempts are running, expected at most 2", runningCount.Load())
					}
					_, _ = io.Copy(io.Discard, attempt.TrackProgress(bytes.NewReader(make([]byte, progressBytes))))
				}
				return true, nil
			})
			require.NoError(t, err)
			require.InDelta(t, expectedDuration, time.Since(startedAt), float64(2*slowInterval), addresses)
		})
	}
}

func TestClientsOfAFailedReplicaMoveToAllOthers(t *testing.T) {
	names := map[string]bool{}
	for range 100 {
		name, err := Call(t.Context(), NewGroup(strings.Fields("failing a b c"), time.Minute), 0, simulateReplica)
		require.NoError(t, err)
		names[name] = true
		name, _ = Call(t.Context(), NewGroup(strings.Fields("a b c"), time.Minute), 0, simulateReplica)
		require.Equal(t, "a", name)
	}
	require.Len(t, names, 3)
}
