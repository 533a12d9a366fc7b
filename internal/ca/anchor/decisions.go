package anchor

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// issueTimeResolution is that of the dates in a certificate.
const issueTimeResolution = time.Second

// reconcileLedger appends to the ledger each decision that in holds and the ledger lacks, and applies the result to the set.
// It returns what the members directory should hold. appendEntries returns the ledger after its entries.
func (s *memberSet) reconcileLedger(
	in memberInputs, appendEntries func([]ledger.Entry) (follower.View, error),
) (memberCertificates, error) {
	next, err := s.applyInputs(in)
	// Each step reads the result of the previous one, so that a revocation precedes a new enrolment.
	steps := []func(memberInputs) []ledger.Entry{s.listImports, s.listRevocations, s.listLostRollovers, s.listCertifications}
	for _, listEntries := range steps {
		in.stored.revoked = next.revoked
		entries := listEntries(in)
		if len(entries) == 0 {
			continue
		}
		in.ledger, err = appendEntries(entries)
		if err != nil {
			return next, fmt.Errorf("%w: %w", errNotRecorded, err)
		}
		next, err = s.applyInputs(in)
	}
	return next, err
}

var errNotRecorded = errors.New("the ledger lacks a change of the members")

// convertTime returns the repository's time for an instant of the local clock.
func (in memberInputs) convertTime(local time.Time) time.Time {
	return local.Add(in.ledger.ClockOffset).Round(0)
}

// hasWrongDates reports whether certificate has expired, or a wrong clock has issued it. The repository
// refuses a publication that adds such a certificate, with every revocation in it.
func (in memberInputs) hasWrongDates(certificate *rpki.Certificate) bool {
	return in.isPremature(certificate) || !certificate.NotAfter.After(in.convertTime(in.now))
}

// isPremature also checks notAfter, since a renewal keeps the notBefore of the previous certificate.
func (in memberInputs) isPremature(certificate *rpki.Certificate) bool {
	issued := publisher.ComputeValidity(certificate.NotAfter.Add(-memberLifetime), memberLifetime)
	return clock.SelectLater(certificate.NotBefore, issued.NotBefore).After(in.convertTime(in.now))
}

// computeIssueTime returns the latest repository time at which a command on this host can have issued certificate.
func (in memberInputs) computeIssueTime(certificate *rpki.Certificate) time.Time {
	return in.convertTime(certificate.NotAfter.Add(issueTimeResolution - memberLifetime))
}

func newCertification(certificate *rpki.Certificate) ledger.Entry {
	return ledger.Entry{
		Kind: ledger.KindMemberCertified, Member: ca.GetMemberASN(certificate), SKI: certificate.SKI,
		EnrolmentSKI: certificate.GetEnrolmentSKI(),
	}
}

// listImports returns the entries for what an earlier release decided: the published members, and the revoked keys in the directory.
func (s *memberSet) listImports(in memberInputs) (entries []ledger.Entry) {
	addImport := func(entry ledger.Entry, certificate *rpki.Certificate) {
		entry.Imported = true
		entry.Estimated = true
		entry.OccurredAt = certificate.NotBefore
		entries = append(entries, entry)
	}
	for _, asn := range slices.Sorted(maps.Keys(s.current)) {
		if !in.ledger.GetMember(asn).Certification.IsSet() {
			addImport(newCertification(s.current[asn]), s.current[asn])
		}
	}
	for _, revoked := range in.stored.revoked {
		asn := ca.GetMemberASN(revoked)
		if _, isRequested := in.stored.requests[asn]; in.isKeyEnded(revoked) || isRequested && in.stored.isRevocationRequested(revoked) {
			continue
		}
		// The files do not say whether a key was revoked or replaced. A replaced one has a successor.
		successorIndex := slices.IndexFunc([]*rpki.Certificate{s.current[asn], s.successors[asn], in.stored.current[asn]},
			func(other *rpki.Certificate) bool {
				return other != nil && other.GetEnrolmentSKI() == revoked.GetEnrolmentSKI() && !in.stored.hasRevokedKey(other)
			})
		if successorIndex >= 0 {
			addImport(ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: asn, SKI: revoked.SKI}, revoked)
		} else {
			addImport(ledger.Entry{Kind: ledger.KindMemberRevoked, Member: asn, EnrolmentSKI: revoked.GetEnrolmentSKI()}, revoked)
		}
	}
	return entries
}

