package logclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
)

// submitValue queues a change and commits it, as a reload does.
func submitValue(t *testing.T, log *Log[logtest.Values], name, value string) {
	require.NoError(t, log.Enqueue(logtest.NewEvent(name, value)))
	require.Equal(t, value, testutil.Must(log.Synchronize(t.Context())).State[name])
}

// openSynchronizedLog returns another host, which has read the log.
func openSynchronizedLog(t *testing.T, repository Repository) *Log[logtest.Values] {
	log := openLog(repository, t.TempDir())
	testutil.Must(log.Synchronize(t.Context()))
	return log
}

func TestLostCommitDoesNotUndoTheFirstReloadAfterARecovery(t *testing.T) {
	repository := logtest.NewRepository()
	late := openLog(repository, t.TempDir())
	commitEvents(t, late, logtest.NewEvent("name", "initial"))
	backup := repository.Snapshot()
	commitEvents(t, late, logtest.NewEvent("name", "lost"), logtest.NewEvent("other", "lost"))

	repository.Restore(backup)
	submitValue(t, openSynchronizedLog(t, repository), "name", "later")
	require.Equal(t, logtest.Values{"name": "later", "other": "lost"}, testutil.Must(late.Synchronize(t.Context())).State)
}

func TestOutboxDoesNotUndoALaterReloadAtAnotherHost(t *testing.T) {
	repository := logtest.NewRepository()
	late := openLog(repository, t.TempDir())
	commitEvents(t, late, logtest.NewEvent("name", "initial"))
	require.NoError(t, late.Enqueue(logtest.NewEvent("name", "queued"), logtest.NewEvent("other", "queued")))

	submitValue(t, openSynchronizedLog(t, repository), "name", "later")
	require.Equal(t, logtest.Values{"name": "later", "other": "queued"}, testutil.Must(late.Synchronize(t.Context())).State)
}

func TestOutboxOfALostBranchOverridesThatBranchButNoCommitSinceTheRecovery(t *testing.T) {
	repository := logtest.NewRepository()
	late := openLog(repository, t.TempDir())
	commitEvents(t, late, logtest.NewEvent("name", "initial"), logtest.NewEvent("other", "initial"))
	backup := repository.Snapshot()
	submitValue(t, late, "other", "lost")
	commitEvents(t, late, logtest.NewEvent("other", "lost too"))
	require.NoError(t, late.Enqueue(logtest.NewEvent("name", "queued"), logtest.NewEvent("other", "queued")))

	repository.Restore(backup)
	commitEvents(t, openSynchronizedLog(t, repository), logtest.NewEvent("name", "later"))
	require.Equal(t, logtest.Values{"name": "later", "other": "queued"}, testutil.Must(late.Synchronize(t.Context())).State)
}
