package fleet

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
