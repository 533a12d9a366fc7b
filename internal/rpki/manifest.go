package rpki

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

var errMalformedManifest = errors.New("malformed manifest content")

// Manifest is a parsed manifest whose signature matches Certificate.
type Manifest struct {
	Certificate *Certificate
	Number      *big.Int
	Validity    Validity
	// SigningTime is at most the time of issue on the CA's clock. It is zero if the manifest states none.
	SigningTime time.Time
	// Hashes maps each listed file name to its SHA-256 hash.
	Hashes map[string][sha256.Size]byte
	// CRLName is the one CRL among the listed files.
	CRLName string
}

// IssueManifest returns the DER encoding of a manifest, to be published as
// GetManifestName. files maps the publication point's file names to their
// contents and must include the CRL; a previous manifest in it is ignored.
func (i *Issuer) IssueManifest(number *big.Int, files map[string][]byte, template ObjectTemplate) ([]byte, error) {
	manifest := Manifest{Number: number, Validity: template.Validity, Hashes: make(map[string][sha256.Size]byte, len(files))}
	for name, content := range files {
		if name == i.GetManifestName() {
			continue
		}
		if err := manifest.addFile(name, sha256.Sum256(content)); err != nil {
			return nil, err
		}
	}
	if err := manifest.checkFields(); err != nil {
		return nil, err
	}
	return i.signObject(i.GetManifestName(), template, newInheritedResources(), oidContentManifest, manifest.encodeContent())
}

func (m *Manifest) encodeContent() []byte {
	return encodeSequence(func(b *cryptobyte.Builder) {
		b.AddASN1BigInt(m.Number)
		b.AddASN1GeneralizedTime(m.Validity.NotBefore.UTC())
		b.AddASN1GeneralizedTime(m.Validity.NotAfter.UTC())
		b.AddASN1ObjectIdentifier(oidSHA256)
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			for _, name := range slices.Sorted(maps.Keys(m.Hashes)) {
				hash := m.Hashes[name]
				b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
					addElement(b, asn1.IA5String, []byte(name))
					b.AddASN1BitString(hash[:])
				})
			}
		})
	})
}

// ParseManifest parses der and verifies its signature with the embedded
// certificate, whose issuer and validity period it does not check.
func ParseManifest(der []byte) (*Manifest, error) {
	certificate, data, err := parseSignedData(der, oidContentManifest)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Certificate: certificate, SigningTime: data.signingTime}
	if err := manifest.parseContent(data.content); err != nil {
		return nil, err
	}
	return manifest, nil
}

func (m *Manifest) parseContent(content []byte) error {
	m.Number = new(big.Int)
	m.Hashes = map[string][sha256.Size]byte{}
	var algorithm objectID
	var entries cryptobyte.String
	body, ok := readOnlyElement(content, asn1.SEQUENCE)
	if !ok || !body.ReadASN1Integer(m.Number) ||
		!body.ReadASN1GeneralizedTime(&m.Validity.NotBefore) || !body.ReadASN1GeneralizedTime(&m.Validity.NotAfter) ||
		!body.ReadASN1ObjectIdentifier(&algorithm) || !algorithm.Equal(oidSHA256) ||
		!body.ReadASN1(&entries, asn1.SEQUENCE) || !body.Empty() {
		return errMalformedManifest
	}
	for !entries.Empty() {
		var entry, name cryptobyte.String
		var hash []byte
		if !entries.ReadASN1(&entry, asn1.SEQUENCE) || !entry.ReadASN1(&name, asn1.IA5String) ||
			!entry.ReadASN1BitStringAsBytes(&hash) || len(hash) != sha256.Size || !entry.Empty() {
			return errMalformedManifest
		}
		if err := m.addFile(string(name), [sha256.Size]byte(hash)); err != nil {
			return err
		}
	}
	return m.checkFields()
}

func (m *Manifest) addFile(name string, hash [sha256.Size]byte) error {
	if _, isDuplicate := m.Hashes[name]; isDuplicate || !isFileName(name) {
		return fmt.Errorf("manifest file name %.100q is repeated or does not match [A-Za-z0-9_-]+.[a-z]{3}", name)
	}
	if len(m.Hashes) == MaxManifestEntryCount {
		return fmt.Errorf("manifest lists more than %d files", MaxManifestEntryCount)
	}
	if strings.HasSuffix(name, CRLExtension) {
		if m.CRLName != "" {
			return fmt.Errorf("manifest lists two CRLs, %q and %q", m.CRLName, name)
		}
		m.CRLName = name
	}
	m.Hashes[name] = hash
	return nil
}

func (m *Manifest) checkFields() error {
	if m.CRLName == "" {
		return errors.New("manifest lists no CRL")
	}
	return errors.Join(checkNumber("manifest number", m.Number), m.Validity.checkBounds())
}
