package api

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// Values of GateQuery.Silent. By default, a gate waits for a silent router until it has been silent for two cycles.
const (
	SilentAwaited = "awaited"
	SilentSkipped = "skipped"
)

// GateQuery asks for the evidence of one gate. Exactly one of Position and Probe is set.
type GateQuery struct {
	// Router names the caller's router whose island the gate covers. Without it, the gate covers the federation.
	Router string `json:"router,omitempty"`
	// Position asks which routers lack the caller's publication point as of that position.
	Position model.Position `json:"position,omitzero"`
	// FreshOnly restricts a Position query to routers with a fresh view.
	FreshOnly bool `json:"fresh_only,omitempty"`
	// Emergency makes the caches read Position, and forward their routers' reports of it, without their usual pauses.
	Emergency bool `json:"emergency,omitempty"`
	// Probe registers a probe round and asks which routers have not answered it with zero.
	Probe Probe `json:"probe,omitzero"`
	// IsPreviousProbeRoundPartial means that not every router had answered Probe.PreviousProbeRound with zero.
	IsPreviousProbeRoundPartial bool `json:"previous_wave_partial,omitempty"`
	// AllowsFallback lets routers end a stalled drain of Probe's key by ignoring the stalled peer's routes.
	AllowsFallback bool `json:"allows_fallback,omitempty"`
	// Silent says how the gate treats routers that do not report.
	Silent string `json:"silent,omitempty"`
	// NeedsKnownExtent keeps the gate closed while GateEvidence.NonReportingCount is not 0.
	NeedsKnownExtent bool `json:"needs_known_extent,omitempty"`
	// Signer is how a CA of release 0.3 asks for Router with SilentAwaited.
	Signer string `json:"signer,omitempty"`
}

// IsEmergency reports whether an emergency that is not part of an order waits for the gate.
func (q GateQuery) IsEmergency() bool { return q.Emergency || q.Probe.Emergency }

// GateEvidence answers a GateQuery. It covers the routers that the gate covers.
type GateEvidence struct {
	// BlockingRouterCount counts the routers that keep the gate closed; BlockingRouters names the first few.
	BlockingRouterCount int              `json:"holdout_count,omitempty"`
	BlockingRouters     []BlockingRouter `json:"holdouts,omitempty"`
	// SilentCount counts the blocking routers that do not report. Unless they are SilentAwaited, the gate skips the last after SilentWait.
	SilentCount int           `json:"silent_count,omitempty"`
	SilentWait  time.Duration `json:"silent_wait_ns,omitempty"`
	// DependentCount counts the blocking routers with CauseDependent, and RouteCount sums their routes.
	// It is at least 1 while a router has routes under too many keys to report those under this one.
	DependentCount int `json:"dependent_count,omitempty"`
	RouteCount     int `json:"route_count,omitempty"`
	// AnsweredCount counts the routers that have answered the probe, with any route count.
	AnsweredCount int `json:"answered_count,omitempty"`
	// Quiescent means that the drain needs no further probe round.
	Quiescent bool `json:"quiescent,omitempty"`
	// AllowsPartialProbeRound means that the next probe round may start despite blocking routers. It then waits only for them and the routers
	// near them.
	AllowsPartialProbeRound bool `json:"allows_partial_wave,omitempty"`
	// HasReleasedRouters means that the probe round no longer waits for every router.
	HasReleasedRouters bool `json:"released_routers,omitempty"`
	// IsRetaining means that a blocking router with routes under the key retains those of a restarting peer.
	IsRetaining bool `json:"retaining,omitempty"`
	// ConfirmedCount counts the routers, skipped or not, whose latest report satisfies a Position query.
	ConfirmedCount int `json:"confirmed_count,omitempty"`
	// SkippedCount counts the routers that have not passed and that the gate does not wait for; Skipped names the first few.
	SkippedCount int              `json:"skipped_count,omitempty"`
	Skipped      []BlockingRouter `json:"skipped,omitempty"`
	// SkippedExemptCount counts the skipped routers with CauseExempt. It is 0 from a leader of release 0.4.
	SkippedExemptCount int `json:"skipped_exempt_count,omitempty"`
	// EnrolledCount counts the routers that can report, and ReportedCount those of them whose latest report is at most two cycles old.
	EnrolledCount int `json:"enrolled_count,omitempty"`
	ReportedCount int `json:"reported_count,omitempty"`
	// NonReportingCount counts the routers because of which the island's extent is unknown; NonReporting names the first few.
	// For the federation, it counts the enrolled routers that cannot report.
	NonReportingCount int              `json:"non_reporting_count,omitempty"`
	NonReporting      []BlockingRouter `json:"non_reporting,omitempty"`
	// TunnelWait is how much longer a new leader expects the first report of a router that has only standard caches.
	TunnelWait time.Duration `json:"tunnel_wait_ns,omitempty"`
	// NetworkCount counts the networks of the routers that can report, ReportedNetworkCount those of them in which
	// at least half of these routers report, and AnsweredNetworkCount those of the latter in which at least half have answered.
	NetworkCount         int `json:"network_count,omitempty"`
	ReportedNetworkCount int `json:"reported_network_count,omitempty"`
	AnsweredNetworkCount int `json:"answered_network_count,omitempty"`
	// IsFederationReporting means that most routers or most networks of the whole federation report.
	IsFederationReporting bool `json:"federation_reporting,omitempty"`
	// SentCount sums, and HoldTime is the longest of, those fields of the blocking routers of a probe.
	SentCount uint64        `json:"sent_count,omitempty"`
	HoldTime  time.Duration `json:"hold_time_ns,omitempty"`
	// StalledCount counts the routers with CauseStalledPeer for the probe's key; Stalled names the first few.
	StalledCount int              `json:"stalled_count,omitempty"`
	Stalled      []BlockingRouter `json:"stalled,omitempty"`
	// DisconnectedCount counts the external routers with CauseNoRTRSession; Disconnected names the first few.
	DisconnectedCount int              `json:"disconnected_count,omitempty"`
	Disconnected      []BlockingRouter `json:"disconnected,omitempty"`
	// HasIslands is false from a leader of release 0.3, which covers the federation and ignores GateQuery.Silent.
	HasIslands bool `json:"has_islands,omitempty"`
	PreviousReleaseEvidence
}

