package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestOnlyNewConnectionsWaitForHandshakesAndNoneKeepsItsSlot(t *testing.T) {
	federation := identitytest.NewFederation(t)
	credentials := federation.IssueCredentials(0, identity.RoleRepo, "server")
	listener := QueueHandshakes(testutil.Must(net.Listen("tcp", "127.0.0.1:0")))
	address, slots, mux := listener.Addr().String(), listener.(queueingListener).slots, NewMux(credentials)
	HandleQuery(mux, "GET /", AllowPublic, func(*http.Request) (int, error) { return 0, nil })
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		_ = Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(false)), mux, slog.Default())
	})
	newClient := func() *Client {
		return NewClient(federation.IssueCredentials(1, identity.RoleCache, "cache"), identity.AcceptAny)
	}

	// A client stalls inside its first record, another sends no TLS, and a third stays connected.
	for range runtime.GOMAXPROCS(0) + 1 {
		for _, content := range []string{"\x16\x03\x01\x01", "not a TLS record"} {
			connection := testutil.Must(net.Dial("tcp", address))
			t.Cleanup(func() { _ = connection.Close() })
			testutil.Must(connection.Write([]byte(content)))
		}
		require.NoError(t, newClient().Get(t.Context(), address+"/", nil))
	}
	established, waiting := newClient(), newClient()
	require.NoError(t, established.Get(t.Context(), address+"/", nil))

	for range cap(slots) {
		slots <- struct{}{}
	}
	require.NoError(t, established.Get(t.Context(), address+"/", nil))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, waiting.Get(ctx, address+"/", nil), context.DeadlineExceeded)
	prioritized := newClient()
	prioritized.RequestPriority()
	require.NoError(t, prioritized.Get(t.Context(), address+"/", nil))
	<-slots
	require.NoError(t, waiting.Get(t.Context(), address+"/", nil))
}
