package cache

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionIDOfTheFirstReleaseIsContinued(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v0.1.0")))
	sessionID, err := allocateSessionID(directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.EqualValues(t, 52356+1, sessionID)
}
