package logclient

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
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

func TestOutboxCommitsOnlyItsNetEffect(t *testing.T) {
	repository := logtest.NewRepository()
	log := openLog(repository, t.TempDir())
	commitEvents(t, log, logtest.NewEvent("name", "correct"))
	require.NoError(t, log.Enqueue(logtest.NewEvent("name", "mistake"), logtest.NewEvent("other", "queued")))
	require.NoError(t, log.Enqueue(logtest.NewEvent("name", "correct")))
	require.Equal(t, logtest.Values{"name": "correct", "other": "queued"}, testutil.Must(log.Synchronize(t.Context())).State)
	for _, link := range repository.Snapshot()[testID].Links {
		require.NotContains(t, string(link.Content), "mistake")
	}
}

func TestOutboxOverridesAnEarlierCommitThatItsHostHasNotRead(t *testing.T) {
	repository := logtest.NewRepository()
	active := openLog(repository, "")
	commitEvents(t, active, logtest.NewEvent("name", "initial"))
	outdated, editedAt := openSynchronizedLog(t, repository), active.GetTimestamp()
	time.Sleep(time.Millisecond) // A version has a resolution of 1 µs.
	commitEvents(t, active, logtest.NewEvent("name", "earlier"), logtest.NewEvent("edited", "later"))
	require.NoError(t, outdated.EnqueueSince(editedAt, logtest.NewEvent("edited", "queued"), logtest.NewEvent("new", "queued")))
	require.NoError(t, outdated.Enqueue(logtest.NewEvent("name", "queued")))
	for range 2 {
		require.NoError(t, active.WriteCheckpoint(t.Context()))
	}
	expected := logtest.Values{"name": "queued", "edited": "later", "new": "queued"}
	require.Equal(t, expected, testutil.Must(outdated.Synchronize(t.Context())).State)
}

func TestEventWithAllQueuedSubjectSupersedesOnlyEarlierFiles(t *testing.T) {
	repository := logtest.NewRepository()
	active := openLog(repository, "")
	commitEvents(t, active, logtest.NewEvent("name", "initial"))
	outdated := openSynchronizedLog(t, repository)
	require.NoError(t, outdated.Enqueue(logtest.NewEvent("name", "abandoned")))
	commitEvents(t, active, logtest.NewEvent(authority.AllQueuedSubject, "applied"))
	require.NoError(t, outdated.Enqueue(logtest.NewEvent("other", "later")))
	state := testutil.Must(outdated.Synchronize(t.Context())).State
	require.Equal(t, []string{"initial", "later"}, []string{state["name"], state["other"]})
}

// offsetRepository has a clock that differs from the hosts' by offset.
type offsetRepository struct {
	*logtest.Repository
	offset time.Duration
}

func (r *offsetRepository) ReadLog(ctx context.Context, read api.LogRead) (api.LogPage, error) {
	page, err := r.Repository.ReadLog(ctx, read)
	page.Time = page.Time.Add(r.offset)
	return page, err
}

func TestOutboxOrdersByTheRepositorysClock(t *testing.T) {
	for _, offset := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			repository := &offsetRepository{logtest.NewRepository(), offset}
			active := openLog(repository, "")
			commitEvents(t, active, logtest.NewEvent("first", "committed"))
			for _, host := range []*Log[logtest.Values]{openSynchronizedLog(t, repository), openLog(repository, t.TempDir())} {
				time.Sleep(time.Minute)
				commitEvents(t, active, logtest.NewEvent("first", "committed"))
				time.Sleep(time.Minute)
				require.NoError(t, host.Enqueue(logtest.NewEvent("first", "queued"), logtest.NewEvent("second", "queued")))
				time.Sleep(time.Minute)
				commitEvents(t, active, logtest.NewEvent("second", "committed"))
				require.Equal(t, logtest.Values{"first": "queued", "second": "committed"}, testutil.Must(host.Synchronize(t.Context())).State)
			}
		})
	}
}

func TestDecisionOverridesAKnownOneWithAFutureVersion(t *testing.T) {
	repository := &offsetRepository{logtest.NewRepository(), 1000 * time.Hour}
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "future"), logtest.NewEvent(authority.AllQueuedSubject, "future"))
	repository.offset = 0
	log := openSynchronizedLog(t, repository)
	submitValue(t, log, "name", "queued")
	submitValue(t, log, "other", "queued")
	backup := repository.Snapshot()
	commitEvents(t, log, logtest.NewEvent("name", "lost"))
	repository.Restore(backup)
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("fork", "value"))
	require.Equal(t, "lost", testutil.Must(log.Synchronize(t.Context())).State["name"])
}

