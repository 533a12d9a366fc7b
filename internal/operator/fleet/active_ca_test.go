package fleet

import (
	"context"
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

// serveCA serves the health endpoint and the given handlers, and returns the address.
func serveCA(t *testing.T, credentials *identity.Credentials, addHandlers func(*httpapi.Mux)) string {
	listener := openListener(t)
	mux := httpapi.NewMux(credentials)
	httpapi.HandleQuery(mux, "GET "+daemon.HealthPath, httpapi.AllowPublic, func(*http.Request) (daemon.Health, error) {
		return daemon.Health{Identity: credentials.Identity()}, nil
	})
	addHandlers(mux)
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	return listener.Addr().String()
}

func TestWaitForATakeoverOutlastsTheRestartOfTheStandby(t *testing.T) {
	const stateFailing, stateHanging = "failing", "hanging"
	for name, test := range map[string]struct{ holderState, firstState, secondState, finalState string }{
		"the holder is down":                           {stateFailing, api.LeaseStandby, stateFailing, api.LeaseActive},
		"the holder hangs":                             {stateHanging, api.LeaseStandby, stateFailing, api.LeaseActive},
		"the standby stays down":                       {stateFailing, api.LeaseStandby, stateFailing, stateFailing},
		"the first poll meets the restart":             {stateFailing, stateFailing, api.LeaseActive, api.LeaseActive},
		"the first poll meets it and the holder hangs": {stateHanging, stateFailing, api.LeaseActive, api.LeaseActive},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			federation := identitytest.NewFederation(t)
			// Each query takes the next state, and the last one repeats.
			startCA := func(name string, states ...string) string {
				var queryCount atomic.Int64
				return serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, name), func(mux *httpapi.Mux) {
					httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(request *http.Request) (api.LeaseStatus, error) {
						switch state := states[min(int(queryCount.Add(1)), len(states))-1]; state {
						case stateHanging:
							<-request.Context().Done()
						case api.LeaseStandby, api.LeaseActive:
							return api.LeaseStatus{State: state}, nil
						}
						return api.LeaseStatus{}, httpapi.Errorf(http.StatusServiceUnavailable, "the CA is stopping")
					})
				})
			}
			addresses := []string{startCA("first", test.holderState), startCA("second", test.firstState, test.secondState, test.finalState)}
			daemons := testutil.Must(OpenServers(addresses, federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Hour))
			defer daemons.Close()
			ctx, cancel := context.WithTimeout(t.Context(), takeoverTimeout/2)
			defer cancel()
			authority, err := daemons.FindActiveCA(ctx, 64500)
			require.NoError(t, ctx.Err())
			if test.finalState == stateFailing {
				require.ErrorContains(t, err, "the CA is stopping")
				return
			}
			require.NoError(t, err)
			require.Equal(t, "second", authority.GetIdentity().Name)
		})
	}
}

func TestOnlyARolloverWithAnIDIsRepeatedAtTheSuccessorWithItsFirstPosition(t *testing.T) {
	federation := identitytest.NewFederation(t)
	var hasLostLease atomic.Bool
	startCA := func(name string, isSuccessor bool) string {
		return serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, name), func(mux *httpapi.Mux) {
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
		})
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

func TestOnlyCAAmongSeveralDaemonsMayAnswerAfterThePromotionTimeout(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	var queryCount atomic.Int64
	authority := serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, "ca"), func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(request *http.Request) (api.LeaseStatus, error) {
			if queryCount.Add(1) == 1 {
				<-request.Context().Done()
			}
			return api.LeaseStatus{State: api.LeaseActive}, request.Context().Err()
		})
	})
	router := serveCA(t, federation.IssueCredentials(64500, identity.RoleRouter, "r1"), func(*httpapi.Mux) {})
	daemons := testutil.Must(OpenServers([]string{authority, router},
		federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	_, err := daemons.FindActiveCA(t.Context(), 64500)
	require.NoError(t, err)
}

func TestEmergencyHasTheAgeOfTheSearchForTheOnlyCA(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	address := serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, "ca"), func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(*http.Request) (api.LeaseStatus, error) {
			time.Sleep(minRequestAge)
			return api.LeaseStatus{State: api.LeaseActive}, nil
		})
		httpapi.HandleJSON(mux, "POST "+api.PathRollovers, httpapi.AllowPublic,
			func(_ *http.Request, request api.RolloverRequest) (float64, error) { return request.AgeSeconds, nil })
	})
	daemons := testutil.Must(OpenServers([]string{address}, federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	var ageSeconds float64
	authority := testutil.Must(daemons.FindActiveCA(t.Context(), 64500))
	require.NoError(t, authority.Post(t.Context(), api.PathRollovers, api.RolloverRequest{Emergency: true}, &ageSeconds))
	require.GreaterOrEqual(t, ageSeconds, minRequestAge.Seconds())
}
