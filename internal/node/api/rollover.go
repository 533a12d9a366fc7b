package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Justification is what the ledger records about a request besides its actor.
type Justification struct {
	// Reason has at most ledger.MaxReasonBytes.
	Reason string `json:"reason,omitempty"`
	// SuspectedAt, only for a revocation or an emergency, is when the compromise was first suspected.
	SuspectedAt time.Time `json:"suspected_at,omitzero"`
	// AgeSeconds, only in such a request, is how long its sender has waited for an active CA.
	AgeSeconds float64 `json:"age_seconds,omitempty"`
}

// ResolveAge returns j, which has arrived at now, with its age as SuspectedAt unless it has that. The hour then includes the wait.
func (j Justification) ResolveAge(now time.Time) Justification {
	if j.AgeSeconds > 0 && j.SuspectedAt.IsZero() {
		j.SuspectedAt = now.Add(-time.Duration(j.AgeSeconds * float64(time.Second)))
	}
	j.AgeSeconds = 0
	return j
}

// RolloverRequest starts a rollover. A scheduled request queues behind a rollover in progress.
type RolloverRequest struct {
	// ID is optional. Repeating a request with the same ID returns the rollover that it started.
	ID         string `json:"id,omitempty"`
	Router     string `json:"router"`
	Emergency  bool   `json:"emergency,omitempty"`
	AllKeys    bool   `json:"all_keys,omitempty"`
	Quarantine bool   `json:"quarantine,omitempty"`
	// AllowFallback lets a scheduled rollover, and those that it queues behind, switch two cycles after the key's publication
	// although routers of the island lack it. It also sets GateQuery.AllowsFallback in their drains.
	AllowFallback bool `json:"allow_fallback,omitempty"`
	// Position is LeaseStatus.LedgerPosition from before the request was first sent, and the same in each repetition.
	// The request does not lift a later quarantine. Without it, the request counts as made on its arrival.
	Position *uint64 `json:"position,omitempty"`
	Justification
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

// Values of Rollover.WaitCause.
const (
	WaitEarlierRollover = "earlier_rollover"
	WaitRepository      = "repository" // the repository has not acknowledged a write or sent evidence
	WaitRouter          = "router"     // the router does not answer, or has not switched
	WaitBlockingRouters = "holdouts"
	WaitNonReporting    = "non_reporting" // the fixed wait in an island of unknown extent
	WaitMajoritySilent  = "majority_silent"
	WaitKeyRequest      = "key_request"  // an external router's next key must be enrolled
	WaitConfirmation    = "confirmation" // an external router must be switched to NewSKI
)

// Values of Rollover.SwitchResult.
const (
	SwitchSigning     = "signing"     // the router signs with the new key
	SwitchUnsigned    = "unsigned"    // it has the new key, and sends routes unsigned until its view has it too
	SwitchTimeout     = "timeout"     // it had not switched at an emergency's deadline
	SwitchUnreachable = "unreachable" // it did not answer an emergency
	SwitchWithheld    = "withheld"    // it is quarantined or decommissioned
)

// Values of Rollover.DrainResult.
const (
	DrainComplete    = "complete"    // every reporting router confirmed that no route depends on the old keys
	DrainUnconfirmed = "unconfirmed" // the others confirmed that, but a router was skipped, cannot report or gave too little evidence
	DrainUnsigned    = "unsigned"    // a peer did not re-sign, so its routes are carried unsigned
	DrainStalled     = "stalled"     // an emergency's drain stopped making progress
	DrainTimeout     = "timeout"     // the gate reached its deadline
	DrainOverridden  = "overridden"  // a scheduled gate was opened in spite of dependent routes
	DrainInterrupted = "interrupted" // another request revoked the keys
)

// DrainProgress sums, over the reporting routers, the routes that depend on a rollover's old keys.
type DrainProgress struct {
	RouteCount     int `json:"route_count"`
	PeakRouteCount int `json:"peak_route_count"`
	// RoutesPerSecond is the mean rate at which RouteCount has fallen since its peak.
	RoutesPerSecond float64 `json:"routes_per_second"`
}

// Rollover is the progress or the result of one rollover.
type Rollover struct {
	ID         string `json:"id"`
	Router     string `json:"router"`
	Emergency  bool   `json:"emergency"`
	AllKeys    bool   `json:"all_keys,omitempty"`
	Quarantine bool   `json:"quarantine,omitempty"`
	// Order is the ID of the federation-wide emergency that the rollover carries out. At OrderDeadline it revokes keys that are in use.
	Order         string    `json:"order,omitempty"`
	OrderDeadline time.Time `json:"order_deadline,omitzero"`
	// AllowFallback is that of the request.
	AllowFallback bool `json:"allow_fallback,omitempty"`
	// Actor is the requesting identity, or "schedule", "recovery" or "decommission".
	Actor string `json:"actor"`
	Justification
	// Durable means that the repository has the request, so it survives the loss of the CA.
	Durable bool `json:"durable"`
	// Phase is queued, publish, stage, switch, drain, revoke, purge, done or preempted.
	Phase       string    `json:"phase"`
	OldSKI      model.SKI `json:"old_ski"`
	NewSKI      model.SKI `json:"new_ski"`
	RequestedAt time.Time `json:"requested_at,omitzero"`
	StartedAt   time.Time `json:"started_at"`
	// Each milestone is zero until it is reached. A standby that was published before the start
	// has PublicationAcknowledgedAt equal to StartedAt.
	PublicationAcknowledgedAt time.Time `json:"publication_acknowledged_at,omitzero"`
	SigningSwitchedAt         time.Time `json:"signing_switched_at,omitzero"`
	RevocationAcknowledgedAt  time.Time `json:"revocation_acknowledged_at,omitzero"`
	FinishedAt                time.Time `json:"finished_at,omitzero"`
	// RevokedSKIs lists the earlier keys whose revocation was acknowledged at RevocationAcknowledgedAt.
	RevokedSKIs []model.SKI `json:"revoked_skis,omitempty"`
	// IsOldKeyRevoked means that the replicas have stored the revocation records of OldSKI and the other earlier keys,
	// which the ledger lacks so far.
	IsOldKeyRevoked bool `json:"old_key_revoked,omitempty"`
	// SuccessorID names the emergency that completes this one, whose new key the router may have held before a restore.
	SuccessorID string `json:"successor_id,omitempty"`
	// SwitchResult and DrainResult say how those phases ended, and are empty for one that did not run.
	// ResignSeconds is a measured re-sign time only with DrainComplete.
	SwitchResult string `json:"switch_result,omitempty"`
	DrainResult  string `json:"drain_result,omitempty"`
	// WaitCause is a stable code for what the phase waits for, and WaitReason describes it.
	WaitCause  string `json:"wait_cause,omitempty"`
	WaitReason string `json:"wait_reason,omitempty"`
	// Deadline is when the phase ends if nothing changes, or zero if time alone does not end it.
	Deadline time.Time `json:"deadline,omitzero"`
	// Drain is live in the drain phase, and afterwards its last value. It is nil before the first report.
	Drain *DrainProgress `json:"drain,omitempty"`
	// BlockingRouters and Skipped name the first few routers of the current gate. In a finished rollover,
	// BlockingRouters had not confirmed the revocation and may still use the old keys, and Skipped had not confirmed the re-sign.
	BlockingRouters     []BlockingRouter `json:"holdouts,omitempty"`
	BlockingRouterCount int              `json:"holdout_count,omitempty"`
	Skipped             []BlockingRouter `json:"skipped,omitempty"`
	SkippedCount        int              `json:"skipped_count,omitempty"`
	// SignerNotStopped means that an emergency has revoked the router's key and could not tell the router, which may still sign with it.
	SignerNotStopped bool `json:"signer_not_stopped,omitempty"`
	// NonReportingCount is that of the latest GateEvidence. NonReporting names the first few routers that cause WaitNonReporting.
	NonReportingCount int              `json:"non_reporting_count,omitempty"`
	NonReporting      []BlockingRouter `json:"non_reporting,omitempty"`
	// Overridden means that a gate was opened in spite of blocking routers.
	Overridden    bool    `json:"overridden,omitempty"`
	StageSeconds  float64 `json:"stage_seconds"`
	ResignSeconds float64 `json:"resign_seconds"`
	PurgeSeconds  float64 `json:"purge_seconds"`
	TotalSeconds  float64 `json:"total_seconds"`
}

// IsFinished reports whether the rollover has reached a terminal phase.
func (r *Rollover) IsFinished() bool { return r.Phase == PhaseDone || r.Phase == PhasePreempted }

// NeedsOperator reports whether the rollover waits for an action on an external router.
func (r *Rollover) NeedsOperator() bool {
	return r.WaitCause == WaitKeyRequest || r.WaitCause == WaitConfirmation
}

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
	// StandbyConfirmed means that the standby is staged, or that only the fixed wait for routers that cannot report is left.
	StandbyConfirmed bool `json:"standby_confirmed,omitempty"`
	// Quarantined means that the router gets no key until an operator starts a rollover.
	// Until the repository has the request, QuarantinePending is set instead.
	Quarantined       bool `json:"quarantined,omitempty"`
	QuarantinePending bool `json:"quarantine_pending,omitempty"`
	// ReplacementSuspended means that the router has lost too many keys to get another without a request.
	ReplacementSuspended bool `json:"replacement_suspended,omitempty"`
	// External marks a router that generates its own keys.
	External bool `json:"external,omitempty"`
	// RevokedSigningSKI is a revoked key with which the router may still sign, because it has not confirmed a stop or a switch.
	RevokedSigningSKI model.SKI `json:"revoked_signing_ski,omitzero"`
	// RouterError is why the CA's last call to the router failed.
	RouterError string    `json:"router_error,omitempty"`
	Current     *Rollover `json:"current,omitempty"`
	Last        *Rollover `json:"last,omitempty"`
}
