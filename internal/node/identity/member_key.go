package identity

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"math/big"
	"slices"
	"time"
)

// MemberKey describes the key of a member's authority that some copy of the root has certified.
type MemberKey struct {
	ASN uint32 `json:"asn"`
	// Digest is the SHA-256 of the SubjectPublicKeyInfo.
	Digest []byte `json:"digest"`
	// NotBefore is that of the key's first certificate.
	NotBefore time.Time `json:"not_before,omitzero"`
}

// MergeMemberKeys returns the sorted union of lists, with the earliest NotBefore of each key.
func MergeMemberKeys(lists ...[]MemberKey) []MemberKey {
	compareKeys := func(x, y MemberKey) int { return cmp.Or(cmp.Compare(x.ASN, y.ASN), bytes.Compare(x.Digest, y.Digest)) }
	keys := slices.Concat(lists...)
	slices.SortFunc(keys, func(x, y MemberKey) int { return cmp.Or(compareKeys(x, y), x.NotBefore.Compare(y.NotBefore)) })
	return slices.CompactFunc(keys, func(x, y MemberKey) bool { return compareKeys(x, y) == 0 })
}

// ListMemberKeys returns the recorded keys of members' authorities.
func (a *Authority) ListMemberKeys() (keys []MemberKey) {
	for _, issued := range a.issued {
		if key, isMember := issued.getMemberKey(); isMember {
			keys = append(keys, key)
		}
	}
	return MergeMemberKeys(keys)
}

func (i issuedCertificate) getMemberKey() (key MemberKey, isMember bool) {
	asn, err := parseHost(i.Holder)
	return MemberKey{ASN: asn, Digest: i.KeyDigest, NotBefore: i.NotBefore}, err == nil && len(i.KeyDigest) == sha256.Size
}

// ImportMemberKeys records the keys that other copies of the root have certified.
func (a *Authority) ImportMemberKeys(keys []MemberKey) {
	for _, key := range keys {
		holder := formatHost(key.ASN)
		isSameKey := func(issued issuedCertificate) bool {
			return issued.Holder == holder && bytes.Equal(issued.KeyDigest, key.Digest)
		}
		if !slices.ContainsFunc(a.issued, isSameKey) {
			a.issued = append(a.issued, issuedCertificate{
				Holder: holder, Serial: computeKeySerial(holder, key.Digest).Bytes(), KeyDigest: key.Digest, NotBefore: key.NotBefore,
			})
		}
	}
	a.markRevokedRecords(collectRevocationTimes(a.parseOwnBundle().lists...))
}

// computeKeySerial returns the serial number of the CRL entry that revokes a key of the member holder.
// Unlike a subject entry, it also covers a certificate that an outdated copy of the root issues later.
func computeKeySerial(holder string, keyDigest []byte) *big.Int {
	return computeSubjectSerial(holder + "/key/" + string(keyDigest))
}

// hasMemberKey reports whether certificate is a member's authority with a revoked key.
func (r revocationTimes) hasMemberKey(certificate *x509.Certificate) bool {
	if !isMemberAuthority(certificate) {
		return false
	}
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return r.hasKeyDigest(certificate.PermittedURIDomains[0], digest[:])
}

func (r revocationTimes) hasKeyDigest(holder string, keyDigest []byte) bool {
	return !r[computeKeySerial(holder, keyDigest).String()].IsZero()
}

// GetMemberRevocationTime returns the latest NotBefore that RevokeMember covers for asn, or the zero time.
func (a *Authority) GetMemberRevocationTime(asn uint32) time.Time {
	return collectRevocationTimes(a.parseOwnBundle().lists...).getSubjectTime(formatHost(asn))
}

// HasMemberRevocation reports whether update, a result of MergeTrustUpdates, revokes the authorities of asn up to
// issuedUntil. The CRL of a replaced root does not count, since nodes that have only its successor ignore it.
func HasMemberRevocation(update []byte, asn uint32, issuedUntil time.Time) bool {
	published, _ := parseBundle(update) // A block that does not parse revokes nothing.
	lists := slices.DeleteFunc(published.lists, func(list *x509.RevocationList) bool {
		return slices.ContainsFunc(published.certificates, func(succession *x509.Certificate) bool {
			return bytes.Equal(succession.AuthorityKeyId, list.AuthorityKeyId)
		})
	})
	return !collectRevocationTimes(lists...).getSubjectTime(formatHost(asn)).Before(issuedUntil)
}
