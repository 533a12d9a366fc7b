package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// maxStoredRouters bounds the holdouts and skipped routers that a rollover's result names.
const maxStoredRouters = 4

// drainGate is the evidence that this process has collected for one retired key.
type drainGate struct {
	probe api.Probe
	// previousWaveAt is when probe.PreviousWave was answered with zero by all.
	previousWaveAt time.Time
	// drainedAt is when the reporting routers were first confirmed to have drained.
	drainedAt time.Time
	// waitUntil suspends the queries of a scheduled gate.
	waitUntil time.Time
	// resumedAt is the end of the latest suspendProbes, which may be in the future.
	resumedAt time.Time
	// isPaused means that a router signs with the key until its pending switch, so no re-sign can drain it.
	isPaused bool

	evidence         api.GateEvidence
	maxAnsweredCount int
	// Most routers have answered, with no interruption longer than a cycle, from observedSince to observedAt.
	observedSince, observedAt time.Time
	// dependentAt is when a router last reported routes under the key.
	dependentAt time.Time
	// hasUndetailedDependent means that a router without details reported such routes at observedAt.
	hasUndetailedDependent bool
}

// findDrainingRollover returns the rollover whose rules apply to the drain of key, or nil. An emergency has precedence.
func (s *State) findDrainingRollover(key *Key) *Rollover {
	rollovers := s.listDrainingRollovers(key)
	return cmp.Or(findFirst(rollovers, func(r *Rollover) bool { return r.Emergency }), cmp.Or(rollovers...))
}

func (s *State) listDrainingRollovers(key *Key) (rollovers []*Rollover) {
	for _, r := range s.Rollovers {
		if r.Phase == api.PhaseDrain && slices.Contains(r.RetiringSKIs, key.SKI) {
			rollovers = append(rollovers, r)
		}
	}
	return rollovers
}

// signsUntilSwitch reports whether the router signs with key, and has a pending switch to the next one.
func (m *Machine) signsUntilSwitch(key *Key) bool {
	return key.SKI == m.DeliveredSKI && m.mayHoldKey() && m.HasPendingSwitch() && m.hasUsableKey()
}

// pauseDrains pauses the scheduled drain of each key that a router still signs with, since no re-sign can end it.
// The drain's timeouts count from its resumption. A key that may be stolen is excepted.
func (m *Machine) pauseDrains(now time.Time) {
	for _, key := range m.Keys {
		r := m.findDrainingRollover(key)
		isScheduled := key.isRetired() && r != nil && !r.Emergency
		isPaused := isScheduled && !key.mayBeCompromised() && (key.isUsedUnderNewName || m.signsUntilSwitch(key))
		if isPaused == key.drain.isPaused {
			continue
		}
		key.drain = drainGate{isPaused: isPaused}
		if isScheduled && !isPaused {
			r.enterPhase(api.PhaseDrain, now)
		}
	}
}

// allowsDrainFallback reports whether routers may end a stalled drain of key by asking for unsigned routes, which they lose
// 1.5 cycles after its revocation. Without an operator's request, only a key that may be stolen or a removed router's justifies that.
func (m *Machine) allowsDrainFallback(key *Key) bool {
	return m.needsEarlyRevocation(key) || slices.ContainsFunc(m.listDrainingRollovers(key), m.allowsFallback)
}

// needsEarlyRevocation reports whether key may be stolen, or is that of a removed router.
func (m *Machine) needsEarlyRevocation(key *Key) bool {
	return key.Retirement.Cause == RetirementSuspected || m.Policy.Decommissioned && !key.isOfRenamedRouter
}

// generateWave returns the next api.Probe.Wave of key.
func (m *Machine) generateWave(key *Key) uint64 {
	if m.needsEarlyRevocation(key) {
		return api.MarkFallbackWave(m.generateID())
	}
	return m.generateID()
}

func (m *Machine) needsDrainEvidence(key *Key, now time.Time) bool {
	r := m.findDrainingRollover(key)
	// The router's first answer can tighten key.Retirement, so it must precede a scheduled revocation.
	awaitsRouter := !m.contact.attempted && m.mayHoldKey()
	return r != nil && (r.Emergency || !awaitsRouter && !key.drain.isPaused && !now.Before(key.drain.waitUntil))
}

