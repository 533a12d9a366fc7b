package fleet

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

// openFleetInTakeover returns two CAs of network asn. "first" reports holder, or fails if that has no state.
// "second" is a standby for one query, and then active.
func openFleetInTakeover(t *testing.T, asn uint32, holder api.LeaseStatus) *Fleet {
	federation := identitytest.NewFederation(t)
	startCA := func(name string, statuses ...api.LeaseStatus) string {
		var queryCount atomic.Int64
		return serveCA(t, federation.IssueCredentials(asn, identity.RoleCA, name), func(mux *httpapi.Mux) {
			httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowPublic, func(*http.Request) (api.LeaseStatus, error) {
				status := statuses[min(int(queryCount.Add(1)), len(statuses))-1]
				if status.State == "" {
					return status, httpapi.Errorf(http.StatusServiceUnavailable, "the CA is stopping")
				}
				return status, nil
			})
		})
	}
	addresses := []string{
		startCA("first", holder), startCA("second", api.LeaseStatus{State: api.LeaseStandby}, api.LeaseStatus{State: api.LeaseActive}),
	}
	daemons := testutil.Must(OpenServers(addresses, federation.IssueCredentials(asn, identity.RoleOperator, "anna"), time.Minute))
	t.Cleanup(daemons.Close)
	return daemons
}

func TestFederationOperatorFindsTheSuccessorOfTheTrustAnchor(t *testing.T) {
	for name, holder := range map[string]api.LeaseStatus{"down": {}, "cut off": {State: api.LeaseActive, Error: "no repository"}} {
		t.Run(name, func(t *testing.T) {
			authority, err := openFleetInTakeover(t, identity.FederationASN, holder).FindTrustAnchor(t.Context())
			require.NoError(t, err)
			require.Equal(t, "second", authority.GetIdentity().Name)
		})
	}
}

func TestReadsAndUpdatesReachTheSuccessor(t *testing.T) {
	getName := func(endpoint *Endpoint) ([]string, error) { return []string{endpoint.GetIdentity().Name}, nil }
	names, err := QueryActiveCAs(t.Context(), openFleetInTakeover(t, 64500, api.LeaseStatus{}), IsMemberCA, getName)
	require.NoError(t, err)
	require.Equal(t, []string{"second"}, names)
	names, err = UpdateActiveCAs(t.Context(), openFleetInTakeover(t, 64500, api.LeaseStatus{}), IsMemberCA, getName)
	require.NoError(t, err)
	require.Equal(t, []string{"second"}, names)
}

func TestTakeoverReturnsOnceTheStandbyServesAsTheActiveCA(t *testing.T) {
	federation := identitytest.NewFederation(t)
	var queryCount atomic.Int64
	address := serveCA(t, federation.IssueCredentials(64500, identity.RoleCA, "standby"), func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "POST "+api.PathLease, httpapi.AllowSameNetwork(identity.RoleOperator),
			func(*http.Request) (api.LeaseStatus, error) { return api.LeaseStatus{State: api.LeaseActive}, nil })
		httpapi.HandleQuery(mux, "GET "+api.PathCARollover, httpapi.AllowRead, func(*http.Request) (rollover api.CARollover, _ error) {
			switch queryCount.Add(1) {
			case 1:
				return rollover, httpapi.Errorf(http.StatusConflict, "this CA is a standby")
			case 2:
				panic(http.ErrAbortHandler)
			}
			return rollover, nil
		})
	})
	daemons := testutil.Must(OpenServers([]string{address}, federation.IssueCredentials(64500, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	require.Equal(t, api.LeaseActive, testutil.Must(daemons.Endpoints[0].TakeOverLease(t.Context())).State)
	require.EqualValues(t, 3, queryCount.Load())
}
