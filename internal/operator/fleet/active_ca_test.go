package fleet

import (
	"crypto/tls"
	"fmt"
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

func TestOnlyARolloverWithAnIDIsRepeatedAtTheSuccessorWithItsFirstPosition(t *testing.T) {
	federation := identitytest.NewFederation(t)
	var hasLostLease atomic.Bool
	startCA := func(name string, isSuccessor bool) string {
		credentials := federation.IssueCredentials(64500, identity.RoleCA, name)
		listener := openListener(t)
		mux := httpapi.NewMux(credentials)
		httpapi.HandleQuery(mux, "GET "+daemon.HealthPath, httpapi.AllowPublic, func(*http.Request) (daemon.Health, error) {
			return daemon.Health{Identity: credentials.Identity()}, nil
		})
		httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(*http.Request) (api.LeaseStatus, error) {
			status := api.LeaseStatus{State: api.LeaseStandby, LedgerPosition: 7}
			if hasLostLease.Load() == isSuccessor {
				status.State = api.LeaseActive
			}
			if hasLostLease.Load() {
				status.LedgerPosition++
			}
			return status, nil
		})
		httpapi.HandleJSON(mux, "POST "+api.PathRollovers, httpapi.AllowPublic,
			func(_ *http.Request, request api.RolloverRequest) (string, error) {
				if isSuccessor {
					return fmt.Sprintf("%s at %d", name, *request.Position), nil
				}
				hasLostLease.Store(true)
				return "", httpapi.Errorf(http.StatusServiceUnavailable, "the CA has lost its lease")
			})
		go func() {
			_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
		}()
		return listener.Addr().String()
	}
	daemons := testutil.Must(OpenServers([]string{startCA("first", false), startCA("second", true)},
		federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	for id, expectedName := range map[string]string{"": "", "a": "second at 7"} {
		hasLostLease.Store(false)
		var name string
		authority := testutil.Must(daemons.FindActiveCA(t.Context(), 64500))
		err := authority.Post(t.Context(), api.PathRollovers, api.RolloverRequest{ID: id, Position: authority.RequestPosition}, &name)
		require.Equal(t, expectedName, name, err)
	}
}