func (m *Machine) applyDrainEvidence(key *Key, evidence api.GateEvidence, now time.Time) {
	r := m.findDrainingRollover(key)
	gate := &key.drain
	if r == nil {
		return
	}
	mayHideStall := !r.Emergency && m.mayHideStall(r, key, evidence, now)
	hasProgressed := gate.storeEvidence(evidence, time.Duration(m.Policy.Cycle), now)
	for _, draining := range m.listDrainingRollovers(key) {
		m.updateDrainProgress(draining, hasProgressed, now)
	}
	evaluateGate := m.evaluateDrainGate
	if mayHideStall {
		evaluateGate = m.resetStallTimers
	}
	result := evaluateGate(r, key, now)
	if result == "" {
		return
	}
	if result == api.DrainOverridden {
		r.Overridden = true
		m.recordRolloverEvent(api.EventGateOverridden, r, key.SKI, now)
	}
	for _, draining := range m.listDrainingRollovers(key) {
		draining.recordDrainEnd(m.combineDrainResult(draining, key, result), evidence, cmp.Or(gate.drainedAt, now))
	}
	m.RevokeKey(key, r.getCause(), now)
}

// combineDrainResult returns what the result of one key means for r, or "" for nothing yet.
// r is complete only when its last key is, and no emergency has revoked another that was not drained.
func (m *Machine) combineDrainResult(r *Rollover, key *Key, result string) string {
	wasInterrupted := func(other *Key) bool {
		mayHaveSigned := !other.ActivatedAt.IsZero() || !other.RevocationRequestedAt.Before(r.PhaseStartedAt)
		return other.RevokedBy.Emergency && other.drain.drainedAt.IsZero() && mayHaveSigned
	}
	switch keys := m.listRetiringKeys(r); {
	case result != api.DrainComplete:
		return result
	case slices.ContainsFunc(keys, func(other *Key) bool { return other != key && other.isRetired() }):
		return ""
	case slices.ContainsFunc(keys, wasInterrupted):
		return api.DrainInterrupted
	}
	return result
}

// storeEvidence reports whether evidence shows progress: fewer routes, more routers that have answered, or sent output.
func (g *drainGate) storeEvidence(evidence api.GateEvidence, maxInterruption time.Duration, now time.Time) bool {
	hasProgressed := evidence.AnsweredCount > g.maxAnsweredCount || evidence.RouteCount < g.evidence.RouteCount ||
		evidence.SentCount > g.evidence.SentCount
	g.evidence = evidence
	g.maxAnsweredCount = max(g.maxAnsweredCount, evidence.AnsweredCount)
	if evidence.DependentCount > 0 {
		g.dependentAt = now
	}
	if evidence.HasMajorityAnswered() {
		if now.Sub(g.observedAt) > maxInterruption {
			g.observedSince = now
		}
		g.observedAt = now
		g.hasUndetailedDependent = evidence.UndetailedDependentCount > 0
	}
	return hasProgressed
}

// evaluateDrainGate returns the api.Rollover.DrainResult if the latest evidence opens the gate of key, and otherwise "".
func (m *Machine) evaluateDrainGate(r *Rollover, key *Key, now time.Time) string {
	gate := &key.drain
	evidence := gate.evidence
	if evidence.IsMajoritySilent() && !r.Emergency {
		if evidence.HoldoutCount == 0 {
			gate.waitUntil = now.Add(m.Policy.Cycle.PollInterval()) // See evaluateViewGate.
		}
		return ""
	}
	if evidence.HoldoutCount == 0 && gate.probe.PreviousWave != 0 && evidence.Quiescent {
		gate.drainedAt = cmp.Or(gate.drainedAt, gate.previousWaveAt)
		if end := m.computeFixedWaitEnd(r); needsFixedWait(evidence) && !r.Emergency && now.Before(end) {
			gate.suspendProbes(end)
			return ""
		}
		return m.classifyDrain(r, evidence, now)
	}
	if deadline, result := m.computeDrainDeadline(r, key); evidence.HasMajorityAnswered() && !now.Before(deadline) {
		return result
	}
	if evidence.HoldoutCount == 0 {
		// Zero counts alone are no proof, because an update may have been in transit between them.
		gate.probe.PreviousWave = gate.probe.Wave
		gate.probe.Wave = m.generateWave(key)
		gate.previousWaveAt = now
	}
	return ""
}

