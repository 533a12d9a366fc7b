package anchor

import (
	"crypto/sha256"
	"errors"
	"maps"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// memberSet is what a trust anchor publishes. The ledger decides which CA keys are certified; the publication
// point and the members directory only supply certificates for them. A certificate stays in the set until it
// is replaced or its key is revoked, so a lost directory withdraws no member. It does no I/O and reads no clock.
// The maps are keyed by ASN.
type memberSet struct {
	current map[uint32]*rpki.Certificate
	// successors holds the second certificate of each member that is replacing its CA key (RFC 6489).
	successors     map[uint32]*rpki.Certificate
	revokedSerials publisher.RevocationSet
	removals       removalGate
}

// memberInputs is everything from which a memberSet follows.
type memberInputs struct {
	ledger    follower.View
	stored    memberCertificates
	rollovers []keyRollover
	now       time.Time
	// issueCertificate certifies the key of subject.
	issueCertificate func(subject *rpki.Certificate, template rpki.CATemplate) (*rpki.Certificate, error)
}

// keyRollover is a member's verified request for a certificate for its next CA key.
type keyRollover struct {
	asn         uint32
	previousSKI model.SKI
	next        *rpki.Certificate
	// isSwitched means that the member no longer needs its previous key.
	isSwitched bool
}

func (in memberInputs) isKeyEnded(certificate *rpki.Certificate) bool {
	return in.ledger.GetMember(ca.GetMemberASN(certificate)).IsCAKeyEnded(certificate.SKI, certificate.GetEnrolmentSKI())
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

func newMemberSet(readBack publisher.ReadBack, removalTimeout time.Duration) *memberSet {
	s := &memberSet{
		current: map[uint32]*rpki.Certificate{}, successors: map[uint32]*rpki.Certificate{},
		revokedSerials: maps.Clone(readBack.Revocations), removals: removalGate{timeout: removalTimeout},
	}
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

// applyInputs applies the ledger to the set, and returns what the members directory should hold.
func (s *memberSet) applyInputs(in memberInputs) (next memberCertificates, err error) {
	next = memberCertificates{revoked: slices.Clone(in.stored.revoked)}
	// A recovery of the repository can lose a successor's certificate although the ledger has replaced the previous key.
	for _, rollover := range in.rollovers {
		if s.isRolloverCurrent(rollover) && s.successors[rollover.asn] == nil && in.isKeyEnded(s.current[rollover.asn]) {
			err = errors.Join(err, s.issueSuccessor(in, rollover.asn, rollover.next))
		}
	}
	s.removeEndedKeys(in, &next)
	s.removals.pending = map[uint32]api.PrefixRemoval{}
	unused := map[uint32]*rpki.Certificate{}
	for asn, certificate := range in.stored.current {
		if s.applyStored(in, &next, asn, certificate) {
			unused[asn] = certificate
		}
	}
	for asn, successor := range s.successors {
		err = errors.Join(err, s.issueSuccessor(in, asn, successor))
	}
	for _, rollover := range in.rollovers {
		if s.isRolloverCurrent(rollover) {
			err = errors.Join(err, s.issueSuccessor(in, rollover.asn, rollover.next))
		}
	}
	next.current = maps.Clone(s.current)
	maps.Copy(next.current, unused)
	return next, err
}

// removeEndedKeys withdraws each key that the ledger has revoked or replaced.
func (s *memberSet) removeEndedKeys(in memberInputs, next *memberCertificates) {
	for asn, successor := range s.successors {
		if in.isKeyEnded(successor) {
			next.addRevoked(successor)
			delete(s.successors, asn)
		}
	}
	for asn, current := range s.current {
		if in.isKeyEnded(current) {
			next.addRevoked(current)
			s.replaceCurrent(asn, s.successors[asn], in.now)
			delete(s.successors, asn)
		}
	}
}

// applyStored uses a certificate of the members directory if it is the latest for a certified key.
// It reports whether the file must stay although the certificate is not published.
func (s *memberSet) applyStored(in memberInputs, next *memberCertificates, asn uint32, certificate *rpki.Certificate) (isKept bool) {
	current := s.current[asn]
	isCurrentKey := current != nil && current.SKI == certificate.SKI
	switch {
	case isSameSerial(certificate, current):
	case in.isKeyEnded(certificate), s.revokedSerials.HasCertificate(certificate) && !isCurrentKey:
		next.addRevoked(certificate)
	case s.revokedSerials.HasCertificate(certificate):
	case in.hasWrongDates(certificate), in.ledger.GetMember(asn).EnrolmentSKI != certificate.GetEnrolmentSKI():
		return true
	case current != nil && (!isCurrentKey || certificate.NotBefore.Before(current.NotBefore) && !in.hasWrongDates(current)):
	case s.removals.delayReplacement(asn, current, certificate, in.now):
		return true
	default:
		s.replaceCurrent(asn, certificate, in.now)
	}
	return false
}

// listIgnored returns the members whose certificate in next is neither published nor about to be.
func (s *memberSet) listIgnored(next memberCertificates) (asns []uint32) {
	for _, asn := range slices.Sorted(maps.Keys(next.current)) {
		if _, isPending := s.removals.pending[asn]; !isPending && !isSameSerial(next.current[asn], s.current[asn]) {
			asns = append(asns, asn)
		}
	}
	return asns
}

// replaceCurrent withdraws the member if certificate is nil.
func (s *memberSet) replaceCurrent(asn uint32, certificate *rpki.Certificate, now time.Time) {
	if previous := s.current[asn]; previous != nil {
		s.revokedSerials.AddSerial(publisher.FormatSerial(previous.SerialNumber), now, previous.NotAfter)
	}
	delete(s.current, asn)
	if certificate != nil {
		s.current[asn] = certificate
	}
}

func (s *memberSet) isRolloverCurrent(rollover keyRollover) bool {
	current := s.current[rollover.asn]
	return current != nil && current.SKI == rollover.previousSKI
}

// issueSuccessor certifies the key and key label of next with the resources and validity of the member's current certificate.
func (s *memberSet) issueSuccessor(in memberInputs, asn uint32, next *rpki.Certificate) error {
	current, existing := s.current[asn], s.successors[asn]
	if current == nil || current.SKI == next.SKI || current.GetEnrolmentSKI() != next.GetEnrolmentSKI() || in.isKeyEnded(next) {
		delete(s.successors, asn)
		return nil
	}
	if existing != nil && existing.SKI == next.SKI && isSuccessorCertificate(current, existing) || in.hasWrongDates(current) {
		return nil
	}
	template := current.GetCATemplate()
	template.SerialNumber = computeSuccessorSerial(current, next)
	template.KeyLabel = next.GetKeyLabel()
	successor, err := in.issueCertificate(next, template)
	if err == nil {
		s.successors[asn] = successor
	}
	return err
}

// listCertificates returns the DER certificates by file name.
func (s *memberSet) listCertificates() map[string][]byte {
	certificates := map[string][]byte{}
	for _, certificate := range slices.AppendSeq(slices.Collect(maps.Values(s.current)), maps.Values(s.successors)) {
		certificates[ca.FormatCertificateName(certificate)] = certificate.Raw
	}
	return certificates
}
