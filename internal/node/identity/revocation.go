package identity

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// issuedCertificate is what an authority retains in order to revoke a certificate.
type issuedCertificate struct {
	// Holder is a leaf's identity URI, or the URI host of a member's authority.
	Holder string `json:"holder"`
	Serial []byte `json:"serial"`
	// KeyDigest is the SHA-256 of the SubjectPublicKeyInfo.
	KeyDigest []byte    `json:"key_digest"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	// NotBefore is the result of getIssueTime. It, NotAfter and IssuerKeyID are absent from the records of v0.1.0.
	NotBefore   time.Time `json:"not_before,omitzero"`
	NotAfter    time.Time `json:"not_after,omitzero"`
	IssuerKeyID []byte    `json:"issuer_key_id,omitempty"`
	// Hosts holds a leaf's DNS names and IP addresses.
	Hosts []string `json:"hosts,omitempty"`
	Terms Terms    `json:"terms,omitzero"`
	// Certificate is the DER of a member's authority that a successor of the first root has issued.
	Certificate []byte `json:"certificate,omitempty"`
	// NewRootKeyID is as in CertificateRecord.
	NewRootKeyID []byte `json:"new_root_key_id,omitempty"`
}

// RecordCertificate retains a result of IssueLeaf or SignMember, so that it can be revoked.
func (a *Authority) RecordCertificate(certificatePEM []byte) error {
	certificate, err := parseFirstBlock(certificatePEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return err
	}
	keyDigest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	var memberCertificate []byte
	if isMemberAuthority(certificate) && len(a.previousSecrets) > 0 {
		memberCertificate = certificate.Raw
	}
	for _, holder := range listHolders(certificate) {
		a.issued = append(a.issued, issuedCertificate{
			Holder: holder, Serial: certificate.SerialNumber.Bytes(), KeyDigest: keyDigest[:],
			NotBefore: getIssueTime(certificate), NotAfter: certificate.NotAfter, IssuerKeyID: certificate.AuthorityKeyId,
			Hosts: ListHosts(certificate), Terms: GetTerms(certificate), Certificate: memberCertificate,
			NewRootKeyID: findNewRootKeyID(certificatePEM),
		})
	}
	return nil
}

// CheckIssuanceQuota refuses a new identity of a member if a CRL of all its identities might then be too large to
// publish. The quota applies here so that it need not refuse a revocation. It never refuses a known identity.
func (a *Authority) CheckIssuanceQuota(holder Identity) error { return a.checkQuota(holder, true) }

// CheckStrictIssuanceQuota also refuses a known identity, each of whose certificates adds an entry. It is for requests from the network.
func (a *Authority) CheckStrictIssuanceQuota(holder Identity) error {
	return a.checkQuota(holder, false)
}

func (a *Authority) checkQuota(holder Identity, exemptsKnown bool) error {
	// These bound the DER of a CRL entry, and what a subject entry adds to it besides the URI.
	const entryBytes, extensionBytes = 40, 22
	const quotaBytes = maxMemberListBytes/2 - 1<<10
	listBytes := 2*entryBytes + extensionBytes + len(holder.String())
	holders := map[string]bool{}
	for _, issued := range a.issued {
		isExpired := !issued.NotAfter.IsZero() && time.Now().After(issued.NotAfter)
		if issued.RevokedAt.IsZero() && isExpired || !issued.RevokedAt.IsZero() && coversOnlyExpiredLeaves(issued.RevokedAt) {
			continue
		}
		if !issued.isSubjectEntry() {
			listBytes += entryBytes
		}
		if !holders[issued.Holder] {
			listBytes += entryBytes + extensionBytes + len(issued.Holder)
		}
		holders[issued.Holder] = true
	}
	if a.asn == FederationASN || exemptsKnown && holders[holder.String()] || listBytes <= quotaBytes {
		return nil
	} else if !exemptsKnown {
		return fmt.Errorf("AS%d has so many TLS certificates that are valid or were revoked within a year that it could not revoke more", a.asn)
	}
	return fmt.Errorf("AS%d has %d TLS identities that are valid or were revoked within a year, and could not revoke more: "+
		"reuse one of their names", a.asn, len(holders))
}

// LookUpRequestKey reports whether a recorded certificate holds the key of a
// certificate request, and whether that key is revoked.
func (a *Authority) LookUpRequestKey(requestPEM []byte) (recorded, revoked bool) {
	request, err := parseFirstBlock(requestPEM, requestBlock, x509.ParseCertificateRequest)
	if err != nil {
		return false, false
	}
	keyDigest := sha256.Sum256(request.RawSubjectPublicKeyInfo)
	index := slices.IndexFunc(a.issued, func(issued issuedCertificate) bool { return bytes.Equal(issued.KeyDigest, keyDigest[:]) })
	isListed := collectRevocationTimes(a.parseOwnBundle().lists...).hasKeyDigest(request.Subject.CommonName, keyDigest[:])
	return index >= 0, isListed || index >= 0 && !a.issued[index].RevokedAt.IsZero()
}

// FindLeafRecord reports whether a certificate of holder has been recorded, and returns the hosts of the latest one.
func (a *Authority) FindLeafRecord(holder Identity) (hosts []string, isRecorded bool) {
	for _, issued := range slices.Backward(a.issued) {
		if issued.Holder == holder.String() && issued.KeyDigest != nil {
			return issued.Hosts, true
		}
	}
	return nil, false
}

// RevokeLeaves revokes every certificate that any copy of the authority has issued for one identity until now.
func (a *Authority) RevokeLeaves(role Role, name string) error {
	holder := Identity{ASN: a.asn, Role: role, Name: name}
	if err := holder.Validate(); err != nil {
		return err
	}
	return a.revokeSubject(holder.String())
}

// RevokeLeavesUntil revokes the certificates of holder with an issue time up to issuedUntil. A repetition revokes nothing more.
func (a *Authority) RevokeLeavesUntil(holder Identity, issuedUntil time.Time) error {
	a.addSubjectEntry(holder.String())
	return a.revokeUntil(holder.String(), issuedUntil)
}

// HasMemberRecord reports whether an authority of network asn has been recorded or revoked.
func (a *Authority) HasMemberRecord(asn uint32) bool {
	return slices.ContainsFunc(a.issued, func(issued issuedCertificate) bool { return issued.Holder == formatHost(asn) })
}

// RevokeMember revokes every authority that has been certified for network asn until now, and all that they issued.
func (a *Authority) RevokeMember(asn uint32) error { return a.revokeSubject(formatHost(asn)) }

// revokeSubject is revokeHolder with a subject entry.
func (a *Authority) revokeSubject(holder string) error {
	a.addSubjectEntry(holder)
	return a.revokeHolder(holder)
}

func (a *Authority) addSubjectEntry(holder string) {
	if !slices.ContainsFunc(a.issued, func(issued issuedCertificate) bool { return issued.Holder == holder && issued.isSubjectEntry() }) {
		a.issued = append(a.issued, issuedCertificate{Holder: holder, Serial: computeSubjectSerial(holder).Bytes()})
	}
}

// revokeHolder marks the records of holder as revoked, and signs a new CRL.
func (a *Authority) revokeHolder(holder string) error {
	return a.revokeUntil(holder, a.computeRevocationTime(holder))
}

// computeRevocationTime returns the time of a subject entry that covers every certificate of holder until now.
func (a *Authority) computeRevocationTime(holder string) time.Time {
	// Another copy of the authority may have issued a certificate after the previous revocation.
	revokedAt := clock.SelectLater(time.Now().Add(-clockSkewMargin), a.getNextIssueTime(holder))
	for _, issued := range a.issued {
		if issued.Holder == holder && issued.NotBefore.After(revokedAt) {
			revokedAt = issued.NotBefore
		}
	}
	return revokedAt
}

// revokeUntil is revokeHolder for the records with an issue time up to revokedAt.
func (a *Authority) revokeUntil(holder string, revokedAt time.Time) error {
	for index := range a.issued {
		issued := &a.issued[index]
		if issued.Holder == holder && (issued.RevokedAt.IsZero() && !issued.NotBefore.After(revokedAt) || issued.isSubjectEntry()) {
			issued.RevokedAt = clock.SelectLater(issued.RevokedAt, revokedAt)
		}
	}
	return a.signRevocationList()
}

// signEntries returns a PEM CRL with entries.
func (a *Authority) signEntries(entries []x509.RevocationListEntry) ([]byte, error) {
	if a.certificate == nil {
		return nil, a.newUncertifiedError()
	}
	der, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(time.Now().UnixNano()), ThisUpdate: time.Now().Add(-clockSkewMargin), NextUpdate: a.certificate.NotAfter,
		RevokedCertificateEntries: entries,
	}, a.certificate, a.key)
	if err != nil {
		return nil, err
	}
	return encodePEM(revocationBlock, der), nil
}

func (a *Authority) signRevocationList() error {
	var entries []x509.RevocationListEntry
	isListed := map[string]bool{}
	addEntry := func(entry x509.RevocationListEntry) {
		if serial := entry.SerialNumber.String(); !isListed[serial] {
			isListed[serial] = true
			entries = append(entries, entry)
		}
	}
	for _, issued := range a.issued {
		if issued.RevokedAt.IsZero() || a.asn != FederationASN && coversOnlyExpiredLeaves(issued.RevokedAt) {
			continue
		}
		entry, err := issued.buildListEntry()
		if err != nil {
			return err
		}
		addEntry(entry)
		if _, isMember := issued.getMemberASN(); isMember {
			addEntry(x509.RevocationListEntry{SerialNumber: computeKeySerial(issued.Holder, issued.KeyDigest), RevocationTime: issued.RevokedAt})
		}
	}
	listPEM, err := a.signEntries(entries)
	if err == nil {
		a.revocationPEM = listPEM
	}
	return err
}

func (i issuedCertificate) isSubjectEntry() bool {
	return bytes.Equal(i.Serial, computeSubjectSerial(i.Holder).Bytes())
}

func (i issuedCertificate) buildListEntry() (x509.RevocationListEntry, error) {
	entry := x509.RevocationListEntry{SerialNumber: new(big.Int).SetBytes(i.Serial), RevocationTime: i.RevokedAt}
	subject := uriScheme + "://" + strings.TrimPrefix(i.Holder, uriScheme+"://")
	if i.Holder == retiredRootHolder && i.IssuerKeyID != nil {
		subject = rootSubjectPrefix + hex.EncodeToString(i.IssuerKeyID)
	} else if !i.isSubjectEntry() {
		return entry, nil
	}
	extension, err := encodeSubject(subject)
	entry.ExtraExtensions = []pkix.Extension{extension}
	return entry, err
}
