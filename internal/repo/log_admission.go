package repo

import (
	"cmp"
	"crypto/x509"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// A member's retained commits may take smallLogBytes, and up to maxLogBytes while all larger logs together stay within sharedLogBytes.
const (
	smallLogBytes  = 4 << 20
	maxLogBytes    = 4 * authority.MaxCommitBytes
	sharedLogBytes = 512 << 20
	// smallCommitBytes limits a commit that restricts a member, and is exempt from those quotas until a checkpoint is due.
	smallCommitBytes = 16 << 10
)

// The ledger's part of one Raft entry has at most maxLedgerEventBytes, in which an event counts as ledgerEventBytes and its texts.
const (
	maxLedgerEventBytes = 4 << 20
	ledgerEventBytes    = 256
)

var errLedgerEventsTooLarge = httpapi.Errorf(http.StatusBadRequest,
	"the events of a commit that enter the ledger exceed the limit of %d bytes", maxLedgerEventBytes)

// countAdmissible returns how many of the first commits fit into one Raft entry with their ledger entries.
func countAdmissible(commits []*authority.Commit) int {
	byteCount := 0
	for index, commit := range commits {
		for _, event := range commit.Events {
			if event.Kind.IsAppendable() {
				byteCount += ledgerEventBytes + len(event.Actor) + len(event.Reason) + len(event.ID) + len(event.Router) +
					len(event.Subject) + len(event.Cause) + len(event.Proof)
			}
		}
		if byteCount > maxLedgerEventBytes {
			return index
		}
	}
	return len(commits)
}

// checkLogSigner returns nil if the key signer may sign the head of log id. Status 403 is final, and 425 is not.
func (s *state) checkLogSigner(issuers issuerIndex, id authority.ID, signer model.SKI) error {
	isCertified := slices.ContainsFunc(s.addRolloverKeys(id.ASN, issuers[id.ASN]), func(certificate *rpki.Certificate) bool {
		return certificate.SKI == signer && (id.ASN == 0 || certificate.GetEnrolmentSKI() == id.Enrolment)
	})
	// After a recovery, the federation's log can certify a key before the trust anchor has published it again.
	member := s.Ledger.GetMember(id.ASN)
	isCertified = isCertified || id.ASN != 0 && member.EnrolmentSKI == id.Enrolment && slices.Contains(member.CAKeys, signer)
	wasAnchor := func(certificate *x509.Certificate) bool { return slices.Equal(certificate.SubjectKeyId, signer[:]) }
	switch {
	case member.IsCAKeyEnded(signer, id.Enrolment),
		!isCertified && id.ASN == 0 && slices.ContainsFunc(s.listAnchorCertificates(), wasAnchor):
		return httpapi.Errorf(http.StatusForbidden, "key %s of %s is revoked or replaced", signer, id)
	case !isCertified:
		return httpapi.Errorf(http.StatusTooEarly, "the trust anchor has not published key %s for %s", signer, id)
	}
	return nil
}

// restoredKeyPeriod is how long a member's CA key may still sign pushed commits after the restoration of its replacement.
const restoredKeyPeriod = 7 * 24 * time.Hour

// isReplacementRestored reports whether a recent recovery had lost the replacement of a member's CA key. That key has signed
// commits which were lost too, and a holder may lack the next key's.
func (s *state) isReplacementRestored(asn uint32, ski model.SKI, now time.Time) bool {
	if asn == 0 || !slices.Contains(s.Ledger.GetMember(asn).EndedCAKeys, ski) {
		return false
	}
	entries, _ := s.Ledger.ListEntries(ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindCAKeyReplaced}, SKI: ski}, 1)
	return len(entries) > 0 && entries[0].Imported && now.Sub(entries[0].Time) < restoredKeyPeriod
}

// countTrustedCommits returns how many of the first commits of a push may merge, and why the next may not.
// checkOperatorCommit is nil for a holder that could have written an operator's commit itself.
func (s *state) countTrustedCommits(
	issuers issuerIndex, commits []*authority.Commit, checkOperatorCommit func(*authority.Commit) error, now time.Time,
) (count int, reason error) {
	checkCommit := func(commit *authority.Commit) error {
		switch {
		case commit.Operator != "" && checkOperatorCommit != nil:
			return checkOperatorCommit(commit)
		case commit.Operator != "" || s.isReplacementRestored(commit.Log.ASN, commit.Signer, now):
			return nil
		}
		return s.checkLogSigner(issuers, commit.Log, commit.Signer)
	}
	for count = len(commits); ; {
		index, err := authority.FindUntrusted(commits[:count], checkCommit)
		switch {
		case err == nil:
			return count, reason
		case httpapi.GetStatus(err) == http.StatusTooEarly: // The commits before a key's first may introduce it.
			reason = err
		case reason == nil && commits[index].Operator == "":
			return 0, err
		}
		count, reason = index, cmp.Or(reason, err)
	}
}

