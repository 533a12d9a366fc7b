package fleet

import (
	"errors"
	"net/http"
	"net/url"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestReloadIsRepeatedOnceAfterAClosedConnection(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	var failureCount atomic.Int64
	address := serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, "first"), func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "POST "+daemon.ReloadPath, httpapi.AllowPublic, func(*http.Request) (struct{}, error) {
			remainingCount := failureCount.Add(-1)
			if remainingCount >= 0 {
				panic(http.ErrAbortHandler)
			}
			return struct{}{}, nil
		})
	})
	daemons := testutil.Must(OpenServers([]string{address}, federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()

	failureCount.Store(1)
	nodes, err := daemons.ReloadConfigs(t.Context(), IsMemberCA)
	require.NoError(t, err)
	require.Len(t, nodes, 1)

	failureCount.Store(2)
	nodes, err = daemons.ReloadConfigs(t.Context(), IsMemberCA)
	require.ErrorContains(t, err, "no answer from")
	require.Empty(t, nodes)
}

func TestQueryIsRepeatedAfterAnyTransportErrorButATimeout(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	address := serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, "first"), func(*httpapi.Mux) {})
	daemons := testutil.Must(OpenServers([]string{address}, federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	for cause, expectedCount := range map[error]int{syscall.EPIPE: 2, errors.New("closed idle connection"): 2, syscall.ETIMEDOUT: 1} {
		attemptCount := 0
		_, err := QueryWithRetry(t.Context(), daemons, IsMemberCA, func(*Endpoint) ([]int, error) {
			attemptCount++
			return nil, describeTransportError(address, &url.Error{Err: cause})
		})
		require.ErrorIs(t, err, cause)
		require.Equal(t, expectedCount, attemptCount, "%v", cause)
	}
}
