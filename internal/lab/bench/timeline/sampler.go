package timeline

import (
	"context"
	"crypto/sha256"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/lab/usage"
)

// sampleInterval is twice the resolution of /proc/stat.
const sampleInterval = 20 * time.Millisecond

// The indexes of counters. Times are in seconds, summed over the cores.
const (
	counterRouters = iota
	counterCaches
	counterCAs
	counterReplicas
	counterIdle
	counterIOWait
	counterSteal
	// counterCPUPressure is the wall time in which a runnable thread had no core.
	counterCPUPressure
	counterSentBytes
	counterCount
)

// counters holds cumulative values of one host.
type counters [counterCount]float64

type sample struct {
	Time     time.Time
	Counters counters
}

// sampledProcess is a node's process, and the index of the counter that its CPU time is added to.
type sampledProcess struct {
	NodeID            string
	PID, CounterIndex int
}

// recording is what one host has measured during a job.
type recording struct {
	CoreCount int
	// HashSeconds is the CPU time of a fixed computation, by which hosts are compared.
	HashSeconds float64
	Samples     []sample
	// CPUSeconds is indexed by node ID.
	CPUSeconds map[string]float64
}

// recordHost closes started after its first sample, and samples until ctx ends.
func recordHost(ctx context.Context, processes []sampledProcess, started chan<- struct{}) *recording {
	result := &recording{HashSeconds: measureHashTime().Seconds(), CPUSeconds: map[string]float64{}}
	filesystem, _ := procfs.NewDefaultFS() // Without /proc the counters of the host stay zero.
	firstTimes := make([]time.Duration, len(processes))
	for index, process := range processes {
		firstTimes[index], _ = usage.ReadCPUTime(process.PID)
	}
	addSample := func() {
		current := sample{Time: time.Now()}
		current.Counters, result.CoreCount = readHostCounters(filesystem)
		for index, process := range processes {
			if cpuTime, err := usage.ReadCPUTime(process.PID); err == nil { // A process that has exited keeps its last value.
				result.CPUSeconds[process.NodeID] = (cpuTime - firstTimes[index]).Seconds()
			}
			current.Counters[process.CounterIndex] += result.CPUSeconds[process.NodeID]
		}
		result.Samples = append(result.Samples, current)
	}
	addSample()
	close(started)
	for ctx.Err() == nil {
		time.Sleep(sampleInterval)
		addSample()
	}
	return result
}

// readHostCounters leaves a counter zero if the kernel lacks it.
func readHostCounters(filesystem procfs.FS) (values counters, coreCount int) {
	stat, _ := filesystem.Stat()
	values[counterIdle], values[counterIOWait], values[counterSteal] = stat.CPUTotal.Idle, stat.CPUTotal.Iowait, stat.CPUTotal.Steal
	if pressure, err := filesystem.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		values[counterCPUPressure] = float64(pressure.Some.Total) / 1e6
	}
	devices, _ := filesystem.NetDev()
	for name, device := range devices {
		// Only a physical interface has a device, so traffic through a tunnel counts once.
		if _, err := os.Stat("/sys/class/net/" + name + "/device"); err == nil {
			values[counterSentBytes] += float64(device.TxBytes)
		}
	}
	return values, max(len(stat.CPU), 1)
}

// measureHashTime returns the CPU time that SHA-256 needs for 16 MiB.
func measureHashTime() time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	block := make([]byte, 16<<10)
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // The clock ID is valid.
	for range 1 << 10 {
		block[0] = sha256.Sum256(block)[0]
	}
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}
