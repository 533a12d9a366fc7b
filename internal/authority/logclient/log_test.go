package logclient

import (
	"context"
	"crypto"
	"crypto/rsa"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

const testTimeout = time.Minute

var (
	testID      = authority.ID{ASN: 64500, Enrolment: model.SKI{1}}
	getTestKeys = sync.OnceValue(func() [2]*rsa.PrivateKey {
		return [2]*rsa.PrivateKey{testutil.Must(rpki.GenerateKey()), testutil.Must(rpki.GenerateKey())}
	})
)

// newOptions returns the options of a host that holds and trusts only one of getTestKeys.
func newOptions(repository Repository, directory string, keyIndex int) Options[logtest.Values] {
	key := getTestKeys()[keyIndex]
	return Options[logtest.Values]{
		ID: testID, Fold: logtest.Fold{}, Repository: repository, Directory: directory, Cycle: model.Cycle(time.Second),
		GetSigner:    func() crypto.Signer { return key },
		IsTrustedKey: func(ski model.SKI) bool { return ski == testutil.Must(rpki.ComputeSKI(key.Public())) },
	}
}

func trustAnyKey(model.SKI) bool { return true }

func openLog(repository Repository, directory string) *Log[logtest.Values] {
	return testutil.Must(Open(newOptions(repository, directory, 0)))
}

func commitEvents(t *testing.T, log *Log[logtest.Values], events ...authority.Event) {
	t.Helper()
	_, err := log.Commit(t.Context(), func(view View[logtest.Values]) (change Change[logtest.Values], _ error) {
		if change.Events = events; view.Revision == 0 {
			change.Seed = &logtest.Values{}
		}
		return change, nil
	})
	require.NoError(t, err)
}

func runLog(t *testing.T, log *Log[logtest.Values]) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = log.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestCheckpointsBoundTheRepositoryWhileTheFileKeepsEveryCommit(t *testing.T) {
	repository, directory := logtest.NewRepository(), t.TempDir()
	options := newOptions(repository, directory, 0)
	options.HasLease = func() bool { return true }
	log := testutil.Must(Open(options))
	stop := runLog(t, log)
	commitEvents(t, log, logtest.NewEvent("first", "value"))
	early := repository.Snapshot()
	revocation := logtest.NewEvent("key", "revoked")
	revocation.Cause = ledger.CauseEmergency
	commitEvents(t, log, revocation)
	for index := range 40 {
		commitEvents(t, log, logtest.NewEvent("large", fmt.Sprint(index, strings.Repeat("0", 10<<10))))
		require.Eventually(t, func() bool { return !repository.Snapshot()[testID].NeedsCheckpoint() }, testTimeout, time.Millisecond)
	}
	require.Less(t, repository.Snapshot()[testID].CountBytes(), 200<<10)
	expected := testutil.Must(log.Synchronize(t.Context())).State
	require.Equal(t, expected, testutil.Must(openLog(repository, "").Synchronize(t.Context())).State)
	stop()

	repository.Restore(early)
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("fork", "value"))
	restarted := openLog(repository, directory)
	require.Equal(t, expected, restarted.GetView().State)
	expected["fork"] = "value"
	require.Equal(t, expected, testutil.Must(restarted.Synchronize(t.Context())).State)
}

func TestEveryPrefixOfTheFileOpens(t *testing.T) {
	repository, directory := logtest.NewRepository(), t.TempDir()
	log := openLog(repository, directory)
	commitEvents(t, log, logtest.NewEvent("name", "first"))
	commitEvents(t, log, logtest.NewEvent("name", "second"))
	require.NoError(t, log.SaveCopy())
	path := filepath.Join(directory, formatFileName(testID))
	parsed, isLog := ParseFileName(filepath.Base(path))
	require.True(t, isLog && parsed == testID)
	content := testutil.Must(os.ReadFile(path))
	for length := 0; length < len(content); length += 97 {
		require.NoError(t, os.WriteFile(path, content[:length], 0o600))
		require.Equal(t, logtest.Values{"name": "second"}, testutil.Must(openLog(repository, directory).Synchronize(t.Context())).State)
	}
}

