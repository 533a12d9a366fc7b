package scenarios

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// startReplacement runs a second CA of the member, with an empty data directory, outside the supervisor.
func (m publishingMember) startReplacement() publishingMember {
	listener := testutil.Must(net.Listen("tcp", net.JoinHostPort(m.node.Host, "0")))
	node, configPath := *m.node, m.lab.ResolvePath(m.node.ConfigFile)
	node.APIAddress = listener.Addr().String()
	require.NoError(m.t, listener.Close())
	settings := strings.NewReplacer(m.node.APIAddress, node.APIAddress, "'data'", "'replacement'", "events.jsonl", "replacement.jsonl").
		Replace(string(testutil.Must(os.ReadFile(configPath))))
	require.NoError(m.t, os.WriteFile(configPath+".replacement", []byte(settings), 0o600))
	command := exec.CommandContext(m.t.Context(), labtest.GetBinary(m.t), "ca", "run", "--config", configPath+".replacement")
	require.NoError(m.t, command.Start())
	m.t.Cleanup(func() { _ = command.Wait() })
	testutil.WaitForSuccess(m.t, publicationTimeout, func() error {
		return errors.Join(m.lab.Get(m.t.Context(), &node, api.PathKeys, nil), m.lab.Get(m.t.Context(), &node, daemon.ReadyPath, nil),
			m.lab.Get(m.t.Context(), &node, api.PathKeys, nil))
	})
	return publishingMember{m.t, m.lab, &node}
}

func TestRepositoryRefusesASupersededCA(t *testing.T) {
	first := startPublishingMember(t)
	client := supervisor.NewClient(first.lab)
	require.NoError(t, client.PauseNodes(t.Context(), first.node))
	replacement := first.startReplacement()
	replacement.revokeRouterKey(api.RolloverRequest{Quarantine: true})

	// These are the writes of the first process if it wakes between checking its lease and sending.
	delayed := first.newPublicationClient()
	for _, lease := range []api.LeaseID{{}, {Epoch: 1, Counter: 1}} {
		delayed.SetLease(lease)
		_, publicationErr := delayed.Publish(t.Context(), nil)
		for _, err := range []error{publicationErr, delayed.PutRoster(t.Context(), nil), delayed.WriteRecord(t.Context(), nil)} {
			require.ErrorContains(t, err, replacement.node.APIAddress)
		}
	}

	require.NoError(t, client.ResumeNodes(t.Context(), first.node))
	require.Contains(t, first.waitForAlarm(first.node, "ca_superseded").Text, replacement.node.APIAddress)
	result := labtest.RunCommand(t, "rollover", "start", "r4", "--lab", first.lab.Directory)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, replacement.node.APIAddress)
}

func TestEmergencyFinishesOnTheStandbyWhileTheFirstCAIsDead(t *testing.T) {
	m := startPublishingMember(t, "--standby-cas")
	standby, leakedSKI := m.lab.FindNode("ca:64502-standby"), getRolloverStatus(t, m.lab, "r4").ActiveSKI
	runAsOperator := func(output any, arguments ...string) {
		labtest.RunJSON(t, output, append(arguments,
			"--server", m.node.APIAddress+","+standby.APIAddress, "--credentials", m.lab.GetOperatorDirectory(64502))...)
	}
	// A paused process, like a dead host, refuses no connection.
	client := supervisor.NewClient(m.lab)
	require.NoError(t, client.PauseNodes(t.Context(), m.node))
	var rollover api.Rollover
	runAsOperator(&rollover, "rollover", "start", "r4", "--emergency", "--wait")
	require.Equal(t, api.PhaseDone, rollover.Phase)
	var keys []api.Key
	runAsOperator(&keys, "key", "list")
	require.True(t, slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == leakedSKI && key.State == api.KeyRevoked }), "%+v", keys)

	require.NoError(t, client.ResumeNodes(t.Context(), m.node))
	m.waitForAlarm(m.node, "ca_superseded")
	runAsOperator(nil, "ca", "takeover")
	m.waitForAlarm(standby, "ca_superseded")
	runAsOperator(&rollover, "rollover", "start", "r4", "--wait")
	var leases []api.LeaseStatus
	runAsOperator(&leases, "ca", "status")
	require.Equal(t, []string{api.LeaseActive, api.LeaseStandby}, []string{leases[0].State, leases[1].State})
}
