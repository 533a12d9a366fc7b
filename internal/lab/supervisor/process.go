package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"sync"
	"syscall"
	"time"
)

// terminationTimeout is the time between SIGTERM and SIGKILL when a lab stops.
const terminationTimeout = 10 * time.Second

// State is the state of a node's process.
type State string

// The states of a process.
const (
	StateStopped State = "stopped" // never started, or killed on request
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateExited  State = "exited"  // ended without a request
	StateUnknown State = "unknown" // its supervisor does not answer
)

type process struct {
	Child
	state      State
	exitReason string
	isStopping bool
	exited     chan struct{}
	// cancel takes the role of PID while a lightweight node runs.
	cancel context.CancelFunc
}

// processTable holds the process of each node.
type processTable struct {
	launcher Launcher
	mutex    sync.Mutex
	byID     map[string]*process
}

// startProcess starts the process of node id unless it exists.
func (t *processTable) startProcess(id string, c Command) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.byID[id]; existing != nil && existing.PID != 0 {
		return nil
	}
	child := &process{state: StateRunning, exited: make(chan struct{})}
	child.Child, err = t.launcher.StartProcess(c, func(status syscall.WaitStatus) { t.recordExit(child, status) })
	if err != nil {
		return fmt.Errorf("start %s: %w", id, err)
	}
	t.byID[id] = child
	return nil
}

func (t *processTable) recordExit(child *process, status syscall.WaitStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	child.PID, child.state = 0, StateStopped
	if !child.isStopping {
		child.state = StateExited
		child.exitReason = fmt.Sprintf("exit code %d", status.ExitStatus())
		if status.Signaled() {
			child.exitReason = "signal: " + status.Signal().String()
		}
	}
	close(child.exited)
}

// startGoroutine is startProcess for a lightweight node. Every terminating signal stops it cleanly, and it cannot be paused.
func (t *processTable) startGoroutine(id string, run func(context.Context) error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.byID[id]; existing != nil && existing.cancel != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	child := &process{state: StateRunning, exited: make(chan struct{}), cancel: cancel}
	t.byID[id] = child
	go func() {
		defer cancel()
		err := run(ctx)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		child.cancel, child.state = nil, StateStopped
		if ctx.Err() == nil {
			child.state, child.exitReason = StateExited, fmt.Sprint(err)
		}
		close(child.exited)
	}()
}

// NodeExecutableVariable names the environment variable that selects another release for the daemons.
const NodeExecutableVariable = "PATHSEAL_NODE_EXECUTABLE"

// FindNodeExecutable returns the path of the program that daemons are started from.
func FindNodeExecutable() string { return cmp.Or(os.Getenv(NodeExecutableVariable), FindExecutable()) }

// FindExecutable returns a path of the running program. It prefers the real path, which gives
// children their name in process listings, unless that file was replaced or removed, as by 'go run'.
func FindExecutable() string {
	const runningProgram = "/proc/self/exe"
	if path, err := os.Executable(); err == nil {
		onDisk, diskErr := os.Stat(path)
		running, runningErr := os.Stat(runningProgram)
		if diskErr == nil && runningErr == nil && os.SameFile(onDisk, running) {
			return path
		}
	}
	return runningProgram
}

// sendSignal signals the process of node id and returns a channel that closes when it has exited.
// It returns nil if there is no such process.
func (t *processTable) sendSignal(id string, number syscall.Signal) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	child := t.byID[id]
	if child != nil && child.cancel != nil && number != syscall.SIGSTOP && number != syscall.SIGCONT {
		child.cancel()
		return child.exited
	}
	if child == nil || child.PID == 0 {
		return nil
	}
	switch number {
	case syscall.SIGSTOP:
		child.state = StatePaused
	case syscall.SIGCONT:
		child.state = StateRunning
	default:
		child.isStopping = true
	}
	child.SendSignal(number)
	return child.exited
}

// stopProcesses sends a terminating signal to the nodes and waits until they have exited or ctx ends.
func (t *processTable) stopProcesses(ctx context.Context, ids []string, number syscall.Signal) error {
	var exits []<-chan struct{}
	for _, id := range ids {
		if exited := t.sendSignal(id, number); exited != nil {
			t.sendSignal(id, syscall.SIGCONT)
			exits = append(exits, exited)
		}
	}
	for _, exited := range exits {
		select {
		case <-exited:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// terminateProcesses stops the nodes with SIGTERM, and with SIGKILL after terminationTimeout.
func (t *processTable) terminateProcesses(ids []string) {
	ctx, cancel := context.WithTimeout(context.Background(), terminationTimeout)
	defer cancel()
	if t.stopProcesses(ctx, ids, syscall.SIGTERM) != nil {
		_ = t.stopProcesses(context.Background(), ids, syscall.SIGKILL) // This context never ends.
	}
}

// clearExits marks the processes that ended without a request as stopped, since they are about to be started.
func (t *processTable) clearExits() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byID, func(_ string, child *process) bool { return child.state == StateExited })
}

// getProcess returns a copy of the record of node id.
func (t *processTable) getProcess(id string) process {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if child := t.byID[id]; child != nil {
		return *child
	}
	return process{state: StateStopped}
}
