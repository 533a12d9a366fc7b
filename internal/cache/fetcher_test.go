package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestEmergencyRevocationIsReadDespiteTheRateLimit(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
		f.startCache(true)
		for range 10 {
			f.publishPoint(f.members[1].reissueManifest(testLifetime))
			time.Sleep(time.Millisecond)
		}
		f.members[0].removeRouterKey(f.keys[0])
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.expectKeysAfter(100*time.Millisecond, f.keys[:]...)
		f.expediteRead(f.position)
		f.expectKeysAfter(0, f.keys[1])
	})
}

func TestEndlessEmergenciesAddBoundedReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(false)
		for range 10_000 {
			time.Sleep(time.Millisecond)
			f.requestRead()
			f.expediteRead(model.Position{Epoch: 9})
		}
		assert.LessOrEqual(t, len(f.takeSyncTimes()), 16+expeditedReadCount+10)
	})
}

func TestPushedReadsAreSpacedWhileManyKeysDrain(t *testing.T) {
	for name, endDelay := range map[string]func(*cacheFixture){
		"timeout":         func(*cacheFixture) { time.Sleep(maxPushInterval - 2*time.Second) },
		"emergency":       func(f *cacheFixture) { f.expediteRead(f.position) },
		"refresh request": func(f *cacheFixture) { f.requestRead() },
		"end of drains":   func(f *cacheFixture) { f.setProbeCount(1) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *cacheFixture) {
				f.startCache(true)
				f.setProbeCount(4000)
				f.members[0].removeRouterKey(f.keys[0])
				f.publishPoint(f.members[0].reissueManifest(testLifetime))
				f.expectKeysAfter(2*time.Second, f.keys[:]...)
				endDelay(f)
				f.expectKeysAfter(100*time.Millisecond, f.keys[1])
			})
		})
	}
}

func TestPushedReadsOfManyKeysAreSpacedAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, served := newFetcher(nil, nil, 10*time.Minute), &rtr.Data{Keys: make([]rtr.Key, 10_000)}
		measureDelay := func() time.Duration {
			startedAt := time.Now()
			reader.waitForPushInterval(t.Context(), served, startedAt)
			return time.Since(startedAt).Round(time.Millisecond)
		}
		for range pushBurstCount {
			assert.Zero(t, measureDelay())
		}
		assert.Equal(t, 4*time.Second, measureDelay())
		reader.emergencyPosition.Store(&model.Position{Epoch: 1})
		for range 10 {
			assert.Zero(t, measureDelay())
		}
		reader.emergencyPosition.Store(nil)
		assert.Equal(t, 4*time.Second, measureDelay(), "the emergency's reads take no tokens")
	})
}
