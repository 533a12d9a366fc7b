package rtr

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestBothEndsOfASessionWithAnUnsupportedReleaseNameTheUpgrade(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(1, identity.RoleCache, "cache")
	clientConfig := credentials.NewClientConfig(identity.AcceptAny)
	serverConfig := credentials.NewServerConfig(true)
	clientConfig.NextProtos = []string{"pathseal-rtr/2"}
	serverConfig.NextProtos = []string{ExtensionProtocol}
	client, server := net.Pipe()
	failures := make(chan error, 2)
	for _, connection := range []net.Conn{tls.Client(client, clientConfig), tls.Server(server, serverConfig)} {
		go func() {
			_, err := openStream(t.Context(), connection, credentials, testTimeout)
			failures <- err
		}()
	}
	for range 2 {
		require.ErrorContains(t, testutil.ReceiveValue(t, testTimeout, failures), model.UpgradeAdvice)
	}
}
