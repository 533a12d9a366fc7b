package rpki

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// TAL is a trust anchor locator (RFC 8630).
type TAL struct {
	// URIs are the https or rsync locations of the trust anchor certificate.
	URIs []string
	// SPKI is the trust anchor's DER-encoded SubjectPublicKeyInfo.
	SPKI []byte
}

// NewTAL returns the locator of trustAnchor, published at uris.
func NewTAL(trustAnchor *Certificate, uris ...string) *TAL {
	return &TAL{URIs: uris, SPKI: trustAnchor.RawSubjectPublicKeyInfo}
}

// Marshal returns the contents of a .tal file.
func (t *TAL) Marshal() []byte {
	text := []byte(strings.Join(t.URIs, "\n") + "\n\n")
	for line := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, t.SPKI), 64) {
		text = append(append(text, line...), '\n')
	}
	return text
}

var trailingSpacePattern = regexp.MustCompile(`(?m)[ \t\r]+$`)

// ParseTAL parses the contents of a .tal file.
func ParseTAL(text []byte) (*TAL, error) {
	if err := checkSize("TAL", text, MaxTALSize); err != nil {
		return nil, err
	}
	header, key, hasKey := strings.Cut(trailingSpacePattern.ReplaceAllString(string(text), ""), "\n\n")
	var tal TAL
	for index, line := range strings.Split(header, "\n") {
		if strings.HasPrefix(line, httpsScheme) || strings.HasPrefix(line, rsyncScheme) {
			tal.URIs = append(tal.URIs, line)
		} else if len(tal.URIs) > 0 || !strings.HasPrefix(line, "#") {
			return nil, fmt.Errorf("TAL line %d: %.100q is not an https or rsync URI", index+1, line)
		}
	}
	if len(tal.URIs) == 0 || !hasKey {
		return nil, errors.New("TAL must have at least one URI, an empty line and a public key")
	}
	var err error
	tal.SPKI, err = base64.StdEncoding.DecodeString(strings.TrimSpace(key))
	if err == nil {
		_, err = x509.ParsePKIXPublicKey(tal.SPKI)
	}
	if err != nil {
		return nil, fmt.Errorf("TAL public key: %w", err)
	}
	return &tal, nil
}

// ParseTrustAnchor parses der and checks that it is a self-signed CA
// certificate for the locator's key. It does not check the validity period.
func (t *TAL) ParseTrustAnchor(der []byte) (*Certificate, error) {
	certificate, err := ParseCertificate(der)
	switch {
	case err != nil:
	case !bytes.Equal(certificate.RawSubjectPublicKeyInfo, t.SPKI):
		err = fmt.Errorf("key %X differs from the TAL's key", certificate.SKI)
	case !certificate.IsCA || certificate.Resources.hasInheritance():
		err = errors.New("not a CA certificate with explicit resources")
	case len(certificate.CRLDistributionPoints)+len(certificate.IssuingCertificateURL) > 0:
		err = errors.New("not self-signed: it has a CRL distribution point or authority information access")
	default:
		err = certificate.CheckIssuer(certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("trust anchor certificate: %w", err)
	}
	return certificate, nil
}
