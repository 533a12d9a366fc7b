package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func (m publishingMember) restartWithOffset(offset time.Duration) {
	m.killNode(m.node)
	labtest.SetClockOffset(m.t, m.ResolvePath(m.node.ConfigFile), offset)
	m.startNode(m.node)
	testutil.WaitForSuccess(m.t, labTimeout, func() error { return m.Get(m.t.Context(), m.node, api.PathKeys, nil) })
}

func TestCAWithAClockAheadRefusesAndRecoversOnceItIsRight(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	m := startPublishingMember(t)
	before := m.getRouterStatus("r4")
	keyCount := m.getCacheStatus().KeyCount

	m.restartWithOffset(29 * 24 * time.Hour)
	require.Contains(t, m.waitForAlarm(m.node, "ca_clock_ahead").Text, "ahead of the repository's")
	m.restartWithOffset(0)
	after := m.getRouterStatus("r4")
	require.Equal(t, before.ActiveSKI, after.ActiveSKI)
	require.WithinDuration(t, before.DueAt, after.DueAt, time.Second)
	require.Empty(t, m.getCacheStatus().Problems)

	m.restartWithOffset(2 * time.Hour)
	result := m.runCommand("rollover", "start", "r4", "--emergency", "--quarantine", "--wait")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "clock")
	m.restartWithOffset(0)
	testutil.WaitUntil(t, labTimeout, "both keys have left the view", func() bool { return m.getCacheStatus().KeyCount == keyCount-2 })
	testutil.WaitUntil(t, labTimeout, "the repository has the quarantine", func() bool { return m.getRouterStatus("r4").Quarantined })
	require.Empty(t, m.getCacheStatus().Problems)

	// An emergency under the wrong clock activates a key, whose age must not be counted from the future.
	m.runJSON(nil, "rollover", "start", "r4", "--wait")
	testutil.WaitUntil(t, labTimeout, "the standby is staged", func() bool { return m.getRouterStatus("r4").StandbyStaged })
	leaked := m.getRouterStatus("r4")
	m.restartWithOffset(29 * 24 * time.Hour)
	require.Contains(t, m.runCommand("rollover", "start", "r4", "--emergency").Stderr, "clock")
	testutil.WaitUntil(t, labTimeout, "r4 has switched", func() bool { return m.getRouterStatus("r4").ActiveSKI == leaked.StandbySKI })
	m.restartWithOffset(0)
	m.waitForKeyState(leaked.ActiveSKI, api.KeyRevoked)
	require.Less(t, time.Until(m.getRouterStatus("r4").DueAt), 28*24*time.Hour)
}
