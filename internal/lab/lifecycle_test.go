package lab_test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
)

const testTimeout = 2 * time.Minute

// countProcesses counts the processes that have directory in their command line.
func countProcesses(directory string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); bytes.Contains(commandLine, []byte(directory)) {
			count++
		}
	}
	return count
}

func expectNoProcess(t *testing.T, directory string) {
	t.Helper()
	if count := countProcesses(directory); count > 0 {
		t.Errorf("%d processes of %s are still running", count, directory)
	}
}

func expectEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("%s holds %v, %v; expected nothing", directory, entries, err)
	}
}

func startCommand(t *testing.T, temporaryDirectory string, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), labtest.GetBinary(t), arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func TestDownLeavesNoProcessAndTheLabStartsAgain(t *testing.T) {
	m := labtest.InitLab(t, "--topology", exampleTopology)
	directory := m.Directory
	for round := range 2 {
		for range 2 {
			var status lab.Status
			// Routers that took this for a restart would make no progress for at least 60 s.
			labtest.RunJSON(t, &status, "lab", "up", directory, "--timeout", "55s")
			if count := countProcesses(directory); !status.Converged || status.ProcessCount != 26 || count != 27 {
				t.Fatalf("the status is %+v with %d processes, expected 26 nodes and one supervisor", status, count)
			}
		}
		labtest.RunJSON(t, nil, "rollover", "start", "umea-1", "--wait", "--lab", directory)
		if round == 0 {
			requireCleanAudit(t, 1, "lab", "audit", directory)
		} else {
			requireCleanAuditAfterRestart(t, 2, m, func(*inventory.Node) bool { return true })
		}
		for range 2 {
			labtest.RunJSON(t, nil, "lab", "down", directory)
			expectNoProcess(t, directory)
		}
		if status := getStatus(t, directory); status.Converged || status.ProcessCount != 0 {
			t.Errorf("the status after down is %+v", status)
		}
	}
}

func TestUpRestartsKilledNodes(t *testing.T) {
	m := labtest.Start(t, "--topology", exampleTopology, "--cycle", "10s")
	for _, node := range supervisor.NewClient(m).GetStatus(t.Context()) {
		if node.ID == "router:umea-1" || node.ID == "cache:backup-0" {
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	testutil.WaitUntil(t, testTimeout, "two nodes have exited", func() bool {
		return getStatus(t, m.Directory).ProcessCount == len(m.Nodes)-2
	})
	var status lab.Status
	labtest.RunJSON(t, &status, "lab", "up", m.Directory)
	require.Equal(t, len(m.Nodes), status.ProcessCount)
	require.Equal(t, status.RouterCount, status.FullTableRouterCount)
}

func TestFailedUpNamesTheCauseAndLeavesNoProcess(t *testing.T) {
	m := labtest.InitLab(t, "--topology", exampleTopology)
	for _, address := range []string{m.Connections[0].Listen, m.FindNode("router:boden-1").ProtocolAddress} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		expectFailure(t, 1, address+": bind: address already in use", "lab", "up", m.Directory)
		expectNoProcess(t, m.Directory)
		require.NoError(t, listener.Close())
	}
	m.PrefixCount = 1 << 40
	require.NoError(t, m.Save())
	expectFailure(t, 1, "need an estimated", "lab", "up", m.Directory)
}

func TestUnfinishedUpLeavesNoProcess(t *testing.T) {
	// The second host never starts, so the first cannot converge.
	host := lab.DrawLoopbackHost()
	directory := labtest.InitLab(t, "--topology", exampleTopology, "--hosts", host+","+lab.DrawLoopbackHost()).Directory
	expectFailure(t, 1, "replica:1: lab supervisor on", "lab", "up", directory, "--host", host, "--timeout", "500ms")
	expectNoProcess(t, directory)
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		interruptCommand(t, startCommand(t, directory, "lab", "up", directory, "--host", host), number, directory, 5)
	}
}

func TestInterruptedDemoLeavesNoProcess(t *testing.T) {
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		directory := t.TempDir()
		interruptCommand(t, startCommand(t, directory, "demo"), number, directory, 40)
		if number != syscall.SIGKILL {
			expectEmptyDirectory(t, directory)
		}
	}
}

// interruptCommand signals command once processCount processes run in directory, and expects them to end.
func interruptCommand(t *testing.T, command *exec.Cmd, number syscall.Signal, directory string, processCount int) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, "the nodes are running", func() bool { return countProcesses(directory) >= processCount })
	require.NoError(t, command.Process.Signal(number))
	if command.Wait() == nil {
		t.Errorf("the command succeeded despite signal %d", number)
	}
	if number == syscall.SIGKILL {
		testutil.WaitUntil(t, testTimeout, "every process has exited", func() bool { return countProcesses(directory) == 0 })
	}
	expectNoProcess(t, directory)
}

func TestInitRefusesBadArgumentsAndWritesNothing(t *testing.T) {
	parent := t.TempDir()
	for expectedText, arguments := range map[string][]string{
		"exactly one of":      {},
		"is unknown":          {"--preset", "large"},
		"routers.csv":         {"--topology", parent},
		"--prefixes 0":        {"--preset", "small", "--prefixes", "0"},
		"--cycle 0s":          {"--preset", "small", "--cycle", "0s"},
		"--prefer-signed":     {"--preset", "small", "--prefer-signed", "never"},
		"without a port":      {"--preset", "small", "--hosts", "localhost:80"},
		"free ports":          {"--preset", "small", "--ports", "3000-3010"},
		"key_lifetime 1ms is": {"--preset", "small", "--key-lifetime", "1ms"},
	} {
		expectFailure(t, 2, expectedText, append([]string{"lab", "init", filepath.Join(parent, "lab")}, arguments...)...)
		expectEmptyDirectory(t, parent)
	}
	require.NoError(t, os.WriteFile(filepath.Join(parent, "notes"), nil, 0o644))
	expectFailure(t, 2, "is not empty", "lab", "init", parent, "--preset", "small")
	expectFailure(t, 2, "is not a lab directory", "lab", "up", parent)
}
