package member

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

func TestRouterRequestMustProvePossessionOfAP256Key(t *testing.T) {
	createRequest := func(curve elliptic.Curve, algorithm x509.SignatureAlgorithm, signatureMask byte) string {
		key := testutil.Must(ecdsa.GenerateKey(curve, rand.Reader))
		der := testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{SignatureAlgorithm: algorithm}, key))
		der[len(der)-1] ^= signatureMask
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der}))
	}
	valid := createRequest(elliptic.P256(), x509.ECDSAWithSHA256, 0)
	for _, text := range []string{valid, "router# show request\r\n" + strings.ReplaceAll(valid, "\n", "\r\n"),
		strings.ReplaceAll(valid, " CERT", " NEW CERT")} {
		_, err := ParseRouterRequest(text)
		assert.NoError(t, err, text)
	}
	for text, expected := range map[string]string{
		createRequest(elliptic.P256(), x509.ECDSAWithSHA256, 1): "verification failure",
		createRequest(elliptic.P256(), x509.ECDSAWithSHA384, 0): "SHA-256",
		createRequest(elliptic.P384(), x509.ECDSAWithSHA256, 0): "P-256",
		valid + valid: "one PEM block",
		"":            "one PEM block",
		valid + strings.Repeat("\n", api.MaxKeyRequestBytes): "limit",
	} {
		_, err := ParseRouterRequest(text)
		assert.ErrorContains(t, err, expected)
	}
}
