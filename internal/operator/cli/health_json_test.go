package cli

import (
	"bytes"
	"crypto/tls"
	"encoding/gob"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func TestHealthJSONHoldsTheLedgerAlarmThatFailsTheCommand(t *testing.T) {
	now, id := time.Now(), model.KeyID{ASN: 64500, SKI: model.SKI{1}}
	activatedAt := now.Add(-ledger.MaxKeyLifetime - time.Hour)
	summary := ledger.Summary{
		Time:    now,
		Members: []ledger.Member{{ASN: id.ASN, CAKeys: []model.SKI{{2}}, Certification: ledger.Decision{Position: 2, At: now}}},
		Routers: []ledger.Router{{Member: id.ASN, Name: "r1", ActiveSKI: id.SKI}},
		Keys:    ledger.KeyList{{KeyID: id, Member: id.ASN, Router: "r1", PublishedAt: activatedAt, ActivatedAt: activatedAt}},
	}
	federation := identitytest.NewFederation(t)
	replica := federation.IssueCredentials(0, identity.RoleRepo, "0")
	mux := httpapi.NewMux(replica)
	httpapi.HandleQuery(mux, "/", httpapi.AllowPublic, func(*http.Request) (struct{}, error) { return struct{}{}, nil })
	httpapi.HandleQuery(mux, daemon.HealthPath, httpapi.AllowPublic, func(*http.Request) (daemon.Health, error) {
		return daemon.Health{Ready: true}, nil
	})
	mux.HandleFunc(api.PathLedgerSummary, httpapi.AllowPublic, func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, gob.NewEncoder(writer).Encode(summary))
	})
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = httpapi.Serve(t.Context(), tls.NewListener(listener, replica.NewServerConfig(true)), mux, slog.New(slog.DiscardHandler))
	}()
	operator := federation.IssueCredentials(0, identity.RoleOperator, "ann")
	daemons := testutil.Must(fleet.OpenServers([]string{listener.Addr().String()}, operator, time.Minute))
	defer daemons.Close()

	var output bytes.Buffer
	command := &cobra.Command{}
	command.Flags().Bool("json", true, "")
	command.SetOut(&output)
	command.SetContext(t.Context())
	require.Error(t, showVerdict(command, daemons))
	require.Contains(t, output.String(), `"ledger_key_overdue"`)
}
