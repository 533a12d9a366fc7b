// Package usage owns the operating system's figures for processes and for free memory.
package usage

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Process is the resource usage of one process.
type Process struct {
	RSSBytes    int64   `json:"rss_bytes"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	ThreadCount int     `json:"thread_count"`
	// ReadBytes counts what the process has read from sockets and files.
	ReadBytes uint64 `json:"read_bytes"`
	// WrittenBytes counts what it has written to them.
	WrittenBytes uint64 `json:"written_bytes"`
}

// ReadProcess returns the usage of process pid. CPUSeconds is user plus system time.
func ReadProcess(pid int) (Process, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Process{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Process{}, err
	}
	cpuTime, err := ReadCPUTime(pid)
	transfers, _ := process.IO() // Some kernels have no I/O accounting.
	return Process{
		RSSBytes: int64(stat.ResidentMemory()), CPUSeconds: cpuTime.Seconds(), ThreadCount: stat.NumThreads, ReadBytes: transfers.RChar,
		WrittenBytes: transfers.WChar,
	}, err
}

// ReadCPUTime returns the user plus system time of process pid from the clock of
// clock_getcpuclockid(3). The times in /proc have a resolution of only 10 ms.
func ReadCPUTime(pid int) (time.Duration, error) {
	var cpuTime unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &cpuTime)
	return time.Duration(cpuTime.Nano()), err
}

// CountSockets returns the number of sockets that process pid has open.
func CountSockets(pid int) (socketCount int, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	targets, err := process.FileDescriptorTargets()
	for _, target := range targets {
		if strings.HasPrefix(target, "socket:") {
			socketCount++
		}
	}
	return socketCount, err
}

// HasActiveThread reports whether process pid has a thread that is neither stopped nor dead.
func HasActiveThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // A process that has exited has none.
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && !strings.ContainsAny(stat.State, "TtZX") {
			return true
		}
	}
	return false
}

// ReadAvailableMemory returns the bytes that new processes can use: the machine's available
// memory, or the limit of the enclosing container if that is lower.
func ReadAvailableMemory() (int64, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := filesystem.Meminfo()
	if err != nil {
		return 0, err
	}
	if info.MemAvailableBytes == nil {
		return 0, errors.New("/proc/meminfo has no MemAvailable")
	}
	availableBytes := int64(*info.MemAvailableBytes)
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path) // Only one cgroup version is mounted.
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			availableBytes = min(availableBytes, limit)
		}
	}
	return availableBytes, nil
}
