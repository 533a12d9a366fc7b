package identity

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// issuedCertificate is what an authority retains in order to revoke a certificate.
type issuedCertificate struct {
	// Holder is a leaf's identity URI, or the URI host of a member's authority.
	Holder string `json:"holder"`
	Serial []byte `json:"serial"`
	// KeyDigest is the SHA-256 of the SubjectPublicKeyInfo.
	KeyDigest []byte    `json:"key_digest"`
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
	keyDigest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	for _, holder := range holders {
		a.issued = append(a.issued, issuedCertificate{Holder: holder, Serial: certificate.SerialNumber.Bytes(), KeyDigest: keyDigest[:]})
	}
	return nil
}

// LookUpRequestKey reports whether a recorded certificate holds the key of a
// certificate request, and whether one such certificate is revoked.
func (a *Authority) LookUpRequestKey(requestPEM []byte) (recorded, revoked bool) {
	request, err := parseFirstBlock(requestPEM, requestBlock, x509.ParseCertificateRequest)
	if err != nil {
		return false, false
	}
	keyDigest := sha256.Sum256(request.RawSubjectPublicKeyInfo)
	index := slices.IndexFunc(a.issued, func(issued issuedCertificate) bool { return bytes.Equal(issued.KeyDigest, keyDigest[:]) })
	return index >= 0, index >= 0 && !a.issued[index].RevokedAt.IsZero()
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
