// Package ledger owns the federation's append-only record of irreversible decisions: its entries, the rules
// that admit one, and the state that follows from them. It contains no I/O and reads no clock.
package ledger

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Kind says what an Entry records. Each comment lists the fields that the kind uses, the optional ones in brackets.
type Kind string

// Kinds that a member writes about itself.
const (
	KindKeyCertified Kind = "key_certified" // Router, ASN, SKI, [ExpiresAt]
	KindKeyActivated Kind = "key_activated" // Router, ASN, SKI, [Estimated]
	// KindKeyResumed says that a router with a restored disk held the key again after its successor's activation.
	KindKeyResumed Kind = "key_resumed" // Router, ASN, SKI
	// KindKeyRevoked is the decision. It should precede the publication, so that one view has the revocation and its cause.
	KindKeyRevoked         Kind = "key_revoked"         // SKI, Cause, [Router, ASN, SuspectedAt]
	KindEmergencyRequested Kind = "emergency_requested" // ID, Router, [ASN, SKI, SuspectedAt]
	KindEmergencyFinished  Kind = "emergency_finished"  // ID of the request, [Reason as a note]
	KindQuarantined        Kind = "quarantined"         // Router
	KindQuarantineLifted   Kind = "quarantine_lifted"   // Router, Basis
	KindDecommissioned     Kind = "decommissioned"      // Router
	KindRecommissioned     Kind = "recommissioned"      // Router, Basis
	KindFrozen             Kind = "frozen"              // Basis
	KindUnfrozen           Kind = "unfrozen"            // Basis
	KindTLSRevoked         Kind = "tls_revoked"         // Subject, IssuedUntil
	// KindHistoryImported follows the last entry that a CA imports from its event log of an earlier release.
	KindHistoryImported Kind = "history_imported"
	// KindHistoryGap says that the imported history may be incomplete from OccurredAt, if that is known, until ExpiresAt.
	KindHistoryGap Kind = "history_gap" // ID, Reason, [Router, OccurredAt, ExpiresAt]
)

// Kinds that only the federation writes.
const (
	// KindKeyRevokedByFederation takes Member, ASN and Router from the key. That member's CA may restore it.
	KindKeyRevokedByFederation Kind = "key_revoked_by_federation" // SKI, Proof from SignKeyRevocation, [SuspectedAt]
	// KindMemberCertified adds a CA key. Another EnrolmentSKI than the current one revokes the current enrolment.
	KindMemberCertified Kind = "member_certified" // SKI, EnrolmentSKI, Basis
	// KindMemberRevoked revokes EnrolmentSKI or, without it, the enrolment that was current at Basis.
	KindMemberRevoked Kind = "member_revoked"  // EnrolmentSKI or Basis, [SuspectedAt]
	KindCAKeyReplaced Kind = "ca_key_replaced" // SKI of the old key, [SuspectedAt]; Member 0 is the trust anchor
	KindOriginsEnded  Kind = "origins_ended"   // EnrolmentSKI or Basis, [ID and Subject: hash and number of the member's last manifest]
	// KindGatesExempted releases a router from the rollover gates until ExpiresAt. It replaces an earlier exemption.
	KindGatesExempted Kind = "gates_exempted" // Router, ExpiresAt
	KindRootRetired   Kind = "root_retired"   // SKI, the subject key identifier of the TLS root
	// KindReplacementOrdered is an Order with the deadline ExpiresAt. Its Member is 0, and each member that it concerns reads it.
	KindReplacementOrdered Kind = "replacement_ordered" // ID, ExpiresAt, [Members, SuspectedAt]
)

// Kinds that only the repository writes. From the publications that it accepts it also derives each
// KindKeyRevoked, KindMemberCertified, KindMemberRevoked and KindCAKeyReplaced that no CA has written.
const (
	KindStarted      Kind = "started"       // the first entry of a repository that is older than its ledger
	KindKeyPublished Kind = "key_published" // ASN, SKI, ExpiresAt, [Router]
	KindKeyWithdrawn Kind = "key_withdrawn" // SKI: views from this one on lack the key. A CA may restore it.
)

// FederationKinds are the kinds that a trust anchor has to follow.
var FederationKinds = []Kind{
	KindKeyRevokedByFederation, KindMemberCertified, KindMemberRevoked, KindCAKeyReplaced, KindOriginsEnded, KindRootRetired,
	KindTLSRevoked, KindReplacementOrdered, KindGatesExempted,
}

