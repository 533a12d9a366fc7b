package failover

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestClientLeavesALeaderOncePerTerm(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(0, identity.RoleRepo, "replica")
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var terms [2]atomic.Uint64
	var addresses []string
	for index := range terms {
		listener, mux := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), httpapi.NewMux(credentials)
		addresses, mux.GetShedTerm = append(addresses, listener.Addr().String()), func(*http.Request) uint64 { return terms[index].Load() }
		httpapi.HandleQuery(mux, "GET /", httpapi.AllowPublic, func(*http.Request) (int, error) { return index, nil })
		servers.Go(func() {
			_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(false)), mux, slog.Default())
		})
	}
	client, group := httpapi.NewClient(credentials, identity.AcceptAny), NewGroup(addresses, time.Hour)
	defer client.Close()
	requireServers := func(expectedIndexes ...int) {
		for _, expected := range expectedIndexes {
			index, err := Call(t.Context(), group, time.Hour, func(ctx context.Context, attempt Attempt) (index int, err error) {
				err = client.Get(ctx, attempt.BaseURL, &index)
				return index, err
			})
			require.NoError(t, err)
			require.Equal(t, expected, index)
		}
	}
	requireServers(0, 0)
	terms[0].Store(1)
	requireServers(0, 1, 1)
	group.PreferNextReplica() // As after a failure of the follower.
	requireServers(0, 0)
	terms[0].Store(2)
	requireServers(0, 1)
}
