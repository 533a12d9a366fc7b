package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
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

func TestSustainedChangesAreReadOnceASecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		f.startCache(true)
		for range 100 {
			f.publishPoint(f.members[1])
			time.Sleep(100 * time.Millisecond)
		}
		assert.InDelta(t, 10+4, len(f.takeSyncTimes()), 2)
		f.members[0].removeRouterKey(f.keys[0])
		f.publishPoint(f.members[0].reissueManifest(testLifetime))
		f.expectKeysAfter(time.Second, f.keys[1])
	})
}