// Cause says why a router key was revoked.
type Cause string

// The causes. A member writes only CauseScheduled or CauseEmergency.
const (
	CauseUnknown    Cause = "unknown" // the CA published a revocation without an entry; routers treat it as an emergency
	CauseScheduled  Cause = "scheduled"
	CauseMember     Cause = "member" // the enrolment that certified the key was revoked or replaced
	CauseEmergency  Cause = "emergency"
	CauseFederation Cause = "federation"
)

// causeOrder lists the causes so that a later revocation of a key can replace only an earlier element.
var causeOrder = []Cause{"", CauseUnknown, CauseScheduled, CauseMember, CauseEmergency, CauseFederation}

func (c Cause) canReplace(other Cause) bool {
	return slices.Index(causeOrder, c) > slices.Index(causeOrder, other)
}

// WriterRepository is the Writer and Actor of the entries that the repository derives from publications.
const WriterRepository = "repository"

// Entry is one record of the ledger.
type Entry struct {
	// The repository assigns Position, Time and Writer, the TLS identity that appended the entry.
	// Positions increase, and jump ahead in a new repository epoch.
	Position uint64    `json:"position,omitempty"`
	Time     time.Time `json:"time,omitzero"`
	Writer   string    `json:"writer,omitempty"`

	Kind Kind `json:"kind"`
	// Member is the ASN of the member that the entry concerns, or 0 for the federation itself.
	Member uint32 `json:"member"`
	// Actor is who asked for the decision. It defaults to Writer.
	Actor  string `json:"actor,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Basis is the ledger's position when the request was first made. The entry cannot undo a later one.
	Basis uint64 `json:"basis,omitempty"`
	// ID makes a request idempotent: a second entry with the same Member, Kind and ID is not recorded.
	ID string `json:"id,omitempty"`
	// OccurredAt is the writer's time for an event that preceded the entry. A value after Time is ignored.
	OccurredAt time.Time `json:"occurred_at,omitzero"`
	// Imported marks history that the repository has not witnessed: it is only the writer's word.
	Imported bool `json:"imported,omitempty"`
	// Estimated means that OccurredAt is only the earliest possible time, or the latest for KindEmergencyFinished.
	// For KindKeyRevoked it means that the key was offered to its router, which has not confirmed a switch.
	Estimated bool `json:"estimated,omitempty"`

	Router       string    `json:"router,omitempty"`
	ASN          uint32    `json:"asn,omitempty"`
	SKI          model.SKI `json:"ski,omitzero"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
	Cause        Cause     `json:"cause,omitempty"`
	SuspectedAt  time.Time `json:"suspected_at,omitzero"`
	EnrolmentSKI model.SKI `json:"enrolment_ski,omitzero"`
	// Subject is an identity URI, such as pathseal://as64500/operator/ann, or pathseal://as64500 for the member's authorities.
	Subject string `json:"subject,omitempty"`
	// IssuedUntil is the latest notBefore of the revoked TLS certificates. It defaults to Time.
	IssuedUntil time.Time `json:"issued_until,omitzero"`
	// Members is Order.Members.
	Members []uint32 `json:"members,omitempty"`
	// Proof is the signature that lets caches check the entry.
	Proof []byte `json:"proof,omitempty"`
}

// GetEventTime returns when the recorded event happened.
func (e *Entry) GetEventTime() time.Time {
	if e.OccurredAt.After(e.Time) {
		return e.Time
	}
	return cmp.Or(e.OccurredAt, e.Time)
}

// Query selects entries. Its zero value selects all.
type Query struct {
	// After excludes the entries up to this position.
	After uint64 `json:"after,omitempty"`
	// Member, unless it is 0, selects the entries about one member.
	Member uint32    `json:"member,omitempty"`
	Kinds  []Kind    `json:"kinds,omitempty"`
	SKI    model.SKI `json:"ski,omitzero"`
}

func (q *Query) matchesEntry(entry *Entry) bool {
	return (q.Member == 0 || q.Member == entry.Member || entry.Kind == KindReplacementOrdered && includesMember(entry.Members, q.Member)) &&
		(len(q.Kinds) == 0 || slices.Contains(q.Kinds, entry.Kind)) &&
		(q.SKI.IsZero() || q.SKI == entry.SKI)
}
