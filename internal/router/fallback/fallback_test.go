package fallback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
)

const testCycle = model.Cycle(10 * time.Minute)

// fixture holds a stale view and a pending route, unless a test changes that.
type fixture struct {
	Observation
	peer Peer
}

func newFixture() *fixture {
	return &fixture{Observation{Now: time.Hour, IsStale: true, HasUnknownKey: true, CanRestart: true}, NewPeer(testCycle)}
}

func (f *fixture) advanceTime(elapsed time.Duration) Decision {
	f.Now += elapsed
	return f.peer.Advance(f.Observation)
}

func TestFallbackLastsFromARefreshTimeoutUnderAStaleViewUntilAFreshOne(t *testing.T) {
	f := newFixture()
	assert.Equal(t, Decision{NeedsRefresh: true, Delay: testCycle.RefreshTimeout()}, f.advanceTime(0))
	assert.True(t, f.advanceTime(testCycle.RefreshTimeout()).DeclinesBGPsec)
	f.HasUnknownKey = false // The routes are unsigned now.
	assert.True(t, f.advanceTime(time.Minute).DeclinesBGPsec)
	f.IsStale = false
	assert.False(t, f.advanceTime(0).DeclinesBGPsec)

	f.IsStale, f.HasUnknownKey = true, true
	f.advanceTime(0)
	assert.False(t, f.advanceTime(time.Duration(testCycle)-time.Minute-1).DeclinesBGPsec, "a fallback starts at most once per cycle")
	assert.True(t, f.advanceTime(1).DeclinesBGPsec)
}

func TestViewThatArrivesWithinTheRefreshTimeoutPreventsTheFallback(t *testing.T) {
	f := newFixture()
	f.advanceTime(0)
	f.IsStale = false
	assert.False(t, f.advanceTime(testCycle.RefreshTimeout()).DeclinesBGPsec)
	f.IsStale = true
	assert.False(t, f.advanceTime(time.Hour).DeclinesBGPsec, "the wait starts again")
}

func TestFreshRouterFallsBackOnlyWithAPathsealPeerAndUntilItGetsAView(t *testing.T) {
	for _, test := range []struct{ isPathsealPeer, getsView, declines bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		f := newFixture()
		f.IsStale, f.IsPathsealPeer, f.ReadAt = false, test.isPathsealPeer, f.Now-time.Second
		f.advanceTime(0)
		if test.getsView {
			f.ReadAt = f.Now
		}
		assert.False(t, f.advanceTime(testCycle.CutOffTimeout()-1).DeclinesBGPsec, "%+v", test)
		assert.Equal(t, test.declines, f.advanceTime(1).DeclinesBGPsec, "%+v", test)
		f.HasUnknownKey = !test.declines
		assert.Equal(t, test.declines, f.advanceTime(time.Minute).DeclinesBGPsec, "%+v", test)
		f.ReadAt = f.Now
		assert.False(t, f.advanceTime(0).DeclinesBGPsec, "%+v", test)
	}
}

func TestResponsiveCacheDefersTheFallbackUntilTheViewStaysBehindAPeer(t *testing.T) {
	timeouts := map[model.Cycle]time.Duration{testCycle: testCycle.CutOffTimeout(), model.Cycle(time.Second): minResponsiveCacheTimeout}
	for cycle, timeout := range timeouts {
		f := newFixture()
		f.peer = NewPeer(cycle)
		f.IsStale, f.IsPathsealPeer, f.HasResponsiveCache, f.IsLevelWithPeer = false, true, true, true
		f.advanceTime(0)
		assert.False(t, f.advanceTime(10*timeout).DeclinesBGPsec, "the peer has no other keys")
		f.IsLevelWithPeer = false
		assert.False(t, f.advanceTime(timeout-1).DeclinesBGPsec)
		f.Position.Serial++
		assert.False(t, f.advanceTime(1).DeclinesBGPsec, "the cache reaches the repository")
		assert.False(t, f.advanceTime(timeout-1).DeclinesBGPsec)
		assert.True(t, f.advanceTime(1).DeclinesBGPsec)
		f.IsLevelWithPeer = true
		assert.True(t, f.advanceTime(1).DeclinesBGPsec, "only a new view ends the fallback")
	}
}

func TestFallbackStartsWhenTheLastCacheStopsResponding(t *testing.T) {
	f := newFixture()
	f.IsStale, f.IsPathsealPeer, f.HasResponsiveCache, f.IsLevelWithPeer = false, true, true, true
	f.advanceTime(0)
	assert.Less(t, f.advanceTime(testCycle.CutOffTimeout()).Delay, testCycle.CutOffTimeout())
	f.HasResponsiveCache = false
	assert.True(t, f.advanceTime(0).DeclinesBGPsec)
}

func TestPredecessorsExpireAfterTwoCyclesOnlyWithoutAFallback(t *testing.T) {
	for _, test := range []struct{ isStale, canRestart, expires bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		f := newFixture()
		f.IsStale, f.CanRestart = test.isStale, test.canRestart
		f.advanceTime(0)
		assert.False(t, f.advanceTime(testCycle.FreshnessLimit()-1).ExpiresPredecessors, "%+v", test)
		decision := f.advanceTime(1)
		assert.Equal(t, test.expires, decision.ExpiresPredecessors, "%+v", test)
		assert.Equal(t, !test.expires, decision.DeclinesBGPsec, "%+v", test)
	}
}

func TestStalledPeerIsRefreshedAtDoublingIntervalsUntilItProgresses(t *testing.T) {
	first, second := model.KeyID{ASN: 1}, model.KeyID{ASN: 2}
	detector := NewStallDetector(10 * time.Minute)
	counts := map[model.KeyID]int{first: 100, second: 100}
	var refreshMinutes []int
	for minute := range 120 {
		switch minute {
		case 5: // The routes under the second key are queued behind these.
			counts[first] = 50
		case 20: // Routes that return are no progress.
			counts[first] = 60
		case 21:
			counts[first] = 50
		case 100:
			counts[second] = 99
		}
		if detector.Advance(counts, time.Duration(minute)*time.Minute) {
			refreshMinutes = append(refreshMinutes, minute)
		}
		assert.Equal(t, minute >= 15, detector.IsStalled(first), "minute %d", minute)
		assert.Equal(t, minute >= 15 && minute < 100 || minute >= 110, detector.IsStalled(second), "minute %d", minute)
	}
	assert.Equal(t, []int{15, 25, 45, 85, 110}, refreshMinutes)
	detector.Advance(nil, 2*time.Hour)
	assert.False(t, detector.IsStalled(first))
}

func TestOneRouteRefreshServesAllStalledKeysOfAPeer(t *testing.T) {
	detector := NewStallDetector(10 * time.Minute)
	counts := map[model.KeyID]int{}
	var refreshMinutes []int
	for minute := range 60 {
		if minute < 10 {
			counts[model.KeyID{ASN: uint32(minute)}] = 100
		}
		if detector.Advance(counts, time.Duration(minute)*time.Minute) {
			refreshMinutes = append(refreshMinutes, minute)
		}
	}
	assert.Equal(t, []int{10, 20, 40}, refreshMinutes)
	assert.True(t, detector.IsStalled(model.KeyID{ASN: 9}))
}
