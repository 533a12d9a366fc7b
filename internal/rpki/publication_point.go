package rpki

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"strings"
)

// PublicationPoint summarizes a consistent publication point.
type PublicationPoint struct {
	ManifestNumber *big.Int
	CRLNumber      *big.Int
	// RevokedSerials is sorted.
	RevokedSerials []*big.Int

	ManifestName string
	Manifest     *Manifest
	CRL          *CRL
}

// CheckPublicationPoint checks that files, keyed by file name without a
// directory, consist of one manifest and exactly the files that it lists, one
// CRL among them. The verdict depends on files alone, not on the time or on the
// CA's certificate, so all replicas reach the same one.
func CheckPublicationPoint(files map[string][]byte) (*PublicationPoint, error) {
	var point PublicationPoint
	manifestCount := 0
	for name, content := range files {
		if err := checkSize(name, content, MaxObjectSize); err != nil {
			return nil, err
		}
		if strings.HasSuffix(name, ManifestExtension) {
			point.ManifestName = name
			manifestCount++
		}
	}
	if manifestCount != 1 {
		return nil, fmt.Errorf("publication point has %d manifests; expected 1", manifestCount)
	}
	manifest, err := ParseManifest(files[point.ManifestName])
	if err != nil {
		return nil, fmt.Errorf("manifest %q: %w", point.ManifestName, err)
	}
	for name := range files {
		if _, isListed := manifest.Hashes[name]; !isListed && name != point.ManifestName {
			return nil, fmt.Errorf("file %q is not listed in the manifest", name)
		}
	}
	if err := manifest.checkFiles(func(name string) ([sha256.Size]byte, bool) {
		content, exists := files[name]
		return sha256.Sum256(content), exists
	}); err != nil {
		return nil, err
	}
	crl, err := ParseCRL(files[manifest.CRLName])
	if err != nil {
		return nil, fmt.Errorf("CRL %q: %w", manifest.CRLName, err)
	}
	if !bytes.Equal(crl.list.AuthorityKeyId, manifest.Certificate.AuthorityKeyId) || crl.IsRevoked(manifest.Certificate.SerialNumber) {
		return nil, fmt.Errorf("CRL %q revokes manifest %q or has a different issuer", manifest.CRLName, point.ManifestName)
	}
	point.Manifest, point.ManifestNumber, point.CRL, point.CRLNumber = manifest, manifest.Number, crl, crl.Number
	for _, revocation := range crl.Revocations {
		point.RevokedSerials = append(point.RevokedSerials, revocation.SerialNumber)
	}
	return &point, nil
}

// CheckIssuer checks that issuer signed the manifest's certificate and the CRL.
func (p *PublicationPoint) CheckIssuer(issuer *Certificate) error {
	if err := p.Manifest.Certificate.CheckIssuer(issuer); err != nil {
		return fmt.Errorf("manifest %q: %w", p.ManifestName, err)
	}
	return p.CRL.CheckIssuer(issuer)
}

// checkFiles checks that every listed file exists with its listed hash. Of
// several faulty files it names the first in lexical order.
func (m *Manifest) checkFiles(getHash func(name string) (hash [sha256.Size]byte, exists bool)) error {
	faultyName, faultyExists := "", false
	for name, expected := range m.Hashes {
		if actual, exists := getHash(name); (!exists || actual != expected) && (faultyName == "" || name < faultyName) {
			faultyName, faultyExists = name, exists
		}
	}
	switch {
	case faultyName == "":
		return nil
	case faultyExists:
		return fmt.Errorf("file %q does not match its hash in manifest number %s", faultyName, m.Number)
	}
	return fmt.Errorf("file %q is listed in manifest number %s but missing", faultyName, m.Number)
}
