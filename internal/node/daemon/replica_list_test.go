package daemon

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestReplicaListIsOutdatedIfNoAddressIsThatOfASuccessor(t *testing.T) {
	federation, logger := identitytest.NewFederation(t), slog.New(slog.DiscardHandler)
	credentials := federation.IssueCredentials(identity.FederationASN, identity.RoleRepo, "listed")
	mux := httpapi.NewMux(credentials)
	httpapi.HandleQuery(mux, api.PathRepoStatus, httpapi.AllowPublic, func(*http.Request) (api.RepoStatus, error) {
		return api.RepoStatus{Name: "listed"}, nil
	})
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, logger)
	}()
	node := &Daemon{Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache"), Alarms: NewAlarms(logger)}
	listAlarms := func(successors ...string) []Alarm {
		node.CheckReplicaList([]string{listener.Addr().String()}, 1, successors)
		return node.Alarms.List()
	}
	testutil.WaitUntil(t, time.Minute, "the alarm", func() bool { return len(listAlarms("listed", "unlisted")) == 1 })
	require.Contains(t, listAlarms("listed", "unlisted")[0].Text, `["unlisted"]`)
	require.Empty(t, listAlarms("listed"))
}
