package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxTrustUpdateBytes is the size limit of a trust update: the PEM encoding of the succession certificates and
	// of the CRLs of the root and the members. Each block is signed, so any node may relay an update.
	// Updates only accumulate, so an old or incomplete one undoes nothing.
	MaxTrustUpdateBytes = 184 << 20
	// maxMemberListBytes is each member's share for its CRLs. CheckIssuanceQuota keeps those of two hosts below it.
	maxMemberListBytes = 256 << 10
	// maxMemberSectionBytes holds the whole shares and the certificates of memberShareCount authorities, so that
	// none can use up another's. Its PEM encoding leaves 9 MiB of MaxTrustUpdateBytes for the root's blocks.
	maxMemberSectionBytes = memberShareCount * (maxMemberListBytes + 2<<10)
	memberShareCount      = 512
	// blockOverheadBytes is what a block counts beyond its DER, for its PEM header and footer.
	blockOverheadBytes = 96
)

// bundle is the parsed content of a ca_file or a trust update.
type bundle struct {
	certificates []*x509.Certificate
	lists        []*x509.RevocationList
	// memberAuthorities have signed memberLists. Their block types keep them from being taken for roots.
	memberAuthorities []*x509.Certificate
	memberLists       []*x509.RevocationList
}

func parseBundle(text []byte) (parsed bundle, err error) {
	if len(text) > MaxTrustUpdateBytes {
		return parsed, fmt.Errorf("roots and CRLs have %d bytes: the limit is %d", len(text), MaxTrustUpdateBytes)
	}
	var failures [4]error
	parsed.certificates, failures[0] = parseBlocks(text, certificateBlock, x509.ParseCertificate)
	parsed.lists, failures[1] = parseBlocks(text, revocationBlock, x509.ParseRevocationList)
	parsed.memberAuthorities, failures[2] = parseBlocks(text, memberAuthorityBlock, x509.ParseCertificate)
	parsed.memberLists, failures[3] = parseBlocks(text, memberRevocationBlock, x509.ParseRevocationList)
	return parsed, errors.Join(failures[:]...)
}

func (b bundle) encodeBlocks() (text []byte) {
	for _, certificate := range b.certificates {
		text = append(text, encodePEM(certificateBlock, certificate.Raw)...)
	}
	for _, list := range b.lists {
		text = append(text, encodePEM(revocationBlock, list.Raw)...)
	}
	for _, authority := range b.memberAuthorities {
		text = append(text, encodePEM(memberAuthorityBlock, authority.Raw)...)
	}
	for _, list := range b.memberLists {
		text = append(text, encodePEM(memberRevocationBlock, list.Raw)...)
	}
	return text
}

// convertToUpdate returns the trust update that has the successions and CRLs of b, the content of a ca_file.
// Of the members' CRLs it keeps those of authority, which may be a root.
func (b bundle) convertToUpdate(authority *x509.Certificate) (update bundle) {
	for _, certificate := range b.certificates {
		if isSuccession(certificate) {
			update.certificates = append(update.certificates, certificate)
		}
	}
	for _, list := range b.lists {
		if isSignedByAny(list, b.certificates) {
			update.lists = append(update.lists, list)
		} else if isMemberAuthority(authority) && isListOf(list, authority) {
			update.memberAuthorities = []*x509.Certificate{authority}
			update.memberLists = append(update.memberLists, list)
		}
	}
	return update
}

// signedObject is a certificate or a CRL.
type signedObject interface {
	CheckSignatureFrom(*x509.Certificate) error
}

// findSigner returns the first of issuers that has signed object, or nil.
func findSigner(object signedObject, issuers []*x509.Certificate) *x509.Certificate {
	for _, issuer := range issuers {
		if object.CheckSignatureFrom(issuer) == nil {
			return issuer
		}
	}
	return nil
}

func isSignedByAny(object signedObject, issuers []*x509.Certificate) bool {
	return findSigner(object, issuers) != nil
}

func isListOf(list *x509.RevocationList, issuer *x509.Certificate) bool {
	return bytes.Equal(list.AuthorityKeyId, issuer.SubjectKeyId) && list.CheckSignatureFrom(issuer) == nil
}

