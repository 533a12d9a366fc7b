package member

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestCommandSucceedsWhileItsBackgroundChildContinues(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c",
		`(timeout 60 sh -c 'until [ -e continue ]; do sleep 0.01; done'; echo late && echo late >&2 && touch finished) & echo started`)
	command.Dir = t.TempDir()
	stdout, _, err := collectCommandOutput(command, time.Minute)
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "continue"), nil, 0o600))
	require.NoError(t, err)
	require.Equal(t, "started\n", string(stdout))
	testutil.WaitForSuccess(t, time.Minute, func() error { _, err := os.Stat(filepath.Join(command.Dir, "finished")); return err })
}

func TestFailedCommandReturnsItsExitCodeAndStandardError(t *testing.T) {
	_, stderr, err := collectCommandOutput(exec.CommandContext(t.Context(), "sh", "-c", "echo refused >&2; exit 3"), time.Minute)
	require.EqualError(t, err, "exit status 3")
	require.Equal(t, "refused\n", string(stderr))
}

func TestCommandOutlastsTheWatchdogTimeoutOfARunningCA(t *testing.T) {
	t.Parallel()
	_, _, err := collectCommandOutput(exec.CommandContext(t.Context(), "sleep", "3"), 2*time.Second)
	require.NoError(t, err)
}

func TestCommandAndItsChildrenEndWithADeadOrPausedCA(t *testing.T) {
	const variable = "PATHSEAL_TEST_FIFO"
	if path := os.Getenv(variable); path != "" {
		_, _, _ = collectCommandOutput(exec.CommandContext(t.Context(), "sh", "-c", `sleep 0.5; sleep 60 >"$0" & wait`, path), 2*time.Second)
		return
	}
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		path := filepath.Join(t.TempDir(), "fifo")
		require.NoError(t, syscall.Mkfifo(path, 0o600))
		parent := exec.CommandContext(t.Context(), os.Args[0], fmt.Sprintf("-test.run=^%s$", t.Name()))
		parent.Env = append(os.Environ(), variable+"="+path)
		require.NoError(t, parent.Start())
		t.Cleanup(func() { _ = parent.Wait() })
		fifo := testutil.Must(os.Open(path)) // It blocks until the command's child runs.
		require.NoError(t, parent.Process.Signal(signal))
		require.NoError(t, fifo.SetReadDeadline(time.Now().Add(20*time.Second)))
		_, err := io.ReadAll(fifo)
		require.NoError(t, err, "the child has not ended after signal %d", signal)
		require.NoError(t, fifo.Close())
	}
}
