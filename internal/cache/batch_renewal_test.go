package cache

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
)

func TestBatchOfARevokedSignerIsRenewedOnce(t *testing.T) {
	federation := identitytest.NewFederation(t)
	records := revocation.Set{{KeyID: model.KeyID{ASN: 1}, Cause: revocation.CauseEmergency, ExpiresAt: time.Unix(1e10, 0).UTC()}}
	signBatch := func(name string) revocation.Batch {
		signer := federation.IssueCredentials(identity.FederationASN, identity.RoleRepo, name)
		return testutil.Must(feed.SignBatch(signer, revocation.Batch{Records: revocation.AppendRecords(nil, records)}))
	}
	store := testutil.Must(openRevocationStore(filepath.Join(t.TempDir(), revocationFileName)))
	store.AddBatch(signBatch("revoked"), records)
	credentials, renewed, fetchCount := federation.IssueCredentials(1, identity.RoleCache, "cache"), signBatch("valid"), 0
	renewer := &batchRenewer{store, credentials, func(context.Context, []model.KeyID) (revocation.Batch, error) {
		fetchCount++
		return renewed, nil
	}}
	expectFetchCount := func(expected int) {
		require.NoError(t, store.file.Flush())
		require.NoError(t, renewer.renewBatches(t.Context()))
		require.Equal(t, expected, fetchCount)
	}
	expectFetchCount(0)
	root := federation.GetAuthority(identity.FederationASN)
	require.NoError(t, root.RevokeLeaves(identity.RoleRepo, "revoked"))
	require.NoError(t, credentials.ApplyTrustUpdate(root.ExportTrustUpdate()))
	expectFetchCount(1)
	expectFetchCount(1)
	require.Contains(t, testutil.Must(store.ListBatches(records)), renewed)
}
