package background

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The slot count falls while work takes over maxWallTimePercent of its CPU time, and rises below minWallTimePercent.
	// See journal/router-storm.md.
	maxWallTimePercent = 135
	minWallTimePercent = 115
	// It rises regardless while the host has fewer runnable threads than this share of the processors. Work then waits because
	// the kernel packs threads on few processors, or for a hypervisor. See journal/packed-fan-out.md.
	maxIdleRunnablePercent = 66
	// With a single slot, a saturated host leaves processors idle.
	minSlotCount = 2
	// The slot count is adjusted after each reviewInterval of CPU time in background work.
	reviewInterval = 10 * time.Millisecond
	// After restartDelay without work, the count starts again at minSlotCount, because the host's load is then unknown.
	restartDelay = 100 * time.Millisecond
)

// Priority orders the callers that wait for a slot.
type Priority int

// Output goes first, because other routers wait for it and its batches hold back urgent updates to their prefixes.
const (
	PriorityOutput Priority = iota
	PriorityInput
	priorityCount
)

// slotPool bounds the batches that are being signed or verified. The bound falls while their threads
// wait for processors: more would add no throughput, only memory and delay for ordinary updates.
type slotPool struct {
	mutex                      sync.Mutex
	count, maxCount, usedCount int
	waiters                    [priorityCount][]chan struct{}
	grantCount                 int
	elapsedTime, cpuTime       time.Duration
	lastReleaseTime            time.Time
	hasIdleProcessors          func() bool
}

var slots = slotPool{maxCount: runtime.GOMAXPROCS(0), hasIdleProcessors: hasIdleProcessors}

// AcquireSlot precedes the preparation of a batch for Run.
func AcquireSlot(priority Priority) { executor.AcquireSlot(priority) }

// GetMaxSlotCount returns the number of slots while the processors are free.
func GetMaxSlotCount() int { return slots.maxCount }

// ReleaseSlot follows Run.
func ReleaseSlot() { executor.ReleaseSlot() }

func (p *slotPool) acquire(priority Priority) {
	granted := make(chan struct{})
	p.mutex.Lock()
	if p.usedCount == 0 && time.Since(p.lastReleaseTime) > restartDelay {
		p.count = min(minSlotCount, p.maxCount)
	}
	p.waiters[priority] = append(p.waiters[priority], granted)
	p.grantSlots()
	p.mutex.Unlock()
	<-granted
}

func (p *slotPool) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedCount--
	p.lastReleaseTime = time.Now()
	p.grantSlots()
}

func (p *slotPool) grantSlots() {
	const inputShare = 3
	for ; p.usedCount < p.count; p.usedCount++ {
		queue := &p.waiters[PriorityOutput]
		if len(*queue) == 0 || p.grantCount%inputShare == 0 && len(p.waiters[PriorityInput]) > 0 {
			queue = &p.waiters[PriorityInput]
		}
		if len(*queue) == 0 {
			return
		}
		close((*queue)[0])
		*queue = (*queue)[1:]
		p.grantCount++
	}
}

// recordWork adjusts the slot count by how much longer work took than its CPU time.
func (p *slotPool) recordWork(elapsedTime, cpuTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.elapsedTime, p.cpuTime = p.elapsedTime+elapsedTime, p.cpuTime+cpuTime
	if p.cpuTime < reviewInterval {
		return
	}
	if 100*p.elapsedTime < minWallTimePercent*p.cpuTime || p.hasIdleProcessors() {
		p.count++
	} else if 100*p.elapsedTime > maxWallTimePercent*p.cpuTime {
		p.count = max(min(p.count, p.usedCount)*3/4, minSlotCount)
	}
	p.count = min(p.count, p.maxCount)
	p.elapsedTime = 0
	p.cpuTime = 0
}

func hasIdleProcessors() bool {
	loadAverage, _ := os.ReadFile("/proc/loadavg") // Without the file, the host counts as busy.
	return hasFewRunnableThreads(string(loadAverage), runtime.NumCPU())
}

// hasFewRunnableThreads reads the fourth field of /proc/loadavg. It includes the reader, so 0 means that the kernel does not count.
func hasFewRunnableThreads(loadAverage string, processorCount int) bool {
	var average string
	var runnableCount int
	_, err := fmt.Sscanf(loadAverage, "%s %s %s %d/", &average, &average, &average, &runnableCount)
	return err == nil && runnableCount > 0 && 100*runnableCount < maxIdleRunnablePercent*processorCount
}

func getThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // Without the clock, the slot count stays as it is.
	return time.Duration(now.Nano())
}