// admitEvents returns the ledger's part of events, as a command that also fails if the ledger changes for the writer's member.
// The log's revision has ordered the events, so none is refused for its Basis.
func (s *state) admitEvents(
	writer ledger.Writer, now time.Time, issuers issuerIndex, events []authority.Event,
) (*ledgerCommand, *ledger.Refusal) {
	var entries []ledger.Entry
	for _, event := range events {
		if event.Kind.IsAppendable() {
			event.Basis = s.Ledger.GetPosition() + uint64(len(entries))
			entries = append(entries, event.Entry)
		}
	}
	admitted, refusals := s.admitSignedEntries(writer, now, issuers, entries)
	return s.joinLedgerCommands(writer.Member, admitted), cmp.Or(refusals...)
}

// joinLedgerCommands returns one command for commands, each of which was admitted after the one before, and may be nil.
func (s *state) joinLedgerCommands(member uint32, commands ...*ledgerCommand) *ledgerCommand {
	var entries []ledger.Entry
	members := []uint32{member}
	for _, command := range commands {
		if command != nil {
			entries = append(entries, command.Entries...)
			for member := range command.LastPositions {
				members = append(members, member)
			}
		}
	}
	return s.newLedgerCommand(entries, members...)
}

// withEntries returns a state for validation whose ledger has the entries of command.
func (s *state) withEntries(command *ledgerCommand) *state {
	next := *s
	next.Ledger = *s.Ledger.ApplyEntries(command.Entries...)
	return &next
}

// checkLogQuota refuses merge if the log of a member would grow beyond its quota.
func (s *state) checkLogQuota(id authority.ID, merge authority.Merge) error {
	chain := s.getLog(id).Chain
	byteCount := chain.ApplyMerge(merge).CountBytes()
	if id.ASN == 0 || byteCount <= max(smallLogBytes, chain.CountBytes()) {
		return nil
	}
	totalBytes := byteCount
	for asn, other := range s.Publishers {
		if otherBytes := other.Log.Chain.CountBytes(); asn != id.ASN && asn != 0 && otherBytes > smallLogBytes {
			totalBytes += otherBytes
		}
	}
	if byteCount > maxLogBytes || totalBytes > sharedLogBytes {
		return httpapi.Errorf(http.StatusTooManyRequests,
			"the log of AS%d would retain %d bytes, and all large logs %d; the quotas are %d and %d",
			id.ASN, byteCount, totalBytes, maxLogBytes, sharedLogBytes)
	}
	return nil
}

// maySkipTo reports whether the log takes commits, which start at a checkpoint, for descendants of its head. That is a guess, and only for
// an authority on v0.4.0, which would discard the state of a forked checkpoint. A later release writes one with versions at its start.
func (l logState) maySkipTo(commits []*authority.Commit, epoch uint64) bool {
	hasVersions := func(commit *authority.Commit) bool { return commit.Versions != nil }
	if l.CommitEpoch == epoch || len(commits) == 0 || len(l.Chain.Links) == 0 || slices.ContainsFunc(commits, hasVersions) {
		return false
	}
	head, _, err := authority.DecodeCommit(l.Chain.Links[len(l.Chain.Links)-1].Content)
	return err == nil && commits[0].Time.After(head.Time)
}

