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
	// KeepsSignatures forbids routers to end a stalled drain with the unsigned fallback, because
	// the gate lacks GateQuery.AllowsFallback or some router may reject unsigned routes. Caches set it as the repository says.
	KeepsSignatures bool `json:"keeps_signatures,omitempty"`
	// CountOnly asks only for the number of usable received routes under Key. It starts no drain.
	CountOnly bool `json:"count_only,omitempty"`
}

// The 24 high bits of a wave from MarkFallbackWave are fallbackWavePrefix. One bit would match half of an earlier CA's random waves.
const (
	fallbackWavePrefix = 0x554e53
	fallbackWaveShift  = 40
)

// MarkFallbackWave returns a Probe.Wave that allows the unsigned fallback through a cache of release 0.2, which relays no other new value.
func MarkFallbackWave(wave uint64) uint64 {
	return fallbackWavePrefix<<fallbackWaveShift | wave&(1<<fallbackWaveShift-1)
}

// HasFallbackWave reports whether p.Wave is a result of MarkFallbackWave.
func (p Probe) HasFallbackWave() bool { return p.Wave>>fallbackWaveShift == fallbackWavePrefix }

// ProbeAnswer is a router's latest answer to a Probe. Before each zero answer the router processes
// the BGP input that it has received and waits until its peers have consumed its output.
// It answers the same wave again when RouteCount changes.
type ProbeAnswer struct {
	Key  model.KeyID `json:"key"`
	Wave uint64      `json:"wave"`
	// RouteCount counts usable received routes, and advertisements of the key's owner, that depend on Key.
	RouteCount int `json:"route_count,omitempty"`
	// Quiescent means that the router answered PreviousWave with zero and has not seen Key since.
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
	// Details is nil if a node on the report's path is of release 0.2. It is immutable.
	Details *RouterDetails `json:"details,omitempty"`
}

// Values of Holdout.Cause.
const (
	CauseSilent     = "silent"      // no report arrives: the router is down, paused or cut off from its caches
	CauseNoView     = "no_view"     // the router reports that it has no view
	CauseOlderView  = "older_view"  // its view is fresh but precedes the publication
	CauseStaleView  = "stale_view"  // its view is stale
	CauseNewerEpoch = "newer_epoch" // its view is from a later epoch, which may lack the publication
	CauseDegraded   = "degraded"    // its cache could not validate the publication point
	CauseNoAnswer   = "no_answer"   // it reports, but has not completed the BGP barriers of this wave
	CauseDependent  = "dependent"   // it reports usable routes under the key

	CauseCachesSilent        = "caches_silent"         // no report arrives, and none of the router's caches reaches the repository
	CauseSlowSession         = "slow_session"          // it has re-signs queued for a peer
	CauseStalledPeer         = "stalled_peer"          // a peer did not re-sign, so the router takes those routes unsigned
	CauseRejectsUnsigned     = "rejects_unsigned"      // it has require_bgpsec, or a policy that rejects unsigned routes
	CausePeerWithoutFallback = "peer_without_fallback" // it has a BGPsec peer that cannot be asked for unsigned routes
	CauseNoReportingPeer     = "no_reporting_peer"     // it is silent, and none of its BGPsec peers can report whether it runs
	CauseNoDetails           = "no_details"            // its RouterDetails are unknown
	CauseNoRTRSession        = "no_rtr_session"        // it is an external router without a session at a cache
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
	// CauseSilent and CauseCachesSilent; the CA owns the deadlines of the other causes.
	WaitEndsAt time.Time `json:"wait_ends_at,omitzero"`
}

