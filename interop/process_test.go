//go:build interop

package interop

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testTimeout   = 3 * time.Minute
	logTailLength = 3000
)

// Paths of the programs, relative to the directory that unpack-tools.sh fills.
const (
	programPathseal   = "../../bin/pathseal"
	programBIRD       = "usr/sbin/bird"
	programBIRDClient = "usr/sbin/birdcl"
	programFRR        = "usr/lib/frr/bgpd"
	programRPKIClient = "usr/sbin/rpki-client"
	programFORT       = "usr/bin/fort"
	programStayRTR    = "usr/bin/stayrtr"
	programRTRClient  = "usr/bin/rtrclient"
	programDumpcap    = "usr/bin/dumpcap"
	programTshark     = "usr/bin/tshark"
	programOpenSSL    = "usr/bin/openssl"
	programBMPStation = "usr/sbin/pmbmpd"
	programIP         = "bin/ip"
)

// workspace runs programs in one temporary directory, until the end of the test that created it.
type workspace struct {
	t                         testing.TB
	directory, toolsDirectory string
	// processes maps a daemon's name to its latest *os.Process.
	processes sync.Map
}

func newWorkspace(t testing.TB) *workspace {
	toolsDirectory, err := filepath.Abs("../.tools/interop")
	require.NoError(t, err)
	// The path of t.TempDir can be too long for a Unix socket, and is closed to other users.
	directory, err := os.MkdirTemp("", "interop")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs, configurations and the capture remain in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return &workspace{t: t, directory: directory, toolsDirectory: toolsDirectory}
}

func (w *workspace) resolvePath(name string) string { return filepath.Join(w.directory, name) }

// writeFile creates the file name with its directories and returns its absolute path.
func (w *workspace) writeFile(name, content string) string {
	path := w.resolvePath(name)
	require.NoError(w.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(w.t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func readFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// createCommand returns a command that inherits no environment variable, so no proxy setting either.
func (w *workspace) createCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	var libraryDirectories []string
	for _, pattern := range []string{"lib/*-linux-gnu", "usr/lib/*-linux-gnu", "usr/lib/*-linux-gnu/frr"} {
		matches, _ := filepath.Glob(filepath.Join(w.toolsDirectory, pattern))
		libraryDirectories = append(libraryDirectories, matches...)
	}
	if !filepath.IsAbs(program) {
		program = filepath.Join(w.toolsDirectory, program)
	}
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = w.directory
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = []string{"HOME=" + w.directory, "LD_LIBRARY_PATH=" + strings.Join(libraryDirectories, ":")}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 10 * time.Second
	return command
}

// tryProgram returns the standard output of a program that exits by itself.
func (w *workspace) tryProgram(program string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), testTimeout)
	defer cancel()
	var diagnostics bytes.Buffer
	command := w.createCommand(ctx, program, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", command, err, output, &diagnostics)
	}
	return string(output), nil
}

func (w *workspace) runProgram(t testing.TB, program string, arguments ...string) string {
	t.Helper()
	output, err := w.tryProgram(program, arguments...)
	require.NoError(t, err)
	return output
}

// startDaemon runs a program with its output in NAME.log and returns a function that stops it early.
// Any other exit before the end of the test is a failure.
func (w *workspace) startDaemon(name, program string, arguments ...string) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	return w.superviseCommand(ctx, cancel, name, w.createCommand(ctx, program, arguments...))
}

func (w *workspace) signalDaemons(signal os.Signal, names ...string) {
	for _, name := range names {
		process, isStarted := w.processes.Load(name)
		require.True(w.t, isStarted, name)
		require.NoError(w.t, process.(*os.Process).Signal(signal))
	}
}

func (w *workspace) superviseCommand(ctx context.Context, cancel func(), name string, command *exec.Cmd) (stop func()) {
	logFile, err := os.Create(w.resolvePath(name + ".log"))
	require.NoError(w.t, err)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(w.t, command.Start())
	w.processes.Store(name, command.Process)
	require.NoError(w.t, logFile.Close())
	var group sync.WaitGroup
	group.Go(func() {
		if err := command.Wait(); ctx.Err() == nil {
			output, _ := os.ReadFile(logFile.Name())
			w.t.Errorf("%s exited early: %v\n%s", name, err, output[max(len(output)-logTailLength, 0):])
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	w.t.Cleanup(stop)
	return stop
}
