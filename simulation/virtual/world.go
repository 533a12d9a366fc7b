// Package virtual owns the simulator's host.Host: machines, processes, TCP and disks inside one testing/synctest bubble.
// It links only with the runtime of package overlay, on which goroutines switch only where they block. So it has no locks.
package virtual

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/router/background"
)

const (
	initialUptime = 30 * 24 * time.Hour
	// minGarbageBytes is how much may be allocated between two collections, unless the live heap is larger.
	minGarbageBytes = 96 << 20
	// checksPerCollection is how many heap checks share one chance to collect at that limit; the others need twice as much.
	// The allocated bytes differ slightly between two runs, and each chance near the limit could fall differently.
	checksPerCollection = 16
	heapCheckPeriod     = time.Second
)

// World is a host.Host that serves each caller as a process of one of its machines.
type World struct {
	// Routes maps each address that processes dial to its destination.
	// An address without a route leads to the process that listens on it.
	Routes map[string]Route
	// MinLatency and MaxLatency bound the one-way delay between two machines of one site. SiteLatency is added between two sites.
	MinLatency, MaxLatency, SiteLatency time.Duration

	startedAt      time.Time
	listeners      map[string]*listener
	connections    map[uintptr]*connection
	lastDescriptor uintptr
	impairments    []*Impairment
}

// NewWorld must be called in a bubble, with GOMAXPROCS 1 and automatic garbage collection off. seed determines
// the order of goroutines and the values of math/rand.
func NewWorld(seed uint64) *World {
	seedScheduler(seed)
	go collectGarbage()
	return &World{
		Routes: map[string]Route{}, startedAt: time.Now(), listeners: map[string]*listener{}, connections: map[uintptr]*connection{},
		lastDescriptor: firstDescriptor, MinLatency: time.Millisecond, MaxLatency: 21 * time.Millisecond,
	}
}

// collectGarbage collects while all other goroutines are blocked, so that it does not change their order. A collection empties
// each sync.Pool, which changes the later random draws. So the trigger is not the heap's size, which differs between two runs.
func collectGarbage() {
	debug.SetGCPercent(-1)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var previousBytes uint64
	ticks := time.Tick(heapCheckPeriod)
	for checkCount := 1; ; checkCount++ {
		<-ticks
		metrics.Read(samples)
		limit := max(samples[0].Value.Uint64(), minGarbageBytes)
		if checkCount%checksPerCollection != 0 {
			limit *= 2
		}
		if allocatedBytes := getAllocatedBytes(); allocatedBytes-previousBytes > limit {
			previousBytes = allocatedBytes
			runtime.GC()
		}
	}
}

// Machine has a wall clock, a disk and a power switch.
type Machine struct {
	// BootName and the number of boots form the boot ID.
	BootName string
	Name     string
	Site     string
	// WallClockOffset is added to the wall clock of the machine's processes. It may change at any time.
	WallClockOffset time.Duration
	// Log is the standard error of the machine's processes.
	Log io.Writer

	world     *World
	disk      *disk
	processes []*Process
	bootCount int
	isOff     bool
}

// NewMachine returns a running machine. A power loss affects the files in dataDirectory. Its processes
// may also lock the files in keyDirectory. Both may be empty.
func (w *World) NewMachine(name, dataDirectory, keyDirectory string) *Machine {
	return &Machine{
		Name: name, BootName: name, Log: os.Stderr, world: w, disk: &disk{directory: dataDirectory, keyDirectory: keyDirectory},
	}
}

// PowerOff ends the processes without a word to their peers, and discards every write that was not flushed.
func (m *Machine) PowerOff() error {
	waitForIdle()
	m.isOff = true
	for _, p := range slices.Clone(m.processes) {
		for _, c := range listByDescriptor(p.connections) {
			c.abandon()
		}
		p.destroy()
	}
	return m.disk.discardUnflushedWrites()
}

// PowerOn boots the machine unless it is running.
func (m *Machine) PowerOn() {
	if m.isOff {
		m.isOff = false
		m.bootCount++
		m.world.resumeTransmissions()
	}
}

// FlushDisk makes the present content of the data directory durable.
func (m *Machine) FlushDisk() error { return m.disk.flushAll() }

func getCaller() *Process { return getSchedulerState().owner }

func drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + rand.N(maximum-minimum)
}

// OpenNetlinkSocket implements host.Host. A machine has no kernel routes.
func (*World) OpenNetlinkSocket(int) (int, error) { return 0, syscall.EPERM }

// ReadBootClock implements host.Host.
func (w *World) ReadBootClock() time.Duration { return initialUptime + time.Since(w.startedAt) }

// ReadBootID implements host.Host.
func (*World) ReadBootID() ([]byte, error) {
	machine := getCaller().machine
	return fmt.Appendf(nil, "%s boot %d\n", machine.BootName, machine.bootCount), nil
}

// SyncFile implements host.Host. It takes time, so that a process can die between two writes.
func (*World) SyncFile(file *os.File) error {
	time.Sleep(drawDuration(500*time.Microsecond, 5*time.Millisecond))
	_ = os.Chtimes(file.Name(), time.Time{}, time.Now()) // Daemons poll modification times, which must be virtual too.
	return getCaller().machine.disk.flushFile(file)
}

// GetStandardError implements host.Host.
func (*World) GetStandardError() io.Writer { return getCaller().machine.Log }

// Executor is a background.Executor that works on the calling goroutine, and shares no slots between routers.
type Executor struct{}

// Run implements background.Executor.
func (Executor) Run(work func()) { work() }

// AcquireSlot implements background.Executor.
func (Executor) AcquireSlot(background.Priority) {}

// ReleaseSlot implements background.Executor.
func (Executor) ReleaseSlot() {}
