// Package clock owns the monotonic clock on which view ages are measured, and helpers for times.
package clock

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
)

// Now returns the time since boot on CLOCK_BOOTTIME. Unlike the monotonic reading of time.Now, it
// advances while the machine is suspended. Each call is a system call.
func Now() time.Duration { return host.ReadBootClock() }

// ReadThreadCPUTime returns the CPU time of the calling thread. Differences are meaningful only
// under runtime.LockOSThread.
func ReadThreadCPUTime() time.Duration { return host.ReadKernelClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// Sleep waits for duration or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}

// SelectEarlier returns the earlier of two times.
func SelectEarlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// SelectLater returns the later of two times.
func SelectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// SelectEarliestSet is SelectEarlier, but ignores a zero time.
func SelectEarliestSet(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// NormalizeTime returns instant in UTC and, unless it is zero, within the years 1970 to 9999. JSON and ASN.1
// decode zone offsets and years that JSON or gob cannot encode.
func NormalizeTime(instant time.Time) time.Time {
	if instant.IsZero() {
		return time.Time{}
	}
	return SelectEarlier(SelectLater(instant, time.Unix(0, 0)), time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)).UTC()
}
