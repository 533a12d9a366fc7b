package background

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// threadTimes holds how long a thread has run, and how long it has waited for a processor.
type threadTimes struct{ cpuTime, waitTime time.Duration }

// threadMeter measures the locked thread that opened it.
type threadMeter struct {
	// descriptor is that of the thread's scheduler statistics, or -1.
	descriptor int
	startTime  time.Time
}

func openThreadMeter() threadMeter {
	descriptor, _ := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0) // readTimes handles a failure.
	return threadMeter{descriptor, time.Now()}
}

func (m threadMeter) close() { _ = unix.Close(m.descriptor) } // Nothing was written.

// measureWork returns the times of one call of work.
func (m threadMeter) measureWork(work func()) threadTimes {
	start := m.readTimes()
	work()
	end := m.readTimes()
	return threadTimes{end.cpuTime - start.cpuTime, end.waitTime - start.waitTime}
}

// readTimes takes waitTime from the kernel's run queue. That leaves out the time that a hypervisor steals, which fewer threads
// would not shorten. On a kernel without those statistics, all time in which the thread does not run counts.
func (m threadMeter) readTimes() threadTimes {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // Without the clock, the slot count stays as it is.
	cpuTime := time.Duration(now.Nano())
	var buffer [64]byte
	length, _ := unix.Pread(m.descriptor, buffer[:], 0)
	// The fields are the run time, the run queue time and the number of time slices. All are 0 if the statistics are disabled.
	fields := bytes.Fields(buffer[:max(length, 0)])
	if len(fields) < 3 || string(fields[2]) == "0" {
		return threadTimes{cpuTime, time.Since(m.startTime) - cpuTime}
	}
	waitTime, _ := strconv.ParseInt(string(fields[1]), 10, 64)
	return threadTimes{cpuTime, time.Duration(waitTime)}
}
