package cli

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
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

func TestEmergencyFailsIfItsCADropsTheTimeOfSuspicion(t *testing.T) {
	follower := rolloverFollower{authority: startMockCA(t, func(*httpapi.Mux) {})}
	result := api.Rollover{OldSKI: model.SKI{1}, Phase: api.PhaseDone}
	require.NoError(t, follower.checkResult(t.Context(), result))
	follower.request.SuspectedAt = time.Now()
	require.ErrorContains(t, follower.checkResult(t.Context(), result), "key revoke "+result.OldSKI.String()+" --suspected-at")
}

func TestKeyRevocationFailsIfItsCAIgnoresARetiredKey(t *testing.T) {
	retired, stolen := model.KeyID{SKI: model.SKI{1}}, model.KeyID{SKI: model.SKI{2}}
	authority := startMockCA(t, func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, api.PathHistory, httpapi.AllowPublic, func(*http.Request) ([]api.KeyEvent, error) {
			return []api.KeyEvent{
				{Type: api.EventRevocationAcknowledged, KeyID: retired},
				{Type: api.EventRevocationAcknowledged, KeyID: stolen, Emergency: true},
			}, nil
		})
	})
	require.NoError(t, checkRevocationRecorded(t.Context(), authority, stolen.SKI))
	require.ErrorContains(t, checkRevocationRecorded(t.Context(), authority, retired.SKI), "key revoke "+retired.SKI.String())
}
