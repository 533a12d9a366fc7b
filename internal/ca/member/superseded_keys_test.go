package member

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestStandbyRefusesACorruptStateFileButNotAReadError(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	settings := &ca.Config{Common: daemon.Common{DataDirectory: config.Path(directory)}}
	path := filepath.Join(directory, routersFileName)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	process := &daemon.Daemon{Logger: logger, Alarms: daemon.NewAlarms(logger)}
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"checksum":"0","state":{}}`), 0o600))
	require.ErrorContains(t, eraseKeysInStateFile(ctx, settings, process), "is corrupt")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, eraseKeysInStateFile(ctx, settings, process))
}
