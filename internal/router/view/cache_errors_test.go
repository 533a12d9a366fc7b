package view

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func createStandardUpdate(keys []Key) *rtr.Update {
	return &rtr.Update{Version: 2, ExpireInterval: 2 * time.Hour, Keys: keytable.New(keys...), ROAs: createROAs(1), ReadAt: clock.Now()}
}

func TestOnlyCacheShutdownFlushesAROASource(t *testing.T) {
	client := NewClient(Options{Cycle: testCycle, ROASources: []ROASourceConfig{{Address: "127.0.0.1:1"}}})
	source := client.sessions[0]
	for code, expected := range map[rtr.ErrorCode]roa.State{12: roa.Invalid, 13: roa.NotFound} {
		source.HandleUpdate(createStandardUpdate(nil))
		require.Equal(t, roa.Invalid, client.GetOrigins().Validate(testPrefix, 2))
		source.HandleError(&rtr.Error{Code: code, Received: true}, false)
		source.HandleError(errors.New("connection refused"), false)
		require.Equal(t, expected, client.GetOrigins().Validate(testPrefix, 2))
	}
}

func TestCacheShutdownEndsTheViewLikeARemoval(t *testing.T) {
	client := NewClient(Options{Cycle: testCycle, Caches: []CacheConfig{{Address: "127.0.0.1:1", Transport: TransportTCP}}})
	cache := client.sessions[0]
	cache.HandleUpdate(createStandardUpdate(createKeys(1)))
	cache.HandleError(&rtr.Error{Code: 13, Received: true}, false)
	require.LessOrEqual(t, client.Current().ExpiresAt, clock.Now()+2*testCycle)
	cache.HandleUpdate(createStandardUpdate(createKeys(1)))
	require.Greater(t, client.Current().ExpiresAt, clock.Now()+time.Hour)
}

func TestLoweredVersionIsReported(t *testing.T) {
	client := NewClient(Options{Cycle: testCycle, ROASources: []ROASourceConfig{{Address: "127.0.0.1:1"}}})
	lowered := createStandardUpdate(nil)
	lowered.Version, lowered.VersionError = 1, errors.New("malformed ASPA")
	client.sessions[0].HandleUpdate(lowered)
	require.Equal(t, 1, client.GetOrigins().LoweredVersionCount)
	require.Equal(t, "malformed ASPA", client.ROASourceStatuses()[0].LastError)
	client.sessions[0].HandleUpdate(createStandardUpdate(nil))
	require.Zero(t, client.GetOrigins().LoweredVersionCount)
}
