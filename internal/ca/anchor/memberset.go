package anchor

import (
	"cmp"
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
	// revokedPublished is publisher.ReadBack.RevokedCACertificates.
	revokedPublished []*rpki.Certificate
	removals         removalGate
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
		revokedPublished: slices.Clone(readBack.RevokedCACertificates),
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
	for _, rollover := range in.rollovers {
		s.restorePreviousKey(in, rollover)
		// A recovery of the repository can lose a successor's certificate although the ledger has replaced the previous key.
		if s.isRolloverCurrent(rollover) && s.successors[rollover.asn] == nil && in.isKeyEnded(s.current[rollover.asn]) {
			err = errors.Join(err, s.issueSuccessor(in, rollover.asn, rollover.next))
		}
	}
	s.removeEndedKeys(in, &next)
	for _, certificate := range s.revokedPublished {
		err = errors.Join(err, s.reissueRolledCertificate(in, certificate))
	}
	unused, storedErr := s.applyDirectory(in, &next)
	err = errors.Join(err, storedErr)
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

// restorePreviousKey takes the certificate for the previous key of rollover from the directory, if the set has only the successor.
// A recovery can publish a certificate that this host has replaced, which a read-back omits.
func (s *memberSet) restorePreviousKey(in memberInputs, rollover keyRollover) {
	asn := rollover.asn
	published, stored := s.current[asn], in.stored.current[asn]
	if published == nil || published.SKI != rollover.next.SKI || s.successors[asn] != nil ||
		stored == nil || stored.SKI != rollover.previousSKI || stored.GetEnrolmentSKI() != published.GetEnrolmentSKI() {
		return
	}
	if !in.isKeyEnded(stored) && !in.hasWrongDates(stored) && !s.revokedSerials.HasCertificate(stored) && !s.isOutdated(in, asn, stored) {
		s.current[asn], s.successors[asn] = stored, published
	}
}

// reissueRolledCertificate gives published a new serial number if another host has finished the rollover to its key,
// and the directory has only the member's certificate for the previous key. Its withdrawal would revoke the member.
func (s *memberSet) reissueRolledCertificate(in memberInputs, published *rpki.Certificate) error {
	asn := ca.GetMemberASN(published)
	stored, successor := in.stored.current[asn], s.current[asn]
	if successor != nil && !isSuccessorCertificate(published, successor) {
		return nil
	}
	if stored == nil || stored.GetEnrolmentSKI() != published.GetEnrolmentSKI() || !in.isKeyEnded(stored) ||
		in.isKeyEnded(published) || in.stored.hasRevokedKey(published) || in.hasWrongDates(published) {
		return nil
	}
	reissued, err := in.issueCertificate(published, published.GetCATemplate())
	if err != nil {
		return err
	}
	s.current[asn] = reissued
	if successor != nil {
		s.successors[asn] = successor
	}
	return nil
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

// applyDirectory applies the certificates of the members directory, and those that wait for a prefix removal.
// It returns the files that must stay although they are not published.
func (s *memberSet) applyDirectory(in memberInputs, next *memberCertificates) (unused map[uint32]*rpki.Certificate, err error) {
	unused = map[uint32]*rpki.Certificate{}
	err = s.removals.startPass(in, s.current)
	for asn, stored := range in.stored.current {
		certificate, issueErr := s.rebaseSuperseded(in, asn, stored)
		if issueErr == nil {
			certificate, issueErr = s.rebaseKeptLists(in, certificate, next.revoked)
		}
		if issueErr != nil {
			err = errors.Join(err, issueErr)
			unused[asn] = stored
		} else if s.applyStored(in, next, asn, certificate) {
			unused[asn] = certificate
		}
	}
	for asn, removal := range s.removals.announced {
		_, isPending := s.removals.pending[asn]
		if !isPending && removal.isBasedOn(s.current[asn]) && s.applyStored(in, next, asn, removal.next) && unused[asn] == nil {
			unused[asn] = removal.next
		}
	}
	return unused, err
}

// getLatest returns the certificate with a member's latest published or announced resources, or nil.
func (s *memberSet) getLatest(asn uint32) *rpki.Certificate {
	if removal := s.removals.announced[asn]; removal.isBasedOn(s.current[asn]) {
		return removal.next
	}
	return s.current[asn]
}

// isOutdated reports whether certificate precedes the member's latest one.
func (s *memberSet) isOutdated(in memberInputs, asn uint32, certificate *rpki.Certificate) bool {
	latest := s.getLatest(asn)
	return latest != nil && !in.isPremature(latest) &&
		cmp.Or(certificate.NotBefore.Compare(latest.NotBefore), certificate.NotAfter.Compare(latest.NotAfter)) < 0
}

// isSuperseded reports whether the member's latest certificate follows certificate, for the same key or after a rollover from it.
func (s *memberSet) isSuperseded(in memberInputs, asn uint32, certificate *rpki.Certificate) bool {
	switch latest := s.getLatest(asn); {
	case latest == nil:
		return false
	case latest.SKI == certificate.SKI:
		return s.isOutdated(in, asn, certificate)
	default:
		return latest.GetEnrolmentSKI() == certificate.GetEnrolmentSKI() && in.isKeyEnded(certificate)
	}
}

// rebaseSuperseded returns stored, unless that is superseded and has a later list or expiry than the member's latest certificate.
// Then it returns the next certificate, with those.
func (s *memberSet) rebaseSuperseded(in memberInputs, asn uint32, stored *rpki.Certificate) (*rpki.Certificate, error) {
	certificate, err := s.rebaseChangedList(in, asn, stored)
	if err != nil {
		return nil, err
	}
	return s.rebaseRenewal(in, asn, certificate)
}

// rebaseRenewal returns stored, unless that renews a superseded certificate. Then it returns one with its expiry and the latest resources.
func (s *memberSet) rebaseRenewal(in memberInputs, asn uint32, stored *rpki.Certificate) (*rpki.Certificate, error) {
	latest := s.getLatest(asn)
	if !s.isSuperseded(in, asn, stored) || !stored.NotAfter.After(latest.NotAfter) || in.hasWrongDates(stored) {
		return stored, nil
	}
	template := latest.GetCATemplate()
	template.Validity.NotAfter = stored.NotAfter
	return in.issueCertificate(latest, template)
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
	case current != nil && (!isCurrentKey || s.isOutdated(in, asn, certificate)):
	case s.removals.delayReplacement(asn, current, certificate, in.convertTime(in.now)):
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
