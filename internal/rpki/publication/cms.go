package publication

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// ErrSignerMismatch reports a message that was not signed with the TLS key of its
// connection. That also happens on a connection that predates new credentials.
var ErrSignerMismatch = errors.New("CMS signer differs from the TLS certificate of the connection")

// SignDocument wraps an XML document in CMS, signed with the TLS key of credentials.
func SignDocument(credentials *identity.Credentials, document []byte) ([]byte, error) {
	certificate, err := credentials.NewClientConfig(identity.AcceptAny).GetClientCertificate(&tls.CertificateRequestInfo{})
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, err
	}
	signer, isSigner := certificate.PrivateKey.(crypto.Signer)
	if !isSigner {
		return nil, errors.New("TLS private key cannot sign")
	}
	return rpki.SignMessage(document, signer, chain, time.Now())
}

// VerifyDocument returns the XML document in a CMS message that the peer of connection has signed.
func VerifyDocument(der []byte, connection *tls.ConnectionState) ([]byte, error) {
	message, err := rpki.VerifyMessage(der)
	if err != nil {
		return nil, err
	}
	if connection == nil || len(connection.PeerCertificates) == 0 ||
		!bytes.Equal(message.Chain[0].RawSubjectPublicKeyInfo, connection.PeerCertificates[0].RawSubjectPublicKeyInfo) {
		return nil, ErrSignerMismatch
	}
	return message.Content, nil
}
