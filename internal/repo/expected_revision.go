package repo

// memberRevision identifies all that the validation of a member's log write reads, beside the preconditions of its parts. A command
// that states one may be built without a confirmed read: it applies only if no write that the proposer lacked has changed that.
// Its fields are equal on all replicas.
type memberRevision struct {
	AnchorSerial, TrustVersion, AnchorRolloverVersion, FederationPosition, NoticesVersion uint64
	MemberSerial, MemberRolloverVersion, MemberPosition, RouterListVersion                uint64
}

func (s *state) getMemberRevision(asn uint32) memberRevision {
	member := s.getPublisher(asn)
	return memberRevision{
		AnchorSerial: s.getPublisher(0).LastSerial, TrustVersion: s.Trust.Version, AnchorRolloverVersion: s.Trust.Rollovers[0].Version,
		FederationPosition: s.Ledger.GetMember(0).LastPosition, NoticesVersion: s.Ledger.GetNoticesVersion(),
		MemberSerial: member.LastSerial, MemberRolloverVersion: s.Trust.Rollovers[asn].Version,
		MemberPosition: s.Ledger.GetMember(asn).LastPosition, RouterListVersion: member.Roster.Version,
	}
}

// isProposalCurrent reports whether proposal, which was built on view, has a revision and the same inputs in the latest view.
func (r *replica) isProposalCurrent(view *replicaView, proposal *command) bool {
	latest := r.view.Load().state
	return proposal.ExpectedRevision != nil && *proposal.ExpectedRevision == latest.getMemberRevision(proposal.ASN) &&
		latest.Publishers[proposal.ASN] == view.state.Publishers[proposal.ASN] && view.leadership.Err() == nil
}

// addExpectedRevision reports whether the revision covers proposal, which was built on s. It covers neither the federation's writes,
// nor the quotas that members share.
func (s *state) addExpectedRevision(proposal *command) bool {
	if proposal == nil || proposal.ASN == 0 || proposal.Log == nil || proposal.classifyWrite() == classROA {
		return false
	}
	proposal.ExpectedRevision = new(s.getMemberRevision(proposal.ASN))
	return true
}
