package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestPlainOutputIsRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		for _, reporter := range []*Reporter{nil, New(&output)} {
			step := reporter.Start("Starting", 7)
			for range 7 {
				time.Sleep(time.Second)
				step.Add(1)
			}
			step.Done()
			step.Abort()
		}
		if expected := "Starting ...\nStarting: 3/7\nStarting: 6/7\nStarting: done in 7.0s\n"; output.String() != expected {
			t.Errorf("output = %q, expected %q", output.String(), expected)
		}
	})
}
