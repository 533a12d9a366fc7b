package virtual

import (
	"context"
	"slices"
	"time"
	_ "unsafe" // For go:linkname.
)

// schedulerState is what the runtime of package overlay knows about a Process.
type schedulerState struct {
	owner           *Process
	wallClockOffset *time.Duration
	isFrozen        bool
	isKilled        bool
	_               [3]uintptr // The runtime's queue of deferred wake-ups.
}

//go:linkname seedScheduler
func seedScheduler(seed uint64)

//go:linkname getAllocatedBytes
func getAllocatedBytes() uint64

//go:linkname runInBubble
func runInBubble(main func())

//go:linkname getSchedulerState
func getSchedulerState() *schedulerState

//go:linkname setSchedulerState
func setSchedulerState(state *schedulerState)

//go:linkname unfreezeGoroutines
func unfreezeGoroutines(state *schedulerState)

// Process is a main function with every goroutine and timer that descends from it.
type Process struct {
	// Exited closes when the main function has returned or the process was killed.
	Exited chan struct{}

	machine     *Machine
	state       schedulerState
	terminate   context.CancelFunc
	connections map[uintptr]*connection
	listeners   []*listener
}

// Start runs main in a new process. Terminate ends its context.
func (m *Machine) Start(main func(context.Context)) *Process {
	p := &Process{Exited: make(chan struct{}), machine: m, connections: map[uintptr]*connection{}}
	p.state = schedulerState{owner: p, wallClockOffset: &m.WallClockOffset}
	m.processes = append(m.processes, p)
	ctx, cancel := context.WithCancel(context.Background())
	p.terminate = cancel
	runAs(&p.state, func() {
		go func() {
			main(ctx)
			setSchedulerState(nil)
			p.Kill()
		}()
	})
	return p
}

// runAs gives the goroutines and timers that action creates to the process with state, or to none if it is nil.
func runAs(state *schedulerState, action func()) {
	previous := getSchedulerState()
	setSchedulerState(state)
	action()
	setSchedulerState(previous)
}

// waitForIdle returns when every other goroutine is blocked, because only then does time pass.
func waitForIdle() { time.Sleep(time.Nanosecond) }

// Terminate has the effect of SIGTERM.
func (p *Process) Terminate() { runAs(&p.state, func() { go p.terminate() }) }

// Pause has the effect of SIGSTOP. The kernel still accepts connections and data for the process.
func (p *Process) Pause() {
	waitForIdle()
	p.state.isFrozen = true
}

// Resume has the effect of SIGCONT.
func (p *Process) Resume() {
	if !p.state.isKilled {
		unfreezeGoroutines(&p.state)
	}
}

// Kill has the effect of SIGKILL: no goroutine of the process runs again, and the kernel closes its sockets and releases its locks.
func (p *Process) Kill() {
	waitForIdle()
	p.destroy()
}

func (p *Process) destroy() {
	if p.state.isKilled {
		return
	}
	p.state.isFrozen, p.state.isKilled = true, true
	for _, l := range p.listeners {
		_ = l.Close()
	}
	for _, c := range listByDescriptor(p.connections) {
		_ = c.Close()
	}
	p.machine.processes = slices.DeleteFunc(p.machine.processes, func(other *Process) bool { return other == p })
	if len(p.machine.processes) == 0 {
		p.machine.disk.releaseLocks()
	}
	close(p.Exited)
}
