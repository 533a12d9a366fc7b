package identity

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"math/big"
	"slices"
	"time"
)

// RevokedMemberKey is the key of a member's authority that the federation has revoked.
type RevokedMemberKey struct {
	ASN uint32
	// Digest is the SHA-256 of the SubjectPublicKeyInfo.
	Digest    []byte
	RevokedAt time.Time
}

// ComputeRequestKeyDigest returns the SHA-256 of the SubjectPublicKeyInfo of a certificate request.
func ComputeRequestKeyDigest(requestPEM []byte) ([]byte, error) {
	request, err := parseFirstBlock(requestPEM, requestBlock, x509.ParseCertificateRequest)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(request.RawSubjectPublicKeyInfo)
	return digest[:], nil
}

// ListMemberKeys returns, by ASN, the digest of each recorded and unrevoked key of a member's authority.
func (a *Authority) ListMemberKeys() map[uint32][][]byte { return a.listMemberKeys(false) }

// ListRevokedMemberKeys is ListMemberKeys for the revoked keys.
func (a *Authority) ListRevokedMemberKeys() map[uint32][][]byte { return a.listMemberKeys(true) }

func (a *Authority) listMemberKeys(isRevoked bool) map[uint32][][]byte {
	keys := map[uint32][][]byte{}
	for _, issued := range a.issued {
		asn, isMember := issued.getMemberASN()
		isListed := slices.ContainsFunc(keys[asn], func(digest []byte) bool { return bytes.Equal(digest, issued.KeyDigest) })
		if isMember && issued.RevokedAt.IsZero() != isRevoked && !isListed {
			keys[asn] = append(keys[asn], issued.KeyDigest)
		}
	}
	return keys
}

func (i issuedCertificate) getMemberASN() (asn uint32, isMember bool) {
	asn, err := parseHost(i.Holder)
	return asn, err == nil && len(i.KeyDigest) == sha256.Size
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

// HasMemberRevocation reports whether update, a result of MergeTrustUpdates, revokes each of keyDigests, or without any the
// authorities of asn by their time. The CRL of a replaced root does not count, since nodes that have only its successor ignore it.
func HasMemberRevocation(update []byte, asn uint32, keyDigests ...[]byte) bool {
	return ParseMemberRevocations(update).HasRevocation(asn, keyDigests...)
}

// MemberRevocations is a parsed trust update, for many calls of HasRevocation. Its zero value revokes nothing.
type MemberRevocations struct{ times revocationTimes }

// ParseMemberRevocations parses the update of HasMemberRevocation.
func ParseMemberRevocations(update []byte) MemberRevocations {
	published, _ := parseBundle(update) // A block that does not parse revokes nothing.
	lists := slices.DeleteFunc(published.lists, func(list *x509.RevocationList) bool {
		return slices.ContainsFunc(published.certificates, func(succession *x509.Certificate) bool {
			return bytes.Equal(succession.AuthorityKeyId, list.AuthorityKeyId)
		})
	})
	return MemberRevocations{collectRevocationTimes(lists...)}
}

// HasRevocation is HasMemberRevocation.
func (r MemberRevocations) HasRevocation(asn uint32, keyDigests ...[]byte) bool {
	times, holder := r.times, formatHost(asn)
	if len(keyDigests) == 0 {
		return !times.getSubjectTime(holder).IsZero()
	}
	return !slices.ContainsFunc(keyDigests, func(digest []byte) bool { return !times.hasKeyDigest(holder, digest) })
}
