package identity

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math/big"
	"time"
)

// issuedCertificate is what an authority retains in order to revoke a certificate.
type issuedCertificate struct {
	// Holder is a leaf's identity URI, or the URI host of a member's authority.
	Holder    string    `json:"holder"`
	Serial    []byte    `json:"serial"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
}

// RecordCertificate retains a result of IssueLeaf or SignMember, so that it can be revoked.
func (a *Authority) RecordCertificate(certificatePEM []byte) error {
	certificate, err := parseFirstBlock(certificatePEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return err
	}
	holders := certificate.PermittedURIDomains
	for _, uri := range certificate.URIs {
		holders = append(holders, uri.String())
	}
	for _, holder := range holders {
		a.issued = append(a.issued, issuedCertificate{Holder: holder, Serial: certificate.SerialNumber.Bytes()})
	}
	return nil
}

// RevokeLeaves revokes every recorded certificate of one identity. A node
// refuses them once its ca_file holds the new RootPEM.
func (a *Authority) RevokeLeaves(role Role, name string) error {
	return a.revokeHolder(Identity{ASN: a.asn, Role: role, Name: name}.String())
}

// RevokeMember is RevokeLeaves for a member's authority and all that it issued.
func (a *Authority) RevokeMember(asn uint32) error { return a.revokeHolder(formatHost(asn)) }

func (a *Authority) revokeHolder(holder string) error {
	list, found := &x509.RevocationList{ThisUpdate: time.Now().Add(-clockSkewMargin)}, false
	for index := range a.issued {
		issued := &a.issued[index]
		if issued.Holder == holder {
			found, issued.RevokedAt = true, list.ThisUpdate
		}
		if !issued.RevokedAt.IsZero() {
			list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
				x509.RevocationListEntry{SerialNumber: new(big.Int).SetBytes(issued.Serial), RevocationTime: issued.RevokedAt})
		}
	}
	if !found || a.certificate == nil {
		return fmt.Errorf("this authority has no record of a TLS certificate for %s", holder)
	}
	list.Number, list.NextUpdate = big.NewInt(int64(len(list.RevokedCertificateEntries))), a.certificate.NotAfter
	der, err := x509.CreateRevocationList(rand.Reader, list, a.certificate, a.key)
	if err == nil {
		a.revocationPEM = encodePEM(revocationBlock, der)
	}
	return err
}
