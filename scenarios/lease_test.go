package scenarios

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// startReplacement runs a second CA of the member, with an empty data directory, outside the supervisor.
func (m publishingMember) startReplacement() publishingMember {
	node := *m.node
	configPath := m.ResolvePath(m.node.ConfigFile)
	node.APIAddress = m.allocateAddress()
	settings := strings.NewReplacer(m.node.APIAddress, node.APIAddress, "'data'", "'replacement'", "events.jsonl", "replacement.jsonl").
		Replace(string(testutil.Must(os.ReadFile(configPath))))
	require.NoError(m.t, os.WriteFile(configPath+".replacement", []byte(settings), 0o600))
	labtest.StartCommand(m.t, "ca", "run", "--config", configPath+".replacement")
	replacement := publishingMember{m.testLab, &node}
	testutil.WaitForSuccess(m.t, labTimeout, replacement.checkActive)
	return replacement
}

func TestRepositoryRefusesASupersededCA(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	first := startPublishingMember(t)
	client := first.supervisor
	require.NoError(t, client.PauseNodes(t.Context(), first.node))
	replacement := first.startReplacement()
	replacement.revokeRouterKey(api.RolloverRequest{Quarantine: true})

	// These are the writes of the first process if it wakes between checking its lease and sending.
	delayed := first.newPublicationClient()
	for _, lease := range []api.LeaseID{{}, {Epoch: 1, Counter: 1}} {
		delayed.SetLease(lease)
		_, publicationErr := delayed.Publish(t.Context(), nil)
		for _, err := range []error{publicationErr, delayed.PutRouterList(t.Context(), nil), delayed.WriteRecord(t.Context(), nil)} {
			require.ErrorContains(t, err, replacement.node.APIAddress)
		}
	}

	require.NoError(t, client.ResumeNodes(t.Context(), first.node))
	require.Contains(t, first.waitForAlarm(first.node, "ca_superseded").Text, replacement.node.APIAddress)
	result := labtest.RunCommand(t, "rollover", "start", "r4", "--lab", first.Directory)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, replacement.node.APIAddress)
}

func TestEmergencyFinishesOnTheStandbyWhileTheFirstCAIsDead(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t, "--standby-cas")
	standby := m.FindNode("ca:64502-standby")
	leakedSKI := getRolloverStatus(t, m.Inventory, "r4").ActiveSKI
	runAsOperator := func(output any, arguments ...string) {
		labtest.RunJSON(t, output, append(arguments,
			"--server", m.node.APIAddress+","+standby.APIAddress, "--credentials", m.GetOperatorDirectory(64502))...)
	}
	// A paused process, like a dead host, refuses no connection.
	client := m.supervisor
	require.NoError(t, client.PauseNodes(t.Context(), m.node))
	var rollover api.Rollover
	runAsOperator(&rollover, "rollover", "start", "r4", "--emergency", "--wait")
	require.Equal(t, api.PhaseDone, rollover.Phase)
	var keys []api.Key
	runAsOperator(&keys, "key", "list")
	requireKeyIsRevoked(t, keys, leakedSKI)

	require.NoError(t, client.ResumeNodes(t.Context(), m.node))
	m.waitForAlarm(m.node, "ca_superseded")
	runAsOperator(nil, "ca", "takeover")
	runAsOperator(&rollover, "rollover", "start", "r4", "--wait")
	m.waitForAlarm(standby, "ca_superseded")
	var leases []api.LeaseStatus
	runAsOperator(&leases, "ca", "status")
	require.Equal(t, []string{api.LeaseActive, api.LeaseStandby}, []string{leases[0].State, leases[1].State})
}

func TestTakeoverAtEachMilestoneOfARolloverKeepsThePromises(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runWithAndWithoutPush(t, func(t *testing.T, push bool) {
		lab := startLab(t, push, "--standby-cas")
		labtest.RunJSON(t, nil, "lab", "run", lab.Directory, "--events", "standby/takeovers.json")
		for _, node := range lab.FilterNodes(func(node *inventory.Node) bool { return node.Standby && node.ASN != 0 }) {
			var status api.LeaseStatus
			require.NoError(t, lab.Get(t.Context(), node, api.PathLease, &status))
			require.Greater(t, status.Counter, uint64(2), "the lease of AS%d did not move back and forth", node.ASN)
		}
	})
}