func TestOutboxFileOfV040HasTheTimeOfItsLastWrite(t *testing.T) {
	repository, directory := logtest.NewRepository(), t.TempDir()
	log := openLog(repository, directory)
	commitEvents(t, log, logtest.NewEvent("name", "later"))
	path := filepath.Join(directory, log.getOutboxPrefix()+"000000000001"+outboxExtension)
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"nonce":"N","base":0,"events":[`+
		`{"kind":"value_set","member":0,"reason":"queued","router":"name"},`+
		`{"kind":"value_set","member":0,"reason":"queued","router":"other"}]}`), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	require.Equal(t, logtest.Values{"name": "later", "other": "queued"}, testutil.Must(log.Synchronize(t.Context())).State)
}

func TestEventsWithALowerBoundOverrideNoLaterDecisionThatTheHostKnows(t *testing.T) {
	log := openLog(logtest.NewRepository(), t.TempDir())
	commitEvents(t, log, logtest.NewEvent("earlier", "committed"))
	lowerBound := log.GetTimestamp()
	time.Sleep(time.Millisecond) // A version has a resolution of 1 µs.
	commitEvents(t, log, logtest.NewEvent("later", "committed"))
	require.NoError(t, log.Enqueue(logtest.NewEvent("queued", "queued")))
	for _, name := range []string{"earlier", "later", "queued"} {
		require.NoError(t, log.EnqueueSince(lowerBound, logtest.NewEvent(name, "start")))
	}
	require.Equal(t, logtest.Values{"earlier": "start", "later": "committed", "queued": "queued"},
		testutil.Must(log.Synchronize(t.Context())).State)
}

// delayingRepository calls afterWrite once, before it answers a write.
type delayingRepository struct {
	*logtest.Repository
	afterWrite func()
}

func (r *delayingRepository) WriteLog(ctx context.Context, write publication.LogWrite) (publication.LogResult, error) {
	result, err := r.Repository.WriteLog(ctx, write)
	if afterWrite := r.afterWrite; afterWrite != nil {
		r.afterWrite = nil
		afterWrite()
	}
	return result, err
}

func TestDelayedDrainRemovesNoLaterFile(t *testing.T) {
	repository, directory := &delayingRepository{Repository: logtest.NewRepository()}, t.TempDir()
	delayed, other := openLog(repository, directory), openLog(repository, directory)
	commitEvents(t, delayed, logtest.NewEvent("name", "initial"))
	repository.afterWrite = func() {
		testutil.Must(other.Synchronize(t.Context()))
		require.NoError(t, other.Enqueue(logtest.NewEvent("name", "second")))
	}
	submitValue(t, delayed, "name", "first")
	require.Equal(t, "second", testutil.Must(other.Synchronize(t.Context())).State["name"])
}

// splittingFold gives the events with Data several subjects.
type splittingFold struct{ logtest.Fold }

func (splittingFold) ListSubjects(event authority.Event) []string {
	if len(event.Data) == 0 {
		return nil
	}
	return []string{event.Router}
}

func (splittingFold) SelectSubjects(event authority.Event, _ func(string) bool) authority.Event {
	return event
}

func TestOutboxThatExceedsACommitTakesEffectAsACheckpoint(t *testing.T) {
	repository := logtest.NewRepository()
	options := newOptions(repository, t.TempDir(), 0)
	options.Fold = splittingFold{}
	log := testutil.Must(Open(options))
	commitEvents(t, log, logtest.NewEvent("large", "initial"))
	earlier := openSynchronizedLog(t, repository)
	require.NoError(t, earlier.Enqueue(logtest.NewEvent("large", "earlier")))
	large := logtest.NewEvent("large", "queued")
	large.Data = []byte(`"` + strings.Repeat("a", authority.MaxCommitBytes) + `"`)
	require.NoError(t, log.Enqueue(large, logtest.NewEvent("small", "queued")))
	for _, host := range []*Log[logtest.Values]{log, earlier} {
		require.Equal(t, logtest.Values{"large": "queued", "small": "queued"}, testutil.Must(host.Synchronize(t.Context())).State)
	}
	require.Empty(t, testutil.Must(log.ListQueued()))
}
