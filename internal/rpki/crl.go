package rpki

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// Revocation is one CRL entry.
type Revocation struct {
	SerialNumber *big.Int
	RevokedAt    time.Time
}

// CRL is a parsed certificate revocation list.
type CRL struct {
	Number   *big.Int
	Validity Validity
	// Revocations is sorted by serial number.
	Revocations []Revocation

	list *x509.RevocationList
}

// IssueCRL returns the DER encoding of a CRL, to be published as GetCRLName.
func (i *Issuer) IssueCRL(number *big.Int, validity Validity, revocations []Revocation) ([]byte, error) {
	if err := validity.checkBounds(); err != nil {
		return nil, err
	}
	if err := checkNumber("CRL number", number); err != nil {
		return nil, err
	}
	list := &x509.RevocationList{Number: number, ThisUpdate: validity.NotBefore, NextUpdate: validity.NotAfter,
		SignatureAlgorithm: x509.SHA256WithRSA}
	for _, revocation := range revocations {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
			x509.RevocationListEntry{SerialNumber: revocation.SerialNumber, RevocationTime: revocation.RevokedAt})
	}
	der, err := x509.CreateRevocationList(rand.Reader, list, i.Certificate.Certificate, i.Key)
	if err != nil {
		return nil, fmt.Errorf("sign CRL: %w", err)
	}
	return der, checkSize("CRL", der, MaxObjectSize)
}

// ParseCRL parses der and checks its profile, but not its issuer or validity period.
func ParseCRL(der []byte) (*CRL, error) {
	if err := checkSize("CRL", der, MaxObjectSize); err != nil {
		return nil, err
	}
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return nil, err
	}
	if err := checkNumber("CRL number", list.Number); err != nil {
		return nil, err
	}
	if list.SignatureAlgorithm != x509.SHA256WithRSA {
		return nil, fmt.Errorf("CRL signature algorithm is %s; expected SHA256-RSA", list.SignatureAlgorithm)
	}
	crl := &CRL{Number: list.Number, Validity: Validity{list.ThisUpdate, list.NextUpdate}, list: list}
	if err := crl.Validity.checkBounds(); err != nil {
		return nil, err
	}
	for _, entry := range list.RevokedCertificateEntries {
		crl.Revocations = append(crl.Revocations, Revocation{entry.SerialNumber, entry.RevocationTime})
	}
	list.RevokedCertificateEntries, list.RevokedCertificates = nil, nil //nolint:staticcheck // The parser also fills the deprecated field.
	slices.SortFunc(crl.Revocations, func(a, b Revocation) int { return a.SerialNumber.Cmp(b.SerialNumber) })
	return crl, nil
}

// IsRevoked reports whether c lists serialNumber.
func (c *CRL) IsRevoked(serialNumber *big.Int) bool {
	_, found := slices.BinarySearchFunc(c.Revocations, serialNumber, func(r Revocation, n *big.Int) int { return r.SerialNumber.Cmp(n) })
	return found
}

// CheckIssuer checks that issuer is named by c and signed it.
func (c *CRL) CheckIssuer(issuer *Certificate) error {
	if !bytes.Equal(c.list.RawIssuer, issuer.RawSubject) || !bytes.Equal(c.list.AuthorityKeyId, issuer.SKI[:]) {
		return fmt.Errorf("CRL does not name CA %X as its issuer", issuer.SKI)
	}
	return issuer.checkIssuedSignature(c.list.RawTBSRevocationList, c.list.Signature)
}
