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
		State: r.state}, nil
}

func (r *mockRepository) AppendEntries(_ context.Context, entries ...ledger.Entry) (result api.LedgerResult, err error) {
	if r.appendError == nil {
		r.state, result.Refusals = r.state.AppendEntries(ledger.Writer{Identity: "ca", Member: testASN, IsCA: true}, time.Now(), entries...)
	}
	return result, r.appendError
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

// unverifyingRepository refuses every entry until hasSuccession, like a repository that lacks the key of their signatures.
type unverifyingRepository struct {
	mockRepository
	hasSuccession bool
}

func (r *unverifyingRepository) AppendEntries(ctx context.Context, entries ...ledger.Entry) (result api.LedgerResult, err error) {
	if r.hasSuccession {
		return r.mockRepository.AppendEntries(ctx, entries...)
	}
	for range entries {
		result.Refusals = append(result.Refusals, &ledger.Refusal{Code: ledger.CodeForbidden})
	}
	return result, nil
}

func TestRevocationUnderALostAnchorKeyIsRestoredAfterItsSuccession(t *testing.T) {
	ski := model.SKI{1}
	revocation := ledger.Entry{Time: time.Now(), Kind: ledger.KindKeyRevokedByFederation, Member: testASN, SKI: ski, Proof: []byte{1}}
	repository := &unverifyingRepository{mockRepository: mockRepository{epoch: 1, state: new(ledger.State).ApplyEntries(revocation)}}
	f := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	repository.loseEntries()
	require.NoError(t, f.Synchronize(t.Context()), "the refusal must not block the CA")
	runOnce := func() (saveErr error) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.Run(ctx, model.Cycle(time.Second), func() bool { return true }, func(err error) { saveErr = err; cancel() })
		return saveErr
	}
	require.ErrorContains(t, runOnce(), ski.String())
	repository.hasSuccession = true
	require.NoError(t, runOnce())
	require.True(t, repository.state.IsKeyRevoked(testASN, ski))
}

func TestStandbySavesTheLedgerOnceAnotherCAHasRestoredARefusedRevocation(t *testing.T) {
	revocation := ledger.Entry{Time: time.Now(), Kind: ledger.KindKeyRevokedByFederation, Member: testASN, SKI: model.SKI{1}, Proof: []byte{1}}
	repository := &unverifyingRepository{mockRepository: mockRepository{epoch: 1, state: new(ledger.State).ApplyEntries(revocation)}}
	f := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	repository.loseEntries()
	require.NoError(t, f.Synchronize(t.Context()))
	repository.state = repository.state.ApplyEntries(revocation)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.Run(ctx, model.Cycle(time.Second), func() bool { return false }, func(err error) { require.NoError(t, err); cancel() })
}

// pollWithoutLease runs one iteration of f.Run.
func pollWithoutLease(t *testing.T, f *Follower) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.Run(ctx, model.Cycle(time.Second), func() bool { cancel(); return false }, func(err error) { require.NoError(t, err) })
}

func TestStandbyFollowsNewEpochOnceItsLostEntriesAreRestored(t *testing.T) {
	repository := &mockRepository{epoch: 1, state: &ledger.State{}}
	active := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	revokeKey := func(ski model.SKI) {
		entry := ledger.Entry{Kind: ledger.KindKeyRevoked, Member: testASN, SKI: ski, Cause: ledger.CauseEmergency}
		require.NoError(t, active.Commit(t.Context(), entry))
	}
	revokeKey(model.SKI{1})
	path := filepath.Join(t.TempDir(), "ledger")
	standby := startFollower(t, repository, path)
	repository.loseEntries()
	pollWithoutLease(t, standby)
	require.True(t, standby.GetView().IsKeyRevoked(testASN, model.SKI{1}))

	revokeKey(model.SKI{2})
	pollWithoutLease(t, standby)
	repository.loseEntries()
	startFollower(t, repository, path)
	require.True(t, repository.state.IsKeyRevoked(testASN, model.SKI{1}))
	require.True(t, repository.state.IsKeyRevoked(testASN, model.SKI{2}))
}

func TestPredictedViewHasLostAndLaterEntries(t *testing.T) {
	repository := &mockRepository{epoch: 1, state: &ledger.State{}}
	standby := startFollower(t, repository, filepath.Join(t.TempDir(), "ledger"))
	quarantineRouter(t, standby, "r1")
	repository.loseEntries()
	quarantineRouter(t, startFollower(t, repository, filepath.Join(t.TempDir(), "ledger")), "r2")
	pollWithoutLease(t, standby)
	view := standby.PredictRestoredView()
	require.True(t, isQuarantined(view.State, "r1") && isQuarantined(view.State, "r2"))
	require.Equal(t, repository.state.GetPosition(), view.LastEntryPosition)
	require.False(t, isQuarantined(repository.state, "r1"))
}
