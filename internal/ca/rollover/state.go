// Package rollover owns the state machine that replaces one router's signing keys.
//
// A Machine does no I/O and reads no clock. Its driver feeds it inputs, calls Advance, persists
// its State, and only then acts on its outputs: NeedsKey, State.Keys, GetDelivery, ListStoppedKeys,
// ListSuspectedKeys, ListOverdueRevocations, ListGates and UpdateRecord.
// Outputs describe the desired state, so a lost or repeated action is harmless.
package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// State is the durable part of a Machine. Unexported fields of its keys and rollovers hold
// evidence, which is valid only in the process that collected it.
type State struct {
	Keys []*Key `json:"keys"`
	// Rollovers is in order of request, and includes the last few that have finished.
	Rollovers []*Rollover `json:"rollovers"`
	// DeliveredSKI is the key that the router last reported as its own.
	DeliveredSKI model.SKI `json:"delivered_ski,omitzero"`
	Quarantined  bool      `json:"quarantined,omitempty"`
	// QuarantineID is the request ID of the ledger's entry for that quarantine, once the ledger has had it.
	QuarantineID string `json:"quarantine_id,omitempty"`
	// StoppedSKI is the last key for which an external router's stop command has succeeded.
	StoppedSKI model.SKI `json:"stopped_ski,omitzero"`
	// EarlierStoppedSKIs lists the other keys of ListStoppedKeys for which it has.
	EarlierStoppedSKIs []model.SKI `json:"earlier_stopped_skis,omitempty"`
	// RouterStartedAt is the last api.SigningKeyStatus.StartedAt.
	RouterStartedAt time.Time `json:"router_started_at,omitzero"`
	// FormerSKIs lists the keys that the router has held under another name.
	FormerSKIs []model.SKI `json:"former_skis,omitempty"`
	// RevokedFormerSKI is the last of them that was revoked outside an emergency.
	RevokedFormerSKI model.SKI `json:"revoked_former_ski,omitzero"`
	// LastActivatedSKI links each key to its predecessor. IsNew means that the router has never had a key.
	LastActivatedSKI model.SKI    `json:"last_activated_ski,omitzero"`
	IsNew            bool         `json:"is_new,omitempty"`
	Replacements     Replacements `json:"replacements,omitzero"`
	// UnrecoveredStartAt is the start of the latest process, unless that has called Recover.
	UnrecoveredStartAt time.Time `json:"unrecovered_start_at,omitzero"`
	// RequestHashes is the store of RememberRequest.
	RequestHashes []uint64 `json:"request_hashes,omitempty"`
	// Enrolment belongs to the driver. It is zero for a removed router.
	Enrolment Enrolment `json:"enrolment,omitzero"`
	// Revision is that of the latest record of this state.
	Revision Revision `json:"revision,omitzero"`
}

