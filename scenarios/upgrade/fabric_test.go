package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// cycle keeps a restart and a leader election short beside an emergency's deadlines, as in production.
const cycle, downtime = 30 * time.Second, 500 * time.Millisecond

const executableLink = "./pathseal"

// expectedConditions matches what the quarantine and the churn keep from converging.
var expectedConditions = regexp.MustCompile(quarantinedRouter + "(: no signing key| has no staged standby key)|routes are changing")

// fabric is a lab whose nodes run the previous release until they are restarted.
type fabric struct {
	*inventory.Inventory
	t                                *testing.T
	supervisor                       *supervisor.Client
	previousBinary, workingDirectory string
	// rollovers holds those of the current step, by router.
	rollovers map[string]api.Rollover
	// replacedKeys holds a router's status from before each rollover of runStep.
	replacedKeys []api.RolloverStatus
	// stoppedAt and stoppedRole describe the latest stop of a node.
	stoppedAt         time.Time
	stoppedRole       identity.Role
	interruptedCounts map[interruption]int
}

// interruption is the stop of a node between the start of a rollover and its revocation.
type interruption struct {
	role        identity.Role
	isEmergency bool
}

func startPreviousRelease(t *testing.T, initFlags ...string) *fabric {
	return startRelease(t, testutil.GetPreviousBinary(t), initFlags...)
}

func startRelease(t *testing.T, binary string, initFlags ...string) *fabric {
	f := &fabric{t: t, previousBinary: binary, workingDirectory: t.TempDir(), interruptedCounts: map[interruption]int{}}
	f.Inventory = labtest.InitLabWithBinary(t, f.previousBinary,
		append([]string{"--topology", "../topology", "--cycle", cycle.String(), "--hold-time", "30s"}, initFlags...)...)
	f.supervisor = supervisor.NewClient(f.Inventory)
	f.selectExecutable(f.previousBinary)
	labtest.UpLab(t, f.Inventory)
	for _, node := range f.Nodes {
		f.requireExecutable(node, f.previousBinary)
	}
	f.selectExecutable(labtest.GetBinary(t))
	return f
}

// selectExecutable sets the release with which nodes start from now on.
func (f *fabric) selectExecutable(path string) {
	link := f.ResolvePath(executableLink)
	require.NoError(f.t, os.RemoveAll(link))
	require.NoError(f.t, os.Symlink(path, link))
}

