package member

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// watchdogName is os.Args[0] of the copy of this program that kills a command of a dead or paused CA.
const watchdogName = "pathseal-command-watchdog"

const heartbeatsPerTimeout = 4

func init() {
	if len(os.Args) > 0 && os.Args[0] == watchdogName {
		runWatchdog()
		os.Exit(0)
	}
}

// runWatchdog reads heartbeats, and kills the process group that they name once they end or time out.
func runWatchdog() {
	var groupID int
	var timeout time.Duration
	if _, err := fmt.Scanln(&groupID, &timeout); err != nil || groupID <= 1 {
		return
	}
	killGroup := sync.OnceFunc(func() { _ = syscall.Kill(-groupID, syscall.SIGKILL) })
	defer killGroup()
	for timer := time.AfterFunc(timeout, killGroup); ; timer.Reset(timeout) {
		if _, err := fmt.Scanln(new(int), &timeout); err != nil {
			return
		}
	}
}

// runWithWatchdog runs command in a process group of its own. The group is killed if command's context
// ends, if this process dies, or if this process does not run for timeout.
func runWithWatchdog(command *exec.Cmd, timeout time.Duration) error {
	watchdog := &exec.Cmd{Path: "/proc/self/exe", Args: []string{watchdogName}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	heartbeats, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return fmt.Errorf("start the command's watchdog: %w", err)
	}
	defer func() {
		// The watchdog never sees the end of its input, so the command's background processes continue.
		_ = watchdog.Process.Kill()
		_ = watchdog.Wait()
	}()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if err := command.Start(); err != nil {
		return err
	}
	heartbeat := fmt.Appendln(nil, command.Process.Pid, int64(timeout))
	_, _ = heartbeats.Write(heartbeat)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for clock.Sleep(ctx, timeout/heartbeatsPerTimeout) {
			_, _ = heartbeats.Write(heartbeat)
		}
	}()
	return command.Wait()
}
