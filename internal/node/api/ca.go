package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Paths of the CA's management API.
const (
	PathRollovers = "/v1/rollovers"   // GET []RolloverStatus; POST RolloverRequest returns Rollover; GET /ID returns Rollover
	PathKeys      = "/v1/keys"        // GET []Key
	PathKeyRevoke = "/v1/keys/revoke" // POST KeyID returns Key once the repository has acknowledged
	PathHistory   = "/v1/history"     // GET []KeyEvent
	PathFreeze    = "/v1/freeze"      // GET Freeze; POST Freeze returns Freeze
	PathMembers   = "/v1/members"     // trust anchor: GET []Member, as acknowledged by the repository
)

// Freeze says whether the schedule is kept from starting rollovers.
type Freeze struct {
	Frozen bool `json:"frozen"`
}

// Member is a member CA's certificate.
type Member struct {
	ASN       uint32    `json:"asn"`
	SKI       model.SKI `json:"ski"`
	ExpiresAt time.Time `json:"expires_at"`
	Revoked   bool      `json:"revoked,omitempty"`
}

// RolloverRequest starts a rollover. A scheduled request queues behind a rollover in progress.
type RolloverRequest struct {
	// ID is optional. Repeating a request with the same ID returns the rollover that it started.
	ID         string `json:"id,omitempty"`
	Router     string `json:"router"`
	Emergency  bool   `json:"emergency,omitempty"`
	AllKeys    bool   `json:"all_keys,omitempty"`
	Quarantine bool   `json:"quarantine,omitempty"`
}

// Values of Rollover.Phase.
const (
	PhaseQueued    = "queued"
	PhasePublish   = "publish"
	PhaseStage     = "stage"
	PhaseSwitch    = "switch"
	PhaseDrain     = "drain"
	PhaseRevoke    = "revoke"
	PhasePurge     = "purge"
	PhaseDone      = "done"
	PhasePreempted = "preempted"
)

// Rollover is the progress or the result of one rollover.
type Rollover struct {
	ID        string `json:"id"`
	Router    string `json:"router"`
	Emergency bool   `json:"emergency"`
	// Phase is queued, publish, stage, switch, drain, revoke, purge, done or preempted.
	Phase     string    `json:"phase"`
	OldSKI    model.SKI `json:"old_ski"`
	NewSKI    model.SKI `json:"new_ski"`
	StartedAt time.Time `json:"started_at"`
	// Each milestone is zero until it is reached. A standby that was published before the start
	// has PublicationAcknowledgedAt equal to StartedAt.
	PublicationAcknowledgedAt time.Time `json:"publication_acknowledged_at,omitzero"`
	SigningSwitchedAt         time.Time `json:"signing_switched_at,omitzero"`
	RevocationAcknowledgedAt  time.Time `json:"revocation_acknowledged_at,omitzero"`
	Holdouts                  []Holdout `json:"holdouts,omitempty"`
	HoldoutCount              int       `json:"holdout_count,omitempty"`
	// Overridden means that a gate was opened in spite of holdouts.
	Overridden    bool    `json:"overridden,omitempty"`
	StageSeconds  float64 `json:"stage_seconds"`
	ResignSeconds float64 `json:"resign_seconds"`
	PurgeSeconds  float64 `json:"purge_seconds"`
	TotalSeconds  float64 `json:"total_seconds"`
}

// IsFinished reports whether the rollover has reached a terminal phase.
func (r *Rollover) IsFinished() bool { return r.Phase == PhaseDone || r.Phase == PhasePreempted }

// RolloverStatus is the key state of one router.
type RolloverStatus struct {
	ASN           uint32    `json:"asn"`
	Router        string    `json:"router"`
	ActiveSKI     model.SKI `json:"active_ski,omitzero"`
	ActivatedAt   time.Time `json:"activated_at,omitzero"`
	DueAt         time.Time `json:"due_at,omitzero"`
	OverdueAt     time.Time `json:"overdue_at,omitzero"`
	Frozen        bool      `json:"frozen,omitempty"`
	Overdue       bool      `json:"overdue"`
	StandbySKI    model.SKI `json:"standby_ski,omitzero"`
	StandbyStaged bool      `json:"standby_staged"`
	// Quarantined means that the router gets no key until an operator starts a rollover.
	Quarantined bool `json:"quarantined,omitempty"`
	// RouterError is why the CA's last call to the router failed.
	RouterError string    `json:"router_error,omitempty"`
	Current     *Rollover `json:"current,omitempty"`
	Last        *Rollover `json:"last,omitempty"`
}

// Values of Key.State.
const (
	KeyStandby  = "standby"
	KeyActive   = "active"
	KeyDraining = "draining"
	KeyExposed  = "exposed"
	KeyRevoked  = "revoked"
)

// Key is a router key that a CA has certified.
type Key struct {
	model.KeyID
	Router string `json:"router"`
	// State is standby, active, draining, exposed or revoked.
	State       string    `json:"state"`
	ActivatedAt time.Time `json:"activated_at,omitzero"`
	ExpiresAt   time.Time `json:"expires_at"`
}

// Values of KeyEvent.Type.
const (
	EventRolloverStarted         = "rollover_started"
	EventPublicationRequested    = "publication_requested" // logged before the request is sent
	EventPublicationAcknowledged = "publication_acknowledged"
	EventSigningSwitched         = "signing_switched"
	EventRevocationRequested     = "revocation_requested" // logged before the request is sent
	EventRevocationAcknowledged  = "revocation_acknowledged"
	EventGateOverridden          = "gate_overridden"
	EventRolloverFinished        = "rollover_finished"
)

// KeyEventVersion is the format version of a line in the CA's event log.
const KeyEventVersion = 1

// KeyEvent is one JSON line of the CA's event log.
type KeyEvent struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	Type    string    `json:"type"`
	model.KeyID
	Router string `json:"router"`
	// Actor is the requesting identity, or "schedule" or "recovery".
	Actor string `json:"actor,omitempty"`
	// Emergency marks events of emergency rollovers and of manual revocations.
	Emergency bool `json:"emergency,omitempty"`
	// PublicKey (an uncompressed point) and CertificateSerial (hexadecimal) describe the certificate.
	PublicKey         []byte `json:"public_key,omitempty"`
	CertificateSerial string `json:"certificate_serial,omitempty"`
	// Position is a repository position at which an acknowledged change is in effect.
	Position model.Position `json:"position,omitzero"`
	Rollover *Rollover      `json:"rollover,omitempty"`
}
