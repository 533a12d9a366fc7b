package fleet

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestOnlyARolloverWithAnIDIsRepeatedAtTheSuccessor(t *testing.T) {
	federation := identitytest.NewFederation(t)
	var hasLostLease atomic.Bool
	startCA := func(name string, isSuccessor bool) string {
		credentials, listener := federation.IssueCredentials(64500, identity.RoleCA, name), openListener(t)
		mux := httpapi.NewMux(credentials)
		httpapi.HandleQuery(mux, "GET "+daemon.HealthPath, httpapi.AllowPublic, func(*http.Request) (daemon.Health, error) {
			return daemon.Health{Identity: credentials.Identity()}, nil
		})
		httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(*http.Request) (api.LeaseStatus, error) {
			if hasLostLease.Load() == isSuccessor {
				return api.LeaseStatus{State: api.LeaseActive}, nil
			}
			return api.LeaseStatus{State: api.LeaseStandby}, nil
		})
		httpapi.HandleJSON(mux, "POST "+api.PathRollovers, httpapi.AllowPublic, func(*http.Request, api.RolloverRequest) (string, error) {
			if isSuccessor {
				return name, nil
			}
			hasLostLease.Store(true)
			return "", httpapi.Errorf(http.StatusServiceUnavailable, "the CA has lost its lease")
		})
		go func() {
			_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
		}()
		return listener.Addr().String()
	}
	daemons := testutil.Must(OpenServers([]string{startCA("first", false), startCA("second", true)}, federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	for id, expectedName := range map[string]string{"": "", "a": "second"} {
		hasLostLease.Store(false)
		var name string
		err := testutil.Must(daemons.FindActiveCA(t.Context(), 64500)).Post(t.Context(), api.PathRollovers, api.RolloverRequest{ID: id}, &name)
		require.Equal(t, expectedName, name, err)
	}
}
