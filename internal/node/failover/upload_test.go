package failover

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

// pipeListener accepts the connections that dialPipe creates.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l <- server
	return client, nil
}

func TestUploadThatMakesProgressCompetesOnceAndDoesNotTimeOut(t *testing.T) {
	checkUpload(t, 20, 1)
	checkUpload(t, 200, 2)
}

// checkUpload sends blockCount blocks to replicas that read one a second.
func checkUpload(t *testing.T, blockCount int, expectedRequestCount int64) {
	synctest.Test(t, func(t *testing.T) {
		credentials := identitytest.NewFederation(t).IssueCredentials(1, identity.RoleCA, "ca")
		var requestCount atomic.Int64
		readSlowly := func(_ http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, progressBytes) {
				time.Sleep(time.Second)
			}
		}
		listener := make(pipeListener)
		go func() {
			secured := tls.NewListener(listener, credentials.NewServerConfig(true))
			_ = httpapi.Serve(t.Context(), secured, http.HandlerFunc(readSlowly), slog.New(slog.DiscardHandler))
		}()
		client := httpapi.NewClient(credentials, identity.AcceptAny)
		client.GetTransport().DialContext = listener.dialPipe
		defer client.Close()
		group := newOrderedGroup([]string{"first", "second", "third"}, 10*time.Minute)
		_, err := Call(t.Context(), group, 0, func(ctx context.Context, attempt Attempt) (struct{}, error) {
			return struct{}{}, client.Post(attempt.TrackUpload(ctx), attempt.BaseURL, bytes.NewReader(make([]byte, blockCount*progressBytes)), nil)
		})
		require.NoError(t, err)
		require.Equal(t, expectedRequestCount, requestCount.Load())
		time.Sleep(time.Minute) // The handler of the cancelled request ends.
	})
}
