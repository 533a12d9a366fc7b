package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// Values of Refusal.Code.
const (
	CodeInvalid    = "invalid"    // a field is missing or too long
	CodeForbidden  = "forbidden"  // the writer may not write this entry
	CodeUnknown    = "unknown"    // the ledger has no such key or emergency
	CodeRevoked    = "revoked"    // the key or enrolment is revoked or replaced
	CodeWithheld   = "withheld"   // the router is quarantined or decommissioned
	CodeSuperseded = "superseded" // a later entry than Basis has decided otherwise
	CodeQuota      = "quota"      // the only refusal that time alone ends
)

// Refusal says why an entry was not recorded.
type Refusal struct {
	Code string `json:"code"`
	Text string `json:"text"`
}

// Error returns the text.
func (r *Refusal) Error() string { return r.Text }

func newRefusal(code, format string, arguments ...any) *Refusal {
	return &Refusal{code, fmt.Sprintf(format, arguments...)}
}

// Writer is who appends entries.
type Writer struct {
	// Identity is the URI of its TLS identity.
	Identity string
	// Member is its network, or 0 for the federation.
	Member uint32
	// IsCA is false for an operator, who is always the Actor and cannot state what a CA or a router has done.
	IsCA bool
}

// isOtherMember reports whether the identity URI actor belongs to another member than the writer.
func (w Writer) isOtherMember(actor string) bool {
	return w.Member != 0 && strings.HasPrefix(actor, "pathseal://as") && !strings.HasPrefix(actor, fmt.Sprintf("pathseal://as%d/", w.Member))
}

// SelectActor returns the stated actor if the writer may speak for it, and otherwise the writer.
func (w Writer) SelectActor(stated string) string {
	if stated == "" || !w.IsCA || w.isOtherMember(stated) {
		return w.Identity
	}
	return stated
}

// AppendEntries admits each of entries that the rules allow, at the time now. One entry's refusal does not affect the others.
// refusals has one element per entry, which is nil if the entry is recorded or was already in effect.
func (s *State) AppendEntries(writer Writer, now time.Time, entries ...Entry) (next *State, refusals []*Refusal) {
	edited := s.newEditor()
	refusals = make([]*Refusal, len(entries))
	for index, entry := range entries {
		refusals[index] = edited.appendEntry(writer, now, &entry)
	}
	return edited.finishState(), refusals
}

func (e *editor) appendEntry(writer Writer, now time.Time, entry *Entry) *Refusal {
	e.completeEntry(writer, now, entry)
	if refusal := cmp.Or(validateEntry(entry), authorizeEntry(writer, entry)); refusal != nil {
		return refusal
	}
	if entry.ID != "" && e.FindRequest(entry.Member, entry.Kind, entry.ID) != 0 {
		return nil
	}
	e.convertAmbiguousEntry(entry)
	hasEffect, refusal := e.checkEntry(entry)
	if refusal != nil || !hasEffect {
		return refusal
	}
	if writer.Member != 0 {
		refusal = e.checkEntryQuota(entry)
	}
	if refusal != nil {
		return refusal
	}
	if entry.Kind == KindMemberRevoked || entry.Kind == KindOriginsEnded {
		// The recorded entry names its enrolment, so that it has the same effect if it is restored at another position.
		entry.EnrolmentSKI = cmp.Or(entry.EnrolmentSKI, e.GetMember(entry.Member).EnrolmentSKI)
	}
	e.applyEntry(entry)
	return nil
}

// completeEntry sets the fields that the repository assigns or that have a default.
func (s *State) completeEntry(writer Writer, now time.Time, entry *Entry) {
	entry.Position = 0
	entry.Time = now
	entry.Writer = writer.Identity
	entry.Actor = writer.SelectActor(entry.Actor)
	if entry.Kind == KindTLSRevoked {
		entry.IssuedUntil = cmp.Or(entry.IssuedUntil, now)
	}
	// The federation's revocation may have been restored first, and only a suspicion can then move the start of the emergency.
	if key, _ := s.GetKey(entry.Member, entry.SKI); entry.Imported && entry.Cause == CauseEmergency && key.Cause == CauseFederation {
		entry.SuspectedAt = clock.SelectEarliestSet(entry.SuspectedAt, entry.GetEventTime())
	}
	if key, found := s.FindKey(entry.SKI); found && entry.Kind == KindKeyRevokedByFederation {
		entry.Member = key.Member
		entry.ASN = key.ASN
		entry.Router = key.Router
	}
}

