package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxStoredRouters bounds the blocking routers and skipped routers that a rollover's result names.
const maxStoredRouters = 4

// drainGate is the evidence that this process has collected for one retired key.
type drainGate struct {
	probe api.Probe
	// previousProbeRoundAt is when probe.PreviousProbeRound ended without blocking routers. It is zero after a probe round that had some.
	previousProbeRoundAt time.Time
	// isPreviousProbeRoundPartial is that of api.GateQuery.
	isPreviousProbeRoundPartial bool
	// startedAt is since when the probe rounds narrow. answeredAt is when the current probe round started, or reached answeredCount.
	startedAt, answeredAt time.Time
	answeredCount         int
	// drainedAt is when the reporting routers were first confirmed to have drained.
	drainedAt time.Time
	// isPaused means that a router signs with the key until its pending switch, so no re-sign can drain it.
	isPaused bool
	// result is the api.Rollover.DrainResult of a gate that has opened.
	result string

	evidence api.GateEvidence
	// minBlockingRouterCount is 0 until most routers have answered.
	maxAnsweredCount, minBlockingRouterCount int
	// Most routers have answered, with no interruption longer than a cycle, from observedSince to observedAt.
	observedSince, observedAt time.Time
	// dependentAt is when a router last reported routes under the key.
	dependentAt time.Time
	// tunnelWaitEndsAt is the end of evidence.TunnelWait.
	tunnelWaitEndsAt time.Time
}

