package follower

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const testASN = 64500

// mockRepository has no ledger while its epoch is 0.
type mockRepository struct {
	epoch       uint64
	state       *ledger.State
	appendError error
}

func (r *mockRepository) UpdateLedgerCopy(
	_ context.Context, previous publication.LedgerCopy, _ time.Duration,
) (publication.LedgerCopy, error) {
	if r.epoch == 0 {
		return previous, publication.ErrNoLedger
	}
	return publication.LedgerCopy{Query: previous.Query, Epoch: r.epoch, Position: r.state.GetPosition(), Time: time.Now(),
		State: r.state, RestartCount: int(r.epoch)}, nil
}

func (r *mockRepository) AppendEntries(_ context.Context, entries ...ledger.Entry) (result api.LedgerResult, err error) {
	if r.appendError == nil {
		r.state, result.Refusals = r.state.AppendEntries(ledger.Writer{Identity: "ca", Member: testASN, IsCA: true}, time.Now(), entries...)
	}
	return result, r.appendError
}

func (r *mockRepository) PushEntries(_ context.Context, lost []ledger.Entry) error {
	if r.appendError == nil {
		r.state = r.state.ApplyEntries(r.state.AdmitRestoredEntries(testASN, time.Now(), lost)...)
	}
	return r.appendError
}

func (r *mockRepository) loseEntries() {
	r.epoch++
	r.state = new(ledger.State).BeginEpoch(r.epoch)
}

func startFollower(t *testing.T, repository Repository, path string) *Follower {
	f := New(path, testASN)
	f.SetRepository(repository)
	require.NoError(t, f.Synchronize(t.Context()))
	return f
}

func quarantineRouter(t *testing.T, f *Follower, name string) {
	require.NoError(t, f.Commit(t.Context(), ledger.Entry{Kind: ledger.KindQuarantined, Member: testASN, Router: name}))
}

func isQuarantined(state *ledger.State, name string) bool {
	return state.GetRouter(testASN, name).Quarantine.IsSet()
}

func TestViewKeepsLostEntriesUntilTheyAreAppendedAgain(t *testing.T) {
	repository := &mockRepository{epoch: 1, state: &ledger.State{}}
	f := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	quarantineRouter(t, f, "r1")
	repository.loseEntries()
	repository.appendError = os.ErrDeadlineExceeded
	require.Error(t, f.Synchronize(t.Context()))
	require.True(t, isQuarantined(f.GetView().State, "r1"))

	repository.loseEntries()
	repository.appendError = nil
	require.NoError(t, f.Synchronize(t.Context()))
	require.True(t, isQuarantined(repository.state, "r1"))
	require.Same(t, repository.state, f.GetView().State)
}

func TestRestartedCAAppendsLostEntriesFromADamagedFile(t *testing.T) {
	repository := &mockRepository{epoch: 1, state: &ledger.State{}}
	path := filepath.Join(t.TempDir(), "ledger")
	f := startFollower(t, repository, path)
	for _, name := range []string{"r1", "r2", "r3"} {
		quarantineRouter(t, f, name)
		require.NoError(t, f.file.saveCopy(f.latest))
	}
	require.NoError(t, os.Truncate(path, testutil.Must(os.Stat(path)).Size()-10))
	repository.loseEntries()
	startFollower(t, repository, path)
	entries, _ := repository.state.ListEntries(ledger.Query{}, math.MaxInt)
	require.Len(t, entries, 2)
	require.True(t, isQuarantined(repository.state, "r1") && isQuarantined(repository.state, "r2"))
}

func TestOutdatedCopyRepeatsNoLiftedQuarantine(t *testing.T) {
	repository := &mockRepository{epoch: 1, state: &ledger.State{}}
	active := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	quarantineRouter(t, active, "r1")
	standby := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	lift := ledger.Entry{Kind: ledger.KindQuarantineLifted, Member: testASN, Router: "r1", Basis: active.GetView().Position}
	require.NoError(t, active.Commit(t.Context(), lift))
	repository.loseEntries()
	for _, f := range []*Follower{active, standby} {
		require.NoError(t, f.Synchronize(t.Context()))
		require.False(t, isQuarantined(repository.state, "r1"))
		require.Equal(t, 2, repository.state.CountEntries())
	}
}

func TestStandbyPushesItsLostEntriesAndThenFollowsTheNewEpoch(t *testing.T) {
	repository := &mockRepository{epoch: 1, state: &ledger.State{}}
	path := filepath.Join(t.TempDir(), "ledger")
	standby := startFollower(t, repository, path)
	quarantineRouter(t, standby, "r1")
	repository.loseEntries()
	quarantineRouter(t, startFollower(t, repository, filepath.Join(t.TempDir(), "ledger")), "r2")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	standby.Run(ctx, model.Cycle(time.Second), func(err error) { require.NoError(t, err); cancel() })
	require.Same(t, repository.state, standby.GetView().State)

	repository.loseEntries()
	startFollower(t, repository, path)
	require.True(t, isQuarantined(repository.state, "r1") && isQuarantined(repository.state, "r2"))
}

func TestFileWithOtherKindsKeepsItsEntriesAndIsReadAgain(t *testing.T) {
	file, query := &cacheFile{path: filepath.Join(t.TempDir(), "ledger")}, ledger.Query{Kinds: []ledger.Kind{ledger.KindRootRetired}}
	state := new(ledger.State).ApplyEntries(ledger.Entry{Kind: ledger.KindRootRetired, SKI: model.SKI{1}})
	require.NoError(t, file.saveCopy(publication.LedgerCopy{Query: query, Epoch: 7, State: state}))
	require.EqualValues(t, 7, file.loadCopy(query).Epoch)
	loaded := file.loadCopy(ledger.Query{Kinds: ledger.FederationKinds})
	require.Zero(t, loaded.Epoch)
	require.Equal(t, 1, loaded.State.CountEntries())
}
