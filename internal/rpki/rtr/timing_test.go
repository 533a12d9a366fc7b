package rtr

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki/keytable"
)

// The client's cycle is an hour, so only the cache's intervals can cause these queries.
func TestClientQueriesAtTheRefreshAndRetryIntervals(t *testing.T) {
	t.Parallel()
	listener := openListener(t)
	_, events := startClient(t, listener.Addr().String(), nil)
	cache := acceptClient(t, listener, 1)
	cache.expectPDUs(typeResetQuery)
	cache.addPDU(typeCacheResponse, 7)
	cache.addPDU(typeEndOfData, 7, 1, 1, 2, 600)
	start := time.Now()
	cache.expectPDUs(typeSerialQuery)
	assert.GreaterOrEqual(t, time.Since(start), time.Second)
	testutil.ReceiveValue(t, testTimeout, events.updates)

	cache.addErrorReport(newError(CodeNoDataAvailable, "no data"), cache.lastPDU)
	start = time.Now()
	cache.expectPDUs(typeSerialQuery)
	assert.GreaterOrEqual(t, time.Since(start), 2*time.Second)
}

func TestRefreshIntervalIsShortenedOnlyForKeysInUse(t *testing.T) {
	for _, test := range []struct {
		isROAOnly bool
		keys      []Key
		expected  time.Duration
	}{{false, nil, time.Hour}, {true, []Key{{}}, time.Hour}, {false, []Key{{}}, 5 * time.Minute}} {
		client := NewClient(ClientOptions{Cycle: 10 * time.Minute, ROAOnly: test.isROAOnly})
		client.setBase(&Update{Keys: keytable.New(test.keys...), ExpireInterval: 2 * time.Hour, refreshInterval: time.Hour})
		assert.Equal(t, test.expected, client.refreshDelay)
	}
}

func TestRequestedQueryPrecedesTheRefreshInterval(t *testing.T) {
	t.Parallel()
	listener := openListener(t)
	client, events := startClient(t, listener.Addr().String(), nil)
	cache := acceptClient(t, listener, 1)
	cache.expectPDUs(typeResetQuery)
	cache.addResponse(1, keyChange{Item: createKey(1)})
	cache.expectPDUs()
	testutil.ReceiveValue(t, testTimeout, events.updates)
	client.RequestQuery()
	cache.expectPDUs(typeSerialQuery)
}
