package identity

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"strings"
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
	// NotBefore, NotAfter and IssuerKeyID are absent from the records of v0.1.0.
	NotBefore   time.Time `json:"not_before,omitzero"`
	NotAfter    time.Time `json:"not_after,omitzero"`
	IssuerKeyID []byte    `json:"issuer_key_id,omitempty"`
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
		a.issued = append(a.issued, issuedCertificate{
			Holder: holder, Serial: certificate.SerialNumber.Bytes(), KeyDigest: keyDigest[:],
			NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter, IssuerKeyID: certificate.AuthorityKeyId,
		})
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
// refuses them once it has the new RootPEM.
func (a *Authority) RevokeLeaves(role Role, name string) error {
	return a.revokeHolder(Identity{ASN: a.asn, Role: role, Name: name}.String())
}

// HasMemberRecord reports whether an authority of network asn has been recorded or revoked.
func (a *Authority) HasMemberRecord(asn uint32) bool {
	return slices.ContainsFunc(a.issued, func(issued issuedCertificate) bool { return issued.Holder == formatHost(asn) })
}

// RevokeMember revokes every authority that has been certified for network asn until now, and all
// that they issued. A root that was restored from a backup lacks some serial numbers, so the CRL
// also gets an entry whose serial number is asn; see revocationTimes.hasMemberAuthority.
func (a *Authority) RevokeMember(asn uint32) error {
	if a.findMemberRevocation(asn) == nil {
		a.issued = append(a.issued, issuedCertificate{Holder: formatHost(asn), Serial: big.NewInt(int64(asn)).Bytes()})
	}
	return a.revokeHolder(formatHost(asn))
}

func (a *Authority) findMemberRevocation(asn uint32) *issuedCertificate {
	serial := big.NewInt(int64(asn)).Bytes()
	if index := slices.IndexFunc(a.issued, func(issued issuedCertificate) bool { return bytes.Equal(issued.Serial, serial) }); index >= 0 {
		return &a.issued[index]
	}
	return nil
}

func (a *Authority) revokeHolder(holder string) error {
	list, found := &x509.RevocationList{ThisUpdate: time.Now().Add(-clockSkewMargin)}, false
	revokedAt := list.ThisUpdate
	for _, issued := range a.issued {
		if issued.Holder == holder && issued.NotBefore.After(revokedAt) {
			revokedAt = issued.NotBefore
		}
	}
	for index := range a.issued {
		issued := &a.issued[index]
		if issued.Holder == holder {
			found, issued.RevokedAt = true, revokedAt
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

// revocationTimes holds CRL entries by decimal serial number. The serial numbers of certificates
// are 159 random bits, so they identify a certificate without its issuer.
type revocationTimes map[string]time.Time

// addList reports whether list revokes anything more.
func (r revocationTimes) addList(list *x509.RevocationList) (isChanged bool) {
	for _, entry := range list.RevokedCertificateEntries {
		if serial := entry.SerialNumber.String(); entry.RevocationTime.After(r[serial]) {
			r[serial], isChanged = entry.RevocationTime, true
		}
	}
	return isChanged
}

func (r revocationTimes) hasCertificate(certificate *x509.Certificate) bool {
	_, found := r[certificate.SerialNumber.String()]
	return found
}

// hasMemberAuthority reports whether certificate is a member's authority that is revoked: by its
// serial number, or by an entry for its ASN that is not older than the certificate.
func (r revocationTimes) hasMemberAuthority(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(certificate.PermittedURIDomains, func(host string) bool {
		return r.hasCertificate(certificate) || !r[strings.TrimPrefix(host, "as")].Before(certificate.NotBefore)
	})
}