// PreviousReleaseEvidence holds what only a CA of release 0.3 reads.
type PreviousReleaseEvidence struct {
	AwaitedCount   int              `json:"awaited_count,omitempty"`
	Awaited        []BlockingRouter `json:"awaited,omitempty"`
	DetailedCount  int              `json:"detailed_count,omitempty"`
	ProtectedCount int              `json:"protected_count,omitempty"`
}

// IsOpen reports whether the evidence passes query: for a probe, one probe round of the gate.
func (e GateEvidence) IsOpen(query GateQuery) bool {
	switch {
	case e.BlockingRouterCount > 0, query.NeedsKnownExtent && e.NonReportingCount > 0:
		return false
	case query.Silent == SilentAwaited:
		return e.HasIslands || e.IsConfirmedByAll()
	}
	return query.Silent == SilentSkipped || query.Probe.Emergency || !e.IsMajoritySilent()
}

// IsPartial reports whether a router that the gate does not skip has not answered the probe with zero.
func (e GateEvidence) IsPartial() bool {
	return e.BlockingRouterCount > 0 || e.AllowsPartialProbeRound && e.AnsweredCount+e.SkippedCount < e.EnrolledCount
}

// IsConfirmedByAll reports whether the view of every router that can report satisfies a Position query.
func (e GateEvidence) IsConfirmedByAll() bool {
	return e.BlockingRouterCount+e.SkippedCount == 0 || e.ConfirmedCount > 0 && e.ConfirmedCount == e.EnrolledCount
}

// IsMajoritySilent reports whether most routers and most networks are silent, among those of the gate and in the federation,
// which points to the reporting path. Networks count too, because one member can enrol any number of routers.
func (e GateEvidence) IsMajoritySilent() bool {
	return !e.IsFederationReporting && 2*e.ReportedCount < e.EnrolledCount && !IsAtLeastHalf(e.ReportedNetworkCount, e.NetworkCount)
}

// HasMajorityAnswered reports whether at least half of the reporting routers, or of their networks, have answered the probe.
func (e GateEvidence) HasMajorityAnswered() bool {
	return !e.IsMajoritySilent() &&
		(IsAtLeastHalf(e.AnsweredCount, e.ReportedCount) || IsAtLeastHalf(e.AnsweredNetworkCount, e.ReportedNetworkCount))
}

// IsAtLeastHalf is false for a count of 0.
func IsAtLeastHalf(count, total int) bool { return count > 0 && 2*count >= total }
