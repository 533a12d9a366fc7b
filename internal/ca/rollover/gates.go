package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// stageGate is the evidence that this process has collected for the standby at its Position.
type stageGate struct {
	// observedAt is when the latest evidence arrived. outageDuration sums the earlier gaps; see computeOutageStart.
	observedAt     time.Time
	outageDuration time.Duration
	// isConfirmed means that some evidence had no blocking router.
	isConfirmed bool
	// Evidence has opened the gate for the rollover openRolloverID. It expires at openUntil, or when the router returns from a failure.
	openRolloverID string
	openUntil      time.Time
}

func (g *stageGate) isOpenFor(r *Rollover, now time.Time) bool {
	return g.openRolloverID == r.ID && now.Before(g.openUntil)
}

// computeEvidenceLifetime returns how long evidence describes the present.
func (m *Machine) computeEvidenceLifetime() time.Duration {
	return min(maxEvidenceDelay, time.Duration(m.Policy.Cycle)/2)
}

// ListGates returns the queries whose evidence the machine waits for, and starts the first probe round
// of each key that has begun to drain.
func (m *Machine) ListGates(now time.Time) []api.GateQuery {
	if !m.recovered {
		return nil
	}
	var gates []api.GateQuery
	for _, key := range m.Keys {
		switch probe, r := &key.drain.probe, m.findEvidenceConsumer(key, now); {
		case m.needsStageEvidence(key, now):
			gates = append(gates, m.buildStageQuery(key, now))
		case r != nil:
			if probe.ProbeRound == 0 {
				*probe = api.Probe{Key: model.KeyID{ASN: key.ASN, SKI: key.SKI}, ProbeRound: m.generateID()}
			}
			probe.Emergency = slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool { return r.isExpedited() && r.Phase == api.PhaseDrain })
			gates = append(gates, m.buildDrainQuery(r, key, now))
		}
	}
	for _, r := range m.Rollovers {
		if r.Phase == api.PhasePurge {
			gates = append(gates, m.buildPurgeQuery(r))
		}
	}
	return gates
}

func (m *Machine) buildStageQuery(standby *Key, now time.Time) api.GateQuery {
	query := api.GateQuery{Router: m.routerName, Position: standby.Position}
	query.NeedsKnownExtent = now.Before(m.computeStageDeadline(standby, now))
	switch r := m.findRolloverInPhase(api.PhaseStage); {
	case r == nil:
	case !m.awaitsWholeIsland(r):
		query.Emergency = r.isExpedited()
	case now.Before(m.computeViewExpiry(standby)):
		query.Silent = api.SilentAwaited
	default:
		query.Silent = api.SilentSkipped
	}
	return query
}

// buildPurgeQuery covers the federation for an emergency, because a thief can use the key in any island.
func (m *Machine) buildPurgeQuery(r *Rollover) api.GateQuery {
	query := api.GateQuery{Position: r.RevocationPosition, FreshOnly: true, Emergency: r.isExpedited()}
	if !r.Emergency {
		query.Router = m.routerName
	}
	return query
}

// allowsFallback reports whether r, or a request that is queued behind it, has AllowFallback.
func (m *Machine) allowsFallback(r *Rollover) bool {
	return r.AllowFallback || slices.ContainsFunc(m.Rollovers, func(later *Rollover) bool {
		return later.AllowFallback && later.Phase == api.PhaseQueued
	})
}

// ApplyEvidence feeds in the answer to a query. It ignores a query that is no longer current.
func (m *Machine) ApplyEvidence(query api.GateQuery, evidence api.GateEvidence, now time.Time) {
	switch {
	case query.Probe.ProbeRound != 0:
		if key := m.FindKey(query.Probe.Key.SKI); key != nil && key.drain.probe == query.Probe {
			m.applyDrainEvidence(key, evidence, now)
		}
	case query.FreshOnly:
		for _, r := range m.Rollovers {
			if r.Phase == api.PhasePurge && m.buildPurgeQuery(r) == query {
				m.applyPurgeEvidence(r, query, evidence, now)
			}
		}
	default:
		key := m.findKeyInState(api.KeyStandby)
		if key != nil && m.needsStageEvidence(key, now) && m.buildStageQuery(key, now) == query {
			m.applyStageEvidence(key, query, evidence, now)
		}
	}
}

func (r *Rollover) storeEvidence(evidence api.GateEvidence, now time.Time) {
	r.evidence = evidence
	r.evidenceAt = now
	r.NonReportingCount = evidence.NonReportingCount
}

// computeStageDeadline returns when key has been in a serving repository for two cycles, so that any view that lacks it is stale.
func (m *Machine) computeStageDeadline(key *Key, now time.Time) time.Time {
	deadline := key.AcknowledgedAt.Add(m.Policy.Cycle.FreshnessLimit())
	if !key.StagedAt.IsZero() {
		return deadline
	}
	return deadline.Add(key.stage.outageDuration + max(now.Sub(m.computeOutageStart(key)), 0))
}

