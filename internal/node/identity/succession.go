package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A succession certificate is a root's certificate for the root that replaces it. It has the serial
// number of that root's own certificate, so that one CRL entry retires both. A chain under the new
// root includes it, so the chain is also valid at a node that has only the old root.

const (
	// retiredRootHolder is the issuedCertificate.Holder of the roots that have been retired.
	retiredRootHolder = "retired root"
	// rootSubjectPrefix, followed by a hexadecimal key identifier, is the Revocation.Subject of a root.
	rootSubjectPrefix = uriScheme + "://" + federationHost + "/root/"
)

func hasRootProfile(certificate *x509.Certificate) bool {
	return certificate.IsCA && certificate.MaxPathLen == 1 && len(certificate.PermittedURIDomains) == 0
}

func isSuccession(certificate *x509.Certificate) bool {
	return hasRootProfile(certificate) && !bytes.Equal(certificate.RawIssuer, certificate.RawSubject)
}

func containsKey(certificates []*x509.Certificate, certificate *x509.Certificate) bool {
	return slices.ContainsFunc(certificates, func(other *x509.Certificate) bool {
		return bytes.Equal(other.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo)
	})
}

// appendSuccessors returns roots and the succession certificates among candidates that descend from them.
// candidates lists predecessors first.
func appendSuccessors(roots, candidates []*x509.Certificate) []*x509.Certificate {
	for _, candidate := range candidates {
		if isSuccession(candidate) && isSignedByAny(candidate, roots) {
			roots = append(slices.Clip(roots), candidate)
		}
	}
	return roots
}

// selectRoots returns the roots of a ca_file and their successors among received. A leaked root can name a second
// successor. Of such siblings it keeps those that the node's own files confirm, through the ca_file or the node's
// chain; failing that, those that have retired the predecessor in one of lists; failing that, all.
func selectRoots(fileRoots, received, ownChain []*x509.Certificate, lists []*x509.RevocationList) []*x509.Certificate {
	roots := appendSuccessors(fileRoots, received)
	rankSuccessor := func(successor, predecessor *x509.Certificate) int {
		lineage := appendSuccessors([]*x509.Certificate{successor}, roots)
		isInFile := slices.ContainsFunc(lineage, func(root *x509.Certificate) bool { return containsKey(fileRoots, root) })
		if isInFile || slices.ContainsFunc(ownChain, func(own *x509.Certificate) bool { return isSignedByAny(own, lineage) }) {
			return 2
		}
		if hasRetired(lineage, predecessor, lists) {
			return 1
		}
		return 0
	}
	isOutranked := func(successor *x509.Certificate) bool {
		predecessor := findSigner(successor, roots)
		return predecessor != nil && slices.ContainsFunc(roots, func(sibling *x509.Certificate) bool {
			isSibling := isSuccession(sibling) && !sibling.Equal(successor) && sibling.CheckSignatureFrom(predecessor) == nil
			return isSibling && rankSuccessor(sibling, predecessor) > rankSuccessor(successor, predecessor)
		})
	}
	return appendSuccessors(fileRoots, slices.DeleteFunc(slices.Clone(received), isOutranked))
}

// hasRetired reports whether one of signers has signed one of lists that revokes root.
func hasRetired(signers []*x509.Certificate, root *x509.Certificate, lists []*x509.RevocationList) bool {
	return slices.ContainsFunc(lists, func(list *x509.RevocationList) bool {
		return collectRevocationTimes(list).hasCertificate(root) && isSignedByAny(list, signers)
	})
}

// checkSameRoot refuses a renewal that would move a member to another federation.
func checkSameRoot(installedPEM, candidatePEM []byte) error {
	if len(installedPEM) == 0 {
		return nil
	}
	installed, installedErr := parseBundle(installedPEM)
	candidate, candidateErr := parseBundle(candidatePEM)
	if err := errors.Join(installedErr, candidateErr); err != nil {
		return err
	}
	trusted := appendSuccessors(installed.certificates, candidate.certificates)
	if slices.ContainsFunc(candidate.certificates, func(root *x509.Certificate) bool { return !containsKey(trusted, root) }) {
		return errors.New("the TLS root is neither the installed one nor its successor: " +
			"the certificate is outdated or from another federation")
	}
	return nil
}

// findReplacement returns the root that is being replaced and its succession certificate, or nil.
func (a *Authority) findReplacement() (previous, succession *x509.Certificate) {
	certificates, _ := parseBlocks(a.rootPEM, certificateBlock, x509.ParseCertificate) // rootPEM was parsed when it was set.
	for _, succession := range certificates {
		for _, root := range certificates {
			if isSuccession(succession) && !isSuccession(root) && bytes.Equal(succession.RawIssuer, root.RawSubject) {
				return root, succession
			}
		}
	}
	return nil, nil
}

func (a *Authority) findSuccession() *x509.Certificate {
	_, succession := a.findReplacement()
	return succession
}

// IsReplacingRoot reports whether ReplaceRoot has been called and RetirePreviousRoot has not.
func (a *Authority) IsReplacingRoot() bool { return a.findSuccession() != nil }

// HasPredecessor reports whether the root's key has replaced another.
func (a *Authority) HasPredecessor() bool { return len(a.previousSecrets) > 0 }

