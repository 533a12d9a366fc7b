package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Probe asks each router of an island whether it still depends on a key. It is one probe round of a drain gate.
type Probe struct {
	Key model.KeyID `json:"key"`
	// ProbeRound identifies this probe round. A CA never reuses a value, even after a restore.
	ProbeRound uint64 `json:"wave"`
	// PreviousProbeRound is the probe round that this one follows, or 0 for a first probe round.
	PreviousProbeRound uint64 `json:"previous_wave,omitempty"`
	// Emergency asks routers to send the re-signs that replace Key before other re-signs.
	Emergency bool `json:"emergency,omitempty"`
	// KeepsSignatures means that the gate lacks GateQuery.AllowsFallback, so routers count a stalled peer's routes. The leader sets it.
	KeepsSignatures bool `json:"keeps_signatures,omitempty"`
	// CountOnly asks only for the number of usable received routes under Key. It starts no drain.
	CountOnly bool `json:"count_only,omitempty"`
}

// ProbeList is what a cache sends to the routers of one island.
type ProbeList struct {
	// ReporterIDs holds their ComputeReporterID. It is nil for the list of every other router.
	ReporterIDs []uint64
	Probes      []Probe
}

// ProbeAnswer is a router's latest answer to a Probe. Before each zero answer the router processes
// the BGP input that it has received and waits until its peers have consumed its output under the key.
// It answers the same probe round again when RouteCount changes.
type ProbeAnswer struct {
	Key        model.KeyID `json:"key"`
	ProbeRound uint64      `json:"wave"`
	// RouteCount counts usable received routes, and advertisements of the key's owner, that depend on Key.
	RouteCount int `json:"route_count,omitempty"`
	// Quiescent means that the router answered PreviousProbeRound with zero and has not seen Key since, or has never seen it.
	// With a RouteCount, it means that its peers have consumed its output under Key, to which it has added nothing since
	// any such answer to PreviousProbeRound.
	// For a probe with CountOnly, it means that each peer that was sent Key has consumed the router's output.
	Quiescent bool `json:"quiescent,omitempty"`
}

// RouterReport is a signing router's complete soft state. A later report replaces an earlier one.
type RouterReport struct {
	ASN    uint32 `json:"asn"`
	Router string `json:"router"`
	// Incarnation is random per process start. Sequence orders the reports of one incarnation.
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	// Position is that of the view that the router has applied to its tables. Only the revalidation of a busy peer's routes may lag.
	Position model.Position `json:"position"`
	Fresh    bool           `json:"fresh"`
	// DegradedASNs lists networks whose keys in that view are older than Position.
	DegradedASNs []uint32      `json:"degraded_asns,omitempty"`
	Answers      []ProbeAnswer `json:"answers,omitempty"`
	// Details is immutable.
	Details *RouterDetails `json:"details,omitempty"`
}

// Values of BlockingRouter.Cause.
const (
	CauseSilent     = "silent"      // no report arrives: the router is down, paused or cut off from its caches
	CauseNoView     = "no_view"     // the router reports that it has no view
	CauseOlderView  = "older_view"  // its view is fresh but precedes the publication
	CauseStaleView  = "stale_view"  // its view is stale
	CauseNewerEpoch = "newer_epoch" // its view is from a later epoch, which may lack the publication
	CauseDegraded   = "degraded"    // its cache could not validate the publication point
	CauseNoAnswer   = "no_answer"   // it reports, but has not completed the BGP barriers of this probe round
	CauseDependent  = "dependent"   // it reports usable routes under the key

	CauseCachesSilent = "caches_silent"  // no report arrives, and none of the router's caches reaches the repository
	CauseSlowSession  = "slow_session"   // it has re-signs queued for a peer
	CauseStalledPeer  = "stalled_peer"   // a peer did not re-sign, and the gate allows the router to ignore those routes
	CauseForeignPeer  = "foreign_peer"   // it has a BGPsec peer that does not report
	CauseExempt       = "exempt"         // the federation has exempted it from the gates
	CauseNoRTRSession = "no_rtr_session" // it is an external router without a session at a cache
)

// BlockingRouter is a router that keeps a gate closed, or that a gate has skipped.
type BlockingRouter struct {
	ASN    uint32 `json:"asn"`
	Router string `json:"router"`
	// Cause is a stable code. Reason describes it, and NextStep tells an operator what to check.
	Cause    string `json:"cause,omitempty"`
	Reason   string `json:"reason"`
	NextStep string `json:"next_step,omitempty"`
	// RouteCount is set for CauseDependent.
	RouteCount int `json:"route_count,omitempty"`
	// WaitEndsAt is when the gate stops waiting for the router. The repository sets it for
	// a silent router that the gate will skip; the CA owns the other deadlines.
	WaitEndsAt time.Time `json:"wait_ends_at,omitzero"`
}

// EnrolledRouter is one entry of a member's list of signing routers.
type EnrolledRouter struct {
	ASN  uint32 `json:"asn"`
	Name string `json:"name"`
	// Reporting is false for a router that is a standard RTR client.
	Reporting bool `json:"reporting"`
}
