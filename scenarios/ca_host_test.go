package scenarios

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

func TestAlarmsOfAFullDiskClearOnceItHasSpace(t *testing.T) {
	t.Parallel()
	lab := initLab(t, true)
	disk := mountSmallDisk(t, lab, "ca:64502")
	labtest.UpLab(t, lab)
	m := newPublishingMember(t, lab, 64502)
	disk.fillSpace(t)
	m.restartCA() // The new lease cannot be saved.
	m.waitForAlarm(m.node, "lease_not_saved")
	require.Error(t, m.Post(t.Context(), m.node, api.PathRollovers, api.RolloverRequest{Router: "r4", Emergency: true}, nil))
	m.waitForAlarm(m.node, "publication_state_not_saved")
	testutil.WaitUntil(t, labTimeout, "the emergency has finished", func() bool { return m.getRouterStatus("r4").Current == nil })
	disk.freeSpace(t)
	for _, code := range []string{"lease_not_saved", "publication_state_not_saved", "router_state_not_saved", "ledger_not_saved"} {
		testutil.WaitUntil(t, labTimeout, code+" has cleared", func() bool { return !hasAlarm(t, lab, m.node.ID, code) })
	}
}

func TestMissingRouterCommandIsNamedAfterARestore(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	m := startPublishingMember(t)
	commandPath := filepath.Join(t.TempDir(), "switch-edge")
	configPath := m.ResolvePath(m.node.ConfigFile)
	require.NoError(t, os.WriteFile(commandPath, []byte("#!/bin/sh\n"), 0o700))
	editSettings(m.testLab, m.node, func(settings *ca.Config) {
		settings.Routers = append(settings.Routers, ca.RouterConfig{Name: "edge", External: true, SwitchCommand: config.Path(commandPath)})
	})
	backup := t.TempDir()
	labtest.RunJSON(t, nil, "ca", "backup", backup, "--config", configPath)
	require.NoError(t, os.Remove(commandPath))
	require.NoError(t, os.Remove(configPath))

	require.Contains(t, labtest.RunCommand(t, "ca", "restore", backup, "--config", configPath).Stdout, commandPath)
	check := labtest.RunCommand(t, "config", "check", configPath)
	require.Equal(t, 2, check.ExitCode)
	require.Contains(t, check.Stderr, commandPath)
	m.restartCA() // It must still be able to revoke.
	require.Contains(t, m.waitForAlarm(m.node, "router_command_missing").Text, commandPath)
}
