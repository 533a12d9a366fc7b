//go:build knownissues

// Package knownissues holds an expected-failure test for each known issue of its README.md, and regression tests for fixed ones.
package knownissues

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/testutil"
)

// The exit codes of a script. Any other one is a set-up error.
const (
	exitCodeCorrect = 0
	exitCodeBug     = 1
)

const (
	scriptDirectory = "scripts"
	scriptTimeout   = 10 * time.Minute
	// slowestScript starts first, because it takes six minutes.
	slowestScript = "stage-gate-overridden-without-reporting-peer"
	// maxTriggerCount is how often a script must show the correct behaviour before its bug counts as fixed.
	maxTriggerCount = 3
)

var scriptLink = regexp.MustCompile(`\]\(scripts/([a-z0-9-]+)\)`)

func listScripts() (names []string) {
	for _, file := range testutil.Must(os.ReadDir(scriptDirectory)) {
		if !file.IsDir() {
			names = append(names, file.Name())
		}
	}
	return names
}

// runScript runs a script in a PID namespace, which confines its signals and ends its processes, and without a network.
func runScript(t *testing.T, name string) (exitCode int, output []byte) {
	root := testutil.Must(filepath.Abs(".."))
	// The path of t.TempDir is too long for a lab's Unix socket.
	directory := testutil.Must(os.MkdirTemp("", "issue"))
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	require.NoError(t, os.Chmod(directory, 0o755)) // Third-party daemons drop their privileges.
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	// The shell is the namespace's init process, so that the script gets the default signal actions.
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child",
		"bash", "-c", `ip link set lo up || exit 2; echo started; "$0"; exit $?`, filepath.Join(root, "knownissues", scriptDirectory, name))
	command.Dir = directory
	command.Env = append(os.Environ(),
		"TMPDIR="+directory, "PYTHONDONTWRITEBYTECODE=1", "PATH="+root+"/bin:"+os.Getenv("PATH"),
		"PATHSEAL_INTEROP_ROOT="+root+"/.tools/interop", "PATHSEAL_ALERT_RULES="+root+"/docs/alerts.yml")
	output, err := command.CombinedOutput()
	require.True(t, bytes.HasPrefix(output, []byte("started\n")), "the script did not start: %v\n%s", err, output)
	return command.ProcessState.ExitCode(), output
}

// listOpenIssues returns the names of the scripts that README.md links to.
func listOpenIssues() (names []string) {
	for _, match := range scriptLink.FindAllSubmatch(testutil.Must(os.ReadFile("README.md")), -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func TestReadmeLinksExist(t *testing.T) {
	require.Subset(t, listScripts(), listOpenIssues())
}

// TestScript does not use t.Parallel, which starts tests in any order.
func TestScript(t *testing.T) {
	openIssues := listOpenIssues()
	var group errgroup.Group
	group.SetLimit(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
	names := listScripts()
	if index := slices.Index(names, slowestScript); index >= 0 {
		names[0], names[index] = names[index], names[0]
	}
	for _, name := range names {
		group.Go(func() error {
			t.Run(name, func(t *testing.T) {
				if slices.Contains(openIssues, name) {
					requireExpectedFailure(t, name)
					return
				}
				exitCode, output := runScript(t, name)
				require.Equal(t, exitCodeCorrect, exitCode, "%s", output)
			})
			return nil
		})
	}
	_ = group.Wait()
}

func requireExpectedFailure(t *testing.T, name string) {
	for range maxTriggerCount {
		exitCode, output := runScript(t, name)
		if exitCode == exitCodeCorrect {
			t.Logf("the bug did not show:\n%s", output)
			continue
		}
		require.Equal(t, exitCodeBug, exitCode, "set-up error:\n%s", output)
		// Python also exits with 1 after an uncaught exception.
		require.False(t, bytes.Contains(output, []byte("\nTraceback")), "set-up error:\n%s", output)
		return
	}
	t.Error("the bug no longer shows: delete its line in README.md, which makes the script a regression test")
}
