package daemon

import (
	"fmt"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/node/identity"
)

// version is set by the linker in release builds.
var version string

// GetVersion returns the release version, or the module version of a source build.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

// Health is the response of GET /v1/health.
type Health struct {
	Identity     identity.Identity `json:"identity"`
	Version      string            `json:"version"`
	Ready        bool              `json:"ready"`
	Alarms       []Alarm           `json:"alarms"`
	PID          int               `json:"pid"`
	StartTime    time.Time         `json:"start_time"`
	RSSBytes     int64             `json:"rss_bytes"`
	CPUSeconds   float64           `json:"cpu_seconds"`
	CycleSeconds float64           `json:"cycle_seconds"`
}

// GetHealth returns the daemon's current state and resource usage.
func (d *Daemon) GetHealth() Health {
	d.checkCredentialExpiry()
	health := Health{
		Identity:     identity.Identity{Role: d.role, Name: d.Name},
		Version:      GetVersion(),
		Ready:        d.IsReady(),
		Alarms:       d.Alarms.List(),
		PID:          os.Getpid(),
		StartTime:    d.startTime,
		RSSBytes:     readRSSBytes(),
		CPUSeconds:   readCPUSeconds(),
		CycleSeconds: d.settings.Cycle.Duration().Seconds(),
	}
	if d.Credentials != nil {
		health.Identity = d.Credentials.Identity()
	}
	return health
}

// readRSSBytes returns 0 where /proc is not available.
func readRSSBytes() int64 {
	var virtualPages, residentPages int64
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(text), &virtualPages, &residentPages)
	}
	return residentPages * int64(os.Getpagesize())
}

func readCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
