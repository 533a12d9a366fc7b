package ca_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
)

// getCommandPath returns the path of a file in the working directory of the member's commands.
func (f *fixture) getCommandPath(name string) string {
	return filepath.Join(filepath.Dir(f.member.configPath), name)
}

func (f *fixture) writeCommand(name, script string) config.Path {
	require.NoError(f.t, os.WriteFile(f.getCommandPath(name), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	return config.Path(f.getCommandPath(name))
}

func (f *fixture) waitForCommandFile(name string) {
	f.t.Helper()
	f.waitUntil("a command has created "+name, func() bool {
		_, err := os.Stat(f.getCommandPath(name))
		return err == nil
	})
}

// writeKeyRequest writes the certification request of a new key, and returns its SKI.
func (f *fixture) writeKeyRequest(name string) model.SKI {
	key := testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	request := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key))
	require.NoError(f.t, os.WriteFile(f.getCommandPath(name), ca.EncodePEM(ca.PEMRequest, request), 0o600))
	return model.SKI(testutil.Must(rpki.ComputeSKI(&key.PublicKey)))
}

func TestKeyOfARequestCommandThatPrecedesAnEmergencyIsNotCertified(t *testing.T) {
	f := startFixture(t, 1, nil)
	earlierSKI, laterSKI := f.writeKeyRequest("earlier.pem"), f.writeKeyRequest("later.pem")
	f.memberSettings.Routers = append(f.memberSettings.Routers, ca.RouterConfig{Name: "vendor", External: true,
		RequestCommand: f.writeCommand("request", `mkdir started || exec cat later.pem
until [ -e continue ]; do sleep 0.01; done; cat earlier.pem`)})
	require.NoError(t, f.reloadMember())
	f.waitForCommandFile("started")
	require.NoError(t, f.postRequest(api.PathRollovers, api.RolloverRequest{Router: "vendor", Emergency: true}, nil))
	require.NoError(t, os.WriteFile(f.getCommandPath("continue"), nil, 0o600))
	f.waitUntil("the later key is published", func() bool { return f.fabric.hasKey(laterSKI) })
	require.False(t, slices.ContainsFunc(queryMember[[]api.Key](f, api.PathKeys), func(key api.Key) bool { return key.SKI == earlierSKI }))
}