// computeOutageStart returns from when the lack of evidence for key counts as an outage of the repository. The driver
// polls far more often. The time before this process's first evidence is unknown, and counts too.
func (m *Machine) computeOutageStart(key *Key) time.Time {
	return clock.SelectLater(key.AcknowledgedAt, key.stage.observedAt).Add(time.Duration(m.Policy.Cycle) / 4)
}

// recordStageTimeout sets the StagedAt of a standby whose wait has ended without an open gate.
func (m *Machine) recordStageTimeout(now time.Time) {
	if key := m.findKeyInState(api.KeyStandby); key != nil && m.isStaged(key, now) {
		key.StagedAt = cmp.Or(key.StagedAt, now)
	}
}

// computeViewExpiry returns the time from which any view that lacks key has lost this CA's keys with their manifest.
func (m *Machine) computeViewExpiry(key *Key) time.Time {
	return key.AcknowledgedAt.Add(m.Policy.ManifestLifetime)
}

// computePurgeDeadline returns the time from which any view that lacks r's revocations is stale.
func (m *Machine) computePurgeDeadline(r *Rollover) time.Time {
	return r.PhaseStartedAt.Add(m.Policy.Cycle.FreshnessLimit())
}

func (m *Machine) isStaged(key *Key, now time.Time) bool {
	return key.IsAcknowledged() && (!key.StagedAt.IsZero() || !now.Before(m.computeStageDeadline(key, now)))
}

// isStageGateOpen relies on an earlier opening only for an urgent key, which must not need the repository.
func (m *Machine) isStageGateOpen(r *Rollover, standby *Key, now time.Time) bool {
	isUrgent := r.Actor == ActorRecovery && !m.awaitsWholeIsland(r) || !r.StageDeadline.IsZero()
	return isUrgent && m.isStaged(standby, now) || standby.stage.isOpenFor(r, now) ||
		!now.Before(m.computeStageGateDeadline(r, standby, now))
}

// computeStageGateDeadline returns when r's stage gate opens without evidence.
func (m *Machine) computeStageGateDeadline(r *Rollover, standby *Key, now time.Time) time.Time {
	deadline := cmp.Or(r.StageDeadline, m.computeStageDeadline(standby, now))
	if m.awaitsWholeIsland(r) { // Evidence gets time to arrive even for an old standby.
		deadline = clock.SelectLater(m.computeStageOverride(standby.AcknowledgedAt), r.PhaseStartedAt.Add(m.Policy.Cycle.PollInterval()))
	}
	return clock.SelectEarliestSet(deadline, m.computeLatestSwitchTime(r, standby))
}

// computeStageOverride returns until when the routers that lack a key of publishedAt hold a scheduled switch.
func (m *Machine) computeStageOverride(publishedAt time.Time) time.Time {
	return clock.SelectLater(publishedAt.Add(m.Policy.Cycle.GateOverrideDelay()), m.computeExpiryOverride(m.findDeliveredKey()))
}

// computeExpiryOverride returns until when a gate keeps key in use. Its expiry would cost its routes at every router.
func (m *Machine) computeExpiryOverride(key *Key) time.Time {
	return key.ExpiresAt.Add(-m.Policy.Cycle.GateOverrideDelay())
}

// awaitsWholeIsland reports whether r's switch needs every router of the island to confirm the key. A rollover
// that gives the router a usable key waits at most two cycles, because its routes are unsigned meanwhile.
func (m *Machine) awaitsWholeIsland(r *Rollover) bool {
	return m.hasUsableKey() && r.StageDeadline.IsZero() && !m.allowsFallback(r)
}

// hasUsableKey reports whether the key that the router last reported is unrevoked and certified for its ASN.
func (m *Machine) hasUsableKey() bool {
	key := m.findDeliveredKey()
	return key != nil && key.isUnrevoked() && key.ASN == m.Policy.ASN
}

func (m *Machine) needsStageEvidence(key *Key, now time.Time) bool {
	if key.State != api.KeyStandby || !key.IsAcknowledged() {
		return false
	}
	r := m.findRolloverInPhase(api.PhaseStage)
	return !m.isStaged(key, now) || r != nil && !m.isStageGateOpen(r, key, now)
}

func (m *Machine) applyStageEvidence(key *Key, query api.GateQuery, evidence api.GateEvidence, now time.Time) {
	gate := &key.stage
	gate.outageDuration += max(now.Sub(m.computeOutageStart(key)), 0)
	gate.observedAt = now
	gate.isConfirmed = gate.isConfirmed || evidence.BlockingRouterCount == 0 && !evidence.IsMajoritySilent()
	isOpen := evidence.IsOpen(query)
	if isOpen && key.StagedAt.IsZero() {
		key.StagedAt = now
	}
	if r := m.findRolloverInPhase(api.PhaseStage); r != nil {
		r.storeEvidence(evidence, now)
		if isOpen {
			gate.openRolloverID, gate.openUntil = r.ID, now.Add(m.computeEvidenceLifetime())
		}
	}
}

func (m *Machine) applyPurgeEvidence(r *Rollover, query api.GateQuery, evidence api.GateEvidence, now time.Time) {
	r.storeEvidence(evidence, now)
	if evidence.IsOpen(query) && (!r.Emergency || !m.awaitsStopCommand()) {
		m.finishPurge(r, now)
	}
}
