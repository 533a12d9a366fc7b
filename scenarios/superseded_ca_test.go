package scenarios

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// addRouters enrols routers at both CAs.
func (p caPair) addRouters(routers ...ca.RouterConfig) {
	for _, m := range []publishingMember{p.first, p.standby} {
		editSettings(m.testLab, m.node, func(settings *ca.Config) { settings.Routers = append(settings.Routers, routers...) })
		require.NoError(m.t, m.reloadConfig())
	}
}

func createKeyRequest() string {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	der := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key))
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der}))
}

func (m publishingMember) enrolKey(router, request string) (key api.EnrolledKey, err error) {
	err = m.Post(m.t.Context(), m.node, api.PathKeyEnrol, api.KeyEnrolment{Router: router, Request: request}, &key)
	return key, err
}

func TestSupersededCARunsNoCommandAndListsNoKeys(t *testing.T) {
	p := startCAPair(t)
	// The command records each attempt, and fails, so the switch stays pending.
	commandPath := filepath.Join(t.TempDir(), "switch")
	require.NoError(t, os.WriteFile(commandPath, []byte("#!/bin/sh\necho \"$PATHSEAL_SKI\" >>\"$0.log\"\nexit 1\n"), 0o700))
	p.addRouters(ca.RouterConfig{Name: "edge", External: true, SwitchCommand: config.Path(commandPath)})
	key := testutil.Must(p.first.enrolKey("edge", createKeyRequest()))
	testutil.WaitForSuccess(t, labTimeout, func() error { return os.Remove(commandPath + ".log") })

	p.first.cutFromRepository()
	p.standby.takeOver()
	var emergency api.Rollover
	request := api.RolloverRequest{Router: "edge", Emergency: true, Quarantine: true}
	require.NoError(t, p.standby.Post(t.Context(), p.standby.node, api.PathRollovers, request, &emergency))
	p.standby.waitForKeyState(key.SKI, api.KeyRevoked)
	for _, path := range []string{api.PathKeys, api.PathKeyHistory} {
		require.ErrorContains(t, p.first.Get(t.Context(), p.first.node, path, nil), "lease", path)
	}
	require.NoError(t, os.RemoveAll(commandPath+".log"))
	time.Sleep(p.first.Cycle.Duration()) // A pending command is repeated ten times per cycle.
	require.NoFileExists(t, commandPath+".log")
	require.Contains(t, p.first.getRouterStatus("edge").RouterError, "was not run")
}

func TestRevokedKeyIsNeverCertifiedAgainAfterATakeover(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	p := startCAPair(t)
	var routers []ca.RouterConfig
	for index := range 64 { // With so many, the member record has capacity for one revoked key per router.
		routers = append(routers, ca.RouterConfig{Name: fmt.Sprint("edge", index), External: true})
	}
	p.addRouters(routers...)
	leakedRequest := createKeyRequest()
	for _, request := range []string{leakedRequest, createKeyRequest()} {
		key := testutil.Must(p.first.enrolKey("edge0", request))
		require.NoError(t, p.first.Post(t.Context(), p.first.node, api.PathKeyRevoke, key.KeyID, nil))
	}
	p.standby.takeOver()
	_, err := p.standby.enrolKey("edge0", leakedRequest)
	require.ErrorContains(t, err, "certified before")
}

func TestStandbyWithAnOlderConfigurationGivesADecommissionedRouterNoKey(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	p := startCAPair(t)
	expectedCount := p.first.getCacheStatus().KeyCount - 2
	labtest.RunJSON(t, nil, "ca", "decommission-router", "r4", "--config", p.first.ResolvePath(p.first.node.ConfigFile))
	require.NoError(t, p.first.reloadConfig())
	p.first.killNode(p.first.FindNode("router:r4"))
	testutil.WaitUntil(t, labTimeout, "both keys are revoked", func() bool { return p.first.getCacheStatus().KeyCount == expectedCount })
	p.first.startNode(p.first.FindNode("router:r4"))

	p.standby.takeOver()
	var keys []api.Key
	require.NoError(t, p.standby.Get(t.Context(), p.standby.node, api.PathKeys, &keys))
	for _, key := range keys {
		require.Equal(t, api.KeyRevoked, key.State)
	}
	require.Contains(t, p.standby.waitForAlarm(p.standby.node, "config_differs").Text, "enrol router r4")

	// Both a later request and a reload that adds the table enrol the router again.
	result := p.runAtBoth("rollover", "start", "r4", "--wait")
	require.Zero(t, result.ExitCode, result.Stderr)
	configPath := p.standby.ResolvePath(p.standby.node.ConfigFile)
	address := testutil.Must(ca.LoadConfig(configPath)).Routers[0].Address
	p.standby.deleteRouterTable()
	require.NoError(t, p.standby.reloadConfig())
	labtest.RunJSON(t, nil, "ca", "enrol-router", "r4", address, "--config", configPath)
	require.NoError(t, p.standby.reloadConfig())
	testutil.WaitUntil(t, labTimeout, "r4 has a standby key", func() bool { return !p.standby.getRouterStatus("r4").StandbySKI.IsZero() })
}
