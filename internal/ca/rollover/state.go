// Package rollover owns the state machine that replaces one router's signing keys.
//
// A Machine does no I/O and reads no clock. Its driver feeds it inputs, calls Advance, persists
// its State, and only then acts on its outputs: NeedsKey, State.Keys, GetDelivery and ListGates.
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
}

// Material is a certified key. The machine reads only SKI and ExpiresAt, and erases PrivateKey
// once the key can no longer be delivered.
type Material struct {
	SKI         model.SKI `json:"ski"`
	ExpiresAt   time.Time `json:"expires_at"`
	Serial      string    `json:"serial"`
	PublicKey   []byte    `json:"public_key"`
	Certificate []byte    `json:"certificate,omitempty"`
	PrivateKey  []byte    `json:"private_key,omitempty"`
}

// Key is one key of the router and its progress.
type Key struct {
	Material
	// State is an api.Key state. A key becomes active before its delivery is attempted.
	State string `json:"state"`
	// Position is where the repository acknowledged the certificate or, for a revoked key,
	// the revocation. It is zero while that acknowledgement is outstanding.
	Position       model.Position `json:"position,omitzero"`
	AcknowledgedAt time.Time      `json:"acknowledged_at,omitzero"`
	// StagedAt is when the stage gate was last seen open.
	StagedAt    time.Time `json:"staged_at,omitzero"`
	ActivatedAt time.Time `json:"activated_at,omitzero"`
	RevokedBy   Cause     `json:"revoked_by,omitzero"`

	// historyKnown means that this process created the key, or the router confirmed its history.
	historyKnown bool
	probe        api.Probe
	// previousWaveAt is when probe.PreviousWave was answered with zero by all.
	previousWaveAt time.Time
	// waitUntil suspends the key's gate during the fixed wait for routers that cannot report.
	waitUntil time.Time
}

// IsAcknowledged reports whether the repository has acknowledged the key's certificate or revocation.
func (k *Key) IsAcknowledged() bool { return k.Position != model.Position{} }

// Cause says who asked for a change.
type Cause struct {
	Actor     string `json:"actor"`
	Emergency bool   `json:"emergency,omitempty"`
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
	Actor      string `json:"actor"`
	AllKeys    bool   `json:"all_keys,omitempty"`
	Quarantine bool   `json:"quarantine,omitempty"`
	// RetiringSKIs lists the keys that this rollover drains and revokes.
	RetiringSKIs   []model.SKI `json:"retiring_skis,omitempty"`
	PhaseStartedAt time.Time   `json:"phase_started_at"`
	// RevocationPosition is a position at which every retiring key is revoked.
	RevocationPosition model.Position `json:"revocation_position,omitzero"`

	// loaded means that the rollover came from the disk, which may be an old one.
	loaded bool
	// evidence is the latest for the current phase's gate, which had holdouts from heldSince to lastHeldAt.
	evidence   api.GateEvidence
	heldSince  time.Time
	lastHeldAt time.Time
	waitUntil  time.Time
}

func (r *Rollover) getCause() Cause { return Cause{r.Actor, r.Emergency} }

func (r *Rollover) isInPhase(phases ...string) bool { return slices.Contains(phases, r.Phase) }

// buildStatus returns the rollover as the API shows it.
func (r *Rollover) buildStatus(now time.Time) *api.Rollover {
	status := r.Rollover
	if !r.IsFinished() {
		status.Holdouts, status.HoldoutCount = r.evidence.Holdouts, r.evidence.HoldoutCount
		status.TotalSeconds = now.Sub(r.StartedAt).Seconds()
	}
	return &status
}

// FindKey returns the key with the given SKI, or nil.
func (s *State) FindKey(ski model.SKI) *Key {
	return findFirst(s.Keys, func(key *Key) bool { return key.SKI == ski })
}

func (s *State) findKeyInState(state string) *Key {
	return findFirst(s.Keys, func(key *Key) bool { return key.State == state })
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
