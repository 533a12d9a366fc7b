package ca

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestStateFileWithABlockedWriteFailsAndRaisesItsAlarm(t *testing.T) {
	var settings Config
	settings.DataDirectory = config.Path(t.TempDir())
	alarms := daemon.NewAlarms(slog.New(slog.DiscardHandler))
	file := NewStateFile[int](&settings, "state.json", alarms, "state_not_saved")
	go func() { _ = file.writer.RunWrite("", func() error { <-t.Context().Done(); return nil }) }()
	require.Eventually(t, file.writer.IsBusy, time.Minute, time.Millisecond)
	require.ErrorIs(t, file.SaveState(1), os.ErrDeadlineExceeded)
	require.Equal(t, "state_not_saved", alarms.List()[0].Code)
}

func TestNoInvertedBitChangesTheStateOfAStateFile(t *testing.T) {
	var settings Config
	settings.DataDirectory = config.Path(t.TempDir())
	file := NewStateFile[map[string]int](&settings, "state.json", daemon.NewAlarms(slog.New(slog.DiscardHandler)), "state_not_saved")
	expected := map[string]int{"revoked_at": 1234}
	require.NoError(t, file.SaveState(expected))
	content, err := os.ReadFile(file.Path)
	require.NoError(t, err)
	for bit := range 8 * len(content) {
		content[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(file.Path, content, 0o600))
		if state, err := file.LoadState(); err == nil {
			require.Equal(t, expected, state, "%s", content)
		} else {
			require.ErrorContains(t, err, file.Path)
		}
		content[bit/8] ^= 1 << (bit % 8)
	}
}
