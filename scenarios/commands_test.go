package scenarios

import (
	"encoding/json"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

const testTimeout = 2 * time.Minute

func getRouteSummary(t testing.TB, lab *inventory.Inventory, router string) (summary api.RouteSummary) {
	t.Helper()
	labtest.RunJSON(t, &summary, "route", "summary", router, "--lab", lab.Directory)
	return summary
}

// pauseNode pauses a node through "lab fault" until resume sends interrupt to that command.
func pauseNode(t *testing.T, lab *inventory.Inventory, id string, interrupt syscall.Signal) (resume func()) {
	t.Helper()
	command := labtest.StartCommand(t, "lab", "fault", lab.Directory, "pause", "--node", id, "--duration", "100")
	testutil.WaitUntil(t, testTimeout, id+" is paused", func() bool {
		for _, node := range supervisor.NewClient(lab).GetStatus(t.Context()) {
			if node.ID == id {
				return node.State == supervisor.StatePaused
			}
		}
		return false
	})
	return func() {
		require.False(t, command.HasExited())
		command.Stop(interrupt)
	}
}

// r5 and the legacy r6 reach AS64500 only through r4 and the key of r2.
func TestRevocationDuringResignRemovesExactlyTheDependentRoutes(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for push, interrupt := range map[bool]syscall.Signal{true: syscall.SIGINT, false: syscall.SIGTERM} {
		lab := startLab(t, push, "--hold-time", "90s")
		dependentCount := lab.FindNetwork(64500).PrefixCount
		expected := getRouteSummary(t, lab, "r5")
		resume := pauseNode(t, lab, "router:r4", interrupt)
		labtest.RunJSON(t, nil, "rollover", "start", "r2", "--emergency", "--lab", lab.Directory)
		testutil.WaitUntil(t, testTimeout, "exactly the routes on the old key are gone", func() bool {
			actual := getRouteSummary(t, lab, "r5")
			return actual.Received.Invalid == dependentCount && actual.Best.Valid == expected.Best.Valid-dependentCount &&
				getRouteSummary(t, lab, "r6").Best.Sum() == lab.PrefixCount-dependentCount
		})
		resume()
		testutil.WaitUntil(t, testTimeout, "the routes have returned", func() bool {
			return getRouteSummary(t, lab, "r5") == expected && getRouteSummary(t, lab, "r6").Best.Sum() == lab.PrefixCount
		})
		labtest.RunJSON(t, nil, "lab", "audit", lab.Directory)
	}
}

func TestRunReportsUnusableEventsAndLeavesNoFault(t *testing.T) {
	t.Parallel()
	lab := startLab(t, true)
	runEvents := func(events string, expectedCode int, expectedText string) labtest.Result {
		path := filepath.Join(t.TempDir(), "events.json")
		if err := os.WriteFile(path, []byte(`{"cycle_count": 1, "events": [`+events+`]}`), 0o600); err != nil {
			t.Fatal(err)
		}
		result := labtest.RunCommand(t, "lab", "run", lab.Directory, "--events", path, "--json")
		if result.ExitCode != expectedCode || !strings.Contains(result.Stderr, expectedText) {
			t.Errorf("%s: exit code %d, expected %d and %q in:\n%s", events, result.ExitCode, expectedCode, expectedText, result.Stderr)
		}
		return result
	}
	runEvents(`{"type": "pause", "node": "replica:9"}`, 2, `no node "replica:9"`)
	runEvents(`{"type": "scheduled_rollover", "router": "r6"}`, 2, "does not sign")
	runEvents(`{"type": "replayed_update", "sender": "r1", "receiver": "r7", "prefix": "10.0.0.0/24"}`, 2, "no BGP session")

	result := runEvents(`{"id": "crash", "type": "crash", "node": "ca:64501"},
		{"type": "scheduled_rollover", "router": "r3", "after": {"event": "crash", "phase": "started"}}`, 1, "never started")
	var report audit.Report
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || report.Passed || len(report.Promises) == 0 {
		t.Errorf("the report of a failed run is %s (%v)", result.Stdout, err)
	}
	// The end of the run has restarted the CA.
	labtest.RunJSON(t, nil, "lab", "fault", lab.Directory, "scheduled_rollover", "--router", "r3")

	// A handler keeps the command from inheriting an ignored SIGHUP.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	pauseNode(t, lab, "replica:0", syscall.SIGHUP)()
	if _, err := supervisor.NewClient(lab).WaitForConvergence(t.Context()); err != nil {
		t.Errorf("SIGHUP left a fault in effect: %v", err)
	}
}