// EnrolledRouter is one entry of a member's list of signing routers.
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
	// Emergency makes the caches read Position, and forward their routers' reports of it, without their usual pauses.
	Emergency bool `json:"emergency,omitempty"`
	// Signer names the caller's router whose scheduled switch a Position query precedes. It asks for GateEvidence.AwaitedCount.
	Signer string `json:"signer,omitempty"`
	// Probe registers a wave and asks which routers have not answered it with zero.
	Probe Probe `json:"probe,omitzero"`
	// AllowsFallback lets routers end a stalled drain of Probe's key with the unsigned fallback.
	AllowsFallback bool `json:"allows_fallback,omitempty"`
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

	// A replica of release 0.2 sends none of the remaining fields, so their zero values assert nothing.

	// NetworkCount counts the networks with an enrolled router that can report, ReportedNetworkCount those of them in which
	// at least half of these routers report, and AnsweredNetworkCount those of the latter in which at least half have answered.
	NetworkCount         int `json:"network_count,omitempty"`
	ReportedNetworkCount int `json:"reported_network_count,omitempty"`
	AnsweredNetworkCount int `json:"answered_network_count,omitempty"`
	// ConfirmedCount counts the routers, skipped or not, whose latest report satisfies a Position query.
	ConfirmedCount int `json:"confirmed_count,omitempty"`
	// AwaitedCount counts the other routers, skipped or not, that may carry signed routes; Awaited names the first few.
	AwaitedCount int       `json:"awaited_count,omitempty"`
	Awaited      []Holdout `json:"awaited,omitempty"`
	// DetailedCount counts the routers whose RouterDetails are known, and ProtectedCount those of them
	// whose routes the unsigned fallback keeps. Unprotected names the first few others.
	DetailedCount  int       `json:"detailed_count,omitempty"`
	ProtectedCount int       `json:"protected_count,omitempty"`
	Unprotected    []Holdout `json:"unprotected,omitempty"`
	// UndetailedCount counts the routers that report without RouterDetails and that a probe's gate has not skipped.
	// UndetailedDependentCount counts those of them with CauseDependent.
	UndetailedCount          int `json:"undetailed_count,omitempty"`
	UndetailedDependentCount int `json:"undetailed_dependent_count,omitempty"`
	// SentCount sums, and HoldTime is the longest of, those fields of the holdouts of a probe.
	SentCount uint64        `json:"sent_count,omitempty"`
	HoldTime  time.Duration `json:"hold_time_ns,omitempty"`
	// StalledCount counts the routers with CauseStalledPeer for the probe's key; Stalled names the first few.
	StalledCount int       `json:"stalled_count,omitempty"`
	Stalled      []Holdout `json:"stalled,omitempty"`
	// DisconnectedCount counts the external routers with CauseNoRTRSession; Disconnected names the first few.
	DisconnectedCount int       `json:"disconnected_count,omitempty"`
	Disconnected      []Holdout `json:"disconnected,omitempty"`
}

// CountUnprotected counts the reporting routers that are not known to keep their routes in an unsigned fallback.
func (e GateEvidence) CountUnprotected() int { return e.EnrolledCount - e.ProtectedCount }

// IsConfirmedByAll reports whether the view of every reporting router satisfies a Position query.
func (e GateEvidence) IsConfirmedByAll() bool {
	return e.HoldoutCount+e.SkippedCount == 0 || e.ConfirmedCount > 0 && e.ConfirmedCount == e.EnrolledCount
}

// IsMajoritySilent reports whether most routers and most networks are silent, which points to the reporting path.
// Networks count too, because one member can enrol any number of routers.
func (e GateEvidence) IsMajoritySilent() bool {
	return 2*e.ReportedCount < e.EnrolledCount && !isAtLeastHalf(e.ReportedNetworkCount, e.NetworkCount)
}

// HasMajorityAnswered reports whether at least half of the reporting routers, or of their networks, have answered the probe.
func (e GateEvidence) HasMajorityAnswered() bool {
	return !e.IsMajoritySilent() &&
		(isAtLeastHalf(e.AnsweredCount, e.ReportedCount) || isAtLeastHalf(e.AnsweredNetworkCount, e.ReportedNetworkCount))
}

// AddNetwork counts a network with enrolledCount routers, of which reportedCount report and answeredCount have answered.
func (e *GateEvidence) AddNetwork(enrolledCount, reportedCount, answeredCount int) {
	e.NetworkCount++
	if isAtLeastHalf(reportedCount, enrolledCount) {
		e.ReportedNetworkCount++
		if isAtLeastHalf(answeredCount, reportedCount) {
			e.AnsweredNetworkCount++
		}
	}
}

func isAtLeastHalf(count, total int) bool { return count > 0 && 2*count >= total }
