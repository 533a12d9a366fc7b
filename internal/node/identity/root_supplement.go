package identity

import (
	"bytes"
	"crypto/x509"
	"slices"
)

// ExportSupplement returns what a trust update needs from the root besides its ca_file. keys holds the members' keys that any
// copy of the root has certified.
func (a *Authority) ExportSupplement(keys []MemberKey) ([]byte, error) {
	revocations, err := a.signMissingKeyRevocations(keys)
	return slices.Concat(revocations, a.exportRenewedMembers()), err
}

// exportRenewedMembers returns a certificate from the current root for each member's key. A node that lacks
// the previous root cannot verify that member's CRLs without it.
func (a *Authority) exportRenewedMembers() (blocks []byte) {
	isExported := map[string]bool{}
	for _, issued := range slices.Backward(a.issued) {
		if issued.Certificate != nil && issued.RevokedAt.IsZero() && bytes.Equal(issued.IssuerKeyID, a.certificate.SubjectKeyId) &&
			!isExported[string(issued.KeyDigest)] {
			isExported[string(issued.KeyDigest)] = true
			blocks = append(blocks, encodePEM(memberAuthorityBlock, issued.Certificate)...)
		}
	}
	return blocks
}

// signMissingKeyRevocations returns a CRL for those of keys whose member was revoked by a copy of the root that did not know them, or nil.
func (a *Authority) signMissingKeyRevocations(keys []MemberKey) ([]byte, error) {
	times := collectRevocationTimes(a.parseOwnBundle().lists...)
	var entries []x509.RevocationListEntry
	for _, key := range keys {
		holder := formatHost(key.ASN)
		revokedAt := times.getSubjectTime(holder)
		if !key.NotBefore.IsZero() && !revokedAt.Before(key.NotBefore) && !times.hasKeyDigest(holder, key.Digest) {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: computeKeySerial(holder, key.Digest), RevocationTime: revokedAt})
		}
	}
	if len(entries) == 0 {
		return nil, nil
	}
	return a.signEntries(entries)
}
