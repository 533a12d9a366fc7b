package scenarios

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

const labTimeout = time.Minute

// testLab has the operations that the fixtures of this package share.
type testLab struct {
	*inventory.Inventory
	t          testing.TB
	supervisor *supervisor.Client
}

func newTestLab(t testing.TB, lab *inventory.Inventory) *testLab {
	return &testLab{lab, t, supervisor.NewClient(lab)}
}

func (l *testLab) runCommand(arguments ...string) labtest.Result {
	return labtest.RunCommand(l.t, append(arguments, "--lab", l.Directory)...)
}

func (l *testLab) runJSON(output any, arguments ...string) {
	l.t.Helper()
	labtest.RunJSON(l.t, output, append(arguments, "--lab", l.Directory)...)
}

// editSettings rewrites the configuration of node.
func editSettings[T any](l *testLab, node *inventory.Node, edit func(*T)) {
	var settings T
	require.NoError(l.t, config.Load(l.ResolvePath(node.ConfigFile), &settings))
	edit(&settings)
	require.NoError(l.t, config.Write(l.ResolvePath(node.ConfigFile), &settings))
}

// allocateAddress returns a free address on the lab's host.
func (l *testLab) allocateAddress() string {
	listener := testutil.Must(host.Listen(l.t.Context(), net.JoinHostPort(l.Nodes[0].Host, "0")))
	require.NoError(l.t, listener.Close())
	return listener.Addr().String()
}

func (l *testLab) killNode(node *inventory.Node) {
	require.NoError(l.t, l.supervisor.KillNodes(l.t.Context(), node))
}

// startNode returns once the node's API answers.
func (l *testLab) startNode(node *inventory.Node) {
	require.NoError(l.t, l.supervisor.StartNodes(l.t.Context(), node))
	testutil.WaitForSuccess(l.t, labTimeout, func() error { return l.Get(l.t.Context(), node, daemon.HealthPath, nil) })
}

// editConfig replaces the first occurrence of text in a node's configuration.
func (l *testLab) editConfig(id, text, replacement string) {
	l.t.Helper()
	path := l.ResolvePath(l.FindNode(id).ConfigFile)
	content, err := os.ReadFile(path)
	require.NoError(l.t, err)
	require.Contains(l.t, string(content), text)
	require.NoError(l.t, os.WriteFile(path, []byte(strings.Replace(string(content), text, replacement, 1)), 0o600))
}

// recordFault records the start of a fault, and returns the function that records its end.
func (l *testLab) recordFault(record inventory.FaultRecord) (end func()) {
	record.ID = fmt.Sprint(record.Type, "-", time.Now().UnixNano())
	record.Phase = inventory.FaultStart
	require.NoError(l.t, l.AppendFault(record))
	record.Phase = inventory.FaultEnd
	return func() { require.NoError(l.t, l.AppendFault(record)) }
}

func (l *testLab) blockConnections(isBlocked func(inventory.Connection) bool) (heal func()) {
	connections := slices.DeleteFunc(l.ListBlockableConnections(),
		func(connection inventory.Connection) bool { return !isBlocked(connection) })
	blockID := rand.Text()
	require.NoError(l.t, l.supervisor.BlockConnections(l.t.Context(), blockID, connections))
	return func() { require.NoError(l.t, l.supervisor.UnblockConnections(l.t.Context(), blockID, connections)) }
}

func (l *testLab) waitForAlarm(node *inventory.Node, code string) (found daemon.Alarm) {
	l.t.Helper()
	testutil.WaitUntil(l.t, labTimeout, node.ID+" raises "+code, func() bool {
		var health daemon.Health
		return l.Get(l.t.Context(), node, daemon.HealthPath, &health) == nil &&
			slices.ContainsFunc(health.Alarms, func(alarm daemon.Alarm) bool { found = alarm; return alarm.Code == code })
	})
	return found
}