// holdNodeFault pauses or crashes nodes through "lab fault", so that the audit knows, until undo is called.
func holdNodeFault(t *testing.T, lab *inventory.Inventory, faultType string, nodes ...*inventory.Node) (undo func()) {
	var commands []*labtest.Process
	pids := map[string]int{}
	for _, status := range supervisor.NewClient(lab).GetStatus(t.Context()) {
		pids[status.ID] = status.PID
	}
	for _, node := range nodes {
		commands = append(commands, labtest.StartCommand(t, "lab", "fault", lab.Directory, faultType, "--node", node.ID, "--duration", "100"))
		// A status query that reaches the node as it is paused would block for the supervisor's request timeout.
		testutil.WaitUntil(t, labTimeout, node.ID+" has no active thread", func() bool { return !usage.HasActiveThread(pids[node.ID]) })
		testutil.WaitUntil(t, labTimeout, node.ID+" has stopped", func() bool {
			return slices.ContainsFunc(supervisor.NewClient(lab).GetStatus(t.Context()), func(status supervisor.NodeStatus) bool {
				return status.ID == node.ID && status.State != supervisor.StateRunning
			})
		})
	}
	return func() {
		for _, command := range commands {
			require.False(t, command.HasExited())
			command.SendSignal(syscall.SIGINT)
		}
		for _, command := range commands {
			command.Wait()
		}
	}
}

// No milestone marks these phases, so the test holds the rollover in them.
func TestTakeoverDuringSwitchAndRevokeKeepsThePromises(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	active := startPublishingMember(t, "--standby-cas", "--hold-time", "90s")
	lab, client := active.Inventory, active.supervisor
	standby := publishingMember{newTestLab(t, lab), lab.FindNode("ca:64502-standby")}
	for _, step := range []struct {
		phase       string
		pausedNodes []*inventory.Node
		request     api.RolloverRequest
	}{
		{api.PhaseSwitch, []*inventory.Node{lab.FindNode("router:r4")}, api.RolloverRequest{ID: "scheduled", Router: "r4"}},
		{api.PhaseRevoke, lab.ListNodes(identity.RoleRepo), api.RolloverRequest{ID: "emergency", Router: "r4", Emergency: true}},
	} {
		oldSKI := getRolloverStatus(t, lab, "r4").ActiveSKI
		waitForPhase := func(authority publishingMember, phase string) {
			// A request that the repository lacks is not answered, so its sender repeats it.
			go func() { _ = lab.Post(t.Context(), authority.node, api.PathRollovers, step.request, nil) }()
			testutil.WaitUntil(t, labTimeout, step.request.ID+" is in phase "+phase, func() bool {
				var rollover api.Rollover
				return lab.Get(t.Context(), authority.node, api.PathRollovers+"/"+step.request.ID, &rollover) == nil && rollover.Phase == phase
			})
		}
		resumeNodes := holdNodeFault(t, lab, scenario.TypePause, step.pausedNodes...)
		waitForPhase(active, step.phase)
		restartCA := holdNodeFault(t, lab, scenario.TypeCrash, active.node)
		resumeNodes()
		testutil.WaitForSuccess(t, labTimeout, standby.checkActive)
		waitForPhase(standby, api.PhaseDone)
		var keys []api.Key
		require.NoError(t, lab.Get(t.Context(), standby.node, api.PathKeys, &keys))
		requireKeyIsRevoked(t, keys, oldSKI)
		restartCA()
		testutil.Must(client.WaitForConvergence(t.Context()))
		active, standby = standby, active
	}
	labtest.RunJSON(t, nil, "lab", "audit", lab.Directory)
}

// checkActive returns an error unless the CA holds the lease and has read its publication point back.
func (m publishingMember) checkActive() (err error) {
	// A standby is also ready, and a CA lists keys until it learns that it is a standby.
	for _, path := range []string{api.PathKeys, daemon.ReadyPath, api.PathKeys} {
		err = errors.Join(err, m.Get(m.t.Context(), m.node, path, nil))
	}
	return err
}

func requireKeyIsRevoked(t *testing.T, keys []api.Key, ski model.SKI) {
	t.Helper()
	require.True(t, slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == ski && key.State == api.KeyRevoked }),
		"%s in %+v", ski, keys)
}

func TestStandbyWithOutdatedROAsWarnsAndKeepsThePublishedOnes(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t, "--standby-cas")
	initialCount := m.getCacheStatus().ROACount
	standby := publishingMember{m.testLab, m.FindNode("ca:64502-standby")}
	m.extendConfig("", "[[roa]]\nprefix = '10.2.0.128/25'")
	require.NoError(t, m.reloadConfig())
	m.waitForROACount(initialCount + 1)
	m.waitForAlarm(standby.node, "config_differs")
	require.NoError(t, m.supervisor.KillNodes(t.Context(), m.node))
	testutil.WaitForSuccess(t, labTimeout, standby.checkActive)
	require.Contains(t, m.waitForAlarm(standby.node, "config_differs").Text, "withdraw the ROA 10.2.0.128/25")
	require.Equal(t, []uint32{64502}, listPublishedOrigins(m, netip.MustParsePrefix("10.2.0.128/25")))
	require.NoError(t, standby.reloadConfig())
	require.Equal(t, initialCount+1, m.getCacheStatus().ROACount)
	labtest.RunJSON(t, nil, "ca", "apply-config", standby.node.APIAddress,
		"--server", standby.node.APIAddress, "--credentials", m.GetOperatorDirectory(64502))
	m.waitForROACount(initialCount)
}