// Enrolment is what a driver needs to manage a router that its configuration does not list.
type Enrolment struct {
	StartedAt   time.Time `json:"started_at"`
	Address     string    `json:"address,omitempty"`
	ASN         uint32    `json:"asn,omitempty"`
	StandardRTR bool      `json:"standard_rtr,omitempty"`
	External    bool      `json:"external,omitempty"`
	// IsUnconfirmed means that no configuration has listed the router since the member enrolled again.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// Material is a certified key. The machine erases PrivateKey once the key can no longer be delivered.
type Material struct {
	ASN         uint32    `json:"asn,omitempty"`
	SKI         model.SKI `json:"ski"`
	ExpiresAt   time.Time `json:"expires_at"`
	Serial      string    `json:"serial"`
	PublicKey   []byte    `json:"public_key,omitempty"`
	Certificate []byte    `json:"certificate,omitempty"`
	PrivateKey  []byte    `json:"private_key,omitempty"`
	// External means that the router generated the key, so the CA never has PrivateKey.
	External bool `json:"external,omitempty"`
}

// Key is one key of the router and its progress.
type Key struct {
	Material
	// State is the desired state: a key is active before its delivery is attempted, and revoked
	// before the repository has acknowledged that. DescribeKey gives the state to show.
	State      KeyState   `json:"state"`
	Retirement Retirement `json:"retirement,omitzero"`
	// Position is where the repository acknowledged the certificate or, for a revoked key,
	// the revocation. It is zero while that acknowledgement is outstanding.
	Position       model.Position `json:"position,omitzero"`
	AcknowledgedAt time.Time      `json:"acknowledged_at,omitzero"`
	// StagedAt is when the stage gate was first seen open, or computeStageDeadline had passed.
	StagedAt              time.Time `json:"staged_at,omitzero"`
	RevokedBy             Cause     `json:"revoked_by,omitzero"`
	RevocationRequestedAt time.Time `json:"revocation_requested_at,omitzero"`
	// HasRevocationDecision means that the CA revoked the key while it had its certificate, so RevokedBy is not inferred from a read-back.
	HasRevocationDecision bool `json:"has_revocation_decision,omitempty"`
	// SwitchStartedAt is when the key was offered to the router. Its activation clears it.
	SwitchStartedAt time.Time `json:"switch_started_at,omitzero"`
	// MayBeExposed means that the CA and the router have restarted together while the key was the standby. See restored_pair.go.
	MayBeExposed bool `json:"may_be_exposed,omitempty"`
	// IsDrainUnconfirmed means that routes may remain under the revoked key. See releaseRetiredKeys.
	IsDrainUnconfirmed bool `json:"drain_unconfirmed,omitempty"`
	api.KeyTimeline

	// historyKnown means that this process created the key, or the router confirmed its history.
	historyKnown bool
	// isUndelivered means that no process of this data directory has offered the key to the router.
	isUndelivered bool
	stage         stageGate
	drain         drainGate
	// isUsedUnderNewName means that the router of another machine signs with the key until its pending switch.
	isUsedUnderNewName bool
	// isOfRenamedRouter means that the router of another machine has held the key.
	isOfRenamedRouter bool
}

// IsAcknowledged reports whether the repository has acknowledged the key's certificate or revocation.
func (k *Key) IsAcknowledged() bool { return k.Position != model.Position{} }

func (k *Key) isRevocationAcknowledged() bool { return k.State == api.KeyRevoked && k.IsAcknowledged() }

func (k *Key) isUnrevoked() bool { return k.State != api.KeyRevoked }

func (k *Key) isRetired() bool { return k.State == api.KeyDraining || k.State == api.KeyExposed }

// Cause says who asked for a change.
type Cause struct {
	Actor     string `json:"actor"`
	Emergency bool   `json:"emergency,omitempty"`
	// IsOrdered means that the emergency is part of a ledger.Order.
	IsOrdered bool `json:"ordered,omitempty"`
	api.Justification
}

// Actors of the changes that no operator requested.
const (
	ActorSchedule     = "schedule"
	ActorRecovery     = "recovery"
	ActorDecommission = "decommission"
)

// Rollover is one run through the phases.
type Rollover struct {
	api.Rollover
	// Basis is the ledger's position when the request was made. LiftsQuarantine means that a quarantine preceded that.
	Basis           uint64 `json:"basis,omitempty"`
	LiftsQuarantine bool   `json:"lifts_quarantine,omitempty"`
	// FirstRequestedAt is set if the request has waited for this CA, or has moved from another one.
	FirstRequestedAt time.Time `json:"first_requested_at,omitzero"`
	// CompromisedSKIs lists the keys that an emergency was requested for, or that its order covers. Once they are
	// revoked, an outdated copy of the request has no effect.
	CompromisedSKIs []model.SKI `json:"compromised_skis,omitempty"`
	// StageDeadline ends the staging of an urgent key. A later emergency that pre-empts it inherits the value.
	StageDeadline time.Time `json:"stage_deadline,omitzero"`
	// RetiringSKIs lists the keys that this rollover drains and revokes.
	RetiringSKIs   []model.SKI `json:"retiring_skis,omitempty"`
	PhaseStartedAt time.Time   `json:"phase_started_at"`
	// RevocationPosition is a position at which every retiring key is revoked.
	RevocationPosition model.Position `json:"revocation_position,omitzero"`
	observations
}

// observations is what this process has learnt about a rollover.
type observations struct {
	// loaded means that the rollover came from the disk or the record, which may be outdated.
	loaded bool
	// evidence is the latest for the current phase's gate, and arrived at evidenceAt.
	evidence   api.GateEvidence
	evidenceAt time.Time
	// progressAt is when the drain last made progress, and peakAt when it had the most routes left.
	progressAt, peakAt time.Time
	// firstStartedAt is the start of the first expedited emergency that this one repeats, or zero.
	firstStartedAt time.Time
	// failureSeenAt is when mayHaveFailedRouter last held for the drain's evidence.
	failureSeenAt time.Time
	// isUnrecorded means that the rollover is an emergency whose request the ledger lacks, or an order whose end it lacks.
	// ApplyLedger would queue such an order again once it was trimmed.
	isUnrecorded bool
}

func (r *Rollover) getCause() Cause {
	return Cause{r.Actor, r.Emergency, r.isOrdered(), r.Justification}
}

func (r *Rollover) isInPhase(phases ...string) bool { return slices.Contains(phases, r.Phase) }

// FindKey returns the key with the given SKI, or nil.
func (s *State) FindKey(ski model.SKI) *Key {
	return findFirst(s.Keys, func(key *Key) bool { return key.SKI == ski })
}

func (s *State) findKeyInState(state KeyState) *Key {
	return findFirst(s.Keys, func(key *Key) bool { return key.State == state })
}

func (s *State) findRollover(id string) *Rollover {
	return findFirst(s.Rollovers, func(r *Rollover) bool { return r.ID == id })
}

func (s *State) findRolloverInPhase(phases ...string) *Rollover {
	return findFirst(s.Rollovers, func(r *Rollover) bool { return r.isInPhase(phases...) })
}

// findRetiringRollover returns a rollover in one of phases that retires key, or nil.
func (s *State) findRetiringRollover(key *Key, phases ...string) *Rollover {
	return findFirst(s.Rollovers, func(r *Rollover) bool {
		return r.isInPhase(phases...) && slices.Contains(r.RetiringSKIs, key.SKI)
	})
}

func (s *State) listRetiringKeys(r *Rollover) []*Key {
	return slices.DeleteFunc(slices.Clone(s.Keys), func(key *Key) bool { return !slices.Contains(r.RetiringSKIs, key.SKI) })
}

// trimHistory keeps the latest limit rollovers that isObsolete accepts, and as many revoked keys besides those that may be in use.
func (s *State) trimHistory(limit int, isObsolete func(*Rollover) bool) {
	s.Rollovers = trimOldest(s.Rollovers, limit, isObsolete)
	s.Keys = trimOldest(s.Keys, limit, func(key *Key) bool {
		return key.isRevocationAcknowledged() && key.SKI != s.DeliveredSKI && !key.IsDrainUnconfirmed &&
			s.findRetiringRollover(key, api.PhaseSwitch, api.PhaseDrain, api.PhaseRevoke) == nil
	})
}

func findFirst[T any](items []*T, matches func(*T) bool) *T {
	if index := slices.IndexFunc(items, matches); index >= 0 {
		return items[index]
	}
	return nil
}

// trimOldest deletes the first matching items until at most limit of them remain.
func trimOldest[T any](items []*T, limit int, matches func(*T) bool) []*T {
	excess := countMatches(items, matches) - limit
	return slices.DeleteFunc(items, func(item *T) bool {
		if excess <= 0 || !matches(item) {
			return false
		}
		excess--
		return true
	})
}

func countMatches[T any](items []*T, matches func(*T) bool) int {
	count := 0
	for _, item := range items {
		if matches(item) {
			count++
		}
	}
	return count
}