// suspendProbes stops the queries until end. Routers discard a wave that is no longer queried, so the gate resumes with a new pair.
func (g *drainGate) suspendProbes(end time.Time) {
	g.waitUntil, g.resumedAt = end, end
	g.probe = api.Probe{}
}

// mayHideStall reports whether a router of release 0.2 may be about to ask a stalled peer for unsigned routes against the gate's
// rules, or may have asked while no evidence arrived. It asks after DrainStallTimeout of probes, and then answers zero as after a re-sign.
func (m *Machine) mayHideStall(r *Rollover, key *Key, evidence api.GateEvidence, now time.Time) bool {
	gate, stallTimeout := &key.drain, m.Policy.Cycle.DrainStallTimeout()
	switch probeDuration := now.Sub(clock.SelectLater(r.PhaseStartedAt, gate.resumedAt)); {
	case m.allowsDrainFallback(key):
		return false
	case evidence.UndetailedDependentCount > 0:
		return probeDuration >= 2*stallTimeout/3
	default:
		return probeDuration >= stallTimeout &&
			(gate.hasUndetailedDependent || evidence.UndetailedCount > 0 && now.Sub(gate.observedAt) >= stallTimeout)
	}
}

// resetStallTimers replaces evaluateDrainGate if mayHideStall is true. A router of release 0.2 ends its timer and its request
// two cycles after the last probe, and the signed routes get half a cycle to return.
func (m *Machine) resetStallTimers(r *Rollover, key *Key, now time.Time) string {
	gate := &key.drain
	if gate.evidence.DependentCount > 0 && !gate.resumedAt.IsZero() && !now.Before(m.computeDrainOverride(r, key)) {
		return api.DrainOverridden
	}
	gate.drainedAt = time.Time{}
	gate.suspendProbes(now.Add(m.Policy.Cycle.FreshnessLimit() + time.Duration(m.Policy.Cycle)/2))
	return ""
}

// needsFixedWait reports whether a router that gives no evidence may drop routes whose re-signs are in
// transit at the revocation. A skipped router keeps those under a retired key, unless it is of release 0.2.
func needsFixedWait(evidence api.GateEvidence) bool {
	return evidence.NonReportingCount > 0 || evidence.SkippedCount > 0 && evidence.DetailedCount < evidence.EnrolledCount
}

// classifyDrain returns the api.Rollover.DrainResult of a gate without holdouts.
func (m *Machine) classifyDrain(r *Rollover, evidence api.GateEvidence, now time.Time) string {
	// A router without details may have answered zero because it has asked a stalled peer for unsigned routes.
	mayHideStall := evidence.DetailedCount < evidence.EnrolledCount && now.Sub(r.PhaseStartedAt) >= m.Policy.Cycle.DrainStallTimeout()
	switch {
	case evidence.StalledCount > 0:
		return api.DrainUnsigned
	case evidence.SkippedCount+evidence.DisconnectedCount > 0 || mayHideStall || evidence.NonReportingCount > 0 && !r.Emergency:
		return api.DrainUnconfirmed
	}
	return api.DrainComplete
}

// computeFixedWaitEnd returns until when a scheduled drain waits for routers that cannot report.
func (m *Machine) computeFixedWaitEnd(r *Rollover) time.Time {
	return r.PhaseStartedAt.Add(m.Policy.Cycle.FreshnessLimit())
}

