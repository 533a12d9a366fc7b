package identity

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

const (
	maxChainLength      = 2 // the leaf and a member's authority
	maxCertificateBytes = 8 << 10
)

// trustStore is the parsed content of Files.CAFile.
type trustStore struct {
	roots          *x509.CertPool
	revokedSerials map[string]bool
}

func parseTrustStore(rootPEM []byte) (*trustStore, error) {
	roots, err := parseBlocks(rootPEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	if len(roots) == 0 {
		return nil, errors.New("no root certificate")
	}
	store := &trustStore{roots: x509.NewCertPool(), revokedSerials: map[string]bool{}}
	for _, root := range roots {
		store.roots.AddCert(root)
	}
	// The CRLs come from the same local file as the root and are trusted like it.
	// Serial numbers are 159 random bits, so they identify a certificate without its issuer.
	lists, err := parseBlocks(rootPEM, revocationBlock, x509.ParseRevocationList)
	if err != nil {
		return nil, err
	}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			store.revokedSerials[entry.SerialNumber.String()] = true
		}
	}
	return store, nil
}

func (s *trustStore) checkRevocation(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if len(s.revokedSerials) > 0 && s.revokedSerials[certificate.SerialNumber.String()] {
			return fmt.Errorf("certificate %q is revoked", certificate.Subject.CommonName)
		}
	}
	return nil
}

func (s *trustStore) verifyChain(chain []*x509.Certificate) (Identity, error) {
	return s.verifyChainAt(chain, time.Now())
}

func (s *trustStore) verifyChainAt(chain []*x509.Certificate, verificationTime time.Time) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, ErrNoCertificate
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	if _, err := chain[0].Verify(x509.VerifyOptions{Roots: s.roots, Intermediates: intermediates, CurrentTime: verificationTime}); err != nil {
		return Identity{}, err
	}
	if err := s.checkRevocation(chain); err != nil {
		return Identity{}, err
	}
	return FromCertificate(chain[0])
}

func parseChain(encoded [][]byte) ([]*x509.Certificate, error) {
	if len(encoded) == 0 || len(encoded) > maxChainLength {
		return nil, fmt.Errorf("chain has %d certificates: expected 1 to %d", len(encoded), maxChainLength)
	}
	chain := make([]*x509.Certificate, len(encoded))
	for index, der := range encoded {
		if len(der) > maxCertificateBytes {
			return nil, fmt.Errorf("certificate has %d bytes: the limit is %d", len(der), maxCertificateBytes)
		}
		var err error
		if chain[index], err = x509.ParseCertificate(der); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

// checkSameRoot refuses a renewal that would move a member to another federation.
func checkSameRoot(installedPEM, candidatePEM []byte) error {
	if len(installedPEM) == 0 {
		return nil
	}
	installed, installedErr := parseFirstBlock(installedPEM, certificateBlock, x509.ParseCertificate)
	candidate, candidateErr := parseFirstBlock(candidatePEM, certificateBlock, x509.ParseCertificate)
	if err := errors.Join(installedErr, candidateErr); err != nil {
		return err
	}
	if !installed.Equal(candidate) {
		return errors.New("the TLS root differs from the installed one: the certificate is from another federation")
	}
	return nil
}
