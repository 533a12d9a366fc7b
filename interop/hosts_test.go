//go:build interop

package interop

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

func TestReplicaKeepsItsHostNameWhenItsCertificateIsRenewed(t *testing.T) {
	g := startGuideFederation(t)
	g.Run("pathseal tls issue federation repo repo1 --output federation/tls/repo1")
	joinPath := func(name string) string { return filepath.Join(g.Directory, "federation", name) }
	renewed := testutil.Must(tls.LoadX509KeyPair(joinPath("tls/repo1/cert.pem"), joinPath("tls/repo1/key.pem")))
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(readFile(t, g.source.rootPath))))
	testutil.WaitForSuccess(t, convergenceTimeout, func() error {
		connection, err := tls.Dial("tcp", g.AddressPrefix+"1.1:8443", &tls.Config{RootCAs: roots, ServerName: guideRepositoryHost})
		require.NoError(t, err)
		if !connection.ConnectionState().PeerCertificates[0].Equal(renewed.Leaf) {
			err = errors.New("the replica still has its previous certificate")
		}
		return errors.Join(err, connection.Close())
	})
	g.checkValidators(t, newStandardValidators(g.workspace, "renewed", g.source), g.records)
}

// forwardAddress makes address, in the suite's namespace, reachable from the host.
func (h *host) forwardAddress(address string) {
	defer h.enterNamespace()()
	listener := testutil.Must(net.Listen("tcp", address))
	h.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", address); err == nil {
				go joinConnections(client, server)
			}
		}
	}()
}

// startCAHost runs the CA that directory configures in a namespace of its own, until it has a lease state, which getState reads.
func (g *guideFederation) startCAHost(t *testing.T, directory string) (h *host, getState func() string) {
	h = g.addHost(directory)
	for index := range 5 {
		h.forwardAddress(fmt.Sprintf("%s1.%d:8443", g.AddressPrefix, index+1))
	}
	h.clientArguments = []string{"--server", "127.0.0.1:8444", "--credentials", filepath.Join(g.Directory, "as64500/tls/operator")}
	h.startProcess(directory, h.binary, "ca", "run", "--config", filepath.Join(g.Directory, directory, "ca.toml"))
	getState = func() string {
		var statuses []api.LeaseStatus
		if err := h.tryCommand(&statuses, "ca status"); len(statuses) != 1 {
			return fmt.Sprint(err)
		}
		return statuses[0].State
	}
	testutil.WaitUntil(t, convergenceTimeout, "the CA is active or a standby", func() bool {
		return getState() == api.LeaseActive || getState() == api.LeaseStandby
	})
	return h, getState
}

func TestStandbyWithTheSameNameAndWildcardAddressDoesNotTakeTheLease(t *testing.T) {
	g := startGuideFederation(t)
	g.Run(`kill "$(cat as64500/ca.pid)"; wait "$(cat as64500/ca.pid)" || true
sed -i 's/^api_listen = .*/api_listen = "0.0.0.0:8444"/' as64500/ca.toml
mkdir standby; cp -r as64500/{*.pem,*.json,ca.toml,tls} standby`)
	first, getFirstState := g.startCAHost(t, "as64500")
	if getFirstState() == api.LeaseStandby {
		first.runCommand(nil, "ca takeover")
	}
	waitForValue(g.workspace, "the first CA's state", api.LeaseActive, getFirstState)
	_, getStandbyState := g.startCAHost(t, "standby")
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); {
		require.Equal(t, api.LeaseStandby, getStandbyState())
		require.Equal(t, api.LeaseActive, getFirstState())
	}
}
