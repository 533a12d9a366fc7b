package rpki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Validity is a validity period; for a CRL or manifest, thisUpdate and
// nextUpdate. It is encoded in whole seconds, rounded down. Callers backdate
// NotBefore to allow for clock skew.
type Validity struct{ NotBefore, NotAfter time.Time }

func (v Validity) checkBounds() error {
	if v.NotBefore.Unix() < 0 || v.NotAfter.UTC().Year() > 9999 || v.NotBefore.Unix() >= v.NotAfter.Unix() {
		return fmt.Errorf("validity period %s to %s is empty or outside the years 1970 to 9999", v.NotBefore, v.NotAfter)
	}
	return nil
}

// Issuer signs objects as one CA. It keeps no state and is safe for concurrent use.
type Issuer struct {
	// Key is an RSA key.
	Key         crypto.Signer
	Certificate *Certificate
	// CertificateURI is the rsync URI at which Certificate is published.
	CertificateURI string
}

// CATemplate describes a trust anchor or member CA certificate.
type CATemplate struct {
	// SerialNumber is drawn at random (159 bits) if nil.
	SerialNumber *big.Int
	Validity     Validity
	Resources    Resources
	// RepositoryURI is the rsync URI of the subject's publication point.
	RepositoryURI string
	// NotificationURI is the https URI of the RRDP notification file.
	NotificationURI string
	// KeyLabel is a result of NewKeyLabel, or empty for the key with which the CA enrols.
	KeyLabel string
}

// RouterTemplate describes a router certificate.
type RouterTemplate struct {
	// SerialNumber is drawn at random (159 bits) if nil.
	SerialNumber *big.Int
	Validity     Validity
	ASN          uint32
	// RouterID is the BGP identifier for the subject's serialNumber attribute, omitted if zero.
	RouterID uint32
	// CommonName replaces the default subject name, "ROUTER-" and the ASN in
	// hexadecimal. It must be a PrintableString of at most 64 characters.
	CommonName string
}

// GetManifestName returns the file name of the issuer's manifest.
func (i *Issuer) GetManifestName() string {
	_, name := splitURI(i.Certificate.ManifestURI)
	return name
}

// GetCRLName returns the file name of the issuer's CRL.
func (i *Issuer) GetCRLName() string { return FormatFileName(i.Certificate.SKI, CRLExtension) }

// IssueTrustAnchor returns a self-signed CA certificate for key.
func IssueTrustAnchor(key crypto.Signer, template CATemplate) (*Certificate, error) {
	return (&Issuer{Key: key}).IssueCACertificate(key.Public(), template)
}

// IssueCACertificate certifies publicKey, an RSA key, as a subordinate CA.
func (i *Issuer) IssueCACertificate(publicKey crypto.PublicKey, template CATemplate) (*Certificate, error) {
	fields, err := newCertificateFields(publicKey, template.SerialNumber, template.Validity)
	if err != nil {
		return nil, err
	}
	fields.IsCA = true
	fields.BasicConstraintsValid = true
	fields.Subject.SerialNumber = template.KeyLabel
	fields.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageCRLSign
	directory := addTrailingSlash(template.RepositoryURI)
	addSubjectInfoAccess(fields,
		accessDescription{oidAccessRepository, directory},
		accessDescription{oidAccessManifest, directory + FormatFileName([20]byte(fields.SubjectKeyId), ManifestExtension)},
		accessDescription{oidAccessNotification, template.NotificationURI})
	return i.signCertificate(fields, template.Resources)
}

// IssueRouterCertificate certifies publicKey as a BGPsec router key.
func (i *Issuer) IssueRouterCertificate(publicKey *ecdsa.PublicKey, template RouterTemplate) (*Certificate, error) {
	fields, err := newCertificateFields(publicKey, template.SerialNumber, template.Validity)
	if err != nil {
		return nil, err
	}
	fields.UnknownExtKeyUsage = []objectID{oidBGPsecRouter}
	fields.Subject.CommonName = fmt.Sprintf("ROUTER-%08X", template.ASN)
	if name := template.CommonName; name != "" {
		const printable = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 '()+,-./:=?"
		if len(name) > 64 || strings.TrimLeft(name, printable) != "" {
			return nil, fmt.Errorf("common name %q is not a PrintableString of at most 64 characters", name)
		}
		fields.Subject.CommonName = name
	}
	if template.RouterID != 0 {
		fields.Subject.SerialNumber = fmt.Sprintf("%08X", template.RouterID)
	}
	return i.signCertificate(fields, NewResources([]uint32{template.ASN}, nil))
}

// newCertificateFields returns the fields that all profiles share, with an end entity's key usage.
func newCertificateFields(publicKey crypto.PublicKey, serialNumber *big.Int, validity Validity) (*x509.Certificate, error) {
	if err := validity.checkBounds(); err != nil {
		return nil, err
	}
	ski, err := ComputeSKI(publicKey)
	if err != nil {
		return nil, err
	}
	// crypto/x509 would mark the policy extension non-critical.
	policies := encodeSequence(func(b *cryptobyte.Builder) { addIdentifierSequence(b, oidResourcePolicy) })
	return &x509.Certificate{
		SerialNumber:       serialNumber,
		Subject:            pkix.Name{CommonName: fmt.Sprintf("%X", ski)},
		NotBefore:          validity.NotBefore,
		NotAfter:           validity.NotAfter,
		PublicKey:          publicKey,
		SubjectKeyId:       ski[:],
		KeyUsage:           x509.KeyUsageDigitalSignature,
		SignatureAlgorithm: x509.SHA256WithRSA,
		ExtraExtensions:    []pkix.Extension{{Id: oidCertificatePolicies, Critical: true, Value: policies}},
	}, nil
}

type accessDescription struct {
	method objectID
	uri    string
}

func addSubjectInfoAccess(fields *x509.Certificate, descriptions ...accessDescription) {
	value := encodeSequence(func(b *cryptobyte.Builder) {
		for _, description := range descriptions {
			if description.uri == "" {
				continue
			}
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				b.AddASN1ObjectIdentifier(description.method)
				addElement(b, tagURI, []byte(description.uri))
			})
		}
	})
	fields.ExtraExtensions = append(fields.ExtraExtensions, pkix.Extension{Id: oidSubjectInfoAccess, Value: value})
}

// signCertificate completes and signs fields; without i.Certificate the result
// is self-signed. Parsing the result enforces the profile and the size limits.
func (i *Issuer) signCertificate(fields *x509.Certificate, resources Resources) (*Certificate, error) {
	fields.ExtraExtensions = append(fields.ExtraExtensions, resources.encodeExtensions()...)
	parent := fields
	if i.Certificate != nil {
		if !i.Certificate.Resources.resolveInheritance(NewAllResources()).Contains(resources) {
			return nil, fmt.Errorf("CA certificate %X does not hold all the requested ASNs and prefixes", i.Certificate.SKI)
		}
		if !strings.HasPrefix(i.CertificateURI, rsyncScheme) {
			return nil, fmt.Errorf("issuer's CertificateURI %q is not an rsync URI", i.CertificateURI)
		}
		parent = i.Certificate.Certificate
		fields.AuthorityKeyId = parent.SubjectKeyId
		fields.IssuingCertificateURL = []string{i.CertificateURI}
		fields.CRLDistributionPoints = []string{i.Certificate.RepositoryURI + i.GetCRLName()}
	}
	der, err := x509.CreateCertificate(rand.Reader, fields, parent, fields.PublicKey, i.Key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	return ParseCertificate(der)
}
