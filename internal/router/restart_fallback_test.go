package router

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/config"
)

func TestRestartedRouterHoldsEndOfRIBUntilAStandardPeersSessionHasRestartedUnsigned(t *testing.T) {
	h := newHarness(t, time.Hour)
	h.config.ConnectRetry = config.Duration(100 * time.Millisecond)
	h.startSigningRouter(nil)
	h.publishKeys(h.key)
	h.stop()
	require.NoError(t, os.RemoveAll(filepath.Join(h.config.DataDirectory.String(), "withdrawn-keys.json")))
	h.startRouter()
	h.publishKeys(h.key)
	upstream, signed, legacy := h.connectPeer(upstreamASN, true), h.connectPeer(signedASN, true), h.connectPeer(legacyASN, false)
	upstream.announceRoutes(0, 5, h.upstreamKey)
	for _, peer := range []*testPeer{upstream, signed, legacy} {
		peer.sendEndOfRIB()
	}
	waitForValue(t, "session count", 2, func() int {
		h.publishKeys(h.key)
		return readField(upstream, &upstream.sessionCount)
	})
	upstream.announceUnsigned(0, 5)
	upstream.sendEndOfRIB()
	signed.waitForEndOfRIB()
	assert.Equal(t, 5, readField(signed, &signed.endOfRIBRouteCounts)[0])
}

func TestSessionRestartsForTheFallbackOnlyAfterAllOtherRoutes(t *testing.T) {
	for name, test := range map[string]struct {
		awaited       awaitedTables
		expectedCount int
	}{
		"no other route":        {awaitedTables{replacingCount: 1}, 1},
		"other unsigned routes": {awaitedTables{replacingCount: 2}, 0},
		"missing session":       {awaitedTables{replacingCount: 1, dialledCount: 1}, 0},
		"unfinished table":      {awaitedTables{replacingCount: 1, sendingCount: 1}, 0},
		"blocked peer":          {awaitedTables{replacingCount: 1, blockedCount: 1}, 0},
	} {
		deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
		test.awaited.sessions = []deferredSession{{link: &link{}, needsRestart: true}}
		_, isComplete := deferral.advance(test.awaited, time.Second)
		assert.False(t, isComplete, name)
		assert.Len(t, deferral.earlyLinks, test.expectedCount, name)
	}
}

func TestSessionRestartsForTheFallbackOnceTheWaitForOtherTablesTimesOut(t *testing.T) {
	deferral := newRestartDeferral(5*time.Second, 2*time.Minute, 10*time.Minute)
	awaited := awaitedTables{replacingCount: 1, deferringCount: 1, sessions: []deferredSession{{link: &link{}, needsRestart: true}}}
	_, isComplete := deferral.advance(awaited, time.Minute)
	require.False(t, isComplete)
	require.Len(t, deferral.earlyLinks, 1)
	awaited.sessions = []deferredSession{{link: &link{}, needsRestart: true}}
	deferral.advance(awaited, time.Minute)
	require.Len(t, deferral.earlyLinks, 2, "the next session restarts without another wait")
	_, isComplete = deferral.advance(awaited, 2*time.Minute)
	require.True(t, isComplete)
}
