package fleet

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func openListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.9.3:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestUnreachableDaemonDoesNotHideOthers(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(64500, identity.RoleCA, "ca")
	mux := httpapi.NewMux(credentials)
	for path, response := range map[string]any{
		daemon.HealthPath: daemon.Health{Identity: credentials.Identity()},
		api.PathRollovers: []api.RolloverStatus{{Router: "r1"}},
	} {
		httpapi.HandleQuery(mux, path, httpapi.AllowRead, func(*http.Request) (any, error) { return response, nil })
	}
	unresponsive, responsive := openListener(t), openListener(t)
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(responsive, credentials.NewServerConfig(true)), mux, slog.Default())
	}()
	daemons, err := OpenServers([]string{unresponsive.Addr().String(), "https://" + responsive.Addr().String() + "/"}, credentials, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	defer daemons.Close()
	// Without a handshake timeout, a search that waited for every daemon would not return.
	client, _ := daemons.Endpoints[0].getClient()
	client.HTTP.Transport.(*http.Transport).TLSHandshakeTimeout = 0

	if actual, err := daemons.FindRouterCA(t.Context(), "r1"); actual != daemons.Endpoints[1] {
		t.Errorf("CA = %v, %v; expected the responsive daemon", actual, err)
	}
	_ = unresponsive.Close()
	rows, err := QueryList[api.RolloverStatus](t.Context(), daemons, IsMemberCA, api.PathRollovers)
	if len(rows) != 1 || err == nil || !strings.Contains(err.Error(), unresponsive.Addr().String()) {
		t.Errorf("rows = %v, error = %v; expected one row and the failed address", rows, err)
	}
}