func TestRepositoryCannotDictateTheState(t *testing.T) {
	repository := logtest.NewRepository()
	log := openLog(repository, "")
	commitEvents(t, log, logtest.NewEvent("name", "genuine"))
	genuine := repository.Snapshot()
	options := newOptions(repository, "", 1)
	options.IsTrustedKey = trustAnyKey
	forger := testutil.Must(Open(options))
	commitEvents(t, forger, logtest.NewEvent("forged", "value"))
	view, err := log.Synchronize(t.Context())
	require.ErrorContains(t, err, "which this host does not know")
	require.Equal(t, logtest.Values{"name": "genuine"}, view.State)

	repository.Restore(genuine) // The forged commit returns as a lost one.
	commitEvents(t, log, logtest.NewEvent("name", "later"))
	forger.copy.getSigner = nil
	testutil.Must(forger.copy.update(t.Context(), repository, 0))
	require.Len(t, repository.Snapshot()[testID].Forked, 1)
	require.Equal(t, logtest.Values{"name": "later"}, testutil.Must(log.Synchronize(t.Context())).State)
	require.Empty(t, repository.Snapshot()[testID].Forked)
}

func TestHostWithOnlyTheNextKeyReadsTheLogOnceThatKeyHasSignedTheHead(t *testing.T) {
	repository := logtest.NewRepository()
	var keyIndex atomic.Int32
	options := newOptions(repository, "", 0)
	options.GetSigner = func() crypto.Signer { return getTestKeys()[keyIndex.Load()] }
	options.IsTrustedKey, options.HasLease = trustAnyKey, func() bool { return true }
	log := testutil.Must(Open(options))
	commitEvents(t, log, logtest.NewEvent("name", "value"))
	keyIndex.Store(1)
	runLog(t, log)
	restored := testutil.Must(Open(newOptions(repository, "", 1)))
	testutil.WaitForSuccess(t, testTimeout, func() error { _, err := restored.Synchronize(t.Context()); return err })
	require.Equal(t, logtest.Values{"name": "value"}, restored.GetView().State)
}

func TestReplacedKeyIsTrustedOnlyWithTheSecret(t *testing.T) {
	repository := logtest.NewRepository()
	openHost := func(keyIndex int, secret string) *Log[logtest.Values] {
		options := newOptions(repository, "", keyIndex)
		options.Secret = []byte(secret)
		return testutil.Must(Open(options))
	}
	outdated, current := openHost(0, "secret"), openHost(1, "secret")
	commitEvents(t, outdated, logtest.NewEvent("name", "genuine"))
	require.Equal(t, logtest.Values{"name": "genuine"}, testutil.Must(current.Synchronize(t.Context())).State)
	backup := repository.Snapshot()

	commitEvents(t, openHost(0, "guess"), logtest.NewEvent("forged", "value"))
	_, err := current.Synchronize(t.Context())
	require.ErrorContains(t, err, "has replaced")

	repository.Restore(backup) // A lost commit under the replaced key returns after a fork.
	commitEvents(t, outdated, logtest.NewEvent("lost", "value"))
	repository.Restore(backup)
	commitEvents(t, current, logtest.NewEvent("name", "later"))
	outdated.copy.getSigner = nil
	testutil.Must(outdated.copy.update(t.Context(), repository, 0))
	require.Equal(t, logtest.Values{"name": "later", "lost": "value"}, testutil.Must(current.Synchronize(t.Context())).State)
}

func TestOutboxKeepsItsOrderAndARestoredOneUndoesNothing(t *testing.T) {
	repository, directory, backup := logtest.NewRepository(), t.TempDir(), t.TempDir()
	log := openLog(repository, directory)
	queued := []authority.Event{logtest.NewEvent("name", "first"), logtest.NewEvent("name", "second"), logtest.NewEvent("other", "queued")}
	for _, event := range queued {
		require.NoError(t, log.Enqueue(event))
	}
	for index, event := range testutil.Must(log.ListQueued()) {
		queued[index].Version = event.Version
	}
	require.Equal(t, queued, testutil.Must(log.ListQueued()))
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	commitEvents(t, openLog(repository, ""), logtest.NewEvent("other", "later"))
	require.Equal(t, logtest.Values{"name": "second", "other": "later"}, testutil.Must(log.Synchronize(t.Context())).State)
	require.Empty(t, testutil.Must(log.ListQueued()))

	commitEvents(t, log, logtest.NewEvent("name", "third"))
	view := testutil.Must(openLog(repository, backup).Synchronize(t.Context()))
	require.Equal(t, log.GetView().Revision, view.Revision)
}
