package httpapi

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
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
