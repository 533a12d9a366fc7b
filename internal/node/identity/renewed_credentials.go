package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/node/durable"
)

// GetSchedule describes the holder's certificate chain.
func (c *Credentials) GetSchedule() Schedule { return newSchedule(c.getMaterial().chain...) }

// CreateRenewalRequest returns the request for the holder's certificate.
func (c *Credentials) CreateRenewalRequest() (RenewalRequest, error) {
	material := c.getMaterial()
	return signRenewalRequest(material.key, material.certificate.Certificate...)
}

// GetChainPEM returns the holder's certificate chain. The caller must not modify it.
func (c *Credentials) GetChainPEM() []byte { return c.getMaterial().chainPEM }

// parseRenewedMaterial is parseKeyMaterial, with renewedPEM in place of the leaf's chain if that is a later, valid renewal of it.
func parseRenewedMaterial(leaf Leaf, renewedPEM, update []byte) (*keyMaterial, error) {
	if original, err := parseBlocks(leaf.CertificatePEM, certificateBlock, x509.ParseCertificate); err == nil && len(original) > 0 &&
		renewedPEM != nil {
		renewed, err := parseKeyMaterial(Leaf{leaf.RootPEM, renewedPEM, leaf.KeyPEM}, update)
		if err == nil && isRenewalOf(renewed.chain[0], original[0]) && renewed.expiry.After(findExpiry(original)) {
			renewed.leaf, renewed.renewedPEM = leaf, renewedPEM
			return renewed, nil
		}
	}
	return parseKeyMaterial(leaf, update)
}

// AdoptRenewal makes the holder present chainPEM, for as long as its files have the certificate that it renews.
func (c *Credentials) AdoptRenewal(chainPEM []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	material, err := parseRenewedMaterial(c.current.leaf, chainPEM, c.current.update)
	if err != nil {
		return err
	}
	if !material.expiry.After(c.current.expiry) {
		return fmt.Errorf("the chain is not a renewal of the certificate of %s, or does not expire later", c.identity)
	}
	c.setMaterial(material)
	return nil
}

// IsReplacedSince reports whether the holder's certificate has changed since instant.
func (c *Credentials) IsReplacedSince(instant time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.replacedAt.Before(instant)
}

// GetRenewal returns the argument of AdoptRenewal that is in use, or nil.
func (c *Credentials) GetRenewal() []byte { return c.getMaterial().renewedPEM }

// ReplaceCertificateFile writes the renewal in use to cert_file, unless the files have changed since they were read.
func (c *Credentials) ReplaceCertificateFile() error {
	material := c.getMaterial()
	stored, err := c.files.readLeaf()
	if err != nil || material.renewedPEM == nil {
		return err
	}
	if !bytes.Equal(stored.KeyPEM, material.leaf.KeyPEM) {
		return fmt.Errorf("%s has been replaced", c.files.KeyFile)
	}
	return durable.WriteFile(c.files.CertFile.String(), material.renewedPEM, 0o644)
}

// VerifyPeerRenewal returns the chain that replaces current, the peer's chain on an open connection.
func (c *Credentials) VerifyPeerRenewal(current []*x509.Certificate, chainPEM []byte) ([]*x509.Certificate, error) {
	encoded, err := parseBlocks(chainPEM, certificateBlock, func(der []byte) ([]byte, error) { return der, nil })
	if err != nil {
		return nil, err
	}
	chain, err := parseChain(encoded)
	if err != nil {
		return nil, err
	}
	if len(current) == 0 || !isRenewalOf(chain[0], current[0]) {
		return nil, errors.New("the chain does not renew the certificate of the connection")
	}
	_, err = c.getMaterial().verifyLeaf(chain)
	return chain, err
}
