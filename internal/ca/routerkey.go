package ca

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"math/big"
	"time"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/rpki"
)

// A router certificate's serial is a tag derived from the router's name, then random bytes.
// The tag lets a CA that has lost its disk assign certificates and CRL entries to their routers.
const (
	serialTagSize    = 7
	serialRandomSize = 9
)

func computeSerialTag(routerName string) []byte {
	digest := sha256.Sum256([]byte(routerName))
	digest[0] = digest[0]&0x3f | 0x40 // The serial is positive and has a fixed length.
	return digest[:serialTagSize]
}

func formatSerialTag(routerName string) string {
	return hex.EncodeToString(computeSerialTag(routerName))
}

// extractSerialTag returns the tag of a hexadecimal serial, or "" if it has none.
func extractSerialTag(serial string) string {
	if len(serial) != 2*(serialTagSize+serialRandomSize) {
		return ""
	}
	return serial[:2*serialTagSize]
}

// createRouterKey generates and certifies a key for one router.
func createRouterKey(issuer *rpki.Issuer, asn uint32, routerName string, now time.Time) (rollover.Material, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return rollover.Material{}, err
	}
	serial := append(computeSerialTag(routerName), make([]byte, serialRandomSize)...)
	_, _ = rand.Read(serial[serialTagSize:]) // It never fails.
	certificate, err := issuer.IssueRouterCertificate(&key.PublicKey, rpki.RouterTemplate{
		SerialNumber: new(big.Int).SetBytes(serial), Validity: computeValidity(now, rollover.CertificateLifetime), ASN: asn,
	})
	if err != nil {
		return rollover.Material{}, err
	}
	material, err := convertCertificate(certificate)
	if err == nil {
		material.PrivateKey, err = x509.MarshalPKCS8PrivateKey(key)
	}
	return material, err
}

func convertCertificate(certificate *rpki.Certificate) (rollover.Material, error) {
	key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA {
		return rollover.Material{}, fmt.Errorf("certificate %x is not a router certificate", certificate.SKI)
	}
	point, err := key.Bytes()
	return rollover.Material{
		SKI: certificate.SKI, ExpiresAt: certificate.NotAfter, Serial: formatSerial(certificate.SerialNumber),
		PublicKey: point, Certificate: certificate.Raw,
	}, err
}
