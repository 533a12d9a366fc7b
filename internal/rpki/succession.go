package rpki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// A CA key that replaces another (RFC 6489) has a key label in the serialNumber attribute of its
// subject: the SKI of the key with which the CA first enrolled, then a salt, in hexadecimal.
const (
	skiLength          = 20
	keyLabelSaltLength = 12
)

// NewKeyLabel returns a random label for a key that replaces the key of current.
func NewKeyLabel(current *Certificate) string {
	salt := make([]byte, keyLabelSaltLength)
	_, _ = rand.Read(salt) // It never fails.
	return formatKeyLabel(current, salt)
}

// DeriveKeyLabel is NewKeyLabel with a result that depends only on the key of current.
func DeriveKeyLabel(current *Certificate) string {
	digest := sha256.Sum256(current.RawSubjectPublicKeyInfo)
	return formatKeyLabel(current, digest[:keyLabelSaltLength])
}

func formatKeyLabel(current *Certificate, salt []byte) string {
	return fmt.Sprintf("%X%X", current.GetEnrolmentSKI(), salt)
}

// IsKeyLabel reports whether label has the form of a result of NewKeyLabel.
func IsKeyLabel(label string) bool {
	decoded, err := hex.DecodeString(label)
	return err == nil && len(decoded) == skiLength+keyLabelSaltLength
}

func parseKeyLabel(label string, ownSKI []byte) (enrolmentSKI [skiLength]byte) {
	if IsKeyLabel(label) {
		ownSKI, _ = hex.DecodeString(label)
	}
	copy(enrolmentSKI[:], ownSKI)
	return enrolmentSKI
}

// GetKeyLabel returns the key label of a CA certificate, or "" for the key with which the CA enrolled.
func (c *Certificate) GetKeyLabel() string { return c.Subject.SerialNumber }

// GetEnrolmentSKI returns the SKI of the key with which the CA enrolled. Key rollovers preserve it.
func (c *Certificate) GetEnrolmentSKI() [20]byte { return parseKeyLabel(c.GetKeyLabel(), c.SKI[:]) }

// GetIssuerEnrolmentSKI is GetEnrolmentSKI of the issuer that c names.
func (c *Certificate) GetIssuerEnrolmentSKI() [20]byte {
	return parseKeyLabel(c.Issuer.SerialNumber, c.AuthorityKeyId)
}

// GetCAKey returns the public key of a CA certificate.
func (c *Certificate) GetCAKey() *rsa.PublicKey {
	key, _ := c.PublicKey.(*rsa.PublicKey) // The CA profile allows no other type.
	return key
}

// GetCATemplate returns the template for a CA certificate like c with a new serial number.
func (c *Certificate) GetCATemplate() CATemplate {
	return CATemplate{
		Validity: c.getValidity(), Resources: c.Resources, KeyLabel: c.GetKeyLabel(),
		RepositoryURI: c.RepositoryURI, NotificationURI: c.NotificationURI,
	}
}

// ReissueCertificate returns a CA or router certificate of an earlier key of this CA with the same
// serial number, subject, validity and resources (RFC 6489 section 4.1). The result is deterministic.
func (i *Issuer) ReissueCertificate(certificate *Certificate) (*Certificate, error) {
	fields, err := newCertificateFields(certificate.PublicKey, certificate.SerialNumber, certificate.getValidity())
	if err != nil {
		return nil, err
	}
	fields.RawSubject = certificate.RawSubject
	fields.KeyUsage = certificate.KeyUsage
	fields.UnknownExtKeyUsage = certificate.UnknownExtKeyUsage
	fields.IsCA, fields.BasicConstraintsValid = certificate.IsCA, certificate.IsCA
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(oidSubjectInfoAccess) {
			fields.ExtraExtensions = append(fields.ExtraExtensions, extension)
		}
	}
	// A certificate for resources that the CA has lost stays invalid, and must not fail a publication.
	unrestricted := *i.Certificate
	unrestricted.Resources = NewAllResources()
	return (&Issuer{i.Key, &unrestricted, i.CertificateURI}).signCertificate(fields, certificate.Resources)
}

// Succession is the statement of both keys of a CA that the second replaces the first. The fields are DER.
type Succession struct {
	// Previous is a certificate of the key that is replaced.
	Previous []byte `json:"previous"`
	// Endorsement is the certificate of the previous key for the next one.
	Endorsement []byte `json:"endorsement"`
	// Next is the self-signed certificate of the next key.
	Next []byte `json:"next"`
}

// IssueSuccession names key as the successor of the issuer's key. template must have its key label.
func (i *Issuer) IssueSuccession(key crypto.Signer, template CATemplate) (Succession, error) {
	endorsement, endorsementErr := i.IssueCACertificate(key.Public(), template)
	next, nextErr := IssueTrustAnchor(key, template)
	if err := errors.Join(endorsementErr, nextErr); err != nil {
		return Succession{}, err
	}
	return Succession{Previous: i.Certificate.Raw, Endorsement: endorsement.Raw, Next: next.Raw}, nil
}

// VerifiedSuccession is a Succession that both keys have signed.
type VerifiedSuccession struct{ Previous, Endorsement, Next *Certificate }

// Verify checks s without reference to the time. The caller decides whether it trusts the previous key.
func (s Succession) Verify() (*VerifiedSuccession, error) {
	previous, previousErr := ParseCertificate(s.Previous)
	endorsement, endorsementErr := ParseCertificate(s.Endorsement)
	next, nextErr := ParseCertificate(s.Next)
	err := errors.Join(previousErr, endorsementErr, nextErr)
	switch {
	case err != nil:
	case !endorsement.isSuccessorOf(previous) || !next.isSuccessorOf(previous) || makeAuthorityID(endorsement) != makeAuthorityID(next):
		err = fmt.Errorf("key %X lacks the key label, publication point or endorsement of a successor of key %X", next.SKI, previous.SKI)
	default:
		err = errors.Join(endorsement.CheckIssuer(previous), next.CheckIssuer(next))
	}
	if err != nil {
		return nil, fmt.Errorf("key succession: %w", err)
	}
	return &VerifiedSuccession{previous, endorsement, next}, nil
}

func (c *Certificate) isSuccessorOf(previous *Certificate) bool {
	return c.IsCA && c.SKI != previous.SKI && c.RepositoryURI == previous.RepositoryURI && IsKeyLabel(c.GetKeyLabel()) &&
		c.GetEnrolmentSKI() == previous.GetEnrolmentSKI() && c.NotificationURI == previous.NotificationURI &&
		c.ManifestURI == c.RepositoryURI+FormatFileName(c.SKI, ManifestExtension)
}

// FollowSuccessions returns the certificate of the latest trust anchor key that descends from the
// locator's key. first is the federation's first trust anchor certificate, and successions is in order.
func (t *TAL) FollowSuccessions(first []byte, successions []Succession) (*Certificate, error) {
	current, err := t.ParseTrustAnchor(first)
	if err != nil {
		index := slices.IndexFunc(successions, func(succession Succession) bool {
			current, _ = t.ParseTrustAnchor(succession.Next)
			return current != nil
		})
		if index < 0 {
			return nil, err
		}
		successions = successions[index+1:]
	}
	for _, succession := range successions {
		verified, err := succession.Verify()
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(verified.Previous.RawSubjectPublicKeyInfo, current.RawSubjectPublicKeyInfo) {
			return nil, fmt.Errorf("key succession starts at key %X; expected %X", verified.Previous.SKI, current.SKI)
		}
		current = verified.Next
	}
	return current, nil
}
