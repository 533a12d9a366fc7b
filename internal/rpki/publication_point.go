package rpki

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// MaxInstanceCount limits the CA keys that share one publication point during a key rollover.
const MaxInstanceCount = 2

// PublicationPoint summarizes what one CA key publishes in a consistent publication point.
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
	instances, err := checkInstances(files, 1)
	if err != nil {
		return nil, err
	}
	return instances[0], nil
}

// CheckSharedPublicationPoint is CheckPublicationPoint for a directory that up to MaxInstanceCount keys
// of one CA share (RFC 6489): exactly one manifest lists each file. The result is sorted by ManifestName.
func CheckSharedPublicationPoint(files map[string][]byte) ([]*PublicationPoint, error) {
	return checkInstances(files, MaxInstanceCount)
}

func checkInstances(files map[string][]byte, maxInstanceCount int) (instances []*PublicationPoint, err error) {
	names := slices.Sorted(maps.Keys(files))
	var manifestNames []string
	for _, name := range names {
		if err := checkSize(strconv.Quote(name), files[name], MaxObjectSize); err != nil {
			return nil, err
		}
		if strings.HasSuffix(name, ManifestExtension) {
			manifestNames = append(manifestNames, name)
		}
	}
	if len(manifestNames) == 0 || len(manifestNames) > maxInstanceCount {
		return nil, fmt.Errorf("publication point has %d manifests; expected at least 1 and at most %d", len(manifestNames),
			maxInstanceCount)
	}
	stored := storeFiles(files)
	listingCounts := make(map[string]int, len(files))
	for _, manifestName := range manifestNames {
		manifest, err := ParseManifest(files[manifestName])
		if err != nil {
			return nil, fmt.Errorf("manifest %q: %w", manifestName, err)
		}
		instance, err := newPublicationPoint(manifestName, manifest, stored)
		if err != nil {
			return nil, err
		}
		instances = append(instances, instance)
		listingCounts[manifestName]++
		for name := range manifest.Hashes {
			listingCounts[name]++
		}
	}
	for _, name := range names {
		if listingCounts[name] != 1 {
			return nil, fmt.Errorf("file %q is not listed in exactly one manifest", name)
		}
	}
	return instances, nil
}

func storeFiles(files map[string][]byte) map[string]storedObject {
	stored := make(map[string]storedObject, len(files))
	for name, content := range files {
		stored[name] = storedObject{content, sha256.Sum256(content)}
	}
	return stored
}

// loadPublicationPoint returns the consistent objects of issuer among files.
func loadPublicationPoint(issuer *Certificate, files map[string]storedObject) (*PublicationPoint, error) {
	_, manifestName := splitURI(issuer.ManifestURI)
	stored, exists := files[manifestName]
	if !exists {
		return nil, errors.New("manifest is missing")
	}
	manifest, err := ParseManifest(stored.content)
	if err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	point, err := newPublicationPoint(manifestName, manifest, files)
	if err != nil {
		return nil, err
	}
	return point, point.CheckIssuer(issuer)
}

// getValidity returns the period in which the manifest, its certificate and the CRL are all valid.
func (p *PublicationPoint) getValidity() Validity {
	return p.Manifest.Validity.intersectWith(p.Manifest.Certificate.getValidity()).intersectWith(p.CRL.Validity)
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
	point := &PublicationPoint{ManifestNumber: manifest.Number, CRLNumber: crl.Number, ManifestName: manifestName, Manifest: manifest,
		CRL: crl}
	for _, revocation := range crl.Revocations {
		point.RevokedSerials = append(point.RevokedSerials, revocation.SerialNumber)
	}
	return point, nil
}

// CheckIssuer checks that issuer signed the manifest's certificate and the CRL.
func (p *PublicationPoint) CheckIssuer(issuer *Certificate) error {
	certificate := p.Manifest.Certificate
	if err := cmp.Or(certificate.CheckIssuer(issuer), certificate.checkCRLLocation(issuer.RepositoryURI+p.Manifest.CRLName)); err != nil {
		return fmt.Errorf("manifest %q: %w", p.ManifestName, err)
	}
	return p.CRL.CheckIssuer(issuer)
}
