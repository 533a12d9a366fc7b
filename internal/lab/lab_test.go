package lab_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

const exampleTopology = "../../examples/topology"

func TestMain(m *testing.M) { labtest.Main(m) }

func getStatus(t *testing.T, directory string) (status lab.Status) {
	t.Helper()
	labtest.RunJSON(t, &status, "lab", "status", directory, "--nodes")
	return status
}

func requireCleanAudit(t *testing.T, expectedRolloverCount int, arguments ...string) (report audit.Report) {
	t.Helper()
	labtest.RunJSON(t, &report, arguments...)
	return requireCleanReport(t, expectedRolloverCount, report)
}

// requireCleanAuditAfterRestart does not count the one replacement of its standby key that a router gets if it restarts with its CA.
func requireCleanAuditAfterRestart(t *testing.T, expectedCount int, m *inventory.Inventory, wasRestarted func(*inventory.Node) bool) {
	t.Helper()
	var report audit.Report
	labtest.RunJSON(t, &report, "lab", "audit", m.Directory)
	wasPairRestarted := func(name string) bool {
		router := m.FindNode("router:" + name)
		return wasRestarted(router) && wasRestarted(m.FindNode(fmt.Sprint("ca:", router.ASN)))
	}
	isReplaced := map[string]bool{}
	for _, rollover := range report.Rollovers {
		if rollover.Actor == "recovery" && !rollover.Emergency && rollover.NewSKI.IsZero() && wasPairRestarted(rollover.Router) {
			isReplaced[rollover.Router] = true
		}
	}
	requireCleanReport(t, expectedCount+len(isReplaced), report)
}

func requireCleanReport(t *testing.T, expectedRolloverCount int, report audit.Report) audit.Report {
	t.Helper()
	if !report.Passed || len(report.Rollovers) != expectedRolloverCount || len(report.Promises) != 5 {
		t.Fatalf("the audit is %+v, expected a clean one with %d rollovers", report, expectedRolloverCount)
	}
	for promise, counts := range report.Promises {
		if counts.Checked == 0 {
			t.Errorf("the audit checked nothing for %s", promise)
		}
	}
	return report
}

func TestConsecutiveRolloversChangeNoRoute(t *testing.T) {
	for _, pushFlag := range []string{"--push=true", "--push=false"} {
		t.Run(pushFlag, func(t *testing.T) {
			t.Parallel()
			directory := labtest.Start(t, "--topology", exampleTopology, "--cycle", "3s", pushFlag).Directory
			before := getStatus(t, directory)
			if before.FullTableRouterCount != 8 || before.Best.Valid == 0 || before.Best.Unsigned == 0 {
				t.Fatalf("the status after convergence is %+v", before)
			}
			var first, second api.Rollover
			labtest.RunJSON(t, &first, "rollover", "start", "umea-2", "--wait", "--lab", directory)
			labtest.RunJSON(t, &second, "rollover", "start", "umea-2", "--wait", "--lab", directory)
			if first.OldSKI == first.NewSKI || second.OldSKI != first.NewSKI || second.NewSKI == second.OldSKI {
				t.Errorf("the rollovers are %+v and %+v", first, second)
			}
			after := getStatus(t, directory)
			countersBefore := before.Nodes.SumCounters()
			countersAfter := after.Nodes.SumCounters()
			if after.Best != before.Best || countersAfter.BestChanges != countersBefore.BestChanges ||
				countersAfter.ResignsReceived == countersBefore.ResignsReceived {
				t.Errorf("best routes and counters went from %+v %+v to %+v %+v", before.Best, countersBefore, after.Best, countersAfter)
			}
			if report := requireCleanAudit(t, 2, "lab", "audit", directory); len(report.Exemptions) > 0 {
				t.Errorf("the audit exempted route changes: %+v", report.Exemptions)
			}
		})
	}
}

