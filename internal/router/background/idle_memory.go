package background

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"pathseal.example/pathseal/internal/crypto/p256"
)

const (
	releaseInterval = 4 * time.Second
	// minIdleIntervalCount intervals without a collection outlast the objects that a burst has left in pools.
	minIdleIntervalCount = 3
	// minReleasedBytes is the growth of the heap from which a release is worth a collection.
	minReleasedBytes = 4 << 20
)

// heapSample is the state of the Go heap.
type heapSample struct{ collectionCount, residentBytes uint64 }

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	return heapSample{samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64()}
}

// heapMonitor decides when the heap's free memory is released.
type heapMonitor struct {
	// minResidentBytes is the smallest size since the last release.
	collectionCount, minResidentBytes uint64
	// idleCount counts the consecutive samples of a grown heap without a collection between them.
	idleCount int
}

// addSample reports whether a release is due. The caller must then start a new heapMonitor.
func (m *heapMonitor) addSample(sample heapSample) (isDue bool) {
	m.minResidentBytes = min(m.minResidentBytes, sample.residentBytes)
	m.idleCount++
	if sample.collectionCount != m.collectionCount || sample.residentBytes < m.minResidentBytes+minReleasedBytes {
		m.idleCount = 0
	}
	m.collectionCount = sample.collectionCount
	return m.idleCount >= minIdleIntervalCount
}

// ReleaseIdleMemory returns the key tables and the heap that a burst of work has left to the operating system, until ctx ends.
// The runtime would keep that heap for minutes. If the environment sets GOGC, the heap is left to the runtime.
func ReleaseIdleMemory(ctx context.Context) error {
	ticker := time.NewTicker(releaseInterval)
	defer ticker.Stop()
	var monitor heapMonitor
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		p256.TrimTables()
		if os.Getenv("GOGC") == "" && monitor.addSample(readHeapSample()) {
			runtime.GC() // The content of a sync.Pool survives one collection.
			debug.FreeOSMemory()
			monitor = heapMonitor{minResidentBytes: readHeapSample().residentBytes}
		}
	}
}
