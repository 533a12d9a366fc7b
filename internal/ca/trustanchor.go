package ca

import (
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// Names that CreateTrustAnchor uses beside KeyFileName and CertificateFileName.
const (
	TALFileName          = "pathseal.tal"
	MembersDirectoryName = "members"
)

const (
	trustAnchorLifetime = 20 * 365 * day
	memberLifetime      = 548 * day

	// A members directory holds asN.pem per member, and SKI.revoked per revoked member key.
	memberExtension  = ".pem"
	revokedExtension = ".revoked"
)

// TrustAnchor certifies and revokes members by changing its members directory, which the
// running daemon publishes. Calls for different members may run concurrently.
type TrustAnchor struct {
	issuer           *rpki.Issuer
	membersDirectory string
}

// CreateTrustAnchor founds a federation in directory: it writes KeyFileName, CertificateFileName
// and TALFileName, and creates MembersDirectoryName. replicaURLs are the public "https://host:port"
// URLs of the repository; certificates name the first one for RRDP. It never replaces a key.
func CreateTrustAnchor(directory string, replicaURLs []string) (*TrustAnchor, error) {
	locations, err := derivePublicLocations(replicaURLs)
	if err != nil {
		return nil, err
	}
	key, err := createKeyFile(filepath.Join(directory, KeyFileName))
	if errors.Is(err, fs.ErrExist) {
		return nil, config.InputErrorf("%s already holds a CA key", directory)
	} else if err != nil {
		return nil, err
	}
	certificate, err := rpki.IssueTrustAnchor(key, rpki.CATemplate{
		Validity: computeValidity(time.Now(), trustAnchorLifetime), Resources: rpki.NewAllResources(),
		RepositoryURI: locations.pointURI, NotificationURI: locations.notificationURI,
	})
	if err != nil {
		return nil, err
	}
	anchor := &TrustAnchor{
		issuer:           &rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: deriveCertificateURI(certificate, 0)},
		membersDirectory: filepath.Join(directory, MembersDirectoryName),
	}
	return anchor, errors.Join(
		writeCertificate(filepath.Join(directory, CertificateFileName), certificate),
		durable.WriteFile(filepath.Join(directory, TALFileName), rpki.NewTAL(certificate, locations.certificateURIs...).Marshal(), 0o644),
		durable.CreateDirectory(anchor.membersDirectory, 0o755))
}

// LoadTrustAnchor opens the trust anchor that a configuration's key_file, certificate_file and
// members_directory name.
func LoadTrustAnchor(keyFile, certificateFile, membersDirectory string) (*TrustAnchor, error) {
	issuer, err := loadIssuer(keyFile, certificateFile, 0)
	if err != nil {
		return nil, err
	}
	return &TrustAnchor{issuer, membersDirectory}, nil
}

// GetCertificate returns the trust anchor's own certificate.
func (t *TrustAnchor) GetCertificate() *rpki.Certificate { return t.issuer.Certificate }

// CertifyMember certifies the key in a result of CreateMemberRequest for asn and prefixes,
// replacing that member's previous certificate. It returns the PEM for InstallCertificate.
func (t *TrustAnchor) CertifyMember(requestPEM []byte, asn uint32, prefixes []netip.Prefix) ([]byte, error) {
	publicKey, err := parseMemberRequest(requestPEM, asn)
	if err != nil {
		return nil, config.InputErrorf("certificate request: %w", err)
	}
	return t.issueMember(publicKey, asn, rpki.NewResources([]uint32{asn}, prefixes))
}

func parseMemberRequest(requestPEM []byte, asn uint32) (*rsa.PublicKey, error) {
	der, err := decodePEM(pemRequest, requestPEM)
	if err != nil {
		return nil, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, err
	}
	if name := request.Subject.CommonName; asn == 0 || name != formatRequestName(asn) {
		return nil, fmt.Errorf("subject is %.64q, expected %q with a non-zero ASN", name, formatRequestName(asn))
	}
	publicKey, isRSA := request.PublicKey.(*rsa.PublicKey)
	if !isRSA {
		return nil, fmt.Errorf("key algorithm is %s, expected RSA", request.PublicKeyAlgorithm)
	}
	return publicKey, request.CheckSignature()
}

// RenewMember reissues a member's certificate for the same key and resources, and returns its PEM.
func (t *TrustAnchor) RenewMember(asn uint32) ([]byte, error) {
	certificate, err := t.loadMember(asn)
	if err != nil {
		return nil, err
	}
	publicKey, _ := certificate.PublicKey.(*rsa.PublicKey) // The CA profile allows no other type.
	return t.issueMember(publicKey, asn, certificate.Resources)
}

// RevokeMember revokes a member's CA key for good. The member can enrol again with a new key.
func (t *TrustAnchor) RevokeMember(asn uint32) error {
	certificate, err := t.loadMember(asn)
	if err != nil {
		return err
	}
	if err := os.Rename(t.formatMemberPath(asn), t.formatRevokedPath(certificate.SKI)); err != nil {
		return err
	}
	return durable.SyncDirectory(t.membersDirectory)
}

// ListMembers returns the current and the revoked certificates in the members directory.
func (t *TrustAnchor) ListMembers() ([]api.Member, error) {
	members, err := readMembersDirectory(t.membersDirectory, t.issuer.Certificate)
	return members.describeMembers(), err
}

func (t *TrustAnchor) formatMemberPath(asn uint32) string {
	return filepath.Join(t.membersDirectory, fmt.Sprintf("as%d%s", asn, memberExtension))
}

func (t *TrustAnchor) formatRevokedPath(ski model.SKI) string {
	return filepath.Join(t.membersDirectory, ski.String()+revokedExtension)
}

func (t *TrustAnchor) loadMember(asn uint32) (*rpki.Certificate, error) {
	certificate, err := loadPEMFile(t.formatMemberPath(asn), parseCertificatePEM)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, config.InputErrorf("AS%d has no certificate in %s", asn, t.membersDirectory)
	}
	return certificate, err
}

func (t *TrustAnchor) issueMember(publicKey *rsa.PublicKey, asn uint32, resources rpki.Resources) ([]byte, error) {
	certificate, err := t.issuer.IssueCACertificate(publicKey, rpki.CATemplate{
		Validity: computeValidity(time.Now(), memberLifetime), Resources: resources,
		RepositoryURI:   publication.FormatPointURI(extractRepositoryHost(t.issuer.Certificate), asn),
		NotificationURI: t.issuer.Certificate.NotificationURI,
	})
	if err != nil {
		return nil, config.InputErrorf("certify AS%d: %w", asn, err)
	}
	if _, err := os.Stat(t.formatRevokedPath(certificate.SKI)); err == nil {
		return nil, config.InputErrorf("key %x has been revoked; AS%d must create a new one", certificate.SKI, asn)
	}
	return encodePEM(pemCertificate, certificate.Raw), writeCertificate(t.formatMemberPath(asn), certificate)
}
