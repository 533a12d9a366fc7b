package member

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// formatSerialTag returns the part of a serial by which a CA that has lost its disk assigns certificates and CRL entries to routers.
func formatSerialTag(routerName string) string {
	return hex.EncodeToString(publication.ComputeSerialTag(routerName))
}

// extractSerialTag returns the tag of a hexadecimal serial, or "" if it has none.
func extractSerialTag(serial string) string {
	if len(serial) != 2*(publication.SerialTagSize+publication.SerialRandomSize) {
		return ""
	}
	return serial[:2*publication.SerialTagSize]
}

// createRouterKey generates and certifies a key for one router.
func createRouterKey(issuer *rpki.Issuer, asn uint32, routerName string, now time.Time) (rollover.Material, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return rollover.Material{}, err
	}
	material, err := certifyRouterKey(issuer, &key.PublicKey, asn, routerName, now)
	if err == nil {
		material.PrivateKey, err = x509.MarshalPKCS8PrivateKey(key)
	}
	return material, err
}

func certifyRouterKey(
	issuer *rpki.Issuer, publicKey *ecdsa.PublicKey, asn uint32, routerName string, now time.Time,
) (rollover.Material, error) {
	serial := append(publication.ComputeSerialTag(routerName), make([]byte, publication.SerialRandomSize)...)
	_, _ = rand.Read(serial[publication.SerialTagSize:]) // It never fails.
	certificate, err := issuer.IssueRouterCertificate(publicKey, rpki.RouterTemplate{
		SerialNumber: new(big.Int).SetBytes(serial), Validity: publisher.ComputeValidity(now, rollover.CertificateLifetime), ASN: asn,
	})
	if err != nil {
		return rollover.Material{}, err
	}
	return convertCertificate(certificate)
}

// ParseRouterRequest returns the key of a PKCS #10 request that uses the algorithms of RFC 8608 and
// proves possession. The certificate takes neither the subject nor an extension from it (RFC 8209 3.2).
func ParseRouterRequest(text string) (*ecdsa.PublicKey, error) {
	if len(text) > api.MaxKeyRequestBytes {
		return nil, fmt.Errorf("exceeds the limit of %d bytes", api.MaxKeyRequestBytes)
	}
	block, rest := pem.Decode([]byte(text))
	if next, _ := pem.Decode(rest); block == nil || next != nil || !strings.HasSuffix(block.Type, "CERTIFICATE REQUEST") {
		return nil, errors.New(`expected one PEM block "CERTIFICATE REQUEST" with LF or CRLF line endings; "openssl req -inform ` +
			`DER" converts a binary request`)
	}
	request, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, isECDSA := request.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA || key.Curve != elliptic.P256() || request.SignatureAlgorithm != x509.ECDSAWithSHA256 {
		return nil, errors.New("expected a P-256 key and an ECDSA signature with SHA-256")
	}
	return key, request.CheckSignature()
}

func convertCertificate(certificate *rpki.Certificate) (rollover.Material, error) {
	key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	asns := certificate.Resources.ListASNs(1)
	if !isECDSA || len(asns) == 0 {
		return rollover.Material{}, fmt.Errorf("certificate %x is not a router certificate", certificate.SKI)
	}
	point, err := key.Bytes()
	return rollover.Material{
		ASN: asns[0], SKI: certificate.SKI, ExpiresAt: certificate.NotAfter, Serial: publisher.FormatSerial(certificate.SerialNumber),
		PublicKey: point, Certificate: certificate.Raw,
	}, err
}