func (f *fabric) runPrevious(arguments ...string) {
	f.t.Helper()
	command := exec.Command(f.previousBinary, arguments...)
	command.Dir = f.workingDirectory
	command.Env = []string{"PATHSEAL_LAB=" + f.Directory}
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

func (f *fabric) getCA(router string) *inventory.Node {
	return testutil.Must(f.GetCA(f.FindNode("router:" + router).ASN))
}

func (f *fabric) getPID(node *inventory.Node) int {
	return f.supervisor.GetStatus(f.t.Context())[slices.Index(f.Nodes, node)].PID
}

func (f *fabric) requireExecutable(node *inventory.Node, expected string) {
	running, err := os.Stat(fmt.Sprintf("/proc/%d/exe", f.getPID(node)))
	require.NoError(f.t, err, node.ID)
	require.True(f.t, os.SameFile(running, testutil.Must(os.Stat(expected))), "%s does not run %s", node.ID, expected)
}

// stopNode sends SIGTERM, as systemd does, and returns the function that starts the selected release.
func (f *fabric) stopNode(node *inventory.Node) (start func()) {
	pid := f.getPID(node)
	require.Positive(f.t, pid, node.ID)
	record := inventory.FaultRecord{ID: fmt.Sprint("restart-", pid), Phase: inventory.FaultStart, Type: scenario.TypeCrash,
		Nodes: []string{node.ID}}
	require.NoError(f.t, f.AppendFault(record))
	require.NoError(f.t, syscall.Kill(pid, syscall.SIGTERM))
	f.stoppedAt = time.Now()
	f.stoppedRole = node.Role
	f.t.Logf("%s: stopped %s", f.stoppedAt.Format(time.StampMilli), node.ID)
	testutil.WaitUntil(f.t, cycle, node.ID+" has exited", func() bool { return f.getPID(node) == 0 })
	return func() {
		f.adaptConfig(node)
		require.NoError(f.t, f.supervisor.StartNodes(f.t.Context(), node))
		record.Phase = inventory.FaultEnd
		require.NoError(f.t, f.AppendFault(record))
		f.requireExecutable(node, f.ResolvePath(executableLink))
	}
}

func (f *fabric) startsFromV040() bool {
	return f.previousBinary == os.Getenv(testutil.V040BinaryVariable)
}

// adaptConfig is the upgrade step for a lab's timers, or its reverse if the previous release is selected.
func (f *fabric) adaptConfig(node *inventory.Node) {
	if node.Role != identity.RoleRouter || f.startsFromV040() {
		return
	}
	const setting = "allow_long_timers = true\n"
	path := f.ResolvePath(node.ConfigFile)
	text := strings.Replace(string(testutil.Must(os.ReadFile(path))), setting, "", 1)
	if testutil.Must(os.Readlink(f.ResolvePath(executableLink))) != f.previousBinary {
		text = setting + text
	}
	require.NoError(f.t, os.WriteFile(path, []byte(text), 0o640))
}

// waitUntilIdle waits for convergence, apart from expectedConditions, and returns the key state by router.
func (f *fabric) waitUntilIdle() map[string]api.RolloverStatus {
	f.t.Helper()
	nodes, err := f.supervisor.WaitUntil(f.t.Context(),
		supervisor.WaitOptions{StallTimeout: 2 * cycle, ListUnmetConditions: func(status supervisor.Status) []string {
			return slices.DeleteFunc(status.ListUnmetConditions(), expectedConditions.MatchString)
		}})
	require.NoError(f.t, err)
	statuses := map[string]api.RolloverStatus{}
	for _, node := range nodes {
		for _, status := range node.Rollovers {
			statuses[status.Router] = status
		}
	}
	return statuses
}

func (f *fabric) startRollover(request api.RolloverRequest) {
	var rollover api.Rollover
	require.NoError(f.t, f.Post(f.t.Context(), f.getCA(request.Router), api.PathRollovers, request, &rollover))
	rollover.AllKeys = request.AllKeys
	f.rollovers[request.Router] = rollover
}

// runStep requires the rollovers that step starts to finish, and every other key to stay as it is.
func (f *fabric) runStep(step func()) {
	f.t.Helper()
	f.rollovers = map[string]api.Rollover{}
	statuses := f.waitUntilIdle()
	step()
	for name, after := range f.waitUntilIdle() {
		before := statuses[name]
		rollover, isRolled := f.rollovers[name]
		if !isRolled {
			f.requireSameActiveKey(before, after)
			require.Equal(f.t, before.StandbySKI, after.StandbySKI, "standby key of %s", name)
			continue
		}
		if f.stoppedAt.After(rollover.StartedAt) && f.stoppedAt.Before(after.Last.RevocationAcknowledgedAt) {
			f.interruptedCounts[interruption{f.stoppedRole, rollover.Emergency}]++
		}
		require.Equal(f.t, []any{rollover.ID, api.PhaseDone, before.ActiveSKI, after.ActiveSKI},
			[]any{after.Last.ID, after.Last.Phase, after.Last.OldSKI, after.Last.NewSKI})
		require.Equal(f.t, !rollover.AllKeys, before.StandbySKI == after.ActiveSKI, "%s switched to its standby key", name)
		require.True(f.t, rollover.Emergency || !after.Last.Overridden, "a gate of %s was overridden", name)
		f.replacedKeys = append(f.replacedKeys, before)
	}
}

func (f *fabric) requireSameActiveKey(before, after api.RolloverStatus) {
	f.t.Helper()
	require.Equal(f.t, []any{before.ActiveSKI, before.ActivatedAt, before.DueAt, before.Quarantined},
		[]any{after.ActiveSKI, after.ActivatedAt, after.DueAt, after.Quarantined}, after.Router)
}
