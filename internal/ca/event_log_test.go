package ca_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

func TestCAWhoseEventLogCannotBeOpenedRevokesAndWritesItLater(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "history")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	f := startFixture(t, 1, func(settings *ca.Config) {
		settings.EventLogFile = config.Path(filepath.Join(directory, "events.jsonl"))
	})
	f.waitForAlarm("event_log_failed")
	emergency := f.runRollover(api.RolloverRequest{Emergency: true}, api.PhaseDone)
	require.NoError(t, os.Remove(directory))
	f.waitUntil("the event log has the revocation", func() bool {
		for _, event := range queryMember[[]api.KeyEvent](f, api.PathHistory) {
			if event.Type == api.EventRevocationAcknowledged && event.SKI == emergency.OldSKI {
				return true
			}
		}
		return false
	})
}
