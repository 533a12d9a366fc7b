package cli

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// startMockCA serves an active lease, and the handlers that addHandlers registers.
func startMockCA(t *testing.T, addHandlers func(*httpapi.Mux)) *fleet.Endpoint {
	credentials := identitytest.NewFederation(t).IssueCredentials(64500, identity.RoleCA, "ca")
	mux := httpapi.NewMux(credentials)
	httpapi.HandleQuery(mux, api.PathLease, httpapi.AllowPublic, func(*http.Request) (api.LeaseStatus, error) {
		return api.LeaseStatus{State: api.LeaseActive}, nil
	})
	addHandlers(mux)
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	daemons := testutil.Must(fleet.OpenServers([]string{listener.Addr().String()}, credentials, time.Minute))
	t.Cleanup(daemons.Close)
	return daemons.Endpoints[0]
}
