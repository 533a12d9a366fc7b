package identity

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
	"time"
)

// RevokeCertificate adds the first certificate in certificatePEM, which this
// authority must have issued, to its CRL. A node refuses that certificate, and
// any issued under it, once its ca_file holds the new RootPEM.
func (a *Authority) RevokeCertificate(certificatePEM []byte) error {
	certificate, err := parseFirstBlock(certificatePEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return err
	}
	if a.certificate == nil || certificate.CheckSignatureFrom(a.certificate) != nil {
		return errors.New("certificate was issued by another authority")
	}
	list := &x509.RevocationList{ThisUpdate: time.Now().Add(-clockSkewMargin), NextUpdate: a.certificate.NotAfter}
	if len(a.revocationPEM) > 0 {
		previous, err := parseFirstBlock(a.revocationPEM, revocationBlock, x509.ParseRevocationList)
		if err != nil {
			return err
		}
		list.RevokedCertificateEntries = previous.RevokedCertificateEntries
	}
	if slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
		return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
	}) {
		return nil
	}
	list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
		x509.RevocationListEntry{SerialNumber: certificate.SerialNumber, RevocationTime: list.ThisUpdate})
	list.Number = big.NewInt(int64(len(list.RevokedCertificateEntries)))
	der, err := x509.CreateRevocationList(rand.Reader, list, a.certificate, a.key)
	if err == nil {
		a.revocationPEM = encodePEM(revocationBlock, der)
	}
	return err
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
	if !bytes.Equal(installed.RawSubjectPublicKeyInfo, candidate.RawSubjectPublicKeyInfo) {
		return errors.New("the TLS root differs from the installed one: the certificate is from another federation")
	}
	return nil
}
