package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	pidFileName     = "pid"
	logFileName     = "supervisor.log"
	launchTimeout   = time.Minute
	processInterval = 10 * time.Millisecond
)

func getFilePath(m *inventory.Inventory, index int, name string) string {
	return m.ResolvePath(filepath.Join(m.Supervisors[index].Directory, name))
}

// Handle owns a supervisor process. Until Detach, the supervisor stops its nodes and exits
// when this process ends for any reason, because its standard input closes.
type Handle struct {
	input  io.WriteCloser
	exited chan struct{}
}

// Launch starts supervisor index on this host and waits until it answers. The executable
// must implement 'lab supervise' and the roles' 'run' commands.
func Launch(ctx context.Context, executable string, m *inventory.Inventory, index int) (*Handle, error) {
	logPath := getFilePath(m, index, logFileName)
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	child := exec.Command(executable, "lab", "supervise", m.Directory, "--index", strconv.Itoa(index))
	child.Stdout = logFile
	child.Stderr = logFile
	child.Dir = m.Directory
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	handle := &Handle{exited: make(chan struct{})}
	handle.input, err = child.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := child.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = child.Wait() // The log has the cause of a failure.
		close(handle.exited)
	}()

	ctx, cancel := context.WithTimeout(ctx, launchTimeout)
	defer cancel()
	for {
		// A copy of this lab directory has the same addresses and credentials, but another process ID.
		var pid int
		if NewClient(m).sendRequest(ctx, index, pathPing, nil, &pid) == nil && pid == child.Process.Pid {
			return handle, nil
		}
		select {
		case <-handle.exited:
			return nil, fmt.Errorf("the lab supervisor did not start: %s", readLastLine(logPath))
		case <-ctx.Done():
			handle.Stop()
			return nil, fmt.Errorf("the lab supervisor did not start: %w", context.Cause(ctx))
		case <-time.After(processInterval):
		}
	}
}

// Detach lets the supervisor outlive this process. Stop must not be called afterwards.
func (h *Handle) Detach() error {
	_, err := h.input.Write([]byte{'\n'})
	return errors.Join(err, h.input.Close())
}

// Stop ends the supervisor and its nodes and waits until they have exited.
func (h *Handle) Stop() {
	_ = h.input.Close() // It is already closed if the supervisor has exited.
	<-h.exited
}

// IsRunningLocally reports whether supervisor index runs from this copy of the lab directory.
func IsRunningLocally(m *inventory.Inventory, index int) bool {
	if _, err := os.Stat(getFilePath(m, index, pidFileName)); err != nil {
		return false
	}
	lock, err := durable.LockDirectory(m.ResolvePath(m.Supervisors[index].Directory))
	if err == nil {
		_ = lock.Close()
	}
	return errors.Is(err, durable.ErrLocked)
}

// StopSupervisor stops supervisor index and its nodes. It succeeds if they are not running.
// For a supervisor on this host, it returns when all of them have exited.
func (c *Client) StopSupervisor(ctx context.Context, index int) error {
	if !IsRunningLocally(c.inventory, index) {
		if len(c.inventory.ListHosts()) == 1 {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, nodeRequestTimeout)
		defer cancel()
		if err := c.sendRequest(ctx, index, pathShutdown, nil, nil); !errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		return nil
	}
	text, err := os.ReadFile(getFilePath(c.inventory, index, pidFileName))
	if err != nil {
		return err
	}
	pid, err := strconv.Atoi(string(text))
	if err != nil || pid <= 1 {
		return fmt.Errorf("%s does not hold a process ID", getFilePath(c.inventory, index, pidFileName))
	}
	return terminateProcess(pid)
}

// terminateProcess stops a process that need not be a child, and waits until it has exited.
func terminateProcess(pid int) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer func() { _ = process.Release() }()
	err = errors.Join(process.Signal(syscall.SIGTERM), process.Signal(syscall.SIGCONT))
	for deadline := time.Now().Add(3 * terminationTimeout); err == nil && usage.HasActiveThread(pid); time.Sleep(processInterval) {
		if time.Now().After(deadline) {
			err = process.Kill()
		}
	}
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}
