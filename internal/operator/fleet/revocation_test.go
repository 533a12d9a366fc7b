package fleet

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
)

func TestRevocationIsRecordedOnlyBeforeAReplicaReceivesIt(t *testing.T) {
	federation := identitytest.NewFederation(t)
	operator := federation.IssueCredentials(identity.FederationASN, identity.RoleOperator, "operator")
	replica := federation.IssueCredentials(identity.FederationASN, identity.RoleRepo, "replica")
	var recordCount, refusalCount atomic.Int32
	revokeKey := func(address string) error {
		daemons := OpenNodes("the test", []Node{{Identity: replica.Identity(), Address: address}}, func() {}, time.Minute)
		defer daemons.Close()
		daemons.GetCredentials = func() (*identity.Credentials, error) { return operator, nil }
		daemons.RecordRevocation = func(_ model.SKI, isRefusal bool) error {
			map[bool]*atomic.Int32{false: &recordCount, true: &refusalCount}[isRefusal].Add(1)
			return nil
		}
		_, err := daemons.revokeAtReplicas(t.Context(), api.KeyRevocation{}, true, nil)
		return err
	}

	stopped := openListener(t)
	require.NoError(t, stopped.Close())
	require.Error(t, revokeKey(stopped.Addr().String()))
	require.Zero(t, recordCount.Load(), "records of a request that reached no replica")

	require.NoError(t, revokeKey(serveCA(t, replica, func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "POST "+revocation.PathRequest, httpapi.AllowPublic, func(*http.Request) (revocation.Receipt, error) {
			assert.EqualValues(t, 1, recordCount.Load(), "records when the replica receives the request")
			return revocation.Receipt{}, nil
		})
	})))
	require.Zero(t, refusalCount.Load(), "refusals of an accepted or unanswered request")

	require.Error(t, revokeKey(serveCA(t, replica, func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "POST "+revocation.PathRequest, httpapi.AllowPublic, func(*http.Request) (revocation.Receipt, error) {
			return revocation.Receipt{}, httpapi.Errorf(http.StatusForbidden, "the key is another member's")
		})
	})))
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestRevocationThatOnlyTheTrustAnchorReceivesIsRecorded(t *testing.T) {
	federation := identitytest.NewFederation(t)
	operator := federation.IssueCredentials(identity.FederationASN, identity.RoleOperator, "operator")
	anchor := federation.IssueCredentials(identity.FederationASN, identity.RoleCA, "anchor")
	var recordCount, refusalCount atomic.Int32
	address := serveCA(t, anchor, func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(*http.Request) (api.LeaseStatus, error) {
			return api.LeaseStatus{State: api.LeaseActive}, nil
		})
		httpapi.HandleQuery(mux, "POST "+api.PathKeyRevoke, httpapi.AllowPublic, func(*http.Request) (api.Key, error) {
			if recordCount.Load() == 2 {
				return api.Key{}, httpapi.Errorf(http.StatusNotFound, "no such key")
			}
			assert.EqualValues(t, 1, recordCount.Load(), "records when the trust anchor receives the request")
			return api.Key{}, nil
		})
	})
	daemons := testutil.Must(OpenServers([]string{address}, operator, time.Minute))
	defer daemons.Close()
	daemons.RecordRevocation = func(_ model.SKI, isRefusal bool) error {
		map[bool]*atomic.Int32{false: &recordCount, true: &refusalCount}[isRefusal].Add(1)
		return nil
	}
	for expectedRefusalCount := range 2 {
		_, err := daemons.revokeAtCA(t.Context(), api.KeyRevocation{}, true, make(chan uint32, 1))
		require.Equal(t, expectedRefusalCount == 1, err != nil, "error: %v", err)
		require.EqualValues(t, expectedRefusalCount, refusalCount.Load())
	}
}
