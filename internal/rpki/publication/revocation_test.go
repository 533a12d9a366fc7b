package publication

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
)

func TestRepeatedRevocationAsksForThePriorityHandshake(t *testing.T) {
	federation := identitytest.NewFederation(t)
	credentials := federation.IssueCredentials(0, identity.RoleRepo, "replica")
	listener, mux, config := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), httpapi.NewMux(credentials), credentials.NewServerConfig(false)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.ContainsFunc(hello.SupportedProtos, func(name string) bool { return name != "http/1.1" }) {
			return nil, net.ErrClosed // As after the timeout of the ordinary queue.
		}
		return nil, nil
	}
	httpapi.HandleQuery(mux, "POST "+revocation.PathRequest, httpapi.AllowPublic, func(*http.Request) (revocation.Receipt, error) {
		return revocation.Receipt{Member: 1}, nil
	})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { _ = httpapi.Serve(t.Context(), tls.NewListener(listener, config), mux, slog.Default()) })
	address := listener.Addr().String()
	client := NewClient(federation.IssueCredentials(1, identity.RoleCA, "ca"), []string{address, address}, time.Hour)
	defer client.Close()
	receipt, err := client.RevokeKey(t.Context(), revocation.Request{})
	require.NoError(t, err)
	require.EqualValues(t, 1, receipt.Member)
}
