package rpki

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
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
	names := slices.Sorted(maps.Keys(files))
	stored := make(map[string]storedObject, len(files))
	var manifestNames []string
	for _, name := range names {
		if err := checkSize(strconv.Quote(name), files[name], MaxObjectSize); err != nil {
			return nil, err
		}
		stored[name] = storedObject{files[name], sha256.Sum256(files[name])}
		if strings.HasSuffix(name, ManifestExtension) {
			manifestNames = append(manifestNames, name)
		}
	}
	if len(manifestNames) != 1 {
		return nil, fmt.Errorf("publication point has %d manifests; expected 1", len(manifestNames))
	}
	manifestName := manifestNames[0]
	manifest, err := ParseManifest(files[manifestName])
	if err != nil {
		return nil, fmt.Errorf("manifest %q: %w", manifestName, err)
	}
	for _, name := range names {
		if _, isListed := manifest.Hashes[name]; !isListed && name != manifestName {
			return nil, fmt.Errorf("file %q is not listed in the manifest", name)
		}
	}
	return newPublicationPoint(manifestName, manifest, stored)
}

// newPublicationPoint checks the files that manifest lists and ignores any others.
func newPublicationPoint(manifestName string, manifest *Manifest, files map[string]storedObject) (*PublicationPoint, error) {
	for _, name := range slices.Sorted(maps.Keys(manifest.Hashes)) {
		if file, exists := files[name]; !exists {
			return nil, fmt.Errorf("file %q is listed in manifest number %s but missing", name, manifest.Number)
		} else if file.hash != manifest.Hashes[name] {
			return nil, fmt.Errorf("file %q does not match its hash in manifest number %s", name, manifest.Number)
		}
	}
	crl, err := ParseCRL(files[manifest.CRLName].content)
	if err != nil {
		return nil, fmt.Errorf("CRL %q: %w", manifest.CRLName, err)
	}
	if !bytes.Equal(crl.list.AuthorityKeyId, manifest.Certificate.AuthorityKeyId) || crl.IsRevoked(manifest.Certificate.SerialNumber) {
		return nil, fmt.Errorf("CRL %q revokes manifest %q or has a different issuer", manifest.CRLName, manifestName)
	}
	point := &PublicationPoint{ManifestNumber: manifest.Number, CRLNumber: crl.Number, ManifestName: manifestName, Manifest: manifest, CRL: crl}
	for _, revocation := range crl.Revocations {
		point.RevokedSerials = append(point.RevokedSerials, revocation.SerialNumber)
	}
	return point, nil
}

// CheckIssuer checks that issuer signed the manifest's certificate and the CRL.
func (p *PublicationPoint) CheckIssuer(issuer *Certificate) error {
	if err := p.Manifest.Certificate.CheckIssuer(issuer); err != nil {
		return fmt.Errorf("manifest %q: %w", p.ManifestName, err)
	}
	return p.CRL.CheckIssuer(issuer)
}
