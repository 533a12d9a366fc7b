package httpapi

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

// startRevocableServer returns a server, its client, and a function that gives the client the server's revocation.
func startRevocableServer(t *testing.T) (mux *Mux, address string, client *Client, revokeServer func()) {
	federation := identitytest.NewFederation(t)
	mux, address = startServer(t, federation.IssueCredentials(64500, identity.RoleRouter, "server"))
	credentials := federation.IssueCredentials(64500, identity.RoleCA, "client")
	client = NewClient(credentials, identity.AcceptAny)
	t.Cleanup(client.Close)
	authority := federation.GetAuthority(64500)
	require.NoError(t, authority.RevokeLeaves(identity.RoleRouter, "server"))
	return mux, address, client, func() { assert.NoError(t, credentials.ApplyTrustUpdate(authority.ExportTrustUpdate())) }
}

func TestClientSendsNothingToRevokedServerOnOpenConnection(t *testing.T) {
	mux, address, client, revokeServer := startRevocableServer(t)
	var requestCount atomic.Int32
	mux.HandleFunc("POST /key", AllowPublic, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })
	require.NoError(t, client.Post(t.Context(), address+"/key", "first", nil))
	revokeServer()
	require.Error(t, client.Post(t.Context(), address+"/key", "second", nil))
	require.ErrorContains(t, client.Post(t.Context(), address+"/key", "third", nil), "is revoked")
	require.EqualValues(t, 1, requestCount.Load())
}

func TestClientRefusesResponseOfServerRevokedDuringRequest(t *testing.T) {
	mux, address, client, revokeServer := startRevocableServer(t)
	mux.HandleFunc("GET /poll", AllowPublic, func(http.ResponseWriter, *http.Request) { revokeServer() })
	_, err := client.Stream(t.Context(), http.MethodGet, address+"/poll", nil)
	require.ErrorContains(t, err, "is revoked")
}

func TestClientEndsStreamOfRevokedServer(t *testing.T) {
	mux, address, client, revokeServer := startRevocableServer(t)
	HandleQuery(mux, "GET /stream", AllowPublic, func(*http.Request) (string, error) { return "content", nil })
	stream, err := client.Stream(t.Context(), http.MethodGet, address+"/stream", nil)
	require.NoError(t, err)
	revokeServer()
	content, err := io.ReadAll(stream)
	require.ErrorContains(t, err, "is revoked")
	require.Empty(t, content)
	require.NoError(t, stream.Close())
}
