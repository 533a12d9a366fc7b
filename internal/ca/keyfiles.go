package ca

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// Conventional file names of a CA's own key and certificate.
const (
	KeyFileName         = "rpki-key.pem"
	CertificateFileName = "rpki-cert.pem"
)

// Names of the trust anchor's further files.
const (
	TALFileName          = "pathseal.tal"
	MembersDirectoryName = "members"

	RequestExtension    = ".request" // asN-ID.request: a command that the federation's log does not have yet
	LogCopyFileName     = "federation.log"
	StateCopyFileName   = "federation-state.json.gz"
	MemberExtension     = ".pem"     // asN.pem: a member's certificate, until release 0.3.0
	RevokedExtension    = ".revoked" // SKI.revoked: the certificate of a revoked key, until release 0.3.0
	SuccessionsFileName = "anchor-successions.json"
)

// TrustAnchorLifetime is the validity of the trust anchor's own certificate.
const TrustAnchorLifetime = 20 * 365 * day

const (
	// MaxPEMBytes is the size limit of a key, request or certificate file.
	MaxPEMBytes = 2 * rpki.MaxObjectSize

	pemPrivateKey  = "PRIVATE KEY"
	PEMCertificate = "CERTIFICATE"
	PEMRequest     = "CERTIFICATE REQUEST"
)

// CreateMemberRequest returns a PEM certificate request for a member CA, to be sent to the trust
// anchor. It creates keyFile unless it exists.
func CreateMemberRequest(keyFile string, asn uint32) ([]byte, error) {
	key, err := loadKey(keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = CreateKeyFile(keyFile)
	}
	if err != nil {
		return nil, err
	}
	subject := pkix.Name{CommonName: FormatRequestName(asn)}
	if issuer, err := LoadIssuer(keyFile, filepath.Join(filepath.Dir(keyFile), CertificateFileName), asn); err == nil {
		key = issuer.Key
		subject.SerialNumber = issuer.Certificate.GetKeyLabel()
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject}, key)
	if err != nil {
		return nil, err
	}
	return EncodePEM(PEMRequest, request), nil
}

// FormatRequestName returns the subject of a member's certificate request.
func FormatRequestName(asn uint32) string { return fmt.Sprintf("AS%d", asn) }

// InstallCertificate checks that certificatePEM certifies the key in keyFile and writes it to
// certificateFile. A running CA uses it after a reload.
func InstallCertificate(keyFile, certificateFile string, certificatePEM []byte) error {
	key, err := loadKey(keyFile)
	if err != nil {
		return err
	}
	certificate, err := ParseCertificatePEM(certificatePEM)
	if err != nil {
		return config.InputErrorf("certificate: %w", err)
	}
	if err := CheckCertifiedKey(certificate, key); err != nil {
		return config.NewFileError(keyFile, err)
	}
	return WriteCertificate(certificateFile, certificate)
}

// CreateKeyFile generates a CA key, and fails if path exists.
func CreateKeyFile(path string) (*rsa.PrivateKey, error) {
	key, err := rpki.GenerateKey()
	if err != nil {
		return nil, err
	}
	text, err := encodeKeyPEM(key)
	if err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return key, durable.CreateFile(path, text, 0o600)
}

func encodeKeyPEM(key *rsa.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return EncodePEM(pemPrivateKey, der), err
}

// WriteCertificate replaces the file at path.
func WriteCertificate(path string, certificate *rpki.Certificate) error {
	return durable.WriteFile(path, EncodePEM(PEMCertificate, certificate.Raw), 0o644)
}

// EncodePEM returns one PEM block.
func EncodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

// DecodePEM returns the first PEM block, which must have blockType.
func DecodePEM(blockType string, text []byte) ([]byte, error) {
	if block, _ := pem.Decode(text); block != nil && block.Type == blockType {
		return block.Bytes, nil
	}
	return nil, fmt.Errorf("expected a PEM block of type %q", blockType)
}

func parseKeyPEM(text []byte) (*rsa.PrivateKey, error) {
	der, err := DecodePEM(pemPrivateKey, text)
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(der)
	if rsaKey, isRSA := key.(*rsa.PrivateKey); isRSA || err != nil {
		return rsaKey, err
	}
	return nil, fmt.Errorf("key has type %T, expected RSA", key)
}

