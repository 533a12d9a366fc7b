package ledger

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// The federation's limits.
const (
	// MaxKeyLifetime runs from a key's activation until its replacement.
	MaxKeyLifetime = 30 * 24 * time.Hour
	// KeyWarningAge is the age at which a CA's schedule should have replaced a key.
	KeyWarningAge = 28 * 24 * time.Hour
	// MaxEmergencyDuration runs from Emergency.GetStart until the routers have dropped the key.
	MaxEmergencyDuration = time.Hour
)

// Decision is the entry that put a condition into effect. Its zero value means that there is none.
type Decision struct {
	Position    uint64    `json:"position"`
	At          time.Time `json:"at"`
	Actor       string    `json:"actor,omitempty"`
	Reason      string    `json:"reason,omitempty"`
	SuspectedAt time.Time `json:"suspected_at,omitzero"`
}

// IsSet reports whether there is a decision.
func (d Decision) IsSet() bool { return d.Position != 0 }

func newDecision(entry *Entry) Decision {
	return Decision{entry.Position, entry.GetEventTime(), entry.Actor, entry.Reason, entry.SuspectedAt}
}

// Key is the history of one router key of one member. A time is zero if the ledger does not have it.
type Key struct {
	model.KeyID
	Member uint32 `json:"member"`
	// Router is empty if no CA has named it.
	Router string `json:"router,omitempty"`
	// Position is that of the first entry about the key.
	Position    uint64    `json:"position"`
	CertifiedAt time.Time `json:"certified_at,omitzero"`
	ExpiresAt   time.Time `json:"expires_at,omitzero"`
	// PublishedAt and WithdrawnAt are the repository's own observations of the certificate.
	PublishedAt time.Time `json:"published_at,omitzero"`
	WithdrawnAt time.Time `json:"withdrawn_at,omitzero"`
	ActivatedAt time.Time `json:"activated_at,omitzero"`
	// ActivationEstimated means that ActivatedAt is the earliest possible time or, if that is zero, that the key may have been activated.
	ActivationEstimated bool `json:"activation_estimated,omitempty"`
	// ReplacedAt is the activation of the router's next key.
	ReplacedAt time.Time `json:"replaced_at,omitzero"`
	// ReplacementEstimated means that ReplacedAt is only the earliest possible time.
	ReplacementEstimated bool `json:"replacement_estimated,omitempty"`
	// ResumedAt is when its CA or the repository found that the router had returned to the key.
	ResumedAt time.Time `json:"resumed_at,omitzero"`
	// Revocation has the time of the first revocation, the earliest suspicion, and the other fields of the revocation that
	// set Cause. It keeps the actor and reason of an emergency that has withdrawn the key.
	Revocation Decision `json:"revocation,omitzero"`
	Cause      Cause    `json:"cause,omitempty"`
	// CauseChangedAt is the time of the revocation that set Cause, unless that was the first.
	CauseChangedAt time.Time `json:"cause_changed_at,omitzero"`
	// ReportedStolenAt is the first emergency or federation revocation of a key that was already revoked for another cause.
	ReportedStolenAt time.Time `json:"reported_stolen_at,omitzero"`
	// EnrolmentEndPosition is that of the entry that ended the member's enrolment while the key was published or unrevoked.
	EnrolmentEndPosition uint64 `json:"-"`
	// Imported means that part of the history is only the member's word.
	Imported bool `json:"imported,omitempty"`
}

// IsRevoked reports whether the key can never be certified again.
func (k *Key) IsRevoked() bool { return k.Revocation.IsSet() }

// IsPublished reports whether the repository holds a certificate for the key under a current enrolment.
func (k *Key) IsPublished() bool { return !k.PublishedAt.IsZero() && k.WithdrawnAt.IsZero() }

// IsInViews reports whether Pathseal caches serve the key, unless its certificate has expired.
func (k *Key) IsInViews() bool { return k.IsPublished() && k.Cause != CauseFederation }

// GetCauseTime returns the time of the revocation that set Cause.
func (k *Key) GetCauseTime() time.Time { return cmp.Or(k.CauseChangedAt, k.Revocation.At) }

// GetEndOfValidity returns when the key left the views, or zero if it has not, or if the ledger does not say.
// A revocation that its CA has decided but not published ends nothing.
func (k *Key) GetEndOfValidity() time.Time {
	switch {
	case k.PublishedAt.IsZero():
		return clock.SelectLater(k.Revocation.At, k.WithdrawnAt)
	case k.Cause == CauseFederation:
		return clock.SelectEarliestSet(k.GetCauseTime(), k.WithdrawnAt)
	default:
		return k.WithdrawnAt
	}
}

// Router is the state of one router of one member.
type Router struct {
	Member uint32 `json:"member"`
	Name   string `json:"name"`
	// ActiveSKI is the key that was activated last. It may be revoked.
	ActiveSKI    model.SKI `json:"active_ski,omitzero"`
	Quarantine   Decision  `json:"quarantine,omitzero"`
	Decommission Decision  `json:"decommission,omitzero"`
	// Exemption is the latest KindGatesExempted, which lasts until ExemptUntil.
	Exemption   Decision  `json:"exemption,omitzero"`
	ExemptUntil time.Time `json:"exempt_until,omitzero"`

	// activations is sorted by time.
	activations []activation
	// compromise is the latest entry which says that the router's keys may be compromised.
	compromise Decision
	// latestCompromiseAt is later than compromise.At if that entry was restored.
	latestCompromiseAt time.Time
	// retirementEnd and latestRetirementEndAt are the same without the entries for which keepsRetiredKeys holds.
	retirementEnd         Decision
	latestRetirementEndAt time.Time
	// partialEndPosition is that of the latest revocation for which precedesRetiredKey holds. It ends the retirement only of the keys
	// that were activated until partialEndActivatedAt.
	partialEndPosition    uint64
	partialEndActivatedAt time.Time
}

