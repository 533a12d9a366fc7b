package identity

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

// Files is the [tls] table of a configuration.
type Files struct {
	// CAFile holds the federation's root certificate and, optionally, CRLs.
	CAFile config.Path `toml:"ca_file,omitempty" json:"ca_file"`
	// CertFile holds the node's certificate, followed by its member's authority if there is one.
	CertFile config.Path `toml:"cert_file,omitempty" json:"cert_file"`
	// KeyFile holds the node's private key.
	KeyFile config.Path `toml:"key_file,omitempty" json:"key_file"`
}

// NewFiles returns the conventional names in directory: ca.pem, cert.pem and key.pem.
func NewFiles(directory string) Files {
	return Files{
		CAFile:   config.Path(filepath.Join(directory, "ca.pem")),
		CertFile: config.Path(filepath.Join(directory, "cert.pem")),
		KeyFile:  config.Path(filepath.Join(directory, "key.pem")),
	}
}

// IsZero reports whether the table is absent.
func (f Files) IsZero() bool { return f == Files{} }

// Validate checks that all three files are named.
func (f Files) Validate() error {
	if f.CAFile == "" || f.CertFile == "" || f.KeyFile == "" {
		return errors.New("[tls] requires ca_file, cert_file and key_file")
	}
	return nil
}

func (f Files) readLeaf() (leaf Leaf, err error) {
	leaf.RootPEM, err = readPEM(f.CAFile.String())
	if err != nil {
		return leaf, err
	}
	leaf.CertificatePEM, err = readPEM(f.CertFile.String())
	if err != nil {
		return leaf, err
	}
	leaf.KeyPEM, err = readPEM(f.KeyFile.String())
	return leaf, err
}

// Leaf is the content of one node's Files.
type Leaf struct {
	RootPEM        []byte
	CertificatePEM []byte
	KeyPEM         []byte
}

// Save writes the leaf to NewFiles(directory), creating directory if needed.
func (l Leaf) Save(directory string) (Files, error) {
	files := NewFiles(directory)
	if err := durable.CreateDirectory(directory, 0o700); err != nil {
		return files, err
	}
	if err := durable.WriteFile(files.CAFile.String(), l.RootPEM, 0o644); err != nil {
		return files, err
	}
	writeFirst := func() error { return durable.WriteFile(files.KeyFile.String(), l.KeyPEM, 0o600) }
	writeSecond := func() error { return durable.WriteFile(files.CertFile.String(), l.CertificatePEM, 0o644) }
	// Only the certificate names the holder of a key, so a failure must not leave a first key without one.
	if _, err := os.Stat(files.KeyFile.String()); err != nil {
		writeFirst, writeSecond = writeSecond, writeFirst
	}
	if err := writeFirst(); err != nil {
		return files, err
	}
	return files, writeSecond()
}

// ReadHolder returns the identity and the hosts that CertFile claims, even if it has expired.
func (f Files) ReadHolder() (holder Identity, hosts []string, err error) {
	text, err := readPEM(f.CertFile.String())
	if err != nil {
		return holder, nil, err
	}
	certificate, err := parseFirstBlock(text, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return holder, nil, err
	}
	holder, err = FromCertificate(certificate)
	return holder, ListHosts(certificate), err
}
