package router

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minBackgroundBatchSize is the number of routes from which a handover to another thread pays.
	minBackgroundBatchSize = 32
	// backgroundNiceness makes the kernel prefer the threads that carry ordinary updates, in this
	// and in other processes, to those that re-sign.
	backgroundNiceness    = 10
	backgroundIdleTimeout = 2 * time.Second
)

var (
	backgroundTasks = make(chan func())
	// backgroundTokens leaves one of the runtime's processors to the other goroutines.
	backgroundTokens = make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))
)

// runInBackground does the cryptography for routeCount routes on a thread of low priority, and
// waits for it. work must not take the router's mutex, which others would then wait for.
func runInBackground(routeCount int, work func()) {
	if routeCount < minBackgroundBatchSize {
		work()
		return
	}
	finished := make(chan struct{})
	task := func() {
		work()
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
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Nice = min(attributes.Nice+backgroundNiceness, 19)
		_ = unix.SchedSetAttr(0, attributes, 0) // A refusal costs only latency.
	}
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
