package identity

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	maxChainLength      = 3 // the leaf, a member's authority and a succession certificate
	maxCertificateBytes = 8 << 10
)

// trustStore is the parsed content of Files.CAFile and of the trust updates that a node has received.
type trustStore struct {
	// roots includes retired ones.
	roots []*x509.Certificate
	// revocations holds the entries of the CRLs that a root has signed.
	revocations revocationTimes
	// memberLists holds every other CRL of the file, under each serial number that it lists.
	memberLists map[string][]*x509.RevocationList
}

// parseTrustStore ignores the parts of update that do not descend from a root in rootPEM.
func parseTrustStore(rootPEM, update []byte) (*trustStore, error) {
	file, fileErr := parseBundle(rootPEM)
	received, updateErr := parseBundle(update)
	if err := errors.Join(fileErr, updateErr); err != nil {
		return nil, err
	}
	if len(file.certificates) == 0 {
		return nil, errors.New("no root certificate")
	}
	store := &trustStore{
		roots:       appendSuccessors(file.certificates, received.certificates),
		revocations: revocationTimes{}, memberLists: map[string][]*x509.RevocationList{},
	}
	for index, list := range slices.Concat(file.lists, received.lists) {
		if isSignedByAny(list, store.roots) {
			store.revocations.addList(list)
		} else if index < len(file.lists) {
			for _, entry := range list.RevokedCertificateEntries {
				serial := entry.SerialNumber.String()
				store.memberLists[serial] = append(store.memberLists[serial], list)
			}
		}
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
	if len(chain) == 0 || len(s.revocations)+len(s.memberLists) == 0 {
		return nil
	}
	isSignedByIssuer := func(list *x509.RevocationList) bool { return isSignedByAny(list, chain[1:]) }
	if s.revocations.hasCertificate(chain[0]) || slices.ContainsFunc(s.memberLists[chain[0].SerialNumber.String()], isSignedByIssuer) {
		return fmt.Errorf("certificate %q is revoked", chain[0].Subject.CommonName)
	}
	if root := s.findRoot(chain); root != nil && s.revocations.hasCertificate(root) {
		return fmt.Errorf("certificate %q descends from a retired TLS root", chain[0].Subject.CommonName)
	}
	return nil
}

// checkAuthorityRevocation fails if the federation has revoked a member's authority in chain.
func (s *trustStore) checkAuthorityRevocation(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if len(s.revocations) > 0 && s.revocations.hasMemberAuthority(certificate) {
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
	options := x509.VerifyOptions{Roots: newPool(appendSuccessors(roots, chain[1:])), Intermediates: newPool(chain[1:]), CurrentTime: verificationTime}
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
		if chain[index], err = x509.ParseCertificate(der); err != nil {
			return nil, err
		}
	}
	return chain, nil
}
