package fleet

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// serveResponses starts a daemon that answers each path with a fixed value.
func serveResponses(t *testing.T, credentials *identity.Credentials, responses map[string]any) net.Listener {
	mux := httpapi.NewMux(credentials)
	listener := openListener(t)
	for path, response := range responses {
		httpapi.HandleQuery(mux, path, httpapi.AllowAnyNetwork(), func(*http.Request) (any, error) { return response, nil })
	}
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.Default())
	}()
	return listener
}

func TestUnreachableDaemonDoesNotHideOthers(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(64500, identity.RoleCA, "ca")
	unresponsive := openListener(t)
	responsive := serveResponses(t, credentials, map[string]any{
		daemon.HealthPath: daemon.Health{Identity: credentials.Identity()},
		api.PathLease:     api.LeaseStatus{State: api.LeaseAcquiring},
		api.PathRollovers: []api.RolloverStatus{{Router: "r1"}},
	})
	daemons, err := OpenServers([]string{unresponsive.Addr().String(), "https://" + responsive.Addr().String() + "/"}, credentials,
		time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	defer daemons.Close()
	// Without a handshake timeout, a search that waited for every daemon would not return.
	client, _ := daemons.Endpoints[0].getClient()
	client.GetTransport().TLSHandshakeTimeout = 0

	if actual, err := daemons.FindRouterCA(t.Context(), "r1"); err != nil || actual.Address != daemons.Endpoints[1].Address {
		t.Errorf("CA = %v, %v; expected the responsive daemon", actual, err)
	}
	_ = unresponsive.Close()
	rows, err := QueryList[api.RolloverStatus](t.Context(), daemons, IsMemberCA, api.PathRollovers)
	if len(rows) != 1 || err == nil || !strings.Contains(err.Error(), unresponsive.Addr().String()) {
		t.Errorf("rows = %v, error = %v; expected one row and the failed address", rows, err)
	}
}

func TestCertificateDeterminesTheIdentityOfADaemon(t *testing.T) {
	federation := identitytest.NewFederation(t)
	member := serveResponses(t, federation.IssueCredentials(64501, identity.RoleCA, "ca"), map[string]any{
		daemon.HealthPath: daemon.Health{Identity: identity.Identity{Role: identity.RoleCA, Name: "ta"}},
	})
	daemons, err := OpenServers([]string{member.Addr().String()}, federation.IssueCredentials(0, identity.RoleOperator, "operator"),
		time.Minute)
	require.NoError(t, err)
	defer daemons.Close()
	_, err = daemons.FindTrustAnchor(t.Context())
	require.ErrorContains(t, err, "no trust anchor")
}

func TestListsComeFromTheLatestHolderBesideADeadCAAndAStandby(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(64500, identity.RoleCA, "ca")
	servers := []string{openListener(t).Addr().String()}
	for index, state := range []string{api.LeaseStandby, api.LeaseActive, api.LeaseActive} {
		servers = append(servers, serveResponses(t, credentials, map[string]any{
			daemon.HealthPath: daemon.Health{}, api.PathLease: api.LeaseStatus{State: state, LeaseID: api.LeaseID{Counter: uint64(index)}},
			api.PathRollovers: []api.RolloverStatus{{Router: fmt.Sprint(index)}},
		}).Addr().String())
	}
	daemons, err := OpenServers(servers, credentials, time.Hour)
	require.NoError(t, err)
	defer daemons.Close()
	rows, err := QueryList[api.RolloverStatus](t.Context(), daemons, IsMemberCA, api.PathRollovers)
	require.NoError(t, err)
	require.Equal(t, []api.RolloverStatus{{Router: "2"}}, rows)
}

func TestRouterNameInTwoNetworksIsAmbiguousForTheFederation(t *testing.T) {
	federation := identitytest.NewFederation(t)
	var servers []string
	for _, asn := range []uint32{64500, 64501} {
		for _, role := range []identity.Role{identity.RoleRouter, identity.RoleCA} {
			servers = append(servers, serveResponses(t, federation.IssueCredentials(asn, role, "umea"), map[string]any{
				daemon.HealthPath: daemon.Health{}, api.PathLease: api.LeaseStatus{State: api.LeaseActive},
				api.PathRollovers: []api.RolloverStatus{{Router: "umea"}},
			}).Addr().String())
		}
	}
	daemons, err := OpenServers(servers, federation.IssueCredentials(0, identity.RoleOperator, "anna"), time.Minute)
	require.NoError(t, err)
	defer daemons.Close()
	_, err = daemons.FindRouter(t.Context(), "umea")
	require.ErrorContains(t, err, "AS64500, AS64501")
	_, err = daemons.FindRouterCA(t.Context(), "umea")
	require.ErrorContains(t, err, "AS64500, AS64501")
	router, err := daemons.FindRouter(t.Context(), "AS64501/umea")
	require.NoError(t, err)
	require.EqualValues(t, 64501, router.GetIdentity().ASN)
}

func TestFederationOperatorRefusesAMemberThatAListedReplicaKnowsAsRevoked(t *testing.T) {
	federation := identitytest.NewFederation(t)
	member := serveResponses(t, federation.IssueCredentials(64500, identity.RoleCA, "ca"), map[string]any{
		daemon.HealthPath: daemon.Health{}, api.PathLease: api.LeaseStatus{State: api.LeaseActive},
		api.PathRollovers: []api.RolloverStatus{{Router: "r1"}},
	})
	operator := federation.IssueCredentials(0, identity.RoleOperator, "anna")
	root := federation.GetAuthority(0)
	require.NoError(t, root.RevokeMember(64500))
	replica := serveResponses(t, federation.IssueCredentials(0, identity.RoleRepo, "repo1"), map[string]any{
		daemon.HealthPath: daemon.Health{}, api.PathTrust: api.Trust{TLSUpdate: root.ExportTrustUpdate()},
	})
	daemons, err := OpenServers([]string{member.Addr().String(), replica.Addr().String()}, operator, time.Minute)
	require.NoError(t, err)
	defer daemons.Close()
	_, err = daemons.Endpoints[0].FetchHealth(t.Context())
	require.NoError(t, err)
	_, err = daemons.Endpoints[0].OpenStream(t.Context(), api.PathRollovers)
	require.Error(t, err)
	rows, err := QueryList[api.RolloverStatus](t.Context(), daemons, IsMemberCA, api.PathRollovers)
	require.ErrorContains(t, err, "is revoked")
	require.Empty(t, rows)
}
