package dashboard

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func TestSnapshotWaitsWhileDaemonsKeepAnswering(t *testing.T) {
	const answerInterval = 110 * time.Millisecond
	for _, test := range []struct {
		answerCount, silentCount int
		expected                 time.Duration
	}{
		{3, 0, 3 * answerInterval},
		{3, 1, collectionTimeout},
		{20, 0, 20 * answerInterval},
		{20, 1, 2500 * time.Millisecond},
		{100, 0, maxCollectionTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			var running []chan struct{}
			for number := range test.silentCount + test.answerCount {
				refreshed := make(chan struct{})
				running = append(running, refreshed)
				if number >= test.silentCount {
					defer time.AfterFunc(time.Duration(number-test.silentCount+1)*answerInterval, func() { close(refreshed) }).Stop()
				}
			}
			startTime := time.Now()
			waitForQueries(t.Context(), running)
			require.Equal(t, test.expected, time.Since(startTime), "%+v", test)
		})
	}
}

func TestSilentDaemonHidesNoOtherFromTheFederation(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	credentials := federation.IssueCredentials(64500, identity.RoleRouter, "r1")
	silent, listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0")), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = silent.Close() }()
	mux := httpapi.NewMux(credentials)
	httpapi.HandleQuery(mux, daemon.HealthPath, httpapi.AllowPublic, func(*http.Request) (daemon.Health, error) {
		return daemon.Health{Ready: true}, nil
	})
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	daemons := testutil.Must(fleet.OpenServers([]string{listener.Addr().String(), silent.Addr().String()},
		federation.IssueCredentials(0, identity.RoleOperator, "anna"), time.Minute))
	defer daemons.Close()
	require.Empty(t, NewFleetSource(daemons).CollectNodes(t.Context())[0].Error)
}
