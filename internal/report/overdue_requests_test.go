package report

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestRequestIsOverdueOnlyAfterItsLongPollAndUntilItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker requestTracker
		source := requestSource{path: pathGates}
		removeFirst, removeSecond := tracker.addRequest(source, maxWait), tracker.addRequest(source, maxWait)
		time.Sleep(maxWait + overdueDelay)
		require.False(t, tracker.hasOverdueRequest(source))
		time.Sleep(time.Millisecond)
		removeFirst()
		require.True(t, tracker.hasOverdueRequest(source))
		require.False(t, tracker.hasOverdueRequest(requestSource{path: pathSubmit}))
		removeSecond()
		require.Empty(t, tracker.overdueTimes)
	})
}

func TestOverloadedLeaderRefusesRepetitionsAndAnswersTheFirstRequest(t *testing.T) {
	server := startServer(testRouterList)
	queryGates := func() error {
		_, err := connectClient(server, testASN, identity.RoleCA).QueryGates(t.Context(), GateRequest{Epoch: testPosition.Epoch})
		return err
	}
	server.mutex.Lock()
	firstResult := make(chan error, 1)
	go func() { firstResult <- queryGates() }()
	require.Eventually(t, func() bool {
		server.inProgress.mutex.Lock()
		defer server.inProgress.mutex.Unlock()
		return len(server.inProgress.overdueTimes) > 0
	}, time.Minute, time.Millisecond)
	time.Sleep(overdueDelay + time.Millisecond)
	require.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(queryGates()))
	server.mutex.Unlock()
	require.NoError(t, <-firstResult)
	require.NoError(t, queryGates())
}
