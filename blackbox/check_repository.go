//go:build blackbox

package blackbox

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"path"
	"slices"
	"strings"
	"time"
)

const neverRevoked = math.MaxInt

// routerKey is the life of one router certificate in the repository.
type routerKey struct {
	asn                            uint32
	publicKey                      *ecdsa.PublicKey
	certificateSerial, point, text string
	publishedSerial, revokedSerial int
}

// publicationPoint is the last validated state of one CA.
type publicationPoint struct {
	manifestNumber *big.Int
	crl            *x509.RevocationList
}

func computeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func (c *checker) checkReads() {
	for _, read := range c.Reads {
		for serial := read.Serial; serial > 0 && !c.isSuperseded(serial-1, read.End); serial-- {
			c.firstReadAt[serial] = read.End
		}
	}
	for _, read := range c.Reads {
		c.checkThat("P3 reads are linearizable in one session",
			read.Session == c.Reads[0].Session && !c.isSuperseded(read.Serial, read.Start),
			read.Start, "%s returned session %s, serial %d", read.Replica, read.Session, read.Serial)
	}
}

// checkDocuments applies the deltas in order, and validates the repository at every serial.
func (c *checker) checkDocuments() {
	deltas, snapshots := map[int][]byte{}, map[int][]byte{}
	for _, d := range c.Documents {
		bodies := deltas
		if d.Snapshot {
			bodies = snapshots
		}
		if bodies[d.Serial] == nil {
			bodies[d.Serial] = d.Body
		}
		c.checkThat("P3 RRDP bytes are identical on all replicas",
			(d.Hash == "" || strings.EqualFold(computeHash(d.Body), d.Hash)) && bytes.Equal(bodies[d.Serial], d.Body),
			c.firstReadAt[d.Serial], "%s differs at serial %d", d.Replica, d.Serial)
	}
	objects := map[string][]byte{}
	points := map[string]publicationPoint{}
	authorities := map[string]*x509.Certificate{}
	for serial := 1; serial <= len(c.firstReadAt); serial++ {
		changedPoints, err := applyDocument(objects, deltas[serial])
		for point := range changedPoints {
			err = errors.Join(err, c.validatePoint(objects, point, serial, points, authorities))
		}
		c.checkThat("every serial validates alone", err == nil, c.firstReadAt[serial], "serial %d: %v", serial, err)
		if snapshot := map[string][]byte{}; snapshots[serial] != nil {
			_, err = applyDocument(snapshot, snapshots[serial])
			c.checkThat("P3 snapshots equal the applied deltas", err == nil && maps.EqualFunc(snapshot, objects, bytes.Equal),
				c.firstReadAt[serial], "serial %d", serial)
		}
		c.keySets[serial] = map[string]*routerKey{}
		for _, key := range c.keys {
			if key.revokedSerial == neverRevoked {
				c.keySets[serial][key.text] = key
			}
		}
	}
}

func applyDocument(objects map[string][]byte, body []byte) (changedPoints map[string]bool, err error) {
	var root rrdpElement
	if body != nil {
		err = xml.Unmarshal(body, &root)
	}
	changedPoints = map[string]bool{}
	for _, change := range root.Children {
		if previous, exists := objects[change.URI]; exists != (change.Hash != "") || exists &&
			!strings.EqualFold(computeHash(previous), change.Hash) {
			return nil, fmt.Errorf("hash %q does not match the previous %s", change.Hash, change.URI)
		}
		previous := objects[change.URI]
		if change.XMLName.Local == "withdraw" {
			delete(objects, change.URI)
		} else {
			objects[change.URI], err = base64.StdEncoding.DecodeString(strings.TrimSpace(change.Content))
		}
		if err != nil {
			return nil, err
		}
		// A write to the ledger alone publishes the trust anchor's CRL again, unchanged.
		if !bytes.Equal(previous, objects[change.URI]) {
			changedPoints[path.Dir(change.URI)] = true
		}
	}
	return changedPoints, err
}

// manifest is the content of an RFC 9286 manifest.
type manifest struct {
	Number                 *big.Int
	ThisUpdate, NextUpdate time.Time `asn1:"generalized"`
	Algorithm              asn1.ObjectIdentifier
	Files                  []struct {
		Name string `asn1:"ia5"`
		Hash asn1.BitString
	}
}

func parseManifest(der []byte) (m manifest, err error) {
	var contentInfo struct {
		Type       asn1.ObjectIdentifier
		SignedData struct {
			Version    int
			Algorithms asn1.RawValue
			Content    struct {
				Type  asn1.ObjectIdentifier
				Bytes []byte `asn1:"explicit,tag:0"`
			}
		} `asn1:"explicit,tag:0"`
	}
	_, err = asn1.Unmarshal(der, &contentInfo)
	if err == nil {
		_, err = asn1.Unmarshal(contentInfo.SignedData.Content.Bytes, &m)
	}
	return m, err
}

