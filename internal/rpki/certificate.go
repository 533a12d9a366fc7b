package rpki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Certificate is a resource certificate that conforms to its profile: a CA
// certificate (IsCA), a router certificate (IsRouter) or the end-entity
// certificate of a signed object. Raw holds its DER encoding.
type Certificate struct {
	*x509.Certificate
	SKI       [20]byte
	Resources Resources
	IsRouter  bool

	// RepositoryURI (ending in a slash), ManifestURI and NotificationURI locate a CA's publication point.
	RepositoryURI, ManifestURI, NotificationURI string
	// SignedObjectURI locates the object that embeds an end-entity certificate.
	SignedObjectURI string

	// preparedKey is nil unless this is a parsed CA certificate.
	preparedKey *preparedKey
}

// ParseCertificate parses der and checks its profile, but not its issuer or validity period.
func ParseCertificate(der []byte) (*Certificate, error) {
	if err := checkSize("certificate", der, MaxObjectSize); err != nil {
		return nil, err
	}
	parsed, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	return newCertificate(parsed)
}

func newCertificate(parsed *x509.Certificate) (*Certificate, error) {
	ski, err := ComputeSKIFromSPKI(parsed.RawSubjectPublicKeyInfo)
	if err != nil {
		return nil, err
	}
	c := &Certificate{Certificate: parsed, SKI: ski, IsRouter: slices.ContainsFunc(parsed.UnknownExtKeyUsage, oidBGPsecRouter.Equal)}
	for _, extension := range parsed.Extensions {
		switch {
		case extension.Id.Equal(oidIPResources):
			err = c.Resources.parseIPExtension(extension.Value)
		case extension.Id.Equal(oidASResources):
			err = c.Resources.parseASExtension(extension.Value)
		case extension.Id.Equal(oidSubjectInfoAccess):
			err = c.parseSubjectInfoAccess(extension.Value)
		case extension.Critical && slices.ContainsFunc(parsed.UnhandledCriticalExtensions, extension.Id.Equal):
			err = fmt.Errorf("unknown critical extension %s", extension.Id)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := c.checkProfile(); err != nil {
		return nil, err
	}
	if c.IsCA {
		c.preparedKey = &preparedKey{key: c.PublicKey.(*rsa.PublicKey)}
	}
	return c, nil
}

func (c *Certificate) parseSubjectInfoAccess(der []byte) error {
	descriptions, ok := readOnlyElement(der, asn1.SEQUENCE)
	for ok && !descriptions.Empty() {
		var description, location cryptobyte.String
		var method objectID
		ok = descriptions.ReadASN1(&description, asn1.SEQUENCE) && description.ReadASN1ObjectIdentifier(&method) &&
			description.ReadASN1(&location, tagURI)
		setFirstURI := func(field *string, fieldMethod objectID, scheme string) {
			if *field == "" && method.Equal(fieldMethod) && bytes.HasPrefix(location, []byte(scheme)) {
				*field = string(location)
			}
		}
		setFirstURI(&c.RepositoryURI, oidAccessRepository, rsyncScheme)
		setFirstURI(&c.ManifestURI, oidAccessManifest, rsyncScheme)
		setFirstURI(&c.SignedObjectURI, oidAccessSignedObject, rsyncScheme)
		setFirstURI(&c.NotificationURI, oidAccessNotification, httpsScheme)
	}
	if !ok {
		return errors.New("malformed subject information access extension")
	}
	if c.RepositoryURI != "" {
		c.RepositoryURI = addTrailingSlash(c.RepositoryURI)
	}
	return nil
}

func (c *Certificate) checkProfile() error {
	isRsyncURI := func(uri string) bool { return strings.HasPrefix(uri, rsyncScheme) }
	switch isSelfSigned := len(c.AuthorityKeyId) == 0 || bytes.Equal(c.AuthorityKeyId, c.SKI[:]); {
	case !isSelfSigned && !slices.ContainsFunc(c.CRLDistributionPoints, isRsyncURI):
		return errors.New("certificate has no rsync URI as its CRL distribution point")
	case !isSelfSigned && !slices.ContainsFunc(c.IssuingCertificateURL, isRsyncURI):
		return errors.New("certificate has no rsync URI in its authority information access")
	case c.SignatureAlgorithm != x509.SHA256WithRSA:
		return fmt.Errorf("certificate signature algorithm is %s; expected SHA256-RSA", c.SignatureAlgorithm)
	case c.SerialNumber.Sign() <= 0 || c.SerialNumber.BitLen() > maxNumberBits:
		return fmt.Errorf("certificate serial number must be between 1 and 2^%d-1", maxNumberBits)
	case !bytes.Equal(c.SubjectKeyId, c.SKI[:]):
		return fmt.Errorf("subject key identifier differs from the key's hash %X", c.SKI)
	case len(c.Policies) != 1 || !c.Policies[0].EqualASN1OID(oidResourcePolicy):
		return fmt.Errorf("certificate must have exactly the policy %s", oidResourcePolicy)
	case !c.Resources.hasAddresses() && !c.Resources.sets[kindASN].isPresent():
		return errors.New("certificate has neither IP nor AS resources")
	case c.IsCA:
		return c.checkCAProfile()
	case c.BasicConstraintsValid || c.KeyUsage != x509.KeyUsageDigitalSignature:
		return errors.New("end-entity certificate must have key usage digitalSignature and no basic constraints")
	case c.IsRouter:
		return c.checkRouterProfile()
	case c.SignedObjectURI == "":
		return errors.New("end-entity certificate has neither the BGPsec router key usage nor a signed object URI")
	}
	return checkRSAKey(c.PublicKey)
}

func (c *Certificate) checkCAProfile() error {
	directory, name := splitURI(c.ManifestURI)
	switch {
	case c.KeyUsage != x509.KeyUsageCertSign|x509.KeyUsageCRLSign || len(c.ExtKeyUsage)+len(c.UnknownExtKeyUsage) > 0:
		return errors.New("CA certificate must have exactly the key usages keyCertSign and cRLSign")
	case c.RepositoryURI == "":
		return errors.New("CA certificate has no rsync repository URI")
	case directory != c.RepositoryURI || !isFileName(name) || !strings.HasSuffix(name, ManifestExtension):
		return fmt.Errorf("manifest URI %.200q does not name a manifest in %.200q", c.ManifestURI, c.RepositoryURI)
	}
	return checkRSAKey(c.PublicKey)
}

// checkRouterProfile applies RFC 8209 section 3.1.
func (c *Certificate) checkRouterProfile() error {
	if key, ok := c.PublicKey.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() ||
		len(c.RawSubjectPublicKeyInfo) != RouterSPKILength {
		return errors.New("router certificate key is not ECDSA P-256")
	}
	for _, extension := range c.Extensions {
		if extension.Id.Equal(oidSubjectInfoAccess) || extension.Id.Equal(oidIPResources) {
			return errors.New("router certificate must have neither subject information access nor IP resources")
		}
	}
	if count := len(c.Resources.ListASNs(MaxRouterASNCount + 1)); count == 0 || count > MaxRouterASNCount {
		return fmt.Errorf("router certificate must list 1 to %d ASNs", MaxRouterASNCount)
	}
	return nil
}

// CheckIssuer checks that issuer is named by c and signed it.
func (c *Certificate) CheckIssuer(issuer *Certificate) error {
	omitsAKI := len(c.AuthorityKeyId) == 0 && c.SKI == issuer.SKI
	if !bytes.Equal(c.RawIssuer, issuer.RawSubject) || !omitsAKI && !bytes.Equal(c.AuthorityKeyId, issuer.SKI[:]) {
		return fmt.Errorf("certificate %X does not name CA %X as its issuer", c.SKI, issuer.SKI)
	}
	return issuer.checkIssuedSignature(c.RawTBSCertificate, c.Signature)
}

// checkCRLLocation checks that c names crlURI, the CRL on its issuer's manifest (RFC 6487 section 4.8.6).
func (c *Certificate) checkCRLLocation(crlURI string) error {
	if !slices.Contains(c.CRLDistributionPoints, crlURI) {
		return fmt.Errorf("CRL distribution point is %.200q; expected %.200q", c.CRLDistributionPoints, crlURI)
	}
	return nil
}