// ParseCertificatePEM accepts only a CA certificate.
func ParseCertificatePEM(text []byte) (*rpki.Certificate, error) {
	der, err := DecodePEM(PEMCertificate, text)
	if err != nil {
		return nil, err
	}
	certificate, err := rpki.ParseCertificate(der)
	if err == nil && !certificate.IsCA {
		return nil, errors.New("expected a CA certificate")
	}
	return certificate, err
}

// LoadPEMFile returns the result of parse for the file at path.
func LoadPEMFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	text, err := config.ReadText(path, MaxPEMBytes)
	if err != nil {
		return nil, err
	}
	value, err := parse(text)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return value, nil
}

func loadKey(path string) (*rsa.PrivateKey, error) { return LoadPEMFile(path, parseKeyPEM) }

// CheckCertifiedKey returns an error unless certificate is for key.
func CheckCertifiedKey(certificate *rpki.Certificate, key *rsa.PrivateKey) error {
	if !key.PublicKey.Equal(certificate.PublicKey) {
		return fmt.Errorf("the certificate is for another key, with SKI %x", certificate.SKI)
	}
	return nil
}

// checkCertificateOwner checks that certificate is that of member asn, or of the trust anchor for 0.
func checkCertificateOwner(certificate *rpki.Certificate, asn uint32) error {
	if expected := publication.FormatPointURI(ExtractRepositoryHost(certificate), asn); certificate.RepositoryURI != expected {
		return fmt.Errorf("the certificate is for the publication point %s, expected %s", certificate.RepositoryURI, expected)
	}
	return nil
}

// LoadIssuer reads the key and certificate of member asn, or of the trust anchor for 0.
func LoadIssuer(keyFile, certificateFile string, asn uint32) (*rpki.Issuer, error) {
	key, err := loadKey(keyFile)
	if err != nil {
		return nil, err
	}
	certificate, err := LoadPEMFile(certificateFile, ParseCertificatePEM)
	if err != nil {
		return nil, err
	}
	err = CheckCertifiedKey(certificate, key)
	if err != nil && certificate.GetKeyLabel() != "" {
		// A key rollover has replaced certificateFile and not yet keyFile.
		key, err = DeriveKey(keyFile, certificate.GetKeyLabel(), certificate.GetCAKey())
	}
	if err != nil {
		return nil, config.NewFileError(keyFile, err)
	}
	if err := checkCertificateOwner(certificate, asn); err != nil {
		return nil, config.NewFileError(certificateFile, err)
	}
	return NewIssuer(key, certificate), nil
}

// FormatCertificateName returns the name under which the trust anchor publishes a CA certificate.
// It is the same for every renewal of one key (RFC 6487 section 4.8.7).
func FormatCertificateName(certificate *rpki.Certificate) string {
	if certificate.GetKeyLabel() != "" {
		return fmt.Sprintf("as%d-%s", GetMemberASN(certificate), rpki.FormatFileName(certificate.SKI, rpki.CertificateExtension))
	}
	return fmt.Sprintf("as%d%s", GetMemberASN(certificate), rpki.CertificateExtension)
}

// NewIssuer derives the URI at which certificate is published.
func NewIssuer(key *rsa.PrivateKey, certificate *rpki.Certificate) *rpki.Issuer {
	host := ExtractRepositoryHost(certificate)
	uri := publication.FormatPointURI(host, 0) + FormatCertificateName(certificate)
	if GetMemberASN(certificate) == 0 && certificate.GetKeyLabel() == "" {
		uri = publication.FormatTrustAnchorURI(host)
	}
	return &rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: uri}
}

// GetMemberASN returns the ASN that names a member certificate's publication point, or 0.
func GetMemberASN(certificate *rpki.Certificate) uint32 {
	_, asn, _ := publication.ParsePointURI(certificate.RepositoryURI)
	return asn
}

// ExtractRepositoryHost returns the host of a CA certificate's rsync URIs, or "" if they follow another layout.
func ExtractRepositoryHost(certificate *rpki.Certificate) string {
	host, _, _ := publication.ParsePointURI(certificate.RepositoryURI)
	return host
}
