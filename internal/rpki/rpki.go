// Package rpki owns the RPKI object formats and their validation: resource
// and router certificates (RFC 6487, 3779, 8209), CRLs, signed objects
// (RFC 6488), manifests (RFC 9286), ROAs (RFC 9582), trust anchor locators
// (RFC 8630) and the CMS wrapper of publication messages (RFC 8181).
//
// It performs no I/O and reads no clock. Parsed values alias the bytes they
// were parsed from, so callers must not modify those bytes afterwards.
package rpki

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1" //nolint:gosec // RFC 6487 section 4.8.2 defines key identifiers with SHA-1.
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"

	"filippo.io/keygen"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Size limits, enforced when issuing and when parsing. The first three are
// those of rpki-client 8.2, the strictest validator that must accept our tree.
const (
	// MaxObjectSize is the size limit of a repository object, in bytes.
	MaxObjectSize = 4_000_000
	// MaxResourceCount limits the ranges in a certificate and the prefixes in a ROA.
	MaxResourceCount = 199_999
	// MaxManifestEntryCount limits the files that a manifest lists.
	MaxManifestEntryCount = 99_999
	// MaxRouterASNCount limits the ASNs in one router certificate.
	MaxRouterASNCount = 256
	// MaxMessageSize is the size limit of a CMS-wrapped protocol message, in bytes.
	MaxMessageSize = 256 << 20
	// MaxTALSize is the size limit of a trust anchor locator, in bytes.
	MaxTALSize = 64 << 10

	rsaKeyBits  = 2048
	rsaExponent = 65537
	// maxNumberBits keeps a serial, CRL or manifest number within 20 DER octets.
	maxNumberBits = 159
)

// GenerateKey returns a new RSA key of the size that RFC 7935 requires for CA
// certificates and signed objects. It takes tens of milliseconds.
func GenerateKey() (*rsa.PrivateKey, error) {
	return rsa.GenerateKey(rand.Reader, rsaKeyBits)
}

// DeriveKey is GenerateKey as a function of the secret seed, as c2sp.org/det-keygen specifies it.
func DeriveKey(seed []byte) (*rsa.PrivateKey, error) { return keygen.RSA(rsaKeyBits, seed) }

// ComputeSKI returns the subject key identifier of publicKey.
func ComputeSKI(publicKey crypto.PublicKey) ([20]byte, error) {
	spki, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return [20]byte{}, err
	}
	return ComputeSKIFromSPKI(spki)
}

// ComputeSKIFromSPKI returns the subject key identifier of a DER-encoded
// SubjectPublicKeyInfo.
func ComputeSKIFromSPKI(spki []byte) ([20]byte, error) {
	var keyBits []byte
	body, ok := readOnlyElement(spki, asn1.SEQUENCE)
	if !ok || !body.SkipASN1(asn1.SEQUENCE) || !body.ReadASN1BitStringAsBytes(&keyBits) {
		return [20]byte{}, errors.New("malformed SubjectPublicKeyInfo")
	}
	return sha1.Sum(keyBits), nil //nolint:gosec // See the import.
}

// readOnlyElement returns the contents of der, which must be exactly one element with the given tag.
func readOnlyElement(der cryptobyte.String, tag asn1.Tag) (cryptobyte.String, bool) {
	var contents cryptobyte.String
	ok := der.ReadASN1(&contents, tag) && der.Empty()
	return contents, ok
}

func checkSize(kind string, data []byte, limit int) error {
	if len(data) > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", kind, len(data), limit)
	}
	return nil
}

func checkNumber(name string, number *big.Int) error {
	if number == nil || number.Sign() < 0 || number.BitLen() > maxNumberBits {
		return fmt.Errorf("%s must be present and between 0 and 2^%d-1", name, maxNumberBits)
	}
	return nil
}

func checkRSAKey(publicKey crypto.PublicKey) error {
	if key, ok := publicKey.(*rsa.PublicKey); !ok || key.N.BitLen() != rsaKeyBits || key.E != rsaExponent {
		return fmt.Errorf("public key is not RSA-%d with exponent %d", rsaKeyBits, rsaExponent)
	}
	return nil
}
