package hosting

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// The heap may double between two collections, as by default, while it fits into heapBudgetBytes together with the stacks.
// Beyond that it grows by minCollectionPercent, with which a burst spends half of its time collecting. See journal/hosted-cas.md.
const (
	heapBudgetBytes      = 1500 << 20
	minCollectionPercent = 15
)

// paceCollector sets GOGC until ctx ends, unless the environment does.
func paceCollector(ctx context.Context) error {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for current := 100; os.Getenv("GOGC") == "" && clock.Sleep(ctx, time.Second); {
		metrics.Read(samples)
		liveBytes, stackBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		percent := int(100 * (heapBudgetBytes - stackBytes - liveBytes) / max(liveBytes, 1))
		if percent = min(max(percent/5*5, minCollectionPercent), 100); percent != current { // Each change stops the world.
			debug.SetGCPercent(percent)
			current = percent
		}
	}
	return nil
}