func isMemberAuthority(certificate *x509.Certificate) bool {
	return certificate.IsCA && len(certificate.PermittedURIDomains) == 1
}

func containsList(lists []*x509.RevocationList, list *x509.RevocationList) bool {
	return slices.ContainsFunc(lists, func(other *x509.RevocationList) bool { return bytes.Equal(other.Raw, list.Raw) })
}

// addList adds list, which signer has signed, unless it revokes nothing new, and drops the CRLs that it
// covers. Only CRLs of the same signer cover each other, because a node may trust one signer and not another.
func addList(lists []*x509.RevocationList, list *x509.RevocationList, signer *x509.Certificate) []*x509.RevocationList {
	siblings := slices.DeleteFunc(slices.Clone(lists), func(other *x509.RevocationList) bool { return !isListOf(other, signer) })
	if !hasNewEntry(list, signer, siblings...) {
		return lists
	}
	isCovered := func(older *x509.RevocationList) bool {
		return slices.Contains(siblings, older) && !hasNewEntry(older, signer, list)
	}
	return append(slices.DeleteFunc(slices.Clone(lists), isCovered), list)
}

// addMemberLists adds the CRLs of received whose authorities isCertified accepts, within the size limits.
func (b *bundle) addMemberLists(received bundle, isCertified func(*x509.Certificate) bool) {
	for _, authority := range received.memberAuthorities {
		// A renewed certificate replaces its predecessor, whose root a new node may not have.
		known := b.findMemberAuthority(authority.SubjectKeyId)
		isNew := known == nil || !known.Equal(authority) && (authority.NotBefore.After(known.NotBefore) || !isCertified(known))
		if isNew && isCertified(authority) {
			b.memberAuthorities = slices.DeleteFunc(b.memberAuthorities, func(other *x509.Certificate) bool { return other == known })
			b.memberAuthorities = append(b.memberAuthorities, authority)
		}
	}
	for _, list := range received.memberLists {
		authority := b.findMemberAuthority(list.AuthorityKeyId)
		if authority == nil || containsList(b.memberLists, list) || !isCertified(authority) || !isListOf(list, authority) {
			continue
		}
		extended := bundle{memberAuthorities: b.memberAuthorities, memberLists: addList(b.memberLists, list, authority)}
		if extended.fitsMemberLimits(authority) {
			b.memberLists = extended.memberLists
		}
	}
	b.removeExpiredMembers()
}

func (b *bundle) findMemberAuthority(keyID []byte) *x509.Certificate {
	for _, authority := range b.memberAuthorities {
		if bytes.Equal(authority.SubjectKeyId, keyID) {
			return authority
		}
	}
	return nil
}

func (b *bundle) fitsMemberLimits(member *x509.Certificate) bool {
	var memberBytes, sectionBytes int
	for _, authority := range b.memberAuthorities {
		sectionBytes += len(authority.Raw) + blockOverheadBytes
	}
	for _, list := range b.memberLists {
		sectionBytes += len(list.Raw) + blockOverheadBytes
		if bytes.Equal(list.AuthorityKeyId, member.SubjectKeyId) {
			memberBytes += len(list.Raw) + blockOverheadBytes
		}
	}
	return memberBytes <= maxMemberListBytes && sectionBytes <= maxMemberSectionBytes
}

// removeExpiredMembers drops the members' CRLs that list only expired certificates, and the authorities without a CRL.
func (b *bundle) removeExpiredMembers() {
	hasList := map[string]bool{}
	b.memberLists = slices.DeleteFunc(b.memberLists, func(list *x509.RevocationList) bool {
		isCurrent := slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
			return !coversOnlyExpiredLeaves(entry.RevocationTime)
		})
		if isCurrent {
			hasList[string(list.AuthorityKeyId)] = true
		}
		return !isCurrent
	})
	b.memberAuthorities = slices.DeleteFunc(b.memberAuthorities, func(authority *x509.Certificate) bool {
		return !hasList[string(authority.SubjectKeyId)]
	})
}