// findDrainingRollover returns the rollover whose rules apply to the drain of key, or nil. An emergency has precedence,
// and an expedited one over an ordered one.
func (s *State) findDrainingRollover(key *Key) *Rollover {
	rollovers := s.listDrainingRollovers(key)
	return cmp.Or(findFirst(rollovers, (*Rollover).isExpedited), findFirst(rollovers, (*Rollover).isOrdered), cmp.Or(rollovers...))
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
// The drain's timeouts count from its resumption. A key that may be compromised is excepted.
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

// allowsDrainFallback reports whether routers may end a stalled drain of key by ignoring the stalled peer's routes, which they lose
// 1.5 cycles after its revocation. Without an operator's request, only a key that may be compromised or a removed router's justifies that.
func (m *Machine) allowsDrainFallback(key *Key) bool {
	return m.needsEarlyRevocation(key) || slices.ContainsFunc(m.listDrainingRollovers(key), m.allowsFallback)
}

// needsEarlyRevocation reports whether key may be compromised, or is that of a removed router.
func (m *Machine) needsEarlyRevocation(key *Key) bool {
	return key.Retirement.Cause == RetirementSuspected || m.Policy.Decommissioned && !key.isOfRenamedRouter
}

func (m *Machine) buildDrainQuery(r *Rollover, key *Key, now time.Time) api.GateQuery {
	query := api.GateQuery{Router: m.routerName, Probe: key.drain.probe, AllowsFallback: m.allowsDrainFallback(key)}
	query.IsPreviousProbeRoundPartial = key.drain.isPreviousProbeRoundPartial
	if key.isOfRenamedRouter && !m.Policy.Decommissioned {
		query.Router = "" // The name now belongs to another router.
	}
	query.NeedsKnownExtent = !r.isExpedited() && query.Probe.PreviousProbeRound != 0 && now.Before(m.computeFixedWaitEnd(r))
	return query
}

// findEvidenceConsumer returns the rollover that needs the evidence of key's drain gate, or nil.
func (m *Machine) findEvidenceConsumer(key *Key, now time.Time) *Rollover {
	if !key.isRetired() {
		return m.findEmergencyAwaiting(key, now)
	}
	r := m.findDrainingRollover(key)
	// The router's first answer can tighten key.Retirement, so it must precede a scheduled revocation.
	awaitsRouter := !m.contact.attempted && m.mayHoldKey()
	if r == nil || key.drain.result != "" || !r.Emergency && (awaitsRouter || key.drain.isPaused) {
		return nil
	}
	return r
}

func (m *Machine) applyDrainEvidence(key *Key, evidence api.GateEvidence, now time.Time) {
	r := m.findEvidenceConsumer(key, now)
	if r == nil {
		return
	}
	hasProgressed := key.drain.storeEvidence(evidence, time.Duration(m.Policy.Cycle), now)
	for _, draining := range m.Rollovers {
		if draining == r || slices.Contains(m.listDrainingRollovers(key), draining) {
			m.updateDrainProgress(draining, hasProgressed, now)
		}
	}
	key.drain.result = m.evaluateDrainGate(r, key, now)
	m.revokeDrainedKeys(now)
}

// revokeDrainedKeys revokes the keys whose gates have opened, unless that would end the retirement of routes which still drain.
func (m *Machine) revokeDrainedKeys(now time.Time) {
	for _, key := range m.Keys {
		gate := &key.drain
		if gate.result == "" || !key.isRetired() {
			continue
		}
		r := m.findDrainingRollover(key)
		if r == nil || r.Emergency && m.mayHaveAnyRetiredRoutes(now) {
			continue
		}
		if gate.result == api.DrainOverridden {
			r.Overridden = true
			m.recordRolloverEvent(api.EventGateOverridden, r, key.SKI, now)
		}
		for _, draining := range m.listDrainingRollovers(key) {
			draining.recordDrainEnd(m.combineDrainResult(draining, key, gate.result), gate.evidence, cmp.Or(gate.drainedAt, now))
		}
		m.RevokeKey(key, r.getCause(), now)
		key.IsDrainUnconfirmed = gate.result == api.DrainUnconfirmed
		*gate = drainGate{drainedAt: gate.drainedAt}
	}
}

// combineDrainResult returns what the result of one key means for r, or "" for nothing yet.
// r is complete only when its last key is, and no emergency has revoked another that was not drained.
func (m *Machine) combineDrainResult(r *Rollover, key *Key, result string) string {
	wasInterrupted := func(other *Key) bool {
		mayHaveSigned := !other.ActivatedAt.IsZero() || !other.RevocationRequestedAt.Before(r.PhaseStartedAt)
		wasDrained := !other.drain.drainedAt.IsZero() && !other.drain.dependentAt.After(other.drain.drainedAt)
		return other.RevokedBy.Emergency && !wasDrained && mayHaveSigned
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

// storeEvidence reports whether evidence shows progress: fewer routes or blocking routers, more routers that have answered, sent output,
// or a graceful restart, which its own timer ends.
func (g *drainGate) storeEvidence(evidence api.GateEvidence, maxInterruption time.Duration, now time.Time) bool {
	// A new probe round starts without answers, and so without routes. Its blocking routers, whose output is summed, are more at first.
	hasFewerRoutes := evidence.RouteCount < g.evidence.RouteCount && evidence.AnsweredCount >= g.evidence.AnsweredCount
	hasSentOutput := evidence.SentCount > g.evidence.SentCount && evidence.BlockingRouterCount <= g.evidence.BlockingRouterCount
	hasProgressed := evidence.AnsweredCount > g.maxAnsweredCount || evidence.BlockingRouterCount < g.minBlockingRouterCount ||
		hasFewerRoutes || hasSentOutput || evidence.IsRetaining
	if g.evidence.HasReleasedRouters && !evidence.HasReleasedRouters {
		g.startedAt = time.Time{} // As after an election, each router that fails holds the drain until two more probe rounds have passed.
	}
	// Routers that restart or return keep adding answers, so only a hundredth of the island shows that the probe round still spreads.
	if evidence.AnsweredCount > g.answeredCount+evidence.EnrolledCount/100 || g.startedAt.IsZero() {
		g.startedAt, g.answeredAt, g.answeredCount = cmp.Or(g.startedAt, now), now, evidence.AnsweredCount
	}
	g.evidence, g.tunnelWaitEndsAt = evidence, now.Add(evidence.TunnelWait)
	g.maxAnsweredCount = max(g.maxAnsweredCount, evidence.AnsweredCount)
	if evidence.DependentCount > 0 {
		g.dependentAt = now
	}
	if evidence.HasMajorityAnswered() {
		if now.Sub(g.observedAt) > maxInterruption {
			g.observedSince = now
		}
		g.observedAt = now
		g.minBlockingRouterCount = min(cmp.Or(g.minBlockingRouterCount, evidence.BlockingRouterCount), evidence.BlockingRouterCount)
	}
	return hasProgressed
}

// isPartialProbeRoundDue reports whether the routers that have answered should get another probe round while blocking routers remain. The
// drain then stops waiting for them, so their later failures cannot hold it. The intervals grow with its age.
func (g *drainGate) isPartialProbeRoundDue(cycle model.Cycle, now time.Time) bool {
	interval := max(cycle.DrainProgressInterval()*2, g.answeredAt.Sub(g.startedAt)/2)
	return g.evidence.AllowsPartialProbeRound && g.evidence.HasMajorityAnswered() && now.Sub(g.answeredAt) >= interval
}

// evaluateDrainGate returns the api.Rollover.DrainResult if the latest evidence opens the gate of key, and otherwise "".
func (m *Machine) evaluateDrainGate(r *Rollover, key *Key, now time.Time) string {
	gate := &key.drain
	evidence := gate.evidence
	if evidence.IsMajoritySilent() && !r.isExpedited() {
		return ""
	}
	if evidence.BlockingRouterCount == 0 && gate.probe.PreviousProbeRound != 0 && evidence.Quiescent {
		gate.drainedAt = cmp.Or(gate.drainedAt, gate.previousProbeRoundAt, now)
		if evidence.NonReportingCount > 0 && !r.isExpedited() && now.Before(m.computeFixedWaitEnd(r)) ||
			m.needsFullEvidence(r, key) && !m.hasFullEvidence(r, evidence) {
			return ""
		}
		return classifyDrain(evidence)
	}
	// With the fallback, each refresh of a stalled peer shows its routes again for a moment.
	if evidence.DependentCount > 0 && !m.allowsDrainFallback(key) {
		gate.drainedAt = time.Time{}
	}
	if deadline, result := m.computeDrainDeadline(r, key); evidence.HasMajorityAnswered() && !now.Before(deadline) &&
		!m.needsFullEvidence(r, key) {
		return result
	}
	if evidence.BlockingRouterCount == 0 || gate.isPartialProbeRoundDue(m.Policy.Cycle, now) {
		// Zero counts alone are no proof, because an update may have been in transit between them.
		gate.probe.PreviousProbeRound = gate.probe.ProbeRound
		gate.probe.ProbeRound = m.generateID()
		gate.isPreviousProbeRoundPartial = evidence.IsPartial()
		gate.previousProbeRoundAt, gate.answeredAt, gate.answeredCount = time.Time{}, now, 0
		if evidence.BlockingRouterCount == 0 {
			gate.previousProbeRoundAt = now
		}
	}
	return ""
}

// classifyDrain returns the api.Rollover.DrainResult of a gate without blocking routers.
func classifyDrain(evidence api.GateEvidence) string {
	switch {
	case evidence.StalledCount > 0:
		return api.DrainUnsigned
	case evidence.SkippedCount+evidence.DisconnectedCount+evidence.NonReportingCount > 0:
		return api.DrainUnconfirmed
	}
	return api.DrainComplete
}

// computeFixedWaitEnd returns until when a scheduled or ordered drain waits in an island of unknown extent. The wait counts from
// when the reporting routers had passed on every re-sign. If the router has stopped without being offered a key, there are none.
func (m *Machine) computeFixedWaitEnd(r *Rollover) time.Time {
	cycle, start := m.Policy.Cycle, r.PhaseStartedAt
	var tunnelWaitEnd time.Time
	for _, key := range m.listRetiringKeys(r) {
		start = clock.SelectLater(start, key.drain.drainedAt)
		if r.SwitchResult == api.SwitchUnreachable { // The re-signs start at a later rollover's switch.
			start = clock.SelectLater(start, key.RetiredAt)
		}
		if successor := m.findRetiringRollover(key, api.PhaseSwitch); successor != nil && r.SwitchResult == api.SwitchUnreachable {
			start = clock.SelectLater(start, successor.PhaseStartedAt)
		}
		tunnelWaitEnd = clock.SelectLater(tunnelWaitEnd, key.drain.tunnelWaitEndsAt)
	}
	if m.hasMissedSwitch(r) && m.findKeyInState(api.KeyActive) == nil && !m.mayHaveSwitchedBetweenKeys(r) &&
		start.Before(cycle.ComputeSigningStop(r.OrderDeadline)) {
		return start.Add(cycle.EmergencyStallTimeout())
	}
	return clock.SelectLater(start.Add(cycle.FreshnessLimit()), tunnelWaitEnd)
}

// mayHaveSwitchedBetweenKeys reports whether the router has used or been offered more than one of the keys that r still drains.
func (m *Machine) mayHaveSwitchedBetweenKeys(r *Rollover) bool {
	offeredCount := 0
	for _, key := range m.listRetiringKeys(r) {
		if key.isRetired() && !cmp.Or(key.ActivatedAt, key.SwitchStartedAt).IsZero() {
			offeredCount++
		}
	}
	return offeredCount > 1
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
	// The key of a removed or faulty router, or one that may be compromised, must not stay valid until its expiry.
	if r.Actor != ActorRecovery && !m.Policy.Decommissioned && !key.mayBeCompromised() {
		overrideAt = clock.SelectLater(overrideAt, m.computeExpiryOverride(key))
	}
	return overrideAt
}

// updateDrainProgress sums the evidence of r's keys, and keeps that of the key with the most routes or blocking routers.
func (m *Machine) updateDrainProgress(r *Rollover, hasProgressed bool, now time.Time) {
	var progress api.DrainProgress
	var evidence []api.GateEvidence
	for _, key := range m.Keys {
		if key.isRetired() && slices.Contains(r.RetiringSKIs, key.SKI) || r.Emergency && m.findEmergencyAwaiting(key, now) != nil {
			progress.RouteCount += key.drain.evidence.RouteCount
			evidence = append(evidence, key.drain.evidence)
		}
	}
	r.storeEvidence(slices.MaxFunc(evidence, func(left, right api.GateEvidence) int {
		return cmp.Or(left.RouteCount-right.RouteCount, left.BlockingRouterCount-right.BlockingRouterCount,
			left.EnrolledCount-right.EnrolledCount)
	}), now)
	if mayHaveFailedRouter(r.evidence) {
		r.failureSeenAt = now
	}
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
	if r.Drain != nil && r.Drain.RouteCount+progress.RouteCount == 0 {
		progress.RoutesPerSecond = r.Drain.RoutesPerSecond
	} else if elapsed := now.Sub(r.peakAt).Seconds(); elapsed > 0 {
		progress.RoutesPerSecond = float64(progress.PeakRouteCount-progress.RouteCount) / elapsed
	}
	r.Drain = &progress
}

// recordDrainEnd records how the drain of one of r's keys ended. A result replaces only a milder one.
func (r *Rollover) recordDrainEnd(result string, evidence api.GateEvidence, end time.Time) {
	if r.DrainResult == "" || r.DrainResult == api.DrainComplete || r.DrainResult == api.DrainUnconfirmed && result != api.DrainComplete {
		r.DrainResult = cmp.Or(result, r.DrainResult)
	}
	count := evidence.BlockingRouterCount + evidence.StalledCount + evidence.DisconnectedCount + evidence.SkippedCount
	if count > r.SkippedCount {
		r.Skipped = selectStoredRouters(slices.Concat(evidence.BlockingRouters, evidence.Stalled, evidence.Disconnected, evidence.Skipped))
		r.SkippedCount = count
	}
	if !r.SigningSwitchedAt.IsZero() {
		r.ResignSeconds = max(r.ResignSeconds, end.Sub(r.SigningSwitchedAt).Seconds())
	}
}

// selectStoredRouters returns the first few routers, without the fields that apply only during a wait.
func selectStoredRouters(routers []api.BlockingRouter) (stored []api.BlockingRouter) {
	for _, router := range routers[:min(len(routers), maxStoredRouters)] {
		router.NextStep = ""
		router.WaitEndsAt = time.Time{}
		stored = append(stored, router)
	}
	return stored
}
