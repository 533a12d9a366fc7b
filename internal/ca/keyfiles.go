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

const (
	// MaxPEMBytes is the size limit of a key, request or certificate file.
	MaxPEMBytes = 2 * rpki.MaxObjectSize

	pemPrivateKey  = "PRIVATE KEY"
	pemCertificate = "CERTIFICATE"
	pemRequest     = "CERTIFICATE REQUEST"
)

// CreateMemberRequest returns a PEM certificate request for a member CA, to be sent to the trust
// anchor. It creates keyFile unless it exists.
func CreateMemberRequest(keyFile string, asn uint32) ([]byte, error) {
	key, err := loadKey(keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = createKeyFile(keyFile)
	}
	if err != nil {
		return nil, err
	}
	subject := pkix.Name{CommonName: formatRequestName(asn)}
	if issuer, err := loadIssuer(keyFile, filepath.Join(filepath.Dir(keyFile), CertificateFileName), asn); err == nil {
		key, subject.SerialNumber = issuer.Key, issuer.Certificate.GetKeyLabel()
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject}, key)
	if err != nil {
		return nil, err
	}
	return encodePEM(pemRequest, request), nil
}

func formatRequestName(asn uint32) string { return fmt.Sprintf("AS%d", asn) }

// InstallCertificate checks that certificatePEM certifies the key in keyFile and writes it to
// certificateFile. A running CA uses it after a reload.
func InstallCertificate(keyFile, certificateFile string, certificatePEM []byte) error {
	key, err := loadKey(keyFile)
	if err != nil {
		return err
	}
	certificate, err := parseCertificatePEM(certificatePEM)
	if err != nil {
		return config.InputErrorf("certificate: %w", err)
	}
	if err := checkCertifiedKey(certificate, key); err != nil {
		return config.NewFileError(keyFile, err)
	}
	return writeCertificate(certificateFile, certificate)
}

func createKeyFile(path string) (*rsa.PrivateKey, error) {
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
	return encodePEM(pemPrivateKey, der), err
}

func writeCertificate(path string, certificate *rpki.Certificate) error {
	return durable.WriteFile(path, encodePEM(pemCertificate, certificate.Raw), 0o644)
}

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func decodePEM(blockType string, text []byte) ([]byte, error) {
	if block, _ := pem.Decode(text); block != nil && block.Type == blockType {
		return block.Bytes, nil
	}
	return nil, fmt.Errorf("expected a PEM block of type %q", blockType)
}

func parseKeyPEM(text []byte) (*rsa.PrivateKey, error) {
	der, err := decodePEM(pemPrivateKey, text)
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(der)
	if rsaKey, isRSA := key.(*rsa.PrivateKey); isRSA || err != nil {
		return rsaKey, err
	}
	return nil, fmt.Errorf("key has type %T, expected RSA", key)
}

func parseCertificatePEM(text []byte) (*rpki.Certificate, error) {
	der, err := decodePEM(pemCertificate, text)
	if err != nil {
		return nil, err
	}
	certificate, err := rpki.ParseCertificate(der)
	if err == nil && !certificate.IsCA {
		return nil, errors.New("expected a CA certificate")
	}
	return certificate, err
}

func loadPEMFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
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

func loadKey(path string) (*rsa.PrivateKey, error) { return loadPEMFile(path, parseKeyPEM) }

func checkCertifiedKey(certificate *rpki.Certificate, key *rsa.PrivateKey) error {
	if !key.PublicKey.Equal(certificate.PublicKey) {
		return fmt.Errorf("the certificate is for another key, with SKI %x", certificate.SKI)
	}
	return nil
}

// checkCertificateOwner checks that certificate is that of member asn, or of the trust anchor for 0.
func checkCertificateOwner(certificate *rpki.Certificate, asn uint32) error {
	if expected := publication.FormatPointURI(extractRepositoryHost(certificate), asn); certificate.RepositoryURI != expected {
		return fmt.Errorf("the certificate is for the publication point %s, expected %s", certificate.RepositoryURI, expected)
	}
	return nil
}

// loadIssuer reads the key and certificate of member asn, or of the trust anchor for 0.
func loadIssuer(keyFile, certificateFile string, asn uint32) (*rpki.Issuer, error) {
	key, err := loadKey(keyFile)
	if err != nil {
		return nil, err
	}
	certificate, err := loadPEMFile(certificateFile, parseCertificatePEM)
	if err != nil {
		return nil, err
	}
	if err = checkCertifiedKey(certificate, key); err != nil && certificate.GetKeyLabel() != "" {
		// A key rollover has replaced certificateFile and not yet keyFile.
		key, err = deriveKey(keyFile, certificate.GetKeyLabel(), certificate.GetCAKey())
	}
	if err != nil {
		return nil, config.NewFileError(keyFile, err)
	}
	if err := checkCertificateOwner(certificate, asn); err != nil {
		return nil, config.NewFileError(certificateFile, err)
	}
	return newIssuer(key, certificate), nil
}

// formatCertificateName returns the name under which the trust anchor publishes a CA certificate.
// It is the same for every renewal of one key (RFC 6487 section 4.8.7).
func formatCertificateName(certificate *rpki.Certificate) string {
	if certificate.GetKeyLabel() != "" {
		return fmt.Sprintf("as%d-%s", getMemberASN(certificate), rpki.FormatFileName(certificate.SKI, rpki.CertificateExtension))
	}
	return fmt.Sprintf("as%d%s", getMemberASN(certificate), rpki.CertificateExtension)
}

func newIssuer(key *rsa.PrivateKey, certificate *rpki.Certificate) *rpki.Issuer {
	host := extractRepositoryHost(certificate)
	uri := publication.FormatPointURI(host, 0) + formatCertificateName(certificate)
	if getMemberASN(certificate) == 0 && certificate.GetKeyLabel() == "" {
		uri = publication.FormatTrustAnchorURI(host)
	}
	return &rpki.Issuer{Key: key, Certificate: certificate, CertificateURI: uri}
}