// buildLogMerge returns the next command that merges sequence, which a holder has pushed, or nil if the log lacks none of it.
// Status 403 is final.
func (s *state) buildLogMerge(
	issuers issuerIndex, id authority.ID, commits []*authority.Commit, sequence []authority.Link,
	checkOperatorCommit func(*authority.Commit) error, now time.Time,
) (*command, error) {
	log := s.getLog(id)
	missing := log.Chain.GetHead().SelectMissing(sequence)
	commits = commits[len(commits)-len(missing):]
	trustedCount, signerError := s.countTrustedCommits(issuers, commits, checkOperatorCommit, now)
	commits = commits[:trustedCount]
	merge, err := log.Chain.PlanMerge(missing[:len(commits)], log.maySkipTo(commits, s.Position.Epoch))
	switch {
	case err != nil:
		return nil, httpapi.Errorf(http.StatusTooManyRequests, "%w", err)
	case merge.IsEmpty():
		return nil, signerError
	case slices.Contains(s.Ledger.GetMember(id.ASN).RevokedEnrolments, id.Enrolment):
		return nil, httpapi.Errorf(http.StatusForbidden, "%s is revoked or superseded", id)
	case s.checkMayAppend(id.ASN) != nil:
		return nil, httpapi.Errorf(http.StatusTooEarly, "the trust anchor publishes no certificate for %s", id)
	case log.Chain.GetRevision() == 0 && len(merge.Appended) == 0:
		return nil, httpapi.Errorf(http.StatusBadRequest, "the log of %s is empty, so a push must start at a checkpoint", id)
	}
	if err := s.checkLogQuota(id, merge); err != nil {
		return nil, err
	}
	if commits = slices.Clone(commits[:len(merge.Appended)]); len(commits) > 0 && log.Chain.GetRevision() == 0 {
		first := *commits[0] // Its retained events stand for the commits before it.
		first.Events, commits[0] = slices.Concat(first.Retained, first.Events), &first
	}
	commits = commits[:countAdmissible(commits)]
	if merge.Appended = merge.Appended[:len(commits)]; merge.IsEmpty() {
		return nil, errLedgerEventsTooLarge
	}
	proposal := &command{ASN: id.ASN, Lease: s.getPublisher(id.ASN).Lease.ID, Log: log.newCommand(merge).stageContents(log)}
	proposal.Log.IsPush = true
	if len(proposal.Log.Piece) > 0 {
		return proposal, nil
	}
	var events []authority.Event
	for _, commit := range commits {
		events = append(events, commit.ListImportedEvents()...)
	}
	// A refused event is one that a later entry has superseded.
	writer := ledger.Writer{Identity: identity.Identity{ASN: id.ASN, Role: identity.RoleCA, Name: "log"}.String(), Member: id.ASN, IsCA: true}
	proposal.Ledger, _ = s.admitEvents(writer, now, issuers, events)
	return proposal, nil
}

// hasCurrentLog reports whether the current enrolment of network asn has a log.
func (s *state) hasCurrentLog(asn uint32) bool {
	log := s.getPublisher(asn).Log
	return log.Chain.GetRevision() > 0 && !slices.Contains(s.Ledger.GetMember(asn).RevokedEnrolments, log.Enrolment)
}

// addOperatorCommit also records the entries of proposal, an operator's append, in their member's log if that has one.
// No commit of the member's CA can then overtake them.
func (s *state) addOperatorCommit(proposal *command, operator string, attester *identity.Credentials, now time.Time) error {
	var events []authority.Event
	for _, entry := range proposal.Ledger.Entries {
		switch {
		case entry.Member == 0 || !s.hasCurrentLog(entry.Member) || !entry.IsReversible() && !authority.IsOperatorKind(entry.Kind):
			continue
		case !authority.IsOperatorKind(entry.Kind):
			return httpapi.Errorf(http.StatusForbidden, "only the CA of AS%d can sign an entry of kind %s", entry.Member, entry.Kind)
		case len(events) > 0 && entry.Member != events[0].Member:
			return httpapi.Errorf(http.StatusBadRequest, "one request may restrict only one member")
		}
		entry.Time, entry.Writer, entry.Basis = time.Time{}, "", 0
		events = append(events, authority.Event{Entry: entry})
	}
	if len(events) == 0 {
		return nil
	}
	asn := events[0].Member
	owner := s.getPublisher(asn)
	commit := authority.Commit{
		Log: authority.ID{ASN: asn, Enrolment: owner.Log.Enrolment}, Revision: owner.Log.Chain.GetRevision() + 1,
		Previous: owner.Log.Chain.GetHash(), Time: now, Events: events, Operator: operator,
	}
	link, err := commit.Encode(nil)
	attestation, attestationErr := signAttestation(attester, encodeCommitStatement(link.Hash))
	link.Content = append(link.Content, attestation...)
	proposal.ASN, proposal.Lease = asn, owner.Lease.ID
	proposal.Log = owner.Log.newCommand(authority.Merge{Appended: []authority.Link{link}})
	return cmp.Or(err, attestationErr, s.checkNotRevoked(asn))
}