// The lab has ten-minute cycles and no push, so this also shows that its start waits for no cycle.
func TestTraceFollowsBestRoutes(t *testing.T) {
	directory := labtest.Start(t, "--topology", exampleTopology, "--push=false").Directory
	for _, test := range []struct {
		source, address string
		expectedHops    []string
	}{
		{"umea-1", "2001:db8:1::1", []string{"umea-1 valid", "umea-2 valid", "kiruna-1 valid", "abisko-1 local"}},
		{"umea-1", "198.51.100.200", []string{"umea-1 unsigned", "lulea-1 unsigned", "boden-1 local"}},
	} {
		var trace lab.Trace
		labtest.RunJSON(t, &trace, "lab", "trace", directory, "--from", test.source, test.address)
		var actualHops []string
		for _, hop := range trace.Hops {
			actualHops = append(actualHops, hop.Router+" "+hop.State)
		}
		if !trace.Reached || !slices.Equal(actualHops, test.expectedHops) {
			t.Errorf("the trace to %s is %q, expected %q", test.address, actualHops, test.expectedHops)
		}
	}
	expectFailure(t, 1, "has no usable route", "lab", "trace", directory, "--from", "umea-1", "2001:db8:ffff::1")
	expectFailure(t, 2, "other", "lab", "trace", directory, "--from", "other", "192.0.2.1")
	expectFailure(t, 2, "192.0.2", "lab", "trace", directory, "--from", "umea-1", "192.0.2")
}

func expectFailure(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) {
	t.Helper()
	if result := labtest.RunCommand(t, arguments...); result.ExitCode != expectedExitCode || !strings.Contains(result.Stderr, expectedText) {
		t.Errorf("pathseal %q gave %+v, expected exit code %d and %q", arguments, result, expectedExitCode, expectedText)
	}
}

func TestRouterNamesAreOnlyText(t *testing.T) {
	const name = "../Umeå <b>$(2)"
	input := t.TempDir()
	for _, file := range []string{"as-rel.txt", "pfx2as.txt", "routers.csv", "links.csv"} {
		text, err := os.ReadFile(filepath.Join(exampleTopology, file))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(input, file), []byte(strings.ReplaceAll(string(text), "umea-2", name)), 0o644))
	}
	directory := labtest.Start(t, "--topology", input).Directory
	labtest.RunJSON(t, nil, "rollover", "start", name, "--wait", "--lab", directory)
	requireCleanAudit(t, 1, "lab", "audit", directory)
}

func TestLabSpansHostsAndSurvivesTheLossOfOne(t *testing.T) {
	hosts := []string{lab.DrawLoopbackHost(), lab.DrawLoopbackHost(), lab.DrawLoopbackHost()}
	m := labtest.InitLab(t, "--topology", exampleTopology, "--hosts", strings.Join(hosts, ","))
	original := m.Directory
	parent := t.TempDir()
	var commands []*exec.Cmd
	for index, host := range hosts {
		directory := filepath.Join(parent, fmt.Sprint(index))
		require.NoError(t, exec.Command("cp", "-a", original, directory).Run())
		t.Cleanup(func() { labtest.RunJSON(t, nil, "lab", "down", directory, "--host", host) })
		commands = append(commands, startCommand(t, parent, "lab", "up", directory, "--host", host))
	}
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}
	if status := getStatus(t, original); status.FullTableRouterCount != 8 || status.ProcessCount != status.NodeCount {
		t.Fatalf("the status is %+v", status)
	}
	lostDirectory := filepath.Join(parent, "1")
	text, err := os.ReadFile(filepath.Join(lostDirectory, "supervisors/1/pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(string(text))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	testutil.WaitUntil(t, testTimeout, "the host's nodes have exited", func() bool { return countProcesses(lostDirectory) == 0 })
	time.Sleep(2 * time.Second) // The outage must exceed the audit's tolerance for clock skew.
	labtest.RunJSON(t, nil, "lab", "up", lostDirectory, "--host", hosts[1])
	labtest.RunJSON(t, nil, "rollover", "start", "kiruna-1", "--wait", "--lab", original)
	requireCleanAuditAfterRestart(t, 1, m, func(node *inventory.Node) bool { return node.Host == hosts[1] })
	labtest.RunJSON(t, nil, "lab", "down", original)
	testutil.WaitUntil(t, testTimeout, "every process has exited", func() bool { return countProcesses(parent) == 0 })
}

func TestDemoPasses(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	report := requireCleanAudit(t, 2, "demo")
	if report.Rollovers[0].Emergency == report.Rollovers[1].Emergency || len(report.Forgeries) != 1 ||
		report.Forgeries[0].Outcome != "rejected" {
		t.Errorf("the rollovers are %+v and the forgeries %+v", report.Rollovers, report.Forgeries)
	}
	expectEmptyDirectory(t, directory)
	expectNoProcess(t, directory)
}
