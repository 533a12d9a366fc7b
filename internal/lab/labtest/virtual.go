package labtest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/simulation/simulator"
)

const (
	// realTimeVariable, unless it is empty, makes every test use real processes.
	realTimeVariable = "PATHSEAL_TEST_REAL_TIME"
	// seedVariable selects other keys and interleavings for the tests on virtual time.
	seedVariable = "PATHSEAL_TEST_SEED"
	// selectionVariable, unless it is empty, skips the lab tests outside one selection.
	selectionVariable = "PATHSEAL_TEST_SELECTION"
	// virtualTimeout is virtual time.
	virtualTimeout = "2h"
)

// The values of selectionVariable.
const (
	// selectionVirtual has the tests on virtual time.
	selectionVirtual = "virtual"
	// selectionReal has the tests that need real processes.
	selectionReal = "real"
	// selectionRepeated has the callers of RunOnBothClocks, on real processes.
	selectionRepeated = "repeated"
)

// repeatedTests is the set of the names of the tests for which RunOnBothClocks has chosen real processes.
var repeatedTests sync.Map

func skipUnlessSelected(t testing.TB, selection string) {
	if selected := os.Getenv(selectionVariable); selected != "" && selected != selection {
		t.Skipf("the test is in the selection %q, and %s is %q", selection, selectionVariable, selected)
	}
}

// IsOnVirtualTime reports whether this is the process that RunOnVirtualTime has started.
func IsOnVirtualTime() bool { return virtualHost != nil }

// VirtualHost is implemented by package virtuallab.
type VirtualHost interface {
	RunTests(m *testing.M, seed uint64)
	// StartCommand runs pathseal with arguments in a virtual process.
	StartCommand(arguments []string, stdout, stderr io.Writer, onExit func(syscall.WaitStatus)) supervisor.Child
	SetClockOffset(configPath string, offset time.Duration)
}

// virtualHost is nil in an ordinary test binary.
var virtualHost VirtualHost

// InstallVirtualHost must precede Main.
func InstallVirtualHost(host VirtualHost) { virtualHost = host }

// SetClockOffset adds offset to the wall clock of each daemon that later starts with the configuration at configPath.
func SetClockOffset(t testing.TB, configPath string, offset time.Duration) {
	if virtualHost == nil {
		t.Skip("Linux has no wall clock per process")
	}
	virtualHost.SetClockOffset(configPath, offset)
}

func getSeed() uint64 {
	return testutil.Must(strconv.ParseUint(cmp.Or(os.Getenv(seedVariable), "1"), 10, 64))
}

var buildVirtualTests = sync.OnceValues(func() (simulator.Executable, error) { return simulator.BuildTests(".", binaryDirectory, nil) })

// RunOnVirtualTime runs t, as a parallel test, in a second process on virtual time, and returns true. The caller must
// then return. The result is false in that process, and if an environment variable asks for real processes.
//
// Computation takes no virtual time. So a test must not call this if it needs work to be in progress, resource usage,
// the kernel or another program. See docs/simulation.md.
func RunOnVirtualTime(t *testing.T) bool {
	t.Helper()
	if virtualHost != nil || os.Getenv(realTimeVariable)+os.Getenv(binaryVariable)+os.Getenv(supervisor.NodeExecutableVariable) != "" {
		return false
	} else if testing.Short() {
		t.Skip("builds the simulator")
	}
	skipUnlessSelected(t, selectionVirtual)
	t.Parallel()
	executable, err := buildVirtualTests()
	require.NoError(t, err)
	acquireCores(t, 1)
	directory, err := simulator.CreateDirectory()
	require.NoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := executable.NewCommand(t.Context(), "-test.run="+pattern, "-test.v", "-test.parallel=1", "-test.timeout="+virtualTimeout)
	command.Env = append(command.Env, "TMPDIR="+directory, "PATH="+os.Getenv("PATH"), fmt.Sprint(seedVariable, "=", getSeed()))
	// A supervisor that reads a byte outlives its owner.
	command.Stdin = strings.NewReader(strings.Repeat("\n", 1024))
	output, err := command.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")) || bytes.Contains(output, []byte("--- SKIP")) {
		t.Fatalf("on virtual time with %s=%d: %v\n%s", seedVariable, getSeed(), err, output)
	}
	t.Logf("%v of CPU time", (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Round(100*time.Millisecond))
	require.NoError(t, os.RemoveAll(directory))
	return true
}

// RunOnBothClocks is RunOnVirtualTime for a test that 'make real-time' repeats on real processes, which race and can be late.
func RunOnBothClocks(t *testing.T) bool {
	t.Helper()
	if os.Getenv(selectionVariable) == selectionRepeated {
		repeatedTests.Store(t.Name(), true)
		return false
	}
	return RunOnVirtualTime(t)
}
