package anchor

import (
	"crypto/sha256"
	"errors"
	"maps"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// memberSet is what a trust anchor publishes. A certificate stays in it until it is replaced or
// revoked, so a lost or outdated members directory withdraws no member. The maps are keyed by ASN.
type memberSet struct {
	current map[uint32]*rpki.Certificate
	// successors holds the second certificate of each member that is replacing its CA key (RFC 6489).
	successors     map[uint32]*rpki.Certificate
	revokedSerials publisher.RevocationSet
	removals       removalGate
}

// computeSuccessorSerial makes a successor's certificate a function of the current one, so that
// every anchor process issues the same, and a read-back can tell the two apart.
func computeSuccessorSerial(current, successor *rpki.Certificate) *big.Int {
	const serialBytes = 19
	digest := sha256.Sum256(append(current.SerialNumber.Bytes(), successor.SKI[:]...))
	return new(big.Int).SetBytes(digest[:serialBytes])
}

func isSuccessorCertificate(current, successor *rpki.Certificate) bool {
	return successor.SerialNumber.Cmp(computeSuccessorSerial(current, successor)) == 0
}

func newMemberSet(readBack publisher.ReadBack) *memberSet {
	s := &memberSet{map[uint32]*rpki.Certificate{}, map[uint32]*rpki.Certificate{}, maps.Clone(readBack.Revocations), removalGate{}}
	for _, certificate := range readBack.Certificates {
		switch asn := ca.GetMemberASN(certificate); {
		case asn == 0: // The endorsement of the trust anchor's next key.
		case s.current[asn] == nil:
			s.current[asn] = certificate
		case isSuccessorCertificate(s.current[asn], certificate):
			s.successors[asn] = certificate
		default:
			s.current[asn], s.successors[asn] = certificate, s.current[asn]
		}
	}
	return s
}

// mergeInputs applies a members directory and the members' CA key rollovers, and returns what the directory should hold.
func (s *memberSet) mergeInputs(stored memberCertificates, rollovers []api.CARolloverRecord, issuer *rpki.Issuer) (merged memberCertificates, err error) {
	merged = memberCertificates{current: stored.current, revoked: slices.Clone(stored.revoked), requests: stored.requests}
	s.removals.pending = map[uint32]api.PrefixRemoval{}
	for asn, certificate := range stored.current {
		current := s.current[asn]
		if !s.revokedSerials.HasCertificate(certificate) && !merged.hasRevokedKey(certificate) && !merged.isRevocationRequested(certificate) {
			if current == nil || !certificate.NotBefore.Before(current.NotBefore) && !isSameSerial(certificate, current) {
				s.revokeRequested(&merged, asn)
				if !s.removals.delayReplacement(asn, s.current[asn], certificate) {
					s.replaceCurrent(asn, certificate)
				}
			}
		} else if current == nil || current.SKI != certificate.SKI {
			merged.addRevoked(certificate) // The directory predates the key's revocation, and must not renew it.
		}
	}
	for asn := range s.current {
		s.revokeRequested(&merged, asn)
	}
	for asn, successor := range s.successors {
		err = errors.Join(err, s.issueSuccessor(&merged, asn, successor, issuer))
	}
	for _, record := range rollovers {
		err = errors.Join(err, s.applyRollover(&merged, record, issuer))
	}
	merged.current = maps.Clone(s.current)
	for asn := range s.removals.pending {
		merged.current[asn] = stored.current[asn]
	}
	return merged, err
}

func (c *memberCertificates) addRevoked(certificate *rpki.Certificate) {
	if certificate != nil && !c.hasRevokedKey(certificate) {
		c.revoked = append(c.revoked, certificate)
	}
}

// replaceCurrent withdraws the member if certificate is nil.
func (s *memberSet) replaceCurrent(asn uint32, certificate *rpki.Certificate) {
	if previous := s.current[asn]; previous != nil {
		s.revokedSerials.AddSerial(publisher.FormatSerial(previous.SerialNumber), time.Now(), previous.NotAfter)
	}
	if s.current[asn] = certificate; certificate == nil {
		delete(s.current, asn)
	}
}

// revokeRequested withdraws member asn if the directory revokes it.
func (s *memberSet) revokeRequested(members *memberCertificates, asn uint32) {
	switch current, successor := s.current[asn], s.successors[asn]; {
	case current == nil:
	case members.isRevocationRequested(current):
		members.addRevoked(current)
		members.addRevoked(successor)
		s.replaceCurrent(asn, nil)
	case members.hasRevokedKey(current) && successor != nil && !members.hasRevokedKey(successor):
		s.replaceCurrent(asn, successor) // A crash interrupted the last step of a key rollover.
	case members.hasRevokedKey(current):
		s.replaceCurrent(asn, nil)
	}
}

// issueSuccessor certifies the key and key label of next with the resources and validity of the member's current certificate.
func (s *memberSet) issueSuccessor(members *memberCertificates, asn uint32, next *rpki.Certificate, issuer *rpki.Issuer) error {
	current, existing := s.current[asn], s.successors[asn]
	if current == nil || current.SKI == next.SKI || current.GetEnrolmentSKI() != next.GetEnrolmentSKI() || members.hasRevokedKey(next) {
		delete(s.successors, asn)
		return nil
	}
	if existing != nil && existing.SKI == next.SKI && isSuccessorCertificate(current, existing) {
		return nil
	}
	template := current.GetCATemplate()
	template.SerialNumber, template.KeyLabel = computeSuccessorSerial(current, next), next.GetKeyLabel()
	successor, err := issuer.IssueCACertificate(next.GetCAKey(), template)
	if err == nil {
		s.successors[asn] = successor
	}
	return err
}

// applyRollover certifies the new key of a member's rollover and, in its last phase, revokes the old one.
func (s *memberSet) applyRollover(members *memberCertificates, record api.CARolloverRecord, issuer *rpki.Issuer) error {
	succession, err := rpki.Succession(record.Succession).Verify()
	current := s.current[record.ASN]
	if err != nil || record.Phase == api.CAPhasePrepare || current == nil || !current.GetCAKey().Equal(succession.Previous.PublicKey) {
		return err
	}
	if err := s.issueSuccessor(members, record.ASN, succession.Next, issuer); err != nil {
		return err
	}
	// The successor has the resources of the current certificate, so it would cancel a pending removal.
	_, isRemovalPending := s.removals.pending[record.ASN]
	if successor := s.successors[record.ASN]; successor != nil && record.Phase == api.CAPhaseRevoke && !isRemovalPending {
		members.addRevoked(current)
		s.replaceCurrent(record.ASN, successor)
		delete(s.successors, record.ASN)
	}
	return nil
}

// listCertificates returns the DER certificates by file name.
func (s *memberSet) listCertificates() map[string][]byte {
	certificates := map[string][]byte{}
	for _, certificate := range slices.AppendSeq(slices.Collect(maps.Values(s.current)), maps.Values(s.successors)) {
		certificates[ca.FormatCertificateName(certificate)] = certificate.Raw
	}
	return certificates
}
