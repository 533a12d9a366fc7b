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
