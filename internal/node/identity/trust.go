package identity

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxChainLength       = 3 // the leaf, a member's authority and a succession certificate
	maxCertificateBytes  = 8 << 10
	maxAnchoredLeafCount = 16384
)

// trustStore is the parsed content of Files.CAFile and of the trust updates that a node has received.
type trustStore struct {
	// roots includes retired ones.
	roots []*x509.Certificate
	// revocations holds the entries of the CRLs that a root has signed.
	revocations revocationTimes
	// memberLists holds every other CRL, under the key identifier that it claims. Signatures are checked on use.
	memberLists map[string][]memberList
	// file is the content of Files.CAFile, and received that of the trust updates.
	file, received bundle
	// anchoredLeaves holds the digests of up to maxAnchoredLeafCount leaves that are known to descend from an active root.
	anchoredLeaves    sync.Map
	anchoredLeafCount atomic.Int32
	signers           signerCache
}

type memberList struct {
	list  *x509.RevocationList
	times revocationTimes
}

// parseTrustStore ignores the parts of update that do not descend from a root in rootPEM. ownChain is the node's own.
func parseTrustStore(rootPEM, update []byte, ownChain ...*x509.Certificate) (*trustStore, error) {
	file, fileErr := parseBundle(rootPEM)
	received, updateErr := parseBundle(update)
	if err := errors.Join(fileErr, updateErr); err != nil {
		return nil, err
	}
	if len(file.certificates) == 0 {
		return nil, errors.New("no root certificate")
	}
	lists := slices.Concat(file.lists, received.lists)
	store := &trustStore{
		file: file, received: received, roots: selectRoots(file.certificates, received.certificates, ownChain, lists),
		memberLists: map[string][]memberList{},
	}
	var rootLists []*x509.RevocationList
	memberLists := received.memberLists
	for _, list := range lists {
		if isSignedByAny(list, store.roots) {
			rootLists = append(rootLists, list)
		} else {
			memberLists = append(memberLists, list)
		}
	}
	store.revocations = collectRevocationTimes(rootLists...)
	for _, list := range memberLists {
		keyID := string(list.AuthorityKeyId)
		store.memberLists[keyID] = append(store.memberLists[keyID], memberList{list, collectRevocationTimes(list)})
	}
	return store, nil
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// listActiveRoots returns the roots that have not been retired.
func (s *trustStore) listActiveRoots() []*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(s.roots), s.revocations.hasCertificate)
}

// checkLeafRevocation fails if the leaf of chain is revoked or its root is retired.
func (s *trustStore) checkLeafRevocation(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return nil
	}
	if s.revocations.hasCertificate(chain[0]) || s.isRevokedByMember(chain) {
		return fmt.Errorf("certificate %q is revoked", chain[0].Subject.CommonName)
	}
	if len(s.roots) > 1 && !s.isAnchored(chain) {
		return fmt.Errorf("certificate %q descends from a retired TLS root or from none", chain[0].Subject.CommonName)
	}
	return nil
}

func (s *trustStore) isRevokedByMember(chain []*x509.Certificate) bool {
	for _, authority := range chain[1:] {
		for _, candidate := range s.memberLists[string(authority.SubjectKeyId)] {
			if candidate.times.hasCertificate(chain[0]) && isListOf(candidate.list, authority) {
				return true
			}
		}
	}
	return false
}

// isAnchored reports whether chain descends from an active root, whether or not it has expired.
// Names cannot tell, since a second successor of a leaked root has the name of the true one.
func (s *trustStore) isAnchored(chain []*x509.Certificate) bool {
	hash := sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	digest := string(hash.Sum(nil))
	if _, isKnown := s.anchoredLeaves.Load(digest); isKnown {
		return true
	}
	_, err := verifySignatures(chain, s.listActiveRoots(), findExpiry(chain))
	if err == nil && s.anchoredLeafCount.Load() < maxAnchoredLeafCount {
		s.anchoredLeafCount.Add(1)
		s.anchoredLeaves.Store(digest, true)
	}
	return err == nil
}

// findExpiry returns the earliest expiry along chain.
func findExpiry(chain []*x509.Certificate) time.Time {
	expiry := chain[0].NotAfter
	for _, certificate := range chain[1:] {
		if certificate.NotAfter.Before(expiry) && !isSuccession(certificate) {
			expiry = certificate.NotAfter
		}
	}
	return expiry
}

// checkAuthorityRevocation fails if the federation has revoked a member's authority in chain.
func (s *trustStore) checkAuthorityRevocation(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if isMemberAuthority(certificate) && s.revocations.hasCertificate(certificate) {
			return fmt.Errorf("certificate %q is revoked by the federation", certificate.Subject.CommonName)
		}
	}
	return nil
}

func (s *trustStore) checkRevocation(chain []*x509.Certificate) error {
	if err := s.checkLeafRevocation(chain); err != nil {
		return err
	}
	return s.checkAuthorityRevocation(chain)
}

// findRoot returns the root that the leaf or the member's authority names as its issuer, or nil.
func (s *trustStore) findRoot(chain []*x509.Certificate) *x509.Certificate {
	for _, root := range s.roots {
		if slices.ContainsFunc(chain, func(certificate *x509.Certificate) bool {
			return !hasRootProfile(certificate) && bytes.Equal(certificate.RawIssuer, root.RawSubject)
		}) {
			return root
		}
	}
	return nil
}

// verifyChain authenticates a peer.
func (s *trustStore) verifyChain(chain []*x509.Certificate) (Identity, error) {
	if err := s.checkAuthorityRevocation(chain); err != nil {
		return Identity{}, err
	}
	return s.verifyLeaf(chain)
}

// verifyLeaf is verifyChain, except that it accepts the nodes of a revoked member.
func (s *trustStore) verifyLeaf(chain []*x509.Certificate) (Identity, error) {
	if err := s.checkLeafRevocation(chain); err != nil {
		return Identity{}, err
	}
	return verifySignatures(chain, s.listActiveRoots(), time.Now())
}

// verifySignatures checks everything but revocation.
func verifySignatures(chain, roots []*x509.Certificate, verificationTime time.Time) (Identity, error) {
	if len(chain) == 0 {
		return Identity{}, ErrNoCertificate
	}
	if err := checkChainLength(len(chain)); err != nil {
		return Identity{}, err
	}
	options := x509.VerifyOptions{Roots: newPool(appendSuccessors(roots, chain[1:])), Intermediates: newPool(chain[1:]),
		CurrentTime: verificationTime}
	if _, err := chain[0].Verify(options); err != nil {
		return Identity{}, err
	}
	return FromCertificate(chain[0])
}

func checkChainLength(length int) error {
	if length == 0 || length > maxChainLength {
		return fmt.Errorf("chain has %d certificates: expected 1 to %d", length, maxChainLength)
	}
	return nil
}

func parseChain(encoded [][]byte) ([]*x509.Certificate, error) {
	if err := checkChainLength(len(encoded)); err != nil {
		return nil, err
	}
	chain := make([]*x509.Certificate, len(encoded))
	for index, der := range encoded {
		if len(der) > maxCertificateBytes {
			return nil, fmt.Errorf("certificate has %d bytes: the limit is %d", len(der), maxCertificateBytes)
		}
		var err error
		chain[index], err = x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
	}
	return chain, nil
}