// convertAmbiguousEntry replaces the entries that change the notices in some releases and not in others. Such a change
// advances the repository's serial, so replicas of different releases would diverge.
func (s *State) convertAmbiguousEntry(entry *Entry) {
	key, _ := s.GetKey(entry.Member, entry.SKI)
	switch {
	case entry.Kind == KindKeyRevokedByFederation && key.Cause == CauseFederation: // It can only add an earlier suspicion.
		entry.Kind, entry.Cause, entry.Proof = KindKeyRevoked, CauseEmergency, nil
	case entry.Kind == KindKeyRevoked && entry.Cause == CauseScheduled && s.mayBeForeign(&key):
		entry.Cause, entry.SuspectedAt = CauseUnknown, time.Time{}
	}
}

// mayBeForeign reports whether another member had key first, under an ASN that is or may become the same.
func (s *State) mayBeForeign(key *Key) bool {
	original, found := s.FindKey(key.SKI)
	return found && key.Member != 0 && original.Member != key.Member && (original.ASN == key.ASN || original.ASN == 0 || key.ASN == 0)
}

// checkEntry applies the rules of the entry's kind. hasEffect is false for an entry that is already in effect.
func (s *State) checkEntry(entry *Entry) (hasEffect bool, refusal *Refusal) {
	router := s.GetRouter(entry.Member, entry.Router)
	member := s.GetMember(entry.Member)
	switch entry.Kind {
	case KindKeyCertified:
		return s.checkCertification(entry, router)
	case KindKeyActivated:
		return s.checkActivation(entry, router)
	case KindKeyResumed:
		key, _ := s.GetKey(entry.Member, entry.SKI)
		return !key.ActivatedAt.IsZero() && key.ResumedAt.IsZero(), nil
	case KindKeyRevoked:
		key, _ := s.GetKey(entry.Member, entry.SKI)
		return entry.Cause.canReplace(key.Cause) || entry.HasEarlierSuspicion(&key), nil
	case KindKeyWithdrawn: // The repository records the withdrawal of each certificate that it has held.
		key, _ := s.GetKey(entry.Member, entry.SKI)
		isRestorable := key.Cause == CauseScheduled || key.IsRevoked() && entry.GetEventTime().Before(s.GetStartTime())
		return isRestorable && key.PublishedAt.IsZero() && key.WithdrawnAt.IsZero() && !s.mayBeForeign(&key), nil
	case KindKeyRevokedByFederation:
		if _, found := s.FindKey(entry.SKI); !found && !entry.Imported {
			return false, newRefusal(CodeUnknown, "no member has certified key %s", entry.SKI)
		}
	case KindEmergencyFinished:
		if _, found := s.GetEmergency(entry.Member, entry.ID); !found {
			return false, newRefusal(CodeUnknown, "AS%d has not requested emergency %s", entry.Member, entry.ID)
		}
	case KindQuarantined:
		return entry.ID != "" || !router.Quarantine.IsSet(), nil
	case KindQuarantineLifted:
		return router.Quarantine.IsSet(), checkBasis(entry, router.Quarantine.Position, "the quarantine of router "+entry.Router)
	case KindDecommissioned:
		return entry.ID != "" || !router.Decommission.IsSet(), nil
	case KindRecommissioned:
		return router.Decommission.IsSet(), checkBasis(entry, router.Decommission.Position, "the decommissioning of router "+entry.Router)
	case KindFrozen: // A further request is recorded, so that no earlier one undoes it. A repeated request has an earlier Basis.
		return entry.Basis >= member.Freeze.Position, checkBasis(entry, member.unfreezePosition, "the end of the freeze")
	case KindUnfrozen:
		return member.Freeze.IsSet(), checkBasis(entry, member.Freeze.Position, "the freeze")
	case KindTLSRevoked:
		return !s.IsTLSRevoked(entry.Subject, entry.IssuedUntil), nil
	case KindGatesExempted:
		return !entry.Imported || entry.GetEventTime().After(router.Exemption.At), nil
	case KindRootRetired:
		return !s.IsRootRetired(entry.SKI), nil
	case KindMemberCertified:
		return checkEnrolment(entry, member)
	case KindMemberRevoked:
		// A further request, also a restored one, covers an enrolment that a trust anchor has issued and not yet recorded.
		if !entry.EnrolmentSKI.IsZero() {
			return entry.ID != "" || !slices.Contains(member.RevokedEnrolments, entry.EnrolmentSKI), nil
		}
		return entry.ID != "" || !member.IsRevoked(), checkBasis(entry, member.Certification.Position, "the member's latest enrolment")
	case KindCAKeyReplaced:
		return !slices.Contains(member.EndedCAKeys, entry.SKI), nil
	case KindHistoryImported:
		return !member.HistoryImport.IsSet(), nil
	case KindOriginsEnded:
		hasEffect = entry.ID != "" || !member.OriginsEnd.IsSet()
		if !entry.EnrolmentSKI.IsZero() {
			return hasEffect && entry.EnrolmentSKI == member.EnrolmentSKI, nil
		}
		return hasEffect, checkBasis(entry, member.Certification.Position, "the member's latest enrolment")
	}
	return true, nil
}

