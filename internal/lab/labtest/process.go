package labtest

import (
	"bytes"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Process is a pathseal command in the background.
type Process struct {
	sendSignal     func(syscall.Signal)
	exited         chan struct{}
	stdout, stderr bytes.Buffer
	exitCode       int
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
		p.sendSignal = virtualHost.StartCommand(arguments, &p.stdout, &p.stderr, recordExit).SendSignal
		return p
	} else if binary == "" {
		binary = GetBinary(t)
	}
	command := exec.Command(binary, arguments...)
	command.Stdout, command.Stderr = &p.stdout, &p.stderr
	require.NoError(t, command.Start())
	p.sendSignal = func(number syscall.Signal) { _ = command.Process.Signal(number) } // It may have exited.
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

// Stop sends the signal with number, and waits.
func (p *Process) Stop(number syscall.Signal) Result {
	p.sendSignal(number)
	return p.Wait()
}
