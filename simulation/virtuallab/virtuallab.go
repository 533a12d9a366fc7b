//go:build simulator

// Package virtuallab runs the tests of a package, with their labs and commands, on virtual time. A package that calls
// labtest.RunOnVirtualTime imports it in an external test file with the build tag "simulator".
package virtuallab

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/operator/cli"
	"pathseal.example/pathseal/simulation/virtual"
)

const (
	// firstPID is above the kernel's PID_MAX_LIMIT, so that no real process has the ID of a virtual one.
	firstPID = 1 << 23
	// The latencies are those of loopback connections on a busy machine.
	minLatency = 20 * time.Microsecond
	maxLatency = 500 * time.Microsecond
)

func init() {
	h := &virtualHost{lastPID: firstPID, clockOffsets: map[string]time.Duration{}}
	labtest.InstallVirtualHost(h)
	supervisor.InstallLauncher(h)
}

// virtualHost gives each process a machine of its own.
type virtualHost struct {
	world   *virtual.World
	lastPID int
	// clockOffsets is keyed by the path of a configuration, which is a daemon's last argument.
	clockOffsets map[string]time.Duration
}

func (h *virtualHost) SetClockOffset(configPath string, offset time.Duration) {
	h.clockOffsets[configPath] = offset
}

func (h *virtualHost) RunTests(m *testing.M, seed uint64) {
	virtual.RunTests(m, seed, func(world *virtual.World) *virtual.Machine {
		h.world, world.MinLatency, world.MaxLatency = world, minLatency, maxLatency
		return world.NewMachine("test", "", "")
	})
}

func (h *virtualHost) StartProcess(c supervisor.Command, onExit func(syscall.WaitStatus)) (supervisor.Child, error) {
	log, err := os.OpenFile(c.LogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return supervisor.Child{}, err
	}
	return h.StartCommand(c.Arguments[1:], log, log, onExit), nil
}

func (h *virtualHost) StartCommand(arguments []string, stdout, stderr io.Writer, onExit func(syscall.WaitStatus)) supervisor.Child {
	h.lastPID++
	machine := h.world.NewMachine(fmt.Sprint(h.lastPID), "", findDataDirectory(arguments)) // No test cuts its power.
	// The processes share one boot, so a restart is no reboot.
	machine.Log, machine.BootName = stderr, "lab"
	machine.WallClockOffset = h.clockOffsets[arguments[len(arguments)-1]]
	status := syscall.WaitStatus(syscall.SIGKILL)
	process := machine.Start(func(ctx context.Context) {
		status = syscall.WaitStatus(cli.Execute(ctx, arguments, stdout, stderr) << 8)
	})
	go func() {
		<-process.Exited
		onExit(status)
	}()
	return supervisor.Child{PID: h.lastPID, SendSignal: func(number syscall.Signal) {
		map[syscall.Signal]func(){
			syscall.SIGSTOP: process.Pause, syscall.SIGCONT: process.Resume, syscall.SIGKILL: process.Kill,
			syscall.SIGTERM: process.Terminate, syscall.SIGINT: process.Terminate,
		}[number]()
	}}
}

// findDataDirectory returns the directory that the daemon with arguments locks, or "" for any other command.
func findDataDirectory(arguments []string) string {
	var settings struct {
		DataDirectory config.Path `toml:"data_directory"`
	}
	if index := slices.Index(arguments, "--config"); index == 2 && arguments[1] == "run" {
		_ = config.LoadSubset(arguments[index+1], &settings) // The daemon reports the error.
	}
	return settings.DataDirectory.String()
}
