package supervisor

import (
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
)

// Command describes a process to start.
type Command struct {
	Arguments   []string
	Environment []string
	LogPath     string
	Niceness    int
}

// Child is a process that a Launcher has started.
type Child struct {
	PID int
	// SendSignal does nothing once the process has exited.
	SendSignal func(syscall.Signal)
}

// Launcher starts the processes of nodes. It calls onExit on another goroutine.
type Launcher interface {
	StartProcess(c Command, onExit func(syscall.WaitStatus)) (Child, error)
}

var installedLauncher Launcher = &linuxLauncher{}

// InstallLauncher replaces real processes, as a lab on virtual time does. It must precede Run.
func InstallLauncher(launcher Launcher) { installedLauncher = launcher }

// linuxLauncher does not use os/exec, which costs one thread and one descriptor for each child.
// From its first use it reaps every child of this process.
type linuxLauncher struct {
	mutex        sync.Mutex
	exitHandlers map[int]*func(syscall.WaitStatus) // by process ID
	threads      map[int]chan func()               // by niceness
}

func (l *linuxLauncher) StartProcess(c Command, onExit func(syscall.WaitStatus)) (Child, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.threads == nil {
		l.exitHandlers, l.threads = map[int]*func(syscall.WaitStatus){}, map[int]chan func(){}
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGCHLD)
		go l.reapChildren(signals)
	}
	logFile, err := os.OpenFile(c.LogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return Child{}, err
	}
	defer func() { _ = logFile.Close() }()
	input, err := os.Open(os.DevNull)
	if err != nil {
		return Child{}, err
	}
	defer func() { _ = input.Close() }()
	var pid int
	l.runOnThread(c.Niceness, func() {
		pid, err = syscall.ForkExec(FindNodeExecutable(), c.Arguments, &syscall.ProcAttr{
			Env:   c.Environment,
			Files: []uintptr{input.Fd(), logFile.Fd(), logFile.Fd()},
			Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
		})
	})
	if err != nil {
		return Child{}, err
	}
	l.exitHandlers[pid] = &onExit
	return Child{PID: pid, SendSignal: func(number syscall.Signal) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.exitHandlers[pid] == &onExit {
			_ = syscall.Kill(pid, number) // An unreaped child always exists.
		}
	}}, nil
}

// runOnThread runs launch on a thread with the given niceness, which a child inherits.
// The thread lives as long as this process, because Pdeathsig fires when the parent thread ends.
func (l *linuxLauncher) runOnThread(niceness int, launch func()) {
	if l.threads[niceness] == nil {
		requests := make(chan func())
		l.threads[niceness] = requests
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
	l.threads[niceness] <- func() { launch(); close(done) }
	<-done
}

func (l *linuxLauncher) reapChildren(signals <-chan os.Signal) {
	for range signals {
		for l.reapChild() {
		}
	}
}

// reapChild holds the mutex across wait4, so that no signal can go to a reused process ID.
func (l *linuxLauncher) reapChild() bool {
	l.mutex.Lock()
	var status syscall.WaitStatus
	pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
	onExit := l.exitHandlers[pid]
	delete(l.exitHandlers, pid)
	l.mutex.Unlock()
	if onExit != nil {
		(*onExit)(status)
	}
	return pid > 0
}