type activation struct {
	ski      model.SKI
	at       time.Time
	position uint64
}

// FindActiveSKI returns what ActiveSKI was at a position of the ledger.
func (r Router) FindActiveSKI(position uint64) model.SKI {
	for _, activation := range slices.Backward(r.activations) {
		if activation.position <= position {
			return activation.ski
		}
	}
	return model.SKI{}
}

// ListActivationsAfter returns the keys whose activation the ledger has recorded after position.
func (r Router) ListActivationsAfter(position uint64) (skis []model.SKI) {
	for _, activation := range r.activations {
		if activation.position > position {
			skis = append(skis, activation.ski)
		}
	}
	return skis
}

// ReasonSignerNotStopped is the Finish.Reason of an emergency whose router may still sign with the revoked key.
const ReasonSignerNotStopped = "the router could not be told to stop signing"

// Emergency is one requested emergency rollover.
type Emergency struct {
	ID     string `json:"id"`
	Member uint32 `json:"member"`
	Router string `json:"router"`
	// KeyID is the key that was active at the request.
	model.KeyID
	Request Decision `json:"request"`
	// Finish is not set while the emergency is in progress. Its Reason is a note about the result.
	Finish   Decision `json:"finish,omitzero"`
	Imported bool     `json:"imported,omitempty"`
	// FinishEstimated means that the emergency preceded the ledger, and that Finish.At is only the latest possible time.
	FinishEstimated bool `json:"finish_estimated,omitempty"`
}

// GetStart returns when the emergency's hour began.
func (e *Emergency) GetStart() time.Time {
	if suspectedAt := e.Request.SuspectedAt; !suspectedAt.IsZero() && suspectedAt.Before(e.Request.At) {
		return suspectedAt
	}
	return e.Request.At
}

// Member is the state of one member, or of the trust anchor for ASN 0.
type Member struct {
	ASN uint32 `json:"asn"`
	// EnrolmentSKI and Certification describe the latest enrolment. CAKeys lists its keys, and is empty once it is revoked.
	EnrolmentSKI  model.SKI   `json:"enrolment_ski,omitzero"`
	Certification Decision    `json:"certification,omitzero"`
	CAKeys        []model.SKI `json:"ca_keys,omitempty"`
	// FormerCertifications has the earlier values of Certification, the oldest first.
	FormerCertifications []Decision `json:"-"`
	// Revocations lists the revocations of the member, the oldest first. It may have enrolled again since.
	Revocations []Decision `json:"revocations,omitempty"`
	// RepeatedRevocationPositions identifies those of Revocations whose enrolment was revoked already.
	RepeatedRevocationPositions []uint64 `json:"-"`
	// ImportedRevocations has the first revocation of each enrolment if it is imported, whether or not Revocations has it.
	ImportedRevocations []ImportedRevocation `json:"-"`
	// CAKeyCompromises lists the replacements of CA keys that have a suspicion.
	CAKeyCompromises []Decision `json:"ca_key_compromises,omitempty"`
	// RevokedEnrolments and EndedCAKeys, the replaced and the revoked keys, can never be certified again.
	RevokedEnrolments []model.SKI `json:"revoked_enrolments,omitempty"`
	EndedCAKeys       []model.SKI `json:"ended_ca_keys,omitempty"`
	Freeze            Decision    `json:"freeze,omitzero"`
	// OriginsEnd is cleared by a new enrolment.
	OriginsEnd Decision `json:"origins_end,omitzero"`
	// HistoryImport is set once a CA has imported its event log, which lacks Gaps.
	HistoryImport Decision `json:"history_import,omitzero"`
	Gaps          []Gap    `json:"gaps,omitempty"`
	// LastPosition is that of the latest entry about the member.
	LastPosition uint64 `json:"last_position"`
	// EntryCount, which the quota limits, starts again with each enrolment.
	EntryCount   int       `json:"entry_count"`
	FirstEntryAt time.Time `json:"first_entry_at,omitzero"`

	unfreezePosition uint64
}

// ImportedRevocation is a revocation of a member that the trust anchor recorded later.
type ImportedRevocation struct {
	Decision
	// IsEstimated means that At is the notBefore of the member's certificate.
	IsEstimated bool
}

// Gap is a period in which the ledger may lack keys or emergencies.
type Gap struct {
	// Router is empty if the gap concerns every router.
	Router string `json:"router,omitempty"`
	// From is zero if the period has no known start.
	From   time.Time `json:"from,omitzero"`
	To     time.Time `json:"to"`
	Reason string    `json:"reason"`
}

// IsCertified reports whether the member has a current enrolment.
func (m Member) IsCertified() bool { return len(m.CAKeys) > 0 }

// IsRevoked reports whether the member was revoked and has not enrolled again.
func (m Member) IsRevoked() bool { return !m.IsCertified() && len(m.Revocations) > 0 }

// IsCAKeyEnded reports whether the CA key ski, of the enrolment enrolmentSKI, can never be certified again.
func (m Member) IsCAKeyEnded(ski, enrolmentSKI model.SKI) bool {
	return slices.Contains(m.EndedCAKeys, ski) || slices.Contains(m.RevokedEnrolments, enrolmentSKI)
}
