// Package background owns how a router's process uses the runtime: the low-priority threads on which it
// signs and verifies in bulk, and the pace of the garbage collector.
package background

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MinBatchSize is the number of routes from which a handover to another thread pays.
	MinBatchSize = 32
	// backgroundNiceness makes the kernel prefer the threads that carry ordinary updates, in this
	// and in other processes, to those that re-sign. More would stall the former whenever one
	// of the latter is descheduled while it holds a lock of the runtime.
	backgroundNiceness    = 3
	backgroundIdleTimeout = 2 * time.Second
	// From Linux 6.12, a thread that wakes preempts one with a longer time slice. The foreground slice outlasts a
	// transaction, so that a thread rarely loses its processor while it holds the table's lock. See journal/single-updates.md.
	foregroundTimeSlice = 1500 * time.Microsecond
	backgroundTimeSlice = 3 * time.Millisecond
)

var (
	backgroundTasks = make(chan func())
	// backgroundTokens leaves one of the runtime's processors to the other goroutines.
	backgroundTokens = make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))
)

// Run does the cryptography for routeCount routes on a thread of low priority, and
// waits for it. work must not start a transaction, which others would then wait for.
func Run(routeCount int, work func()) {
	if routeCount < MinBatchSize {
		work()
		return
	}
	if routeCount >= minBurstSize {
		pacer.extendBurst()
	}
	executor.Run(work)
}

func (threadExecutor) Run(work func()) {
	finished := make(chan struct{})
	task := func() {
		startTime := time.Now()
		startCPUTime := getThreadCPUTime()
		work()
		slots.recordWork(time.Since(startTime), getThreadCPUTime()-startCPUTime)
		close(finished)
	}
	select {
	case backgroundTasks <- task:
	default:
		select {
		case backgroundTasks <- task:
		case backgroundTokens <- struct{}{}:
			go runBackgroundThread(task)
		}
	}
	<-finished
}

// runBackgroundThread never unlocks its thread, so the thread ends with it: only a privileged process could raise the priority again.
func runBackgroundThread(task func()) {
	defer func() { <-backgroundTokens }()
	runtime.LockOSThread()
	setThreadScheduling(0, backgroundNiceness, backgroundTimeSlice)
	for timeout := time.NewTimer(backgroundIdleTimeout); ; {
		task()
		timeout.Reset(backgroundIdleTimeout)
		select {
		case task = <-backgroundTasks:
		case <-timeout.C:
			return
		}
	}
}

// ShortenTimeSlices applies foregroundTimeSlice to every thread. New threads inherit it.
func ShortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			setThreadScheduling(threadID, 0, foregroundTimeSlice)
		}
	}
}

// setThreadScheduling ignores a refusal, which costs only latency. threadID 0 is the calling thread.
func setThreadScheduling(threadID int, addedNiceness int32, timeSlice time.Duration) {
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
		attributes.Nice = min(attributes.Nice+addedNiceness, 19)
		attributes.Runtime = uint64(timeSlice)
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
}
