package member

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestCommandSucceedsWhileItsBackgroundChildContinues(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c",
		`(timeout 60 sh -c 'until [ -e continue ]; do sleep 0.01; done'; echo late && echo late >&2 && touch finished) & echo started`)
	command.Dir = t.TempDir()
	stdout, _, err := collectCommandOutput(command)
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "continue"), nil, 0o600))
	require.NoError(t, err)
	require.Equal(t, "started\n", string(stdout))
	testutil.WaitForSuccess(t, time.Minute, func() error { _, err := os.Stat(filepath.Join(command.Dir, "finished")); return err })
}

func TestFailedCommandReturnsItsExitCodeAndStandardError(t *testing.T) {
	_, stderr, err := collectCommandOutput(exec.CommandContext(t.Context(), "sh", "-c", "echo refused >&2; exit 3"))
	require.EqualError(t, err, "exit status 3")
	require.Equal(t, "refused\n", string(stderr))
}