// computeDrainDeadline returns when a scheduled drain gate opens if its evidence stays the same, and
// the api.Rollover.DrainResult. Each router first gets a full silence timeout in which to report routes,
// so a CA or repository that was down does not override routers that it has not asked yet.
func (m *Machine) computeDrainDeadline(r *Rollover, key *Key) (time.Time, string) {
	cycle, gate := m.Policy.Cycle, &key.drain
	silenceTimeout := max(cycle.FreshnessLimit(), m.Policy.SilenceTimeout)
	if gate.evidence.DependentCount > 0 {
		return clock.SelectLater(m.computeDrainOverride(r, key), gate.observedSince.Add(silenceTimeout)), api.DrainOverridden
	}
	unusedSince := clock.SelectLater(gate.observedSince, gate.dependentAt)
	return clock.SelectLater(r.PhaseStartedAt.Add(cycle.GateAlarmDelay()), unusedSince.Add(silenceTimeout)), api.DrainTimeout
}

// computeDrainOverride returns until when routes under key hold its drain.
func (m *Machine) computeDrainOverride(r *Rollover, key *Key) time.Time {
	overrideAt := r.PhaseStartedAt.Add(m.Policy.Cycle.GateOverrideDelay())
	// The key of a removed or faulty router, or one that may be stolen, must not stay valid until its expiry.
	if r.Actor != ActorRecovery && !m.Policy.Decommissioned && !key.mayBeCompromised() {
		overrideAt = clock.SelectLater(overrideAt, m.computeExpiryOverride(key))
	}
	return overrideAt
}

// updateDrainProgress sums the evidence of r's keys, and keeps that of the key with the most routes or holdouts.
func (m *Machine) updateDrainProgress(r *Rollover, hasProgressed bool, now time.Time) {
	var progress api.DrainProgress
	var evidence []api.GateEvidence
	for _, key := range m.listRetiringKeys(r) {
		if key.isRetired() {
			progress.RouteCount += key.drain.evidence.RouteCount
			evidence = append(evidence, key.drain.evidence)
		}
	}
	r.storeEvidence(slices.MaxFunc(evidence, func(left, right api.GateEvidence) int {
		return cmp.Or(left.RouteCount-right.RouteCount, left.HoldoutCount-right.HoldoutCount, left.EnrolledCount-right.EnrolledCount)
	}), now)
	if r.evidence.AnsweredCount == 0 {
		return
	}
	if hasProgressed || r.progressAt.IsZero() {
		r.progressAt = now
	}
	if r.Drain != nil && !r.peakAt.IsZero() && progress.RouteCount <= r.Drain.PeakRouteCount {
		progress.PeakRouteCount = r.Drain.PeakRouteCount
	} else {
		progress.PeakRouteCount = progress.RouteCount
		r.peakAt = now
	}
	if elapsed := now.Sub(r.peakAt).Seconds(); elapsed > 0 {
		progress.RoutesPerSecond = float64(progress.PeakRouteCount-progress.RouteCount) / elapsed
	}
	r.Drain = &progress
}

// recordDrainEnd records how the drain of one of r's keys ended. A result replaces only a milder one.
func (r *Rollover) recordDrainEnd(result string, evidence api.GateEvidence, end time.Time) {
	if r.DrainResult == "" || r.DrainResult == api.DrainComplete || r.DrainResult == api.DrainUnconfirmed && result != api.DrainComplete {
		r.DrainResult = cmp.Or(result, r.DrainResult)
	}
	if count := evidence.HoldoutCount + evidence.StalledCount + evidence.DisconnectedCount + evidence.SkippedCount; count > r.SkippedCount {
		r.Skipped = selectStoredRouters(slices.Concat(evidence.Holdouts, evidence.Stalled, evidence.Disconnected, evidence.Skipped))
		r.SkippedCount = count
	}
	if !r.SigningSwitchedAt.IsZero() {
		r.ResignSeconds = max(r.ResignSeconds, end.Sub(r.SigningSwitchedAt).Seconds())
	}
}

// selectStoredRouters returns the first few routers, without the fields that apply only during a wait.
func selectStoredRouters(routers []api.Holdout) (stored []api.Holdout) {
	for _, router := range routers[:min(len(routers), maxStoredRouters)] {
		router.NextStep = ""
		router.WaitEndsAt = time.Time{}
		stored = append(stored, router)
	}
	return stored
}
