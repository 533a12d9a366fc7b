package ca

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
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

	PEMCertificate = "CERTIFICATE"
	PEMRequest     = "CERTIFICATE REQUEST"
)

// CreateMemberRequest returns a PEM certificate request for a member CA, to be sent to the trust
// anchor. It creates keyFile unless it exists.
func CreateMemberRequest(keyFile string, asn uint32) ([]byte, error) {
	key, err := LoadKey(keyFile)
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
	key, err := LoadKey(keyFile)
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

// CreateKeyFile generates a CA key, and fails if path exists. If the TLS authority beside path has a key store,
// the key is made there and the file holds a reference to it.
func CreateKeyFile(path string) (crypto.Signer, error) {
	keyStore := ""
	if authority, err := identity.LoadAuthority(filepath.Dir(path)); err == nil {
		keyStore = authority.GetKeyStore()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	key, err := keystore.GenerateKey(keyStore, keystore.RSA2048)
	if err != nil {
		return nil, err
	}
	text, err := keystore.EncodeKey(key)
	if err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return key, durable.CreateFile(path, text, 0o600)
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

func parseKeyPEM(text []byte) (crypto.Signer, error) {
	return keystore.DecodeKey(text, keystore.RSA2048)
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
func LoadPEMFile[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	text, err := config.ReadText(path, MaxPEMBytes)
	if err != nil {
		return value, err
	}
	if value, err = parse(text); err != nil {
		return value, config.NewFileError(path, err)
	}
	return value, nil
}

// LoadKey reads a CA key or a reference to one.
func LoadKey(path string) (crypto.Signer, error) { return LoadPEMFile(path, parseKeyPEM) }

// CheckCertifiedKey returns an error unless certificate is for key.
func CheckCertifiedKey(certificate *rpki.Certificate, key crypto.Signer) error {
	if !certificate.GetCAKey().Equal(key.Public()) {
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
	key, err := LoadKey(keyFile)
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
func NewIssuer(key crypto.Signer, certificate *rpki.Certificate) *rpki.Issuer {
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