// ReplaceRoot gives the root a new key, which issues all later certificates, and destroys the
// previous one. The certificates issued so far stay valid until RetirePreviousRoot.
func (a *Authority) ReplaceRoot() error {
	if a.asn != FederationASN || a.IsReplacingRoot() {
		return errors.New("only a federation root that has retired its predecessor can be replaced")
	}
	secrets, err := a.ListDerivationSecrets()
	if err != nil {
		return err
	}
	next, err := newNamedRoot(fmt.Sprintf("%s %d", rootName, len(secrets)+1), a.keyStore)
	if err != nil {
		return err
	}
	// Unlike signCertificate, this does not limit the validity to that of the previous root.
	succession, err := x509.CreateCertificate(rand.Reader, next.certificate, a.certificate, next.key.Public(), a.key)
	if err != nil {
		return err
	}
	a.key, a.secret = next.key, next.secret
	a.certificate = next.certificate
	a.previousSecrets = secrets
	a.rootPEM = slices.Concat(next.rootPEM, a.rootPEM, encodePEM(certificateBlock, succession))
	if len(a.revocationPEM) == 0 {
		return nil
	}
	return a.signRevocationList() // Nodes that have only the new root ignore the previous one's CRL.
}

// ListPreviousRootHolders returns, sorted, the members and the federation's own identities that have a
// valid recorded certificate from an earlier root and none from the current one. clients and memberASNs
// count even without a record, which is missing if another copy of the root has issued the certificate.
func (a *Authority) ListPreviousRootHolders(clients []CertificateRecord, memberASNs ...uint32) []string {
	isRenewed := map[string]bool{}
	for _, asn := range memberASNs {
		isRenewed[formatHost(asn)] = false
	}
	addCertificate := func(holder string, issuerKeyID []byte) {
		isRenewed[holder] = isRenewed[holder] || bytes.Equal(issuerKeyID, a.certificate.SubjectKeyId)
	}
	revocations := collectRevocationTimes(a.parseOwnBundle().lists...)
	for _, client := range clients {
		holder := client.Identity.String()
		if client.IssuedAt.IsZero() || client.IssuedAt.After(revocations.getSubjectTime(holder)) && client.ExpiresAt.After(time.Now()) {
			addCertificate(holder, client.IssuerKeyID)
		}
	}
	for _, issued := range a.issued {
		if issued.RevokedAt.IsZero() && (issued.NotAfter.IsZero() || issued.NotAfter.After(time.Now())) {
			addCertificate(issued.Holder, issued.IssuerKeyID)
		}
	}
	maps.DeleteFunc(isRenewed, func(_ string, renewed bool) bool { return renewed })
	return slices.Sorted(maps.Keys(isRenewed))
}

// RetirePreviousRoot revokes the root that ReplaceRoot replaced, and so everything that it issued.
func (a *Authority) RetirePreviousRoot() error {
	previous, _ := a.findReplacement()
	if previous == nil || a.asn != FederationASN {
		return errors.New("no replacement of the TLS root is in progress")
	}
	a.rootPEM = bytes.Replace(a.rootPEM, encodePEM(certificateBlock, previous.Raw), nil, 1)
	record := issuedCertificate{Holder: retiredRootHolder, Serial: previous.SerialNumber.Bytes(), IssuerKeyID: previous.SubjectKeyId}
	a.issued = append(a.issued, record)
	return a.revokeHolder(retiredRootHolder)
}

// ContainsRetiredRoot reports whether the PEM bundle text has a root that this authority has retired.
func (a *Authority) ContainsRetiredRoot(text []byte) bool {
	received, err := parseBundle(text)
	return err == nil && slices.ContainsFunc(received.certificates, func(root *x509.Certificate) bool {
		return slices.ContainsFunc(a.issued, func(issued issuedCertificate) bool {
			return issued.Holder == retiredRootHolder && bytes.Equal(issued.IssuerKeyID, root.SubjectKeyId) && !isSuccession(root)
		})
	})
}

// ListDerivationSecrets returns the secrets from which the network's CA derives its successor keys,
// the current one first. Every copy of the authority has them, and they reveal nothing about its key.
func (a *Authority) ListDerivationSecrets() ([][]byte, error) {
	key, isInMemory := a.key.(*ecdsa.PrivateKey)
	if !isInMemory {
		return append([][]byte{a.secret}, a.previousSecrets...), nil
	}
	scalar, err := key.Bytes()
	if err != nil {
		return nil, err
	}
	secret, err := hkdf.Key(sha256.New, scalar, nil, "pathseal CA key derivation secret v1", sha256.Size)
	return append([][]byte{secret}, a.previousSecrets...), err
}

// FindLaterCertificate returns the arguments of InstallCertificate if the files of credentials have a certificate for the authority's
// key from a later root than its own, and otherwise nil. Another copy of the authority has then installed it, and issued those files.
func (a *Authority) FindLaterCertificate(credentials *Credentials) (certificatePEM, rootPEM []byte) {
	material := credentials.getMaterial()
	if a.certificate == nil || len(material.chain) < 2 {
		return nil, nil
	}
	issuer := material.chain[1]
	if !isMemberAuthority(issuer) || !isSameKey(a.certificate.PublicKey, issuer.PublicKey) ||
		bytes.Equal(issuer.AuthorityKeyId, a.certificate.AuthorityKeyId) || !issuer.NotBefore.After(a.certificate.NotBefore) {
		return nil, nil
	}
	return encodePEM(certificateBlock, issuer.Raw), material.leaf.RootPEM
}
