package httpapi

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongArrayIsRefusedBeforeItIsDecoded(t *testing.T) {
	for _, length := range []int{MaxArrayLength, MaxArrayLength + 1} {
		var input struct{ Nested []struct{ Entries []int } }
		body := `{"text":"[,\",", "number":1e999, "nested":[{"entries":[` + strings.Repeat("0,", length-1) + "0]}]}"
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body))
		err := ReadBoundedJSON(request, 64500, MaxRequestBytes, &input)
		if length > MaxArrayLength {
			require.ErrorContains(t, err, "an array exceeds the limit")
			require.Empty(t, input.Nested)
		} else {
			require.NoError(t, err)
			require.Len(t, input.Nested[0].Entries, length)
		}
	}
}

// channelListener accepts the connections of a channel.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error   { close(l); return nil }
func (l channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestConnectionWithoutItsAnnouncedBodyIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer func() { _ = client.Close() }()
		listener := make(channelListener, 1)
		listener <- server
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- Serve(ctx, listener, NewMux(nil), slog.New(slog.DiscardHandler)) }()
		defer func() { cancel(); require.NoError(t, <-result) }()
		require.NoError(t, client.SetDeadline(time.Now().Add(readBodyTimeout)))
		_, err := io.WriteString(client, "GET /unknown HTTP/1.1\r\nHost: replica\r\nContent-Length: 10\r\n\r\n")
		require.NoError(t, err)
		_, err = io.ReadAll(client)
		require.NoError(t, err)
	})
}