// listRevocations returns the entries for the revocation requests and for the keys that members have replaced.
func (s *memberSet) listRevocations(in memberInputs) (entries []ledger.Entry) {
	for _, asn := range slices.Sorted(maps.Keys(in.stored.requests)) {
		entries = append(entries, s.convertRequest(in, in.stored.requests[asn])...)
	}
	for _, rollover := range in.rollovers {
		// The successor has the resources of the current certificate, so it would cancel a pending removal.
		_, isRemovalPending := s.removals.pending[rollover.asn]
		successor := s.successors[rollover.asn]
		if successor != nil && rollover.isSwitched && s.isRolloverCurrent(rollover) && !isRemovalPending {
			replacement := ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: rollover.asn, SKI: rollover.previousSKI}
			entries = append(entries, newCertification(successor), replacement)
		}
	}
	return entries
}

// listLostRollovers returns the entries for each `federation certify --replace` of a key from a rollover that the repository has lost.
// A rollover keeps the notBefore, so a certificate from an outdated directory is not later than the published one.
func (s *memberSet) listLostRollovers(in memberInputs) (entries []ledger.Entry) {
	for _, asn := range slices.Sorted(maps.Keys(in.stored.current)) {
		stored, latest := in.stored.current[asn], s.getLatest(asn)
		if latest == nil || stored.SKI == latest.SKI || stored.GetKeyLabel() == "" || stored.GetEnrolmentSKI() != latest.GetEnrolmentSKI() ||
			!stored.NotBefore.After(latest.NotBefore) || in.isKeyEnded(stored) || in.hasWrongDates(stored) ||
			s.revokedSerials.HasCertificate(stored) {
			continue
		}
		if slices.Index(in.ledger.GetMember(asn).CAKeys, stored.SKI) == 0 { // latest is the successor of stored.
			continue
		}
		// A lost rollover can have inherited its notBefore from a lost change of resources.
		if in.computeIssueTime(stored).Before(in.ledger.FindCAKeyCertification(asn, latest.SKI).At) {
			continue
		}
		entries = append(entries, newCertification(stored))
		for _, replaced := range []*rpki.Certificate{s.successors[asn], s.current[asn]} {
			if replaced != nil && replaced.SKI != stored.SKI {
				entries = append(entries, ledger.Entry{Kind: ledger.KindCAKeyReplaced, Member: asn, SKI: replaced.SKI})
			}
		}
	}
	return entries
}

