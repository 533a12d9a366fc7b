package lab_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestBFDRunsThroughTheProxiesWithinAndBetweenHostsAndDetectsAPartition(t *testing.T) {
	hosts := []string{lab.DrawLoopbackHost(), lab.DrawLoopbackHost()}
	m := labtest.InitLab(t, "--topology", exampleTopology, "--hosts", strings.Join(hosts, ","), "--bfd")
	t.Cleanup(func() { labtest.RunJSON(t, nil, "lab", "down", m.Directory) })
	var commands []*exec.Cmd
	for _, host := range hosts {
		commands = append(commands, startCommand(t, m.Directory, "lab", "up", m.Directory, "--host", host))
	}
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}
	require.True(t, slices.ContainsFunc(m.Connections, func(c inventory.Connection) bool { return c.Kind == inventory.KindInbound }))
	waitForState := func(router, expected string) {
		testutil.WaitUntil(t, testTimeout, "BFD is "+expected+" on each session of "+router, func() bool {
			output := labtest.RunCommand(t, "peer", "list", router, "--json", "--lab", m.Directory).Stdout
			count := strings.Count(output, `"bfd_state"`)
			return count > 0 && count == strings.Count(output, `"bfd_state": "`+expected+`"`)
		})
	}
	for _, router := range m.ListNodes("router") {
		waitForState(router.Name, "up")
	}
	labtest.StartCommand(t, "lab", "fault", m.Directory, "partition", "--isolated", "router:kiruna-1", "--scope", "all")
	waitForState("kiruna-1", "down")
}

func TestBFDIsRefusedWithoutProxies(t *testing.T) {
	expectFailure(t, 2, "cannot be combined with --direct", "lab", "init", t.TempDir(), "--preset", "small", "--bfd", "--direct")
}