// parseASN returns the only ASN in a router certificate's RFC 3779 extension, or 0.
func parseASN(certificate *x509.Certificate) int {
	for _, extension := range certificate.Extensions {
		var resources struct {
			ASNs []int `asn1:"explicit,tag:0"`
		}
		if _, err := asn1.Unmarshal(extension.Value, &resources); err == nil && extension.Id.String() == "1.3.6.1.5.5.7.1.8" &&
			len(resources.ASNs) == 1 {
			return resources.ASNs[0]
		}
	}
	return 0
}

func (c *checker) validatePoint(objects map[string][]byte, point string, serial int, points map[string]publicationPoint,
	authorities map[string]*x509.Certificate) (err error) {
	var listing manifest
	var crl *x509.RevocationList
	hashes := map[string]string{}
	listedHashes := map[string]string{}
	certificates := map[string]*x509.Certificate{}
	for uri, content := range objects {
		if path.Dir(uri) != point {
			continue
		}
		hashes[path.Base(uri)] = computeHash(content)
		switch path.Ext(uri) {
		case ".mft":
			delete(hashes, path.Base(uri))
			listing, err = parseManifest(content)
		case ".crl":
			crl, err = x509.ParseRevocationList(content)
		case ".cer":
			var certificate *x509.Certificate
			certificate, err = x509.ParseCertificate(content)
			if err == nil && certificate.IsCA {
				authorities[string(certificate.SubjectKeyId)] = certificate
			} else if err == nil {
				certificates[hex.EncodeToString(certificate.SubjectKeyId)] = certificate
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", uri, err)
		}
	}
	for _, file := range listing.Files {
		listedHashes[file.Name] = hex.EncodeToString(file.Hash.Bytes)
	}
	if crl == nil || !maps.Equal(hashes, listedHashes) {
		return fmt.Errorf("%s has files %v, expected a CRL and %v", point, hashes, listedHashes)
	}
	if issuer := authorities[string(crl.AuthorityKeyId)]; issuer != nil {
		err = crl.CheckSignatureFrom(issuer)
		for _, certificate := range certificates {
			err = errors.Join(err, certificate.CheckSignatureFrom(issuer))
		}
	} else if len(certificates) > 0 {
		return fmt.Errorf("%s has no published CA certificate", point)
	}
	revoked := map[string]bool{}
	for _, entry := range crl.RevokedCertificateEntries {
		revoked[entry.SerialNumber.String()] = true
	}
	if previous, found := points[point]; found {
		c.checkThat("manifest and CRL numbers rise", listing.Number.Cmp(previous.manifestNumber) > 0 &&
			(crl.Number.Cmp(previous.crl.Number) > 0 || bytes.Equal(crl.Raw, previous.crl.Raw)), c.firstReadAt[serial], "%s at serial %d",
			point, serial)
		c.checkThat("P3 no revocation is dropped", !slices.ContainsFunc(previous.crl.RevokedCertificateEntries,
			func(entry x509.RevocationListEntry) bool {
				return !revoked[entry.SerialNumber.String()]
			}), c.firstReadAt[serial], "%s at serial %d", point, serial)
	}
	points[point] = publicationPoint{listing.Number, crl}
	c.trackKeys(point, serial, certificates, revoked)
	return err
}

// trackKeys records the publications and revocations of one CA at serial.
func (c *checker) trackKeys(point string, serial int, certificates map[string]*x509.Certificate, revoked map[string]bool) {
	usedSerials := maps.Clone(revoked)
	for ski, key := range c.keys {
		if key.point != point {
			continue
		}
		usedSerials[key.certificateSerial] = true
		if certificates[ski] == nil {
			key.revokedSerial = min(key.revokedSerial, serial)
		}
		c.checkThat("P3 a certificate is either published or revoked", (certificates[ski] == nil) == revoked[key.certificateSerial],
			c.firstReadAt[serial], "key %s at serial %d", ski, serial)
	}
	for ski, certificate := range certificates {
		if asn, certificateSerial := parseASN(certificate), certificate.SerialNumber.String(); c.keys[ski] == nil {
			c.checkThat("no certificate serial is reused", !usedSerials[certificateSerial], c.firstReadAt[serial], "key %s", ski)
			usedSerials[certificateSerial] = true
			c.keys[ski] = &routerKey{
				uint32(asn), certificate.PublicKey.(*ecdsa.PublicKey), certificateSerial, point,
				formatKey(certificate.SubjectKeyId, asn, certificate.RawSubjectPublicKeyInfo), serial, neverRevoked,
			}
		}
	}
}