// convertRequest returns the entries for request that the ledger lacks.
func (s *memberSet) convertRequest(in memberInputs, request revocationRequest) (entries []ledger.Entry) {
	entry := ledger.Entry{Kind: ledger.KindMemberRevoked, Member: request.ASN}
	if !request.RequestedAt.IsZero() {
		entry.OccurredAt = in.convertTime(request.RequestedAt)
	}
	member := in.ledger.GetMember(request.ASN)
	// Without a current enrolment the entry still orders the request after one that only another host has.
	if !member.IsCertified() && entry.OccurredAt.After(computeDecisionTime(member)) {
		ordering := entry
		ordering.ID = request.RequestedAt.UTC().Format(time.RFC3339Nano)
		ordering.Basis = in.ledger.Position
		if in.ledger.FindRequest(ordering.Member, ordering.Kind, ordering.ID) == 0 {
			entries = append(entries, ordering)
		}
	}
	for _, enrolmentSKI := range s.listRequestedEnrolments(in, request) {
		entry.EnrolmentSKI, entry.SuspectedAt = enrolmentSKI, time.Time{}
		// The emergency starts at the first command, unless the enrolment followed that.
		firstRequestedAt := in.convertTime(request.FirstRequestedAt)
		if request.RequestedAt.IsZero() {
			firstRequestedAt = in.convertTime(rpki.EstimateIssueTime(request.IssuedUntil, in.now))
		}
		certification := in.ledger.FindCAKeyCertification(request.ASN, enrolmentSKI)
		if certification.IsSet() && certification.At.Before(firstRequestedAt.Add(issueTimeResolution)) {
			entry.SuspectedAt = firstRequestedAt
		}
		if !slices.Contains(member.RevokedEnrolments, enrolmentSKI) {
			entries = append(entries, entry)
		} else if in.ledger.PrecedesMemberRevocation(&entry) {
			// Another host has recorded a later command. Without SuspectedAt, this one is a repetition that only moves the start.
			earlier := entry
			earlier.ID = enrolmentSKI.String() + "-" + request.IssuedUntil.UTC().Format(time.RFC3339Nano)
			earlier.OccurredAt, earlier.SuspectedAt = clock.SelectEarliestSet(entry.SuspectedAt, entry.OccurredAt), time.Time{}
			if in.ledger.FindRequest(earlier.Member, earlier.Kind, earlier.ID) == 0 {
				entries = append(entries, earlier)
			}
		}
	}
	return entries
}

// computeDecisionTime returns when the member's latest enrolment was issued or its latest revocation requested.
func computeDecisionTime(member ledger.Member) time.Time {
	latest := member.Certification.At
	for _, revocation := range member.Revocations {
		latest = clock.SelectLater(latest, revocation.At)
	}
	return latest
}

// listRequestedEnrolments returns the enrolments that preceded request. The directory may lack the
// current one, which another host may also have issued after the request.
func (s *memberSet) listRequestedEnrolments(in memberInputs, request revocationRequest) (skis []model.SKI) {
	member := in.ledger.GetMember(request.ASN)
	addEnrolment := func(ski model.SKI) {
		if !ski.IsZero() && !slices.Contains(skis, ski) {
			skis = append(skis, ski)
		}
	}
	addEnrolment(request.EnrolmentSKI)
	if request.RequestedAt.IsZero() {
		for _, certificate := range append(slices.Clip(in.stored.revoked), s.current[request.ASN]) {
			if certificate != nil && ca.GetMemberASN(certificate) == request.ASN && in.stored.isRevocationRequested(certificate) {
				addEnrolment(certificate.GetEnrolmentSKI())
			}
		}
		return skis
	}
	stored := in.stored.current[request.ASN]
	isEnrolledSince := stored != nil && stored.GetEnrolmentSKI() == member.EnrolmentSKI && stored.NotBefore.After(request.IssuedUntil)
	if !isEnrolledSince && member.Certification.At.Before(in.convertTime(request.RequestedAt)) {
		addEnrolment(member.EnrolmentSKI)
	}
	return skis
}

// listCertifications returns the entries for new enrolments. One that was issued before the member's latest
// enrolment or revocation comes from an outdated directory, and must not undo that.
func (s *memberSet) listCertifications(in memberInputs) (entries []ledger.Entry) {
	for _, asn := range slices.Sorted(maps.Keys(in.stored.current)) {
		certificate := in.stored.current[asn]
		member := in.ledger.GetMember(asn)
		issuedAt := in.computeIssueTime(certificate)
		if member.EnrolmentSKI == certificate.GetEnrolmentSKI() || in.isKeyEnded(certificate) || in.hasWrongDates(certificate) ||
			issuedAt.Add(issueTimeResolution).Before(computeDecisionTime(member)) {
			continue
		}
		entry := newCertification(certificate)
		entry.Basis = in.ledger.Position
		entry.OccurredAt = issuedAt
		entries = append(entries, entry)
	}
	return entries
}
