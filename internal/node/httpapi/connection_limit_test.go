package httpapi

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

type mockConnection struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *mockConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *mockConnection) Close() error         { c.isClosed = true; return nil }

func TestParallelHandshakesEvictOlderIdleConnections(t *testing.T) {
	const maxCount = 100
	limiter := newConnectionLimiter(maxCount)
	var connections []*mockConnection
	addConnection := func(host int) {
		connections = append(connections, &mockConnection{host: byte(host)})
		limiter.observeState(connections[len(connections)-1], http.StateNew)
	}
	for index := range maxCount + maxParallelHandshakes {
		addConnection(min(index, maxCount))
	}
	for index, connection := range connections {
		require.Equal(t, index < maxParallelHandshakes, connection.isClosed, index)
	}
	addConnection(maxCount)
	require.True(t, connections[maxCount].isClosed, "an address with more connections loses its own")
}

func TestReplicaKeepsItsConnectionsAtTheLimit(t *testing.T) {
	const maxCount = 16
	federation := identitytest.NewFederation(t)
	credentials := federation.IssueCredentials(0, identity.RoleRepo, "server")
	listener, mux := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), NewMux(credentials)
	HandleQuery(mux, "GET /", AllowPublic, func(request *http.Request) (string, error) { return request.RemoteAddr, nil })
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		_ = ServeWithLimit(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(false)), mux, slog.Default(), maxCount)
	})
	fetchSourceAddress := func(client *Client) (address string) {
		require.NoError(t, client.Get(t.Context(), listener.Addr().String()+"/", &address))
		return address
	}
	replica := NewClient(federation.IssueCredentials(0, identity.RoleRepo, "peer"), identity.AcceptAny)
	expected := fetchSourceAddress(replica)
	for range 2 * maxCount {
		fetchSourceAddress(NewClient(federation.IssueCredentials(1, identity.RoleCache, "cache"), identity.AcceptAny))
	}
	require.Equal(t, expected, fetchSourceAddress(replica))
}
