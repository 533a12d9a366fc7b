package background

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// garbageAllowance is how much garbage the heap may hold, unless that exceeds the live heap.
	garbageAllowance = 8 << 20
	minGCPercent     = 20
)

// LimitGarbage lowers GOGC as the live heap grows, unless the environment sets it. A large heap is
// mostly pointer-free queues and ROAs, which are cheap to mark and expensive to double.
var LimitGarbage = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(100)
	}
})

// adjustGCPercent runs again after each collection.
func adjustGCPercent(current int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	// Steps of minGCPercent make changes, each of which stops the world, rare.
	percent := int(100*garbageAllowance/max(samples[0].Value.Uint64(), garbageAllowance)) / minGCPercent * minGCPercent
	percent = max(percent, minGCPercent)
	if percent != current {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new([64]byte), adjustGCPercent, percent)
}
