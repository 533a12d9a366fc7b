package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

const memberTimeout = time.Minute

// memberLab is a lab for tests of the CA of AS64502 and its one router, r4.
type memberLab struct {
	*inventory.Inventory
	t          *testing.T
	supervisor *supervisor.Client
	ca, router *inventory.Node
}

func startMemberLab(t *testing.T, cycle time.Duration) *memberLab {
	t.Helper()
	t.Parallel()
	skipIfShort(t)
	lab := labtest.Start(t, "--topology", "topology", "--cycle", cycle.String())
	return &memberLab{lab, t, supervisor.NewClient(lab), lab.FindNode("ca:64502"), lab.FindNode("router:r4")}
}

func (l *memberLab) runCommand(arguments ...string) labtest.Result {
	return labtest.RunCommand(l.t, append(arguments, "--lab", l.Directory)...)
}

func (l *memberLab) runJSON(output any, arguments ...string) {
	l.t.Helper()
	labtest.RunJSON(l.t, output, append(arguments, "--lab", l.Directory)...)
}

// editMemberConfig rewrites the configuration of node.
func editMemberConfig[T any](l *memberLab, node *inventory.Node, edit func(*T)) {
	var settings T
	require.NoError(l.t, config.Load(l.ResolvePath(node.ConfigFile), &settings))
	edit(&settings)
	require.NoError(l.t, config.Write(l.ResolvePath(node.ConfigFile), &settings))
}

func (l *memberLab) blockConnections(isBlocked func(inventory.Connection) bool) (heal func()) {
	connections := slices.DeleteFunc(slices.Clone(l.Connections), func(connection inventory.Connection) bool { return !isBlocked(connection) })
	require.NoError(l.t, l.supervisor.BlockConnections(l.t.Context(), "test", connections))
	return func() { require.NoError(l.t, l.supervisor.UnblockConnections(l.t.Context(), "test", connections)) }
}

func (l *memberLab) killNode(node *inventory.Node) {
	require.NoError(l.t, l.supervisor.KillNodes(l.t.Context(), node))
}

// startNode returns once the node's API answers.
func (l *memberLab) startNode(node *inventory.Node) {
	require.NoError(l.t, l.supervisor.StartNodes(l.t.Context(), node))
	testutil.WaitForSuccess(l.t, memberTimeout, func() error { return l.Get(l.t.Context(), node, daemon.HealthPath, nil) })
}

func (l *memberLab) wipeCA() {
	l.killNode(l.ca)
	require.NoError(l.t, l.supervisor.WipeData(l.t.Context(), l.ca))
	l.startNode(l.ca)
}

// waitForMember polls path at the CA until condition holds for the result, which it returns.
func waitForMember[T any](l *memberLab, path, description string, condition func(T) bool) (result T) {
	l.t.Helper()
	defer func() {
		if l.t.Failed() {
			l.t.Logf("%s: %+v", path, result)
		}
	}()
	testutil.WaitUntil(l.t, memberTimeout, description, func() bool {
		result = *new(T)
		return l.Get(l.t.Context(), l.ca, path, &result) == nil && condition(result)
	})
	return result
}

func (l *memberLab) waitForStatus(description string, condition func(api.RolloverStatus) bool) api.RolloverStatus {
	l.t.Helper()
	return waitForMember(l, api.PathRollovers, description, func(statuses []api.RolloverStatus) bool { return len(statuses) == 1 && condition(statuses[0]) })[0]
}

func (l *memberLab) waitUntilIdle() api.RolloverStatus {
	l.t.Helper()
	return l.waitForStatus("r4 has a key and no rollover", func(status api.RolloverStatus) bool { return status.Current == nil && !status.ActiveSKI.IsZero() })
}

func (l *memberLab) waitForCause(cause string) *api.Rollover {
	l.t.Helper()
	return l.waitForStatus("the rollover waits for "+cause, func(status api.RolloverStatus) bool {
		return status.Current != nil && status.Current.WaitCause == cause
	}).Current
}

func (l *memberLab) waitForRevocation(ski model.SKI) {
	l.t.Helper()
	waitForMember(l, api.PathKeys, "the key is revoked", func(keys []api.Key) bool {
		return slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == ski && key.State == api.KeyRevoked })
	})
}

func (l *memberLab) waitForAlarm(code string, severity daemon.Severity) {
	l.t.Helper()
	waitForMember(l, daemon.HealthPath, "the CA raises "+code, func(health daemon.Health) bool {
		return slices.ContainsFunc(health.Alarms, func(alarm daemon.Alarm) bool { return alarm.Code == code && alarm.Severity == severity })
	})
}

func (l *memberLab) fetchSigningStatus() (status api.SigningKeyStatus) {
	require.NoError(l.t, l.Get(l.t.Context(), l.router, api.PathSigningKey, &status))
	return status
}
