package tlsauthority

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

// trustRepository stores the last update, and has an empty log.
type trustRepository struct {
	Repository
	Log
	trust api.Trust
}

func (r *trustRepository) AddTrust(_ context.Context, trust api.Trust) error {
	r.trust = trust
	return nil
}

func (r *trustRepository) GetInventory() (identity.Inventory, bool) { return nil, true }

func TestRevocationIsPublishedWhileAHungWriteHoldsTheDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, repository := newIssuerFixture(t), &trustRepository{}
		holder := f.issueCredentials(t, identity.Terms{})
		own := testutil.Must(identity.NewCredentials(testutil.Must(f.otherHost.IssueLeaf(identity.RoleCA, "ca"))))
		f.ReadTrust = func(context.Context) (api.Trust, error) { return repository.trust, nil }
		service := &Service{
			Issuer: f.Issuer, Repository: repository, Log: repository,
			Daemon: &daemon.Daemon{Credentials: own, Logger: slog.New(slog.DiscardHandler)},
		}
		lock := testutil.Must(durable.LockDirectory(f.Directory))
		defer func() { require.NoError(t, lock.Close()) }()
		request := httptest.NewRequestWithContext(t.Context(), "POST", api.PathTLSRevocations, nil)
		result, err := service.HandleRevocation(request, api.TLSRevocation{Role: identity.RoleRouter, Name: "r1"})
		require.NoError(t, err)
		require.True(t, result.IsRecorded)
		require.NoError(t, holder.ApplyTrustUpdate(repository.trust.TLSUpdate))
		require.ErrorContains(t, holder.CheckOwnRevocation(), "is revoked")
		time.Sleep(lockTimeout) // The abandoned update ends after its next delay.
	})
}
