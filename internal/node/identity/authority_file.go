package identity

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/keystore"
)

// AuthorityFileName is the file that Authority.Save writes. It holds a private key, or a reference to one and a secret.
const AuthorityFileName = "tls-authority.json"

const (
	authorityFileVersion = 1
	maxAuthorityBytes    = 64 << 20
)

type authorityFile struct {
	Version     int                 `json:"version"`
	ASN         uint32              `json:"asn"`
	Key         string              `json:"key"`
	Certificate string              `json:"certificate,omitempty"`
	Root        string              `json:"root,omitempty"`
	CRL         string              `json:"crl,omitempty"`
	Issued      []issuedCertificate `json:"issued,omitempty"`
	// PreviousSecrets is set once the root has been replaced.
	PreviousSecrets [][]byte `json:"previous_secrets,omitempty"`
	KeyStore        string   `json:"key_store,omitempty"`
	// Secret is set if Key is a reference.
	Secret []byte `json:"secret,omitempty"`
}

// Save writes the authority to AuthorityFileName in directory, mode 0600.
func (a *Authority) Save(directory string) error {
	keyPEM, err := keystore.EncodeKey(a.key)
	if err != nil {
		return err
	}
	file := authorityFile{
		Version: authorityFileVersion, ASN: a.asn, Key: string(keyPEM), Root: string(a.rootPEM), CRL: string(a.revocationPEM),
		Issued: a.issued, PreviousSecrets: a.previousSecrets, KeyStore: a.keyStore, Secret: a.secret,
	}
	if a.certificate != nil {
		file.Certificate = string(encodePEM(certificateBlock, a.certificate.Raw))
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, AuthorityFileName), text, 0o600)
}

// LoadAuthority reads the authority that Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	path := filepath.Join(directory, AuthorityFileName)
	text, err := config.ReadText(path, maxAuthorityBytes)
	if err != nil {
		return nil, err
	}
	authority, err := parseAuthority(text)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return authority, nil
}

// CheckIntegrity returns an error if the key is not the certified one, or the certificate lacks the signature of the root that it names.
// It uses no key store and no clock.
func (a *Authority) CheckIntegrity() error {
	if a.certificate == nil {
		return a.newUncertifiedError()
	}
	if !isSameKey(a.key.Public(), a.certificate.PublicKey) {
		return errors.New("the key does not match the certificate")
	}
	roots, err := parseBlocks(a.rootPEM, certificateBlock, x509.ParseCertificate)
	for _, root := range roots {
		if bytes.Equal(root.SubjectKeyId, a.certificate.AuthorityKeyId) {
			return a.certificate.CheckSignatureFrom(root)
		}
	}
	return err
}

func parseAuthority(text []byte) (authority *Authority, err error) {
	var file authorityFile
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	if file.Version != authorityFileVersion {
		return nil, fmt.Errorf("unsupported format version %d: expected %d", file.Version, authorityFileVersion)
	}
	authority = &Authority{asn: file.ASN, rootPEM: []byte(file.Root), revocationPEM: []byte(file.CRL), issued: file.Issued,
		previousSecrets: file.PreviousSecrets, keyStore: file.KeyStore, secret: file.Secret}
	authority.key, err = keystore.DecodeKey([]byte(file.Key), keystore.P256)
	if err != nil {
		return nil, err
	}
	if authority.GetKeyLocation() != "" && len(file.Secret) != sha256.Size {
		return nil, fmt.Errorf("secret has %d bytes, expected %d beside a key reference", len(file.Secret), sha256.Size)
	}
	if file.Certificate != "" {
		authority.certificate, err = parseFirstBlock([]byte(file.Certificate), certificateBlock, x509.ParseCertificate)
	}
	return authority, err
}
