// Package labtest runs the pathseal binary, and labs of real processes, for tests.
package labtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
)

// binaryVariable names an executable to test in place of this source tree, such as an earlier release.
const binaryVariable = "PATHSEAL_TEST_BINARY"

var binaryDirectory string

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	if virtualHost != nil {
		return "", errors.New("a test on virtual time cannot run the real binary")
	}
	if binaryDirectory == "" {
		return "", errors.New("TestMain must call labtest.Main")
	}
	path := filepath.Join(binaryDirectory, "pathseal")
	return path, BuildBinary(path)
})

// BuildBinary builds pathseal at path, with further flags for "go build".
func BuildBinary(path string, flags ...string) error {
	arguments := append([]string{"build", "-buildvcs=false", "-o", path}, flags...)
	if output, err := exec.Command("go", append(arguments, "pathseal.example/pathseal/cmd/pathseal")...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

// Main runs a package's tests and removes the binary that they built. Call it from TestMain.
func Main(m *testing.M) {
	if virtualHost != nil {
		virtualHost.RunTests(m, getSeed())
	}
	var err error
	binaryDirectory, err = os.MkdirTemp("", "pathseal-test-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(binaryDirectory) }()
	m.Run()
}

// GetBinary returns the path of the pathseal binary, which it builds on first use.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs pathseal with arguments.
func RunCommand(t testing.TB, arguments ...string) Result {
	t.Helper()
	return startBinary(t, "", arguments...).Wait()
}

// RunJSON runs pathseal with arguments and --json, requires exit code 0,
// and decodes the result into output unless that is nil.
func RunJSON(t testing.TB, output any, arguments ...string) {
	t.Helper()
	result := RunCommand(t, append([]string{"--json"}, arguments...)...)
	if result.ExitCode != 0 {
		t.Fatalf("pathseal %q: exit code %d\n%s%s", arguments, result.ExitCode, result.Stderr, result.Stdout)
	}
	if output != nil {
		if err := json.Unmarshal([]byte(result.Stdout), output); err != nil {
			t.Fatalf("pathseal %q: %v\n%s", arguments, err, result.Stdout)
		}
	}
}

// InitLab runs "lab init" with initArguments in a new directory, which is kept if the test fails.
func InitLab(t testing.TB, initArguments ...string) *inventory.Inventory {
	t.Helper()
	return InitLabWithBinary(t, "", initArguments...)
}

// InitLabWithBinary is InitLab with another executable for "lab init".
func InitLabWithBinary(t testing.TB, binary string, initArguments ...string) *inventory.Inventory {
	t.Helper()
	acquireLabSlot(t)
	directory, err := os.MkdirTemp("", "pathseal-lab-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		RunCommand(t, "lab", "down", directory)
		if t.Failed() {
			t.Logf("the lab's logs are in %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	if result := startBinary(t, binary, append([]string{"lab", "init", directory}, initArguments...)...).Wait(); result.ExitCode != 0 {
		t.Fatalf("lab init %q: exit code %d\n%s", initArguments, result.ExitCode, result.Stderr)
	}
	m, err := inventory.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.CloseClients)
	return m
}

// UpLab starts a lab and waits for convergence. The test process owns the supervisors,
// so they also end if it times out or is killed.
func UpLab(t testing.TB, m *inventory.Inventory) {
	t.Helper()
	if virtualHost == nil {
		UpLabWithBinary(t, m, GetBinary(t))
		return
	}
	for index := range m.Supervisors {
		process := StartCommand(t, "lab", "supervise", m.Directory, "--index", strconv.Itoa(index))
		t.Cleanup(func() { process.Stop(syscall.SIGTERM) })
	}
	testutil.WaitForSuccess(t, time.Minute, func() error { return supervisor.NewClient(m).CheckRunning(t.Context()) })
	RunJSON(t, nil, "lab", "up", m.Directory)
}

// UpLabWithBinary is UpLab with another executable for the supervisors and nodes.
func UpLabWithBinary(t testing.TB, m *inventory.Inventory, binary string) {
	t.Helper()
	for index := range m.Supervisors {
		handle, err := supervisor.Launch(context.Background(), binary, m, index)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(handle.Stop)
	}
	RunJSON(t, nil, "lab", "up", m.Directory)
}

// Start is InitLab followed by UpLab.
func Start(t testing.TB, initArguments ...string) *inventory.Inventory {
	t.Helper()
	m := InitLab(t, initArguments...)
	UpLab(t, m)
	return m
}
