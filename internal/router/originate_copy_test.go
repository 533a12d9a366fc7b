package router

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/config"
)

func TestStartWithABlankOriginateFileKeepsTheLastPrefixes(t *testing.T) {
	h := newHarness(t, time.Hour)
	path := filepath.Join(t.TempDir(), "prefixes.txt")
	h.config.OriginateFile = config.Path(path)
	h.config.ConnectRetry = config.Duration(200 * time.Millisecond)
	require.NoError(t, os.WriteFile(path, []byte("192.0.2.0/24 1\n198.51.100.0/24\n"), 0o600))
	h.startRouter()
	h.publishKeys(h.key)
	h.deliverKey(h.key)
	h.stop()
	require.NoError(t, os.Truncate(path, 0))
	h.startRouter()
	h.publishKeys(h.key)
	legacy := h.connectPeer(legacyASN, false)
	legacy.sendEndOfRIB()
	legacy.waitForRoutes(2, nil)
	h.waitForRoutingAlarm(alarmOriginateFileBlank, true)

	require.NoError(t, os.WriteFile(path, []byte("# No prefixes\n"), 0o600))
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(0, nil)
	h.waitForRoutingAlarm(alarmOriginateFileBlank, false)
}

func TestStartWithABlankOriginateFileAndNoCopyRaisesTheAlarm(t *testing.T) {
	h := newHarness(t, time.Hour)
	path := filepath.Join(t.TempDir(), "prefixes.txt")
	h.config.OriginateFile = config.Path(path)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	h.startRouter()
	h.publishKeys(h.key)
	h.waitForRoutingAlarm(alarmOriginateFileBlank, true)

	require.NoError(t, os.WriteFile(path, []byte("192.0.2.0/24\n"), 0o600))
	require.NoError(t, h.reloadConfig())
	h.waitForRoutingAlarm(alarmOriginateFileBlank, false)
}

func TestHungDiskBlocksNoReloadOfTheOriginateFile(t *testing.T) {
	h := newHarness(t, time.Hour)
	path := filepath.Join(t.TempDir(), "prefixes.txt")
	h.config.OriginateFile = config.Path(path)
	require.NoError(t, os.WriteFile(path, []byte("# No prefixes\n"), 0o600))
	h.startRouter()
	h.publishKeys(h.key)
	h.deliverKey(h.key)
	legacy := h.connectPeer(legacyASN, false)
	legacy.sendEndOfRIB()
	copyPath := filepath.Join(h.config.DataDirectory.String(), "originate-file.v1")
	require.NoError(t, syscall.Mkfifo(copyPath, 0o600)) // Opening it blocks.
	defer func() {
		file, err := os.OpenFile(copyPath, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}()
	require.NoError(t, os.WriteFile(path, []byte("192.0.2.0/24\n"), 0o600))
	require.NoError(t, h.reloadConfig())
	legacy.waitForRoutes(1, nil)
}
