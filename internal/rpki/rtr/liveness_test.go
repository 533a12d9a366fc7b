package rtr

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestWatchdogWaitsLongerOnlyAfterARecentSlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cycle = model.Cycle(10 * time.Minute)
		client := NewClient(ClientOptions{Cycle: time.Duration(cycle), OnOverdueChange: func() {}})
		isOverdueAfter := func(delay time.Duration) bool {
			client.watchdog.beginWait()
			defer client.watchdog.endWait()
			time.Sleep(delay)
			return client.IsOverdue()
		}
		assert.True(t, isOverdueAfter(time.Second))
		assert.False(t, isOverdueAfter(1900*time.Millisecond))
		assert.True(t, isOverdueAfter(cycle.RefreshTimeout()+time.Millisecond))
		time.Sleep(5 * slowWaitHalfLife)
		assert.True(t, isOverdueAfter(cycle.OverdueTimeout()+time.Millisecond))

		time.Sleep(5 * slowWaitHalfLife)
		client.watchdog.beginWait()
		client.watchdog.recordFailure()
		assert.True(t, isOverdueAfter(time.Minute))
		assert.True(t, isOverdueAfter(cycle.OverdueTimeout()+time.Millisecond), "an outage is no slow answer")
	})
}

func TestCacheIsNotOverdueWhileItsAnswerIsUnread(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	client := NewClient(ClientOptions{Address: listener.Addr().String(), Cycle: time.Minute, OnOverdueChange: func() {}})
	connection, err := client.dialCache(t.Context())
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = accepted.Close() }()
	_, err = accepted.Write([]byte{1, 2})
	require.NoError(t, err)
	buffer := make([]byte, 1)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	client.watchdog.endWait()

	client.watchdog.beginWait()
	assert.Never(t, client.IsOverdue, time.Second, 10*time.Millisecond)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	assert.Eventually(t, client.IsOverdue, time.Minute, 10*time.Millisecond)
}

func TestWatchdogThatFiresLateWaitsOnceMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cycle, pause = model.Cycle(10 * time.Minute), time.Second
		client := NewClient(ClientOptions{Cycle: time.Duration(cycle), OnOverdueChange: func() {}})
		client.watchdog.beginWait()
		client.watchdog.dueAt = client.watchdog.dueAt.Add(-pause)
		time.Sleep(cycle.OverdueTimeout() + pause - time.Millisecond)
		assert.False(t, client.IsOverdue())
		time.Sleep(2 * time.Millisecond)
		assert.True(t, client.IsOverdue())
	})
}
