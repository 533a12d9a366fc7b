package identity

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"maps"
	"slices"
	"strings"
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
	// NewRootKeyID is the result of findNewRootKeyID for the first chain. A renewal keeps it, because that leaves the holder's files alone.
	NewRootKeyID []byte `json:"new_root_key_id,omitempty"`
}

func describeCertificate(holder Identity, certificate *x509.Certificate) CertificateRecord {
	keyDigest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return CertificateRecord{
		holder, certificate.AuthorityKeyId, keyDigest[:], getIssueTime(certificate), certificate.NotAfter, GetTerms(certificate), nil,
	}
}

// DescribeChain returns the record of the leaf of chainPEM, without verifying it.
func DescribeChain(chainPEM []byte) (CertificateRecord, error) {
	certificate, err := parseFirstBlock(chainPEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return CertificateRecord{}, err
	}
	holder, err := FromCertificate(certificate)
	record := describeCertificate(holder, certificate)
	record.NewRootKeyID = findNewRootKeyID(chainPEM)
	return record, err
}

// findNewRootKeyID returns the key identifier of the new root if chainPEM was issued during a replacement, and otherwise nil.
func findNewRootKeyID(chainPEM []byte) []byte {
	chain, _ := parseBlocks(chainPEM, certificateBlock, x509.ParseCertificate) // The caller has reported a malformed leaf.
	if index := slices.IndexFunc(chain, isSuccession); index >= 0 {
		return chain[index].SubjectKeyId
	}
	return nil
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
	if previous := i.FindRecord(record); previous.ExpiresAt.After(record.ExpiresAt) {
		return i
	} else if !previous.ExpiresAt.IsZero() {
		record.NewRootKeyID = previous.NewRootKeyID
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
				CertificateRecord{holder, issued.IssuerKeyID, issued.KeyDigest, issued.NotBefore, issued.NotAfter, issued.Terms, issued.NewRootKeyID})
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

// ListPreviousRootLeaves returns, while the root is being replaced, the holders in a member's inventory whose valid credentials were
// all issued under the previous root, whose retirement cuts them off. The authority is that member's, or the root.
func (a *Authority) ListPreviousRootLeaves(inventory Inventory, isRevoked func(CertificateRecord) bool) (holders []Identity) {
	succession := a.findSuccession()
	if succession == nil {
		return nil
	}
	isReissued := map[Identity]bool{}
	for _, record := range inventory {
		if !record.Identity.IsFederation() && !isRevoked(record) && !record.GetSchedule().IsExpired() {
			isReissued[record.Identity] = isReissued[record.Identity] || bytes.Equal(record.NewRootKeyID, succession.SubjectKeyId)
		}
	}
	maps.DeleteFunc(isReissued, func(_ Identity, isDone bool) bool { return isDone })
	return slices.SortedFunc(maps.Keys(isReissued), func(x, y Identity) int { return strings.Compare(x.String(), y.String()) })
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
