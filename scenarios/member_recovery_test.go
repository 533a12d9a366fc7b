package scenarios

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func TestUnpublishedRevocationIsNotReportedAsDone(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	ski := lab.waitUntilIdle().ActiveSKI
	heal := lab.blockConnections(func(connection inventory.Connection) bool {
		return connection.Source == lab.ca.ID && connection.Kind == inventory.KindPublication
	})
	result := lab.runCommand("rollover", "start", "r4", "--emergency", "--quarantine")
	assert.Equal(t, 1, result.ExitCode)
	assert.Contains(t, result.Stderr, "not durable")
	var keys []api.Key
	require.NoError(t, lab.Get(t.Context(), lab.ca, api.PathKeys+"?"+api.QueryUnconfirmed, &keys))
	require.NotEmpty(t, keys)
	require.NotContains(t, lab.runCommand("key", "list", "r4").Stdout, api.KeyRevoked)
	for _, key := range keys {
		require.NotEqual(t, api.KeyRevoked, key.State)
	}
	require.False(t, getRolloverStatus(t, lab.Inventory, "r4").Quarantined)
	require.Equal(t, daemon.SeverityCritical, lab.waitForAlarm(lab.ca, "revocation_unpublished").Severity)

	// Only the router, which was told to stop signing, remembers the request.
	lab.wipeCA()
	heal()
	lab.waitForRevocation(ski)
	require.Equal(t, daemon.SeverityWarning, lab.waitForAlarm(lab.ca, "router_quarantined").Severity)
}

func TestAcceptedEmergencyAndHistorySurviveTheLossOfTheCA(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	lab := startMemberLab(t, 10*time.Second)
	lab.runJSON(nil, "rollover", "start", "r4", "--wait")
	ski := lab.waitUntilIdle().ActiveSKI
	lab.killNode(lab.FindNode("router:r8")) // It holds the gates.
	var emergency api.Rollover
	lab.runJSON(&emergency, "rollover", "start", "r4", "--emergency", "--all-keys")
	require.NoError(t, os.Remove(lab.ResolvePath(lab.ca.EventLog)))
	lab.wipeCA()
	lab.waitForRevocation(ski)

	// The key's revocation can precede the successor's first write, with which the emergency learns of it.
	history := waitForMember(lab, api.PathKeyHistory, "the emergency has revoked", func(history api.KeyHistory) bool {
		return len(history.Rollovers) > 2 && !history.Rollovers[2].RevocationAcknowledgedAt.IsZero()
	})
	assert.Empty(t, history.Gaps)
	assert.Equal(t, emergency.ID, history.Rollovers[2].ID)
	assert.Contains(t, history.Rollovers[2].RevokedSKIs, ski)
}

// startSecondCA runs another process of the CA, with an empty disk, and returns the flags that select it.
func (l *memberLab) startSecondCA() []string {
	var settings ca.Config
	require.NoError(l.t, config.Load(l.ResolvePath(l.ca.ConfigFile), &settings))
	directory := l.t.TempDir()
	settings.APIListen = l.allocateAddress()
	settings.DataDirectory = "data"
	settings.EventLogFile = ""
	require.NoError(l.t, config.Write(filepath.Join(directory, "ca.toml"), &settings))
	labtest.StartCommand(l.t, "ca", "run", "--config", filepath.Join(directory, "ca.toml"))
	return []string{"--server", "https://" + settings.APIListen, "--credentials", l.GetOperatorDirectory(l.ca.ASN)}
}

func TestSupersededCACannotUndoAQuarantine(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	require.NoError(t, lab.supervisor.PauseNodes(t.Context(), lab.ca))
	quarantine := append([]string{"rollover", "start", "r4", "--emergency", "--quarantine", "--wait"}, lab.startSecondCA()...)
	testutil.WaitUntil(t, labTimeout, "the second CA has quarantined r4", func() bool {
		return labtest.RunCommand(t, quarantine...).ExitCode == 0
	})
	deliveredSKI := lab.fetchSigningStatus().DeliveredSKI

	require.NoError(t, lab.supervisor.ResumeNodes(t.Context(), lab.ca))
	var err error
	testutil.WaitUntil(t, labTimeout, "the first CA refuses requests", func() bool {
		err = lab.Post(t.Context(), lab.ca, api.PathRollovers, api.RolloverRequest{Router: "r4", Emergency: true}, nil)
		require.Error(t, err, "the superseded CA accepted a request")
		return httpapi.GetStatus(err) == http.StatusConflict
	})
	assert.ErrorContains(t, err, "holds the lease")
	status := lab.fetchSigningStatus()
	assert.Equal(t, deliveredSKI, status.DeliveredSKI)
	assert.Zero(t, status.SigningSKI)
}

// startKeyLosingRouter replaces r4 with a server that accepts each key and then reports that it has none.
func (l *memberLab) startKeyLosingRouter() (deliveryCount *atomic.Int32) {
	l.killNode(l.router)
	credentials := testutil.Must(identity.Load(identity.NewFiles(filepath.Join(filepath.Dir(l.ResolvePath(l.router.ConfigFile)), "tls"))))
	mux := httpapi.NewMux(credentials)
	deliveryCount = new(atomic.Int32)
	activateKey := func(_ *http.Request, activation api.KeyActivation) (status api.SigningKeyStatus, err error) {
		parsed, _ := x509.ParsePKCS8PrivateKey(activation.PrivateKey)
		if key, isDelivery := parsed.(*ecdsa.PrivateKey); isDelivery {
			deliveryCount.Add(1)
			status.DeliveredSKI, err = rpki.ComputeSKI(&key.PublicKey)
			status.SigningSKI = status.DeliveredSKI
		}
		return status, err
	}
	httpapi.HandleJSON(mux, api.PathSigningKey, httpapi.AllowRead, activateKey)
	stopKeys := func(*http.Request, api.SigningKeyStop) (status api.SigningKeyStatus, err error) { return status, nil }
	httpapi.HandleJSON(mux, api.PathSigningKeyStop, httpapi.AllowRead, stopKeys)
	listener := tls.NewListener(testutil.Must(host.Listen(l.t.Context(), l.router.APIAddress)), credentials.NewServerConfig(true))
	go func() { _ = httpapi.Serve(l.t.Context(), listener, mux, slog.New(slog.DiscardHandler)) }()
	return deliveryCount
}

func TestRouterThatKeepsReportingNoKeyGetsOnlyAFew(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	deliveryCount := lab.startKeyLosingRouter()
	lab.waitForStatus("the CA stops replacing the key", func(status api.RolloverStatus) bool {
		require.LessOrEqual(t, int(deliveryCount.Load()), rollover.MaxReplacements)
		return status.ReplacementSuspended
	})
	require.Equal(t, daemon.SeverityCritical, lab.waitForAlarm(lab.ca, "key_replacement_suspended").Severity)
}

func TestKeyAgeSurvivesRouterRestartAndCADiskLoss(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	lab := startMemberLab(t, 3*time.Second)
	before := lab.waitUntilIdle()
	lab.killNode(lab.router)
	lab.startNode(lab.router)
	testutil.WaitUntil(t, labTimeout, "r4 signs again", func() bool { return lab.fetchSigningStatus().SigningSKI == before.ActiveSKI })
	lab.wipeCA()
	after := lab.waitUntilIdle()
	assert.Equal(t, before.ActiveSKI, after.ActiveSKI)
	assert.WithinDuration(t, before.ActivatedAt, after.ActivatedAt, 0)
}