// checkBasis refuses entry if its request was made before the decision at position.
func checkBasis(entry *Entry, position uint64, decision string) *Refusal {
	if entry.Basis >= position {
		return nil
	}
	return newRefusal(CodeSuperseded, "the request was made at ledger position %d, before %s at position %d",
		entry.Basis, decision, position)
}

// precedesDecision reports whether entry is a late record of an event before decision, or whether there is no decision.
func (e *Entry) precedesDecision(decision Decision) bool {
	return !decision.IsSet() || e.Imported || !e.OccurredAt.IsZero() && e.OccurredAt.Before(decision.At)
}

// HasEarlierSuspicion reports whether entry moves the start of the emergency of key, which is revoked, to an earlier second.
func (e *Entry) HasEarlierSuspicion(key *Key) bool {
	start := clock.SelectEarliestSet(key.Revocation.SuspectedAt, cmp.Or(key.ReportedStolenAt, key.Revocation.At))
	return !e.SuspectedAt.IsZero() && clock.NormalizeTime(e.SuspectedAt).Unix() < start.Unix()
}

func (s *State) checkCertification(entry *Entry, router Router) (hasEffect bool, refusal *Refusal) {
	key, _ := s.GetKey(entry.Member, entry.SKI)
	isLateRecord := key.IsRevoked() && entry.precedesDecision(key.Revocation)
	switch {
	case s.IsKeyRevoked(entry.Member, entry.SKI) && !isLateRecord:
		return false, newRefusal(CodeRevoked, "key %s is revoked", entry.SKI)
	case key.Router != "" && !key.CertifiedAt.IsZero():
		return false, nil
	case !entry.precedesDecision(router.Decommission):
		return false, newRefusal(CodeWithheld, "router %s is decommissioned", entry.Router)
	}
	return true, nil
}

func (s *State) checkActivation(entry *Entry, router Router) (hasEffect bool, refusal *Refusal) {
	key, _ := s.GetKey(entry.Member, entry.SKI)
	switch {
	case !entry.precedesDecision(key.Revocation):
		return false, newRefusal(CodeRevoked, "key %s is revoked", entry.SKI)
	case !entry.precedesDecision(router.Quarantine) || !entry.precedesDecision(router.Decommission):
		return false, newRefusal(CodeWithheld, "router %s is quarantined or decommissioned", entry.Router)
	}
	return key.ActivatedAt.IsZero(), nil
}

func checkEnrolment(entry *Entry, member Member) (hasEffect bool, refusal *Refusal) {
	switch {
	case member.IsCAKeyEnded(entry.SKI, entry.EnrolmentSKI):
		return false, newRefusal(CodeRevoked, "CA key %s of AS%d is revoked or replaced", entry.SKI, entry.Member)
	case entry.EnrolmentSKI == member.EnrolmentSKI:
		return !slices.Contains(member.CAKeys, entry.SKI), nil
	case member.IsRevoked():
		return true, checkBasis(entry, member.Revocations[len(member.Revocations)-1].Position, "the member's revocation")
	}
	return true, checkBasis(entry, member.Certification.Position, "the member's latest enrolment")
}
