package background

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// garbageAllowance is how much garbage the heap may hold, unless that exceeds the live heap.
	garbageAllowance = 8 << 20
	minGCPercent     = 20
	// burstAllowance replaces it from a batch of minBurstSize signatures until burstTimeout after the last. A collection stops the
	// world twice, which takes tens of milliseconds while background threads wait for a processor. See journal/resign-by-record.md.
	burstAllowance = 32 << 20
	minBurstSize   = 256
	burstTimeout   = time.Second
	// Between the two, the allowance is what the router has lately allocated in targetInterval. See journal/incremental-views.md.
	targetInterval = 4 * time.Second
)

// collectorPacer sets GOGC.
type collectorPacer struct {
	mutex sync.Mutex
	// percent is the current GOGC, or 0 if the pacer is not started.
	percent int
	// burstTimer is set during a burst.
	burstTimer *time.Timer
	// allocatedBytes is the total at collectedAt, the latest collection. allowance follows from the interval before that.
	collectedAt               time.Time
	allocatedBytes, allowance uint64
}

var pacer collectorPacer

// LimitGarbage lowers GOGC as the live heap grows, unless the environment sets it. A large heap is
// mostly pointer-free queues and ROAs, which are cheap to mark and expensive to double.
var LimitGarbage = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		pacer.followCollections()
	}
})

// followCollections runs again after each collection.
func (p *collectorPacer) followCollections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, allocatedBytes := time.Now(), readMetric("/gc/heap/allocs:bytes")
	p.allowance = computeAllowance(allocatedBytes-p.allocatedBytes, now.Sub(p.collectedAt))
	p.collectedAt, p.allocatedBytes = now, allocatedBytes
	p.updatePercent()
	runtime.AddCleanup(new([64]byte), (*collectorPacer).followCollections, p)
}

// extendBurst starts a burst, or delays its end.
func (p *collectorPacer) extendBurst() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.burstTimer != nil {
		p.burstTimer.Reset(burstTimeout)
	} else if p.percent != 0 {
		p.burstTimer = time.AfterFunc(burstTimeout, p.endBurst)
		p.updatePercent()
	}
}

func (p *collectorPacer) endBurst() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.burstTimer = nil
	p.updatePercent()
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// computeAllowance counts an interval as at least a second, so that two forced collections in a row raise nothing.
func computeAllowance(allocatedBytes uint64, interval time.Duration) uint64 {
	projectedBytes := float64(allocatedBytes) * targetInterval.Seconds() / max(interval.Seconds(), 1)
	return uint64(min(max(projectedBytes, garbageAllowance), burstAllowance))
}

func (p *collectorPacer) updatePercent() {
	allowance := p.allowance
	if p.burstTimer != nil {
		allowance = burstAllowance
	}
	if percent := computeGCPercent(readMetric("/gc/heap/live:bytes"), allowance); percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
}

// computeGCPercent returns a multiple of minGCPercent. That makes changes, each of which stops the world, rare.
func computeGCPercent(liveBytes, allowance uint64) int {
	return max(int(100*allowance/max(liveBytes, garbageAllowance))/minGCPercent*minGCPercent, minGCPercent)
}
