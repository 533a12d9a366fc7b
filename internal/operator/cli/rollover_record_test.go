package cli

import (
	"crypto/tls"
	"encoding/gob"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// Each append is one Raft entry, with which the CA's own commit conflicts.
func TestEmergenciesOfManyRoutersAreRecordedInFewAppends(t *testing.T) {
	const member, routerCount = 64500, 300
	authority := startMockCA(t, func(mux *httpapi.Mux) {
		httpapi.HandleQuery(mux, "GET "+api.PathRollovers+"/{id}", httpapi.AllowPublic, func(request *http.Request) (api.Rollover, error) {
			return api.Rollover{ID: request.PathValue("id"), Router: request.PathValue("id"), Emergency: true, Phase: api.PhasePublish}, nil
		})
	})
	state := new(ledger.State)
	var followers []*rolloverFollower
	for index := range routerCount {
		name := fmt.Sprint("r", index)
		state = state.ApplyEntries(ledger.Entry{Time: time.Now(), Kind: ledger.KindKeyActivated, Member: member, ASN: member, Router: name,
			SKI: model.SKI{1, byte(index), byte(index >> 8)}})
		followers = append(followers, &rolloverFollower{authority: authority, request: api.RolloverRequest{ID: name, Emergency: true}})
	}
	credentials := identitytest.NewFederation(t).IssueCredentials(identity.FederationASN, identity.RoleRepo, "replica")
	mux := httpapi.NewMux(credentials)
	var appendCount, entryCount atomic.Int64
	httpapi.HandleQuery(mux, api.PathLedgerEntries, httpapi.AllowPublic, func(*http.Request) (api.LedgerPage, error) {
		return api.LedgerPage{}, nil
	})
	mux.Handle(api.PathLedgerSummary, httpapi.AllowPublic, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, gob.NewEncoder(writer).Encode(state.BuildSummary(ledger.SummaryQuery{Member: member}, time.Now())))
	}))
	httpapi.HandleJSON(mux, api.PathLedgerAppend, httpapi.AllowPublic, func(_ *http.Request, body api.LedgerAppend) (api.LedgerResult, error) {
		appendCount.Add(1)
		entryCount.Add(int64(len(body.Entries)))
		return api.LedgerResult{Refusals: make([]*ledger.Refusal, len(body.Entries))}, nil
	})
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	daemons := testutil.Must(fleet.OpenServers([]string{listener.Addr().String()}, credentials, time.Minute))
	defer daemons.Close()
	for _, follower := range followers {
		follower.daemons = daemons
	}

	roundCount := 0
	for ; len(followers) > 0 && roundCount < 10; roundCount++ { // A loaded machine may need several.
		followers = recordEmergencies(t.Context(), member, followers)
	}
	require.Empty(t, followers)
	require.GreaterOrEqual(t, entryCount.Load(), int64(routerCount))
	require.LessOrEqual(t, appendCount.Load(), int64(4*roundCount))
}
