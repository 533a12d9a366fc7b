package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestExpeditedPausesAreShortenedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(2, 500*time.Millisecond)
		expectPause := func(duration, expected time.Duration) {
			t.Helper()
			startedAt := time.Now()
			isShortened := pacer.Pause(t.Context(), duration)
			assert.InDelta(t, expected, time.Since(startedAt), float64(time.Microsecond))
			assert.Equal(t, expected < duration, isShortened)
		}
		expectPause(time.Second, time.Second)
		time.AfterFunc(300*time.Millisecond, pacer.Expedite)
		expectPause(time.Second, 300*time.Millisecond)
		pacer.Expedite()
		expectPause(time.Second, minPause)
		pacer.Expedite()
		expectPause(100*time.Millisecond, 100*time.Millisecond)
		pacer.Expedite()
		expectPause(time.Second, 390*time.Millisecond)
	})
}
