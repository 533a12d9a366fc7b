package labtest

import (
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Process is a pathseal command in the background.
type Process struct {
	// SendSignal has no effect after the exit.
	SendSignal     func(syscall.Signal)
	exited         chan struct{}
	stdout, stderr outputBuffer
	exitCode       int
}

// outputBuffer may be read while the process writes.
type outputBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// StartCommand starts pathseal with arguments. The process is killed when t ends.
func StartCommand(t testing.TB, arguments ...string) *Process {
	t.Helper()
	p := startBinary(t, "", arguments...)
	t.Cleanup(func() { p.Stop(syscall.SIGKILL) })
	return p
}

// startBinary starts the pathseal under test if binary is empty.
func startBinary(t testing.TB, binary string, arguments ...string) *Process {
	t.Helper()
	p := &Process{exited: make(chan struct{})}
	recordExit := func(status syscall.WaitStatus) {
		p.exitCode = status.ExitStatus()
		close(p.exited)
	}
	if virtualHost != nil && binary == "" {
		p.SendSignal = virtualHost.StartCommand(arguments, &p.stdout, &p.stderr, recordExit).SendSignal
		return p
	} else if binary == "" {
		binary = GetBinary(t)
	}
	command := exec.Command(binary, arguments...)
	command.Stdout, command.Stderr = &p.stdout, &p.stderr
	require.NoError(t, command.Start())
	p.SendSignal = func(number syscall.Signal) { _ = command.Process.Signal(number) } // It may have exited.
	go func() {
		_ = command.Wait() // The status has the cause.
		recordExit(command.ProcessState.Sys().(syscall.WaitStatus))
	}()
	return p
}

// Wait returns when the process has exited. The exit code is -1 if a signal killed it.
func (p *Process) Wait() Result {
	<-p.exited
	return Result{p.stdout.String(), p.stderr.String(), p.exitCode}
}

// HasExited reports whether Wait would return at once.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// WaitForStderr returns the standard error so far, once it contains text or the process has exited.
func (p *Process) WaitForStderr(text string) string {
	for !p.HasExited() && !strings.Contains(p.stderr.String(), text) {
		time.Sleep(time.Millisecond)
	}
	return p.stderr.String()
}

// Stop sends the signal with number, and waits.
func (p *Process) Stop(number syscall.Signal) Result {
	p.SendSignal(number)
	return p.Wait()
}
