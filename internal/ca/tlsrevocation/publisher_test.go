package tlsrevocation

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

type fakeRepository struct {
	mutex sync.Mutex
	epoch uint64
	trust api.Trust
	// readCount counts the reads that returned a TLS update.
	readCount int
}

func (r *fakeRepository) ReadTrust(context.Context) (api.Trust, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readCount += min(len(r.trust.TLSUpdate), 1)
	return r.trust, nil
}

func (r *fakeRepository) AddTrust(_ context.Context, trust api.Trust) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.trust = trust
	return nil
}

func (r *fakeRepository) getEpoch() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.epoch
}

// loseTrust begins an epoch without the TLS update, once the CA has read that back. It reports whether it has.
func (r *fakeRepository) loseTrust() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readCount == 0 {
		return false
	}
	r.epoch++
	r.trust = api.Trust{}
	r.readCount = 0
	return true
}

func TestRevocationsAreSentAgainInEachNewEpoch(t *testing.T) {
	federation := identitytest.NewFederation(t)
	directory := t.TempDir()
	authority := federation.GetAuthority(64500)
	require.NoError(t, authority.RevokeLeaves(identity.RoleOperator, "leaked"))
	require.NoError(t, authority.Save(directory))
	process := &daemon.Daemon{
		Alarms: daemon.NewAlarms(slog.New(slog.DiscardHandler)), Credentials: federation.IssueCredentials(64500, identity.RoleCA, "ca"),
	}
	repository := &fakeRepository{epoch: 1}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		assert.NoError(t, Run(t.Context(), process, repository, repository.getEpoch, directory, &durable.TimeoutWriter{}))
	})
	for range 3 {
		require.Eventually(t, repository.loseTrust, checkInterval/3, 10*time.Millisecond)
	}
}

func TestHungDiskFailsTheSynchronizationInsteadOfBlockingIt(t *testing.T) {
	directory := t.TempDir()
	authority := identitytest.NewFederation(t).GetAuthority(64500)
	require.NoError(t, authority.RevokeLeaves(identity.RoleOperator, "leaked"))
	require.NoError(t, authority.Save(directory))
	var writer durable.TimeoutWriter
	go func() { _ = writer.RunWrite("", func() error { <-t.Context().Done(); return nil }) }()
	require.Eventually(t, writer.IsBusy, time.Minute, time.Millisecond)
	require.ErrorIs(t, synchronizeDirectory(t.Context(), &fakeRepository{}, directory, &writer), os.ErrDeadlineExceeded)
}
