package failover

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// slowLeader answers each request through any replica after delay, and meanwhile refuses the caller's others.
type slowLeader struct {
	delay time.Duration
	// losesFirstAnswer makes the first replica silent after it has forwarded the request.
	losesFirstAnswer bool

	mutex     sync.Mutex
	busyUntil time.Time
	counts    map[string]int
}

func (l *slowLeader) sendRequest(ctx context.Context, attempt Attempt) (string, error) {
	l.mutex.Lock()
	l.counts[attempt.BaseURL]++
	isBusy := time.Now().Before(l.busyUntil)
	if !isBusy {
		l.busyUntil = time.Now().Add(l.delay)
	}
	l.mutex.Unlock()
	switch {
	case isBusy:
		return "", &httpapi.Error{Status: http.StatusServiceUnavailable, IsOverloaded: true}
	case l.losesFirstAnswer && attempt.BaseURL == "https://a":
		<-ctx.Done()
	case clock.Sleep(ctx, l.delay):
		return attempt.BaseURL, nil
	}
	return "", errors.New("cancelled")
}

func callSlowLeader(t *testing.T, leader *slowLeader) (string, error) {
	leader.counts = map[string]int{}
	return Call(t.Context(), newOrderedGroup([]string{"a", "b", "c", "d", "e"}, 10*time.Minute), 0, leader.sendRequest)
}

func TestCallOutlastsASlowLeaderThroughTwoReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &slowLeader{delay: 100 * time.Second}
		baseURL, err := callSlowLeader(t, leader)
		require.NoError(t, err)
		require.Equal(t, "https://a", baseURL)
		require.Equal(t, map[string]int{"https://a": 1, "https://b": 13}, leader.counts)
	})
}

func TestRefusalOfAnOverloadedLeaderGoesToNoOtherReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &slowLeader{busyUntil: time.Now().Add(time.Hour)}
		_, err := callSlowLeader(t, leader)
		require.True(t, httpapi.IsOverloaded(err))
		require.Equal(t, map[string]int{"https://a": 1}, leader.counts)
	})
}

func TestLostAnswerOfASlowLeaderIsRequestedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		baseURL, err := callSlowLeader(t, &slowLeader{delay: 5 * time.Second, losesFirstAnswer: true})
		require.NoError(t, err)
		require.Equal(t, "https://b", baseURL)
		require.Equal(t, 15500*time.Millisecond, time.Since(startedAt))
	})
}

func TestLeaderThatHasShedAClientIsItsLastAlternative(t *testing.T) {
	group := newOrderedGroup([]string{"a", "b", "leader", "d"}, time.Minute)
	group.leaderURL.Store(&group.baseURLs[2])
	for _, expected := range [][]int{{0, 1, 3, 2}, {1, 3, 0, 2}, {2, 3, 0, 1}, {3, 0, 1, 2}} {
		require.Equal(t, expected, group.listAttemptIndexes())
		group.PreferNextReplica()
	}
}
