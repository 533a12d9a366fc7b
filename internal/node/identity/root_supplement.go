package identity

import (
	"bytes"
	"crypto/x509"
	"slices"
)

// ExportSupplement returns what a trust update needs from the root besides its ca_file.
func (a *Authority) ExportSupplement(keys []RevokedMemberKey) ([]byte, error) {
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

// signMissingKeyRevocations returns a CRL for those of keys that the ca_file lacks, or nil. Each host signs the same entries.
func (a *Authority) signMissingKeyRevocations(keys []RevokedMemberKey) ([]byte, error) {
	times := collectRevocationTimes(a.parseOwnBundle().lists...)
	var entries []x509.RevocationListEntry
	for _, key := range keys {
		if holder := formatHost(key.ASN); !times.hasKeyDigest(holder, key.Digest) {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: computeKeySerial(holder, key.Digest), RevocationTime: key.RevokedAt})
		}
	}
	if len(entries) == 0 {
		return nil, nil
	}
	return a.signEntries(entries)
}
