package identity

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// expiredRecordRetention is how long an Inventory keeps the record of an expired certificate.
const expiredRecordRetention = 90 * 24 * time.Hour

// CertificateRecord describes the latest certificate for one key of a node or an operator.
type CertificateRecord struct {
	Identity    Identity `json:"identity"`
	IssuerKeyID []byte   `json:"issuer_key_id"`
	// KeyDigest is the SHA-256 of the SubjectPublicKeyInfo. It, IssuedAt and ExpiresAt are zero if a replica
	// reports the certificate, which is then valid.
	KeyDigest []byte    `json:"key_digest,omitempty"`
	IssuedAt  time.Time `json:"issued_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Terms     Terms     `json:"terms,omitzero"`
}

func describeCertificate(holder Identity, certificate *x509.Certificate) CertificateRecord {
	keyDigest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return CertificateRecord{
		holder, certificate.AuthorityKeyId, keyDigest[:], getIssueTime(certificate), certificate.NotAfter, GetTerms(certificate),
	}
}

// DescribeChain returns the record of the leaf of chainPEM, without verifying it.
func DescribeChain(chainPEM []byte) (CertificateRecord, error) {
	certificate, err := parseFirstBlock(chainPEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return CertificateRecord{}, err
	}
	holder, err := FromCertificate(certificate)
	return describeCertificate(holder, certificate), err
}

// GetSchedule describes the recorded certificate, which must be a leaf.
func (r CertificateRecord) GetSchedule() Schedule {
	return Schedule{ExpiresAt: r.ExpiresAt, Lifetime: r.Terms.getRenewedLeafLifetime(), NoRenewal: r.Terms.NoRenewal}
}

// isSameCertificate reports whether one record is a renewal of the other. A record of an earlier release has no KeyDigest.
func (r CertificateRecord) isSameCertificate(other CertificateRecord) bool {
	return r.Identity == other.Identity && r.IssuedAt.Equal(other.IssuedAt) && bytes.Equal(r.IssuerKeyID, other.IssuerKeyID) &&
		(bytes.Equal(r.KeyDigest, other.KeyDigest) || r.KeyDigest == nil)
}

// Inventory holds the records of one authority's leaves. It is immutable.
type Inventory []CertificateRecord

// FindRecord returns the record of the latest renewal of the certificate that record describes, or the zero record.
func (i Inventory) FindRecord(record CertificateRecord) CertificateRecord {
	if index := slices.IndexFunc(i, func(known CertificateRecord) bool { return known.isSameCertificate(record) }); index >= 0 {
		return i[index]
	}
	return CertificateRecord{}
}

// AddRecord returns the inventory with record, unless it has a later renewal. It drops the records that expired long before now.
func (i Inventory) AddRecord(record CertificateRecord, now time.Time) Inventory {
	if i.FindRecord(record).ExpiresAt.After(record.ExpiresAt) {
		return i
	}
	return append(slices.DeleteFunc(slices.Clone(i), func(known CertificateRecord) bool {
		return known.isSameCertificate(record) || now.Sub(known.ExpiresAt) > expiredRecordRetention
	}), record)
}

// ListMissing returns the records that have not expired at now, and that would extend the inventory.
func (i Inventory) ListMissing(records []CertificateRecord, now time.Time) []CertificateRecord {
	return slices.DeleteFunc(slices.Clone(records), func(record CertificateRecord) bool {
		return record.ExpiresAt.Before(now) || !record.ExpiresAt.After(i.FindRecord(record).ExpiresAt)
	})
}

// ListLeafRecords returns the unrevoked leaves that this copy of the authority has issued or renewed.
func (a *Authority) ListLeafRecords() (records []CertificateRecord) {
	for _, issued := range a.issued {
		if holder, err := Parse(issued.Holder); err == nil && issued.RevokedAt.IsZero() && issued.IssuerKeyID != nil {
			records = append(records,
				CertificateRecord{holder, issued.IssuerKeyID, issued.KeyDigest, issued.NotBefore, issued.NotAfter, issued.Terms})
		}
	}
	return records
}

// ExtendRecord sets the expiry of the authority's record of a renewed certificate, for CheckIssuanceQuota and ListPreviousRootHolders.
func (a *Authority) ExtendRecord(chainPEM []byte) error {
	renewed, err := DescribeChain(chainPEM)
	if err != nil {
		return err
	}
	for index, issued := range slices.Backward(a.issued) {
		if bytes.Equal(issued.KeyDigest, renewed.KeyDigest) && issued.NotBefore.Equal(renewed.IssuedAt) {
			if renewed.ExpiresAt.After(issued.NotAfter) {
				a.issued[index].NotAfter = renewed.ExpiresAt
			}
			return nil
		}
	}
	return a.RecordCertificate(chainPEM)
}

// ListPreviousRootLeaves names, while the root is being replaced, each holder whose valid certificates all precede the
// member's own from the new root. Its files have the previous root, whose retirement cuts it off.
func (a *Authority) ListPreviousRootLeaves(inventory Inventory) (names []string) {
	if previous, _ := a.findReplacement(); previous == nil || a.asn == FederationASN {
		return nil
	}
	isRevoked, isReissued := a.SelectRevoked(), map[Identity]bool{}
	for _, record := range inventory {
		if !isRevoked(record) && !record.GetSchedule().IsExpired() {
			isReissued[record.Identity] = isReissued[record.Identity] || !record.IssuedAt.Before(getIssueTime(a.certificate))
		}
	}
	for holder, isDone := range isReissued {
		if !isDone {
			names = append(names, fmt.Sprintf("%s %q", holder.Role, holder.Name))
		}
	}
	slices.Sort(names)
	return names
}

// SelectRevoked returns a function that reports whether a known revocation, or the retirement of a root, covers a record.
func (a *Authority) SelectRevoked() func(CertificateRecord) bool {
	times := collectRevocationTimes(a.parseOwnBundle().lists...)
	previous, _ := a.findReplacement()
	return func(record CertificateRecord) bool {
		isIssuerActive := bytes.Equal(record.IssuerKeyID, a.certificate.SubjectKeyId) ||
			previous != nil && bytes.Equal(record.IssuerKeyID, previous.SubjectKeyId)
		return !isIssuerActive || !times.getSubjectTime(record.Identity.String()).Before(record.IssuedAt)
	}
}
