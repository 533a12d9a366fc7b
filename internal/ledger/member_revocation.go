package ledger

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// findLaterMemberRevocation returns the index in Member.Revocations of the first revocation of entry's enrolment, and whether that
// starts more than a second after entry. A smaller difference can come from two conversions of one request to the repository's clock.
func (s *State) findLaterMemberRevocation(entry *Entry) (index int, isLater bool) {
	revocations := s.GetMember(entry.Member).Revocations
	index = slices.IndexFunc(revocations, func(revocation Decision) bool {
		return s.log.getEntry(s.log.findIndexAfter(revocation.Position-1)).EnrolmentSKI == entry.EnrolmentSKI
	})
	startedAt := clock.SelectEarliestSet(entry.SuspectedAt, entry.OccurredAt)
	if index < 0 || startedAt.IsZero() || entry.Estimated {
		return index, false
	}
	return index, clock.SelectEarliestSet(revocations[index].SuspectedAt, revocations[index].At).Sub(startedAt) > time.Second
}

// backdateMemberRevocation makes the recorded revocation of entry's enrolment start no later than entry.
func (e *editor) backdateMemberRevocation(member *Member, entry *Entry) {
	if index, isLater := e.findLaterMemberRevocation(entry); isLater {
		member.Revocations = slices.Clone(member.Revocations)
		member.Revocations[index].SuspectedAt = clock.SelectEarliestSet(entry.SuspectedAt, entry.OccurredAt)
	}
}

// FindCAKeyCertification returns the first certification of the CA key ski of member, if the ledger has one.
func (s *State) FindCAKeyCertification(member uint32, ski model.SKI) Decision {
	for entry := range s.log.iterateEntries(Query{Member: member, Kinds: []Kind{KindMemberCertified}}) {
		// An imported enrolment may begin with a later key.
		if entry.Member == member && (entry.SKI == ski || entry.EnrolmentSKI == ski) {
			return newDecision(entry)
		}
	}
	return Decision{}
}

// GetMembershipPosition changes whenever the result of a Member.IsRevoked may have.
func (s *State) GetMembershipPosition() uint64 { return s.membershipPosition }

// GetMemberRevocationTime returns the latest revocation of member asn, or zero unless that is revoked.
func (s *State) GetMemberRevocationTime(asn uint32) time.Time {
	if member := s.GetMember(asn); member.IsRevoked() {
		return member.Revocations[len(member.Revocations)-1].At
	}
	return time.Time{}
}
