package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Probe asks every router whether it still depends on a key. It is one wave of a drain gate.
type Probe struct {
	Key model.KeyID `json:"key"`
	// Wave identifies this wave. A CA never reuses a value, even after a restore.
	Wave uint64 `json:"wave"`
	// PreviousWave is the wave that all required routers answered with zero, or 0 for a first wave.
	PreviousWave uint64 `json:"previous_wave,omitempty"`
	// Emergency asks routers to send the re-signs that replace Key before other re-signs.
	Emergency bool `json:"emergency,omitempty"`
}

// ProbeAnswer is a router's latest answer to a Probe. Before each zero answer the router processes
// the BGP input that it has received and waits until its peers have consumed its output.
// It answers the same wave again when RouteCount changes.
type ProbeAnswer struct {
	Key  model.KeyID `json:"key"`
	Wave uint64      `json:"wave"`
	// RouteCount counts usable received routes, and advertisements of the key's owner, that depend on Key.
	RouteCount int `json:"route_count,omitempty"`
	// Quiescent means that the router answered PreviousWave with zero and has not seen Key since.
	Quiescent bool `json:"quiescent,omitempty"`
}

// RouterReport is a signing router's complete soft state. A later report replaces an earlier one.
type RouterReport struct {
	ASN    uint32 `json:"asn"`
	Router string `json:"router"`
	// Incarnation is random per process start. Sequence orders the reports of one incarnation.
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	// Position is that of the view that the router has completely applied to its tables.
	Position model.Position `json:"position"`
	Fresh    bool           `json:"fresh"`
	// DegradedASNs lists networks whose keys in that view are older than Position.
	DegradedASNs []uint32      `json:"degraded_asns,omitempty"`
	Answers      []ProbeAnswer `json:"answers,omitempty"`
}

// Values of Holdout.Cause.
const (
	CauseSilent     = "silent"      // no report arrives: the router is down, or cut off with or from its caches
	CauseNoView     = "no_view"     // the router reports that it has no view
	CauseOlderView  = "older_view"  // its view is fresh but precedes the publication
	CauseStaleView  = "stale_view"  // its view is stale
	CauseNewerEpoch = "newer_epoch" // its view is from a later epoch, which may lack the publication
	CauseDegraded   = "degraded"    // its cache could not validate the publication point
	CauseNoAnswer   = "no_answer"   // it reports, but has not completed the BGP barriers of this wave
	CauseDependent  = "dependent"   // it reports usable routes under the key
)

// Holdout is a router that keeps a gate closed, or that a gate has skipped.
type Holdout struct {
	ASN    uint32 `json:"asn"`
	Router string `json:"router"`
	// Cause is a stable code. Reason describes it, and NextStep tells an operator what to check.
	Cause    string `json:"cause,omitempty"`
	Reason   string `json:"reason"`
	NextStep string `json:"next_step,omitempty"`
	// RouteCount is set for CauseDependent.
	RouteCount int `json:"route_count,omitempty"`
	// WaitEndsAt is when the gate stops waiting for the router. The repository sets it for
	// CauseSilent; the CA owns the deadlines of the other causes.
	WaitEndsAt time.Time `json:"wait_ends_at,omitzero"`
}

// EnrolledRouter is one entry of a member's roster of signing routers.
type EnrolledRouter struct {
	ASN  uint32 `json:"asn"`
	Name string `json:"name"`
	// Reporting is false for a router that is a standard RTR client.
	Reporting bool `json:"reporting"`
}

// GateQuery asks for the evidence of one gate. Exactly one of Position and Probe is set.
type GateQuery struct {
	// Position asks which routers lack the caller's publication point as of that position.
	Position model.Position `json:"position,omitzero"`
	// FreshOnly restricts a Position query to routers with a fresh view.
	FreshOnly bool `json:"fresh_only,omitempty"`
	// Probe registers a wave and asks which routers have not answered it with zero.
	Probe Probe `json:"probe,omitzero"`
}

// GateEvidence answers a GateQuery.
type GateEvidence struct {
	// HoldoutCount counts the routers that keep the gate closed; Holdouts names the first few.
	HoldoutCount int       `json:"holdout_count,omitempty"`
	Holdouts     []Holdout `json:"holdouts,omitempty"`
	// DependentCount counts the holdouts with CauseDependent, and RouteCount sums their routes.
	DependentCount int `json:"dependent_count,omitempty"`
	RouteCount     int `json:"route_count,omitempty"`
	// AnsweredCount counts the routers that have answered the probe, with any route count.
	AnsweredCount int `json:"answered_count,omitempty"`
	// Quiescent means that every required router answered the probe as quiescent.
	Quiescent bool `json:"quiescent,omitempty"`
	// SkippedCount counts the routers that the gate does not wait for; Skipped names the first few.
	SkippedCount int       `json:"skipped_count,omitempty"`
	Skipped      []Holdout `json:"skipped,omitempty"`
	// EnrolledCount counts the enrolled routers that can report, and ReportedCount those of them
	// whose latest report is within the silence timeout. NonReportingCount counts the others enrolled.
	EnrolledCount     int `json:"enrolled_count,omitempty"`
	ReportedCount     int `json:"reported_count,omitempty"`
	NonReportingCount int `json:"non_reporting_count,omitempty"`
}

// IsMajoritySilent reports whether most routers are silent, which points to the reporting path.
func (e GateEvidence) IsMajoritySilent() bool { return 2*e.ReportedCount < e.EnrolledCount }
