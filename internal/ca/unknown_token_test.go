package ca_test

import (
	"crypto/rand"
	"crypto/x509"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/jointoken"
	"pathseal.example/pathseal/internal/rpki"
)

func TestCACallsATokenUnknownOnlyAfterReadingTheLog(t *testing.T) {
	f := startFixture(t, 1, nil)
	key := testutil.Must(rpki.GenerateKey())
	request := api.JoinRequest{
		Secret: make([]byte, len(jointoken.Secret{})), ExpiresAt: time.Now().Add(time.Hour),
		CertificateRequest: testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)),
	}
	f.waitUntil("the token is refused", func() bool { return httpapi.GetStatus(f.postRequest(api.PathJoin, request, nil)) == http.StatusGone })
	f.replica.stopDaemon() // The CA still has its lease, and cannot tell whether a successor has issued the token.
	require.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(f.postRequest(api.PathJoin, request, nil)))
}
