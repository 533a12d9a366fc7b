package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// PathRolloverDryRun takes a RolloverRequest by POST and returns a DryRun. It changes nothing.
const PathRolloverDryRun = "/v1/rollovers/dry-run"

// Values of Risk.Code.
const (
	RiskUnreachableSigner = "unreachable_signer" // the CA cannot call the router
	RiskCutOffRouters     = "cut_off_routers"    // routers of the island do not report, or lack a fresh view
	RiskNoRTRSession      = "no_rtr_session"     // external routers cannot learn the new key
	RiskMajoritySilent    = "majority_silent"    // most routers do not report
	RiskNoDrain           = "no_drain"           // the keys are revoked while routes depend on them
	RiskStalledSession    = "stalled_session"    // re-signs would not pass a session before an emergency's deadline
	RiskUnstagedKey       = "unstaged_key"       // an emergency switches to a key that some routers may lack
)

// Risk is one reason for which a rollover may cost routes or their signatures.
type Risk struct {
	Code   string `json:"code"`
	Reason string `json:"reason"`
	// Routers names the first few of RouterCount routers.
	Routers     []BlockingRouter `json:"routers,omitempty"`
	RouterCount int              `json:"router_count,omitempty"`
}

// DryRun predicts a rollover from the current reports of the routers of the signer's island.
type DryRun struct {
	Router    string    `json:"router"`
	Emergency bool      `json:"emergency"`
	OldSKI    model.SKI `json:"old_ski,omitzero"`
	// DependentRouteCount sums the usable routes under the keys that would be revoked, over DependentRouterCount routers.
	// It lacks the routes of UncountedRouterCount routers that did not answer or cannot report.
	DependentRouteCount  int `json:"dependent_route_count"`
	DependentRouterCount int `json:"dependent_router_count"`
	UncountedRouterCount int `json:"uncounted_router_count"`
	// EstimatedSeconds is the sum of the three phases. It excludes a wait for an operator or for an unreachable signer.
	EstimatedSeconds float64 `json:"estimated_seconds"`
	StageSeconds     float64 `json:"stage_seconds"`
	DrainSeconds     float64 `json:"drain_seconds"`
	PurgeSeconds     float64 `json:"purge_seconds"`
	// IsRateMeasured is false until some router has seen a drain that is large enough to measure.
	IsRateMeasured bool   `json:"rate_measured"`
	Risks          []Risk `json:"risks"`
}

// Survey is what the routers' reports say about a rollover that has not started.
type Survey struct {
	// Evidence is that of the stage gate of the standby.
	Evidence GateEvidence `json:"evidence"`
	// These have the meanings of the fields of DryRun. UncountedCount excludes the routers that cannot report.
	RouteCount     int  `json:"route_count,omitempty"`
	DependentCount int  `json:"dependent_count,omitempty"`
	UncountedCount int  `json:"uncounted_count,omitempty"`
	IsRateMeasured bool `json:"rate_measured,omitempty"`
	// ResignSeconds is the longest time that one router needs to replace its routes.
	ResignSeconds float64 `json:"resign_seconds,omitempty"`
	// CutOffCount counts the routers that are silent or lack a fresh view; CutOff names the first few.
	CutOffCount int              `json:"cut_off_count,omitempty"`
	CutOff      []BlockingRouter `json:"cut_off,omitempty"`
	// SilentCount counts those of them that do not report. DrainWait is how long a drain would wait for those.
	SilentCount int           `json:"silent_count,omitempty"`
	DrainWait   time.Duration `json:"drain_wait_ns,omitempty"`
	// PurgeWait is how long an emergency's purge would wait for the silent routers of the federation.
	PurgeWait time.Duration `json:"purge_wait_ns,omitempty"`
	// StalledCount counts the routers whose output a peer with routes under the keys does not consume; Stalled names the first few.
	StalledCount int              `json:"stalled_count,omitempty"`
	Stalled      []BlockingRouter `json:"stalled,omitempty"`
	// IsPending means that further answers are due.
	IsPending bool `json:"pending,omitempty"`
}
