package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// PublishedFileName is the file in an authority directory in which the running CA
// keeps the trust update that it last read from the repository.
const PublishedFileName = "tls-published.pem"

// parseOwnBundle returns the content of RootPEM, whose parts were parsed when they were set.
func (a *Authority) parseOwnBundle() bundle {
	parsed, _ := parseBundle(a.RootPEM())
	return parsed
}

// startAfterPreviousRoot makes a member's new certificate supersede those of an earlier root in a trust update.
func (a *Authority) startAfterPreviousRoot(template *x509.Certificate, holder string) {
	for _, issued := range a.issued {
		if issued.Holder == holder && !bytes.Equal(issued.IssuerKeyID, a.certificate.SubjectKeyId) {
			template.NotBefore = clock.SelectLater(template.NotBefore, clock.SelectEarlier(issued.NotBefore, template.NotBefore).Add(time.Second))
		}
	}
}

// ExportTrustUpdate returns the authority's own successions and revocations, for Credentials.MergeTrustUpdates.
func (a *Authority) ExportTrustUpdate() []byte {
	if a.certificate == nil {
		return nil
	}
	update := a.parseOwnBundle().convertToUpdate(a.certificate)
	if a.asn != FederationASN {
		update.certificates, update.lists = nil, nil
		update.memberAuthorities = []*x509.Certificate{a.certificate} // The CRLs of other hosts need it too.
	}
	return update.encodeBlocks()
}

// IsPublishedIn reports whether update, a result of MergeTrustUpdates, has every revocation that this authority has signed.
// A member's CRL does not count beside its certificate from an earlier root, which new nodes cannot verify.
func (a *Authority) IsPublishedIn(update []byte) bool {
	published, err := parseBundle(update)
	return err == nil && a.isPublishedIn(published)
}

// HasRevocationsOf is Authority.IsPublishedIn for the applied trust updates, which it need not parse again.
func (c *Credentials) HasRevocationsOf(authority *Authority) bool {
	return authority.isPublishedIn(c.getMaterial().received)
}

func (a *Authority) isPublishedIn(published bundle) bool {
	if a.certificate == nil {
		return true
	}
	if known := published.findMemberAuthority(a.certificate.SubjectKeyId); known != nil &&
		!bytes.Equal(known.AuthorityKeyId, a.certificate.AuthorityKeyId) && known.NotBefore.Before(a.certificate.NotBefore) {
		return false
	}
	isForeign := func(list *x509.RevocationList) bool { return !isListOf(list, a.certificate) }
	publishedLists := slices.DeleteFunc(slices.Concat(published.lists, published.memberLists), isForeign)
	return !slices.ContainsFunc(a.parseOwnBundle().lists, func(list *x509.RevocationList) bool {
		return !isForeign(list) && hasNewEntry(list, a.certificate, publishedLists...)
	})
}

// ImportRevocations adds the CRLs of text, a ca_file or a trust update, that the current root or another copy of
// this authority has signed. It drops a root that they retire, so that RootPEM never has that root again.
func (a *Authority) ImportRevocations(text []byte) error {
	own, ownErr := parseBundle(a.rootPEM)
	received, receivedErr := parseBundle(text)
	if err := errors.Join(ownErr, receivedErr); err != nil || a.certificate == nil {
		return err
	}
	signers := []*x509.Certificate{a.certificate}
	if root := findSigner(a.certificate, own.certificates); root != nil {
		signers = append(signers, root)
	}
	for _, list := range slices.Concat(received.lists, received.memberLists) {
		for _, signer := range signers {
			if !bytes.Equal(encodePEM(revocationBlock, list.Raw), a.revocationPEM) && isListOf(list, signer) {
				own.lists = addList(own.lists, list, signer)
			}
		}
	}
	previous, succession := a.findReplacement()
	if previous != nil && hasRetired([]*x509.Certificate{succession}, previous, own.lists) {
		own.certificates = slices.DeleteFunc(own.certificates, previous.Equal)
	}
	a.rootPEM = own.encodeBlocks()
	a.markRevokedRecords(collectRevocationTimes(own.lists...))
	return nil
}

// CheckRootNotRetired returns an error if text, a ca_file or a trust update, shows that a successor has retired the authority's root.
func (a *Authority) CheckRootNotRetired(text []byte) error {
	received, err := parseBundle(text)
	if err != nil || a.certificate == nil {
		return err
	}
	root := findSigner(a.certificate, a.parseOwnBundle().certificates)
	if root == nil || !hasRetired(appendSuccessors([]*x509.Certificate{root}, received.certificates)[1:], root, received.lists) {
		return nil
	}
	remedy := "copy the current " + AuthorityFileName + " from another host or a later backup"
	if a.asn != FederationASN {
		remedy += ", or renew the membership"
	}
	return fmt.Errorf("the TLS root %q is retired, so nodes refuse this authority's certificates: %s", root.Subject.CommonName, remedy)
}

func (a *Authority) markRevokedRecords(times revocationTimes) {
	for index := range a.issued {
		issued := &a.issued[index]
		revokedAt, isListed := times[new(big.Int).SetBytes(issued.Serial).String()]
		if !isListed {
			revokedAt = times.getSubjectTime(issued.Holder)
		}
		if issued.RevokedAt.IsZero() && (isListed || !revokedAt.Before(issued.NotBefore)) {
			issued.RevokedAt = revokedAt
		}
	}
}
