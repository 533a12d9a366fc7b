package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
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
	pid        int
	state      State
	exitReason string
	isStopping bool
	exited     chan struct{}
	// cancel takes the role of pid while a lightweight node runs.
	cancel context.CancelFunc
}

// command describes a process to start.
type command struct {
	arguments   []string
	environment []string
	logPath     string
	niceness    int
}

// processTable starts, signals and reaps child processes. It does not use os/exec, which
// costs one thread and one descriptor for each child.
type processTable struct {
	mutex     sync.Mutex
	byID      map[string]*process
	byPID     map[int]*process
	launchers map[int]chan func() // by niceness
}

func newProcessTable() *processTable {
	return &processTable{byID: map[string]*process{}, byPID: map[int]*process{}, launchers: map[int]chan func(){}}
}

// runOnLauncher runs launch on a thread with the given niceness, which a child inherits.
// The thread lives as long as this process, because Pdeathsig fires when the parent thread ends.
func (t *processTable) runOnLauncher(niceness int, launch func()) {
	if t.launchers[niceness] == nil {
		requests := make(chan func())
		t.launchers[niceness] = requests
		go func() {
			runtime.LockOSThread()
			if niceness != 0 {
				_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), niceness) // Fails if it is already higher.
			}
			for request := range requests {
				request()
			}
		}()
	}
	done := make(chan struct{})
	t.launchers[niceness] <- func() { launch(); close(done) }
	<-done
}

// startProcess starts the process of node id unless it exists.
func (t *processTable) startProcess(id string, c command) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.byID[id]; existing != nil && existing.pid != 0 {
		return nil
	}
	logFile, err := os.OpenFile(c.logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	input, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	child := &process{state: StateRunning, exited: make(chan struct{})}
	t.runOnLauncher(c.niceness, func() {
		child.pid, err = syscall.ForkExec(FindNodeExecutable(), c.arguments, &syscall.ProcAttr{
			Env:   c.environment,
			Files: []uintptr{input.Fd(), logFile.Fd(), logFile.Fd()},
			Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
		})
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", id, err)
	}
	t.byID[id], t.byPID[child.pid] = child, child
	return nil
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

// reapChildren records the exit of each child until ctx ends.
func (t *processTable) reapChildren(ctx context.Context) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCHLD)
	defer signal.Stop(signals)
	for {
		if t.reapChild() {
			continue
		}
		select {
		case <-signals:
		case <-ctx.Done():
			return
		}
	}
}

// reapChild holds the mutex across wait4, so that no signal can go to a reused process ID.
func (t *processTable) reapChild() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var status syscall.WaitStatus
	pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
	if child := t.byPID[pid]; child != nil {
		delete(t.byPID, pid)
		child.pid, child.state = 0, StateStopped
		if !child.isStopping {
			child.state = StateExited
			child.exitReason = fmt.Sprintf("exit code %d", status.ExitStatus())
			if status.Signaled() {
				child.exitReason = "signal: " + status.Signal().String()
			}
		}
		close(child.exited)
	}
	return pid > 0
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
	if child == nil || child.pid == 0 {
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
	_ = syscall.Kill(child.pid, number) // An unreaped child always exists.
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
