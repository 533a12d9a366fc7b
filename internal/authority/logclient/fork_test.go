package logclient

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func openCache(repository Repository, directory string) *Log[logtest.Values] {
	options := newOptions(repository, directory, 0)
	options.GetSigner = nil
	return testutil.Must(Open(options))
}

// writeCheckpoints makes the repository drop every commit that it has. Without hasVersions, they are those of v0.4.0.
func writeCheckpoints(t *testing.T, repository *logtest.Repository, hasVersions bool) {
	for range 2 {
		log := openSynchronizedLog(t, repository)
		if hasVersions {
			require.NoError(t, log.WriteCheckpoint(t.Context()))
			continue
		}
		commit := authority.Commit{
			Log: testID, Revision: log.GetView().Revision + 1, Previous: log.GetHead(), Time: time.Now(),
			Checkpoint: testutil.Must(logtest.Fold{}.EncodeState(log.GetView().State)),
		}
		content := testutil.Must(commit.Encode(getTestKeys()[0])).Content
		testutil.Must(repository.WriteLog(t.Context(), publication.LogWrite{Log: testID, Head: commit.Previous, Commit: content}))
	}
}

func TestCopyThatStartsAtACheckpointReturnsItsStateAndUndoesNoLaterDecision(t *testing.T) {
	for _, hasVersions := range []bool{false, true} {
		repository := logtest.NewRepository()
		commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "initial"), logtest.NewEvent("other", "initial"))
		backup := repository.Snapshot()
		commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "lost"), logtest.NewEvent("other", "lost"))
		writeCheckpoints(t, repository, hasVersions)
		cache := openCache(repository, "")
		testutil.Must(cache.Synchronize(t.Context()))

		repository.Restore(backup)
		commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "later"))
		repository.Restore(repository.Snapshot())
		testutil.Must(cache.Synchronize(t.Context()))
		require.Equal(t, logtest.Values{"name": "later", "other": "lost"}, openSynchronizedLog(t, repository).GetView().State)
	}
}

func TestLostCommitReturnsAfterLaterCheckpoints(t *testing.T) {
	for _, hasVersions := range []bool{false, true} {
		repository := logtest.NewRepository()
		late := openLog(repository, "")
		commitEvents(t, late, logtest.NewEvent("name", "initial"), logtest.NewEvent("other", "initial"))
		backup := repository.Snapshot()
		commitEvents(t, late, logtest.NewEvent("name", "lost"), logtest.NewEvent("other", "lost"))

		repository.Restore(backup)
		active := openLog(repository, "")
		commitEvents(t, active, logtest.NewEvent("name", "later"))
		writeCheckpoints(t, repository, hasVersions)
		// If v0.4.0 has dropped the versions, any subject may have changed.
		expected := logtest.Values{"name": "later", "other": map[bool]string{false: "initial", true: "lost"}[hasVersions]}
		require.Equal(t, expected, testutil.Must(late.Synchronize(t.Context())).State)
	}
}

func TestCacheKeepsLostCommitsUntilTheirReplay(t *testing.T) {
	repository, directory := logtest.NewRepository(), t.TempDir()
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "initial"))
	backup := repository.Snapshot()
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "lost"))
	runCache := func() {
		cache := openCache(repository, directory)
		testutil.Must(cache.Synchronize(t.Context()))
		require.NoError(t, cache.SaveCopy())
	}
	runCache()
	repository.Restore(backup)
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("other", "later"))
	backup = repository.Snapshot()
	runCache()

	repository.Restore(backup)
	runCache()
	expected := logtest.Values{"name": "lost", "other": "later"}
	require.Equal(t, expected, openSynchronizedLog(t, repository).GetView().State)
	runCache()
	require.Equal(t, expected, openCache(repository, directory).GetView().State)
	require.False(t, openCache(repository, directory).HasLostCommits())
	content := testutil.Must(os.ReadFile(filepath.Join(directory, formatFileName(testID))))
	require.NotEqual(t, byte(lostFramePrefix), content[len(copyFormat)+1+8], "v0.4.0 cannot read the file")
}

func TestUpgradedAuthorityWritesTheVersionsOfItsCopy(t *testing.T) {
	repository := logtest.NewRepository()
	late := openLog(repository, "")
	commitEvents(t, late, logtest.NewEvent("name", "initial"))
	backup := repository.Snapshot()
	commitEvents(t, late, logtest.NewEvent("name", "lost"))

	repository.Restore(backup)
	active := openLog(repository, "")
	commitEvents(t, active, logtest.NewEvent("other", "later"))
	writeCheckpoints(t, repository, false)
	testutil.Must(active.Synchronize(t.Context()))
	for range 2 {
		require.NoError(t, active.maintainLog(t.Context()))
		require.EqualValues(t, 5, active.GetView().Revision)
	}
	require.Equal(t, logtest.Values{"name": "lost", "other": "later"}, testutil.Must(late.Synchronize(t.Context())).State)
}

func TestReplayCommitsALostQuarantineTogetherWithItsEnd(t *testing.T) {
	repository := logtest.NewRepository()
	late := openLog(repository, "")
	commitEvents(t, late, logtest.NewEvent("name", "initial"))
	backup := repository.Snapshot()
	for _, kind := range []ledger.Kind{ledger.KindQuarantined, logtest.KindValueSet, ledger.KindQuarantineLifted} {
		event := logtest.NewEvent(map[bool]string{false: "r1", true: "name"}[kind == logtest.KindValueSet], string(kind))
		event.Kind = kind
		commitEvents(t, late, event)
	}

	repository.Restore(backup)
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("fork", "value"))
	testutil.Must(late.Synchronize(t.Context()))
	var kinds [][]ledger.Kind
	for _, link := range repository.Snapshot()[testID].ListLinksAfter(2) {
		commit, _, err := authority.DecodeCommit(link.Content)
		require.NoError(t, err)
		kinds = append(kinds, nil)
		for _, event := range commit.Events {
			kinds[len(kinds)-1] = append(kinds[len(kinds)-1], event.Kind)
		}
	}
	require.Equal(t, [][]ledger.Kind{{ledger.KindQuarantined, ledger.KindQuarantineLifted}, {logtest.KindValueSet}, nil}, kinds)
}

func TestAuthorityReplaysAnotherForkToMakeRoomForItsOwn(t *testing.T) {
	repository := logtest.NewRepository()
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "initial"))
	backup := repository.Snapshot()
	commitLargeFork := func(name string) *Log[logtest.Values] {
		log, event := openSynchronizedLog(t, repository), logtest.NewEvent(name, "lost")
		event.Data = []byte(`"` + strings.Repeat("a", authority.MaxCommitBytes*7/8) + `"`)
		commitEvents(t, log, event)
		return log
	}
	returning := commitLargeFork("own")
	repository.Restore(backup)
	commitLargeFork("other")
	cache := openCache(repository, "")
	testutil.Must(cache.Synchronize(t.Context()))
	repository.Restore(backup)
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("name", "later"))
	testutil.Must(cache.Synchronize(t.Context()))

	require.Equal(t, logtest.Values{"name": "later", "own": "lost", "other": "lost"}, testutil.Must(returning.Synchronize(t.Context())).State)
}
