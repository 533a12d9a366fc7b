package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// ListGates returns the queries whose evidence the machine waits for, and starts the first wave
// of each key that has begun to drain.
func (m *Machine) ListGates(now time.Time) []api.GateQuery {
	if !m.recovered {
		return nil
	}
	var gates []api.GateQuery
	for _, key := range m.Keys {
		switch probe := &key.drain.probe; {
		case m.needsStageEvidence(key, now) && !now.Before(key.waitUntil):
			gates = append(gates, api.GateQuery{Position: key.Position, Emergency: m.isEmergencyStaging(), Signer: m.getQuerySigner(key)})
		case key.isRetired() && m.needsDrainEvidence(key, now):
			if probe.Wave == 0 || probe.HasFallbackWave() != m.needsEarlyRevocation(key) {
				*probe = api.Probe{Key: model.KeyID{ASN: key.ASN, SKI: key.SKI}, Wave: m.generateWave(key)}
			}
			probe.Emergency = slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool { return r.Emergency && r.Phase == api.PhaseDrain })
			gates = append(gates, api.GateQuery{Probe: *probe, AllowsFallback: m.allowsDrainFallback(key)})
		}
	}
	for _, r := range m.Rollovers {
		if r.Phase == api.PhasePurge && !now.Before(r.waitUntil) {
			gates = append(gates, api.GateQuery{Position: r.RevocationPosition, FreshOnly: true, Emergency: r.Emergency})
		}
	}
	return gates
}

func (m *Machine) isEmergencyStaging() bool {
	return slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool { return r.Emergency && r.Phase == api.PhaseStage })
}

// getQuerySigner returns the api.GateQuery.Signer of the stage gate of standby.
func (m *Machine) getQuerySigner(standby *Key) string {
	if r := m.findRolloverInPhase(api.PhaseStage); r != nil && m.needsFallbackEvidence(r, standby) && !m.allowsFallback(r) {
		return m.routerName
	}
	return ""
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
	case query.Probe.Wave != 0:
		if key := m.FindKey(query.Probe.Key.SKI); key != nil && key.isRetired() && key.drain.probe == query.Probe {
			m.applyDrainEvidence(key, evidence, now)
		}
	case query.FreshOnly:
		for _, r := range m.Rollovers {
			if r.Phase == api.PhasePurge && r.RevocationPosition == query.Position {
				m.applyPurgeEvidence(r, evidence, now)
			}
		}
	default:
		key := m.findKeyInState(api.KeyStandby)
		if key != nil && key.Position == query.Position && query.Signer == m.getQuerySigner(key) && m.needsStageEvidence(key, now) {
			m.applyStageEvidence(key, evidence, now)
		}
	}
}

func (r *Rollover) storeEvidence(evidence api.GateEvidence, now time.Time) {
	r.evidence = evidence
	r.evidenceAt = now
	r.NonReportingCount = evidence.NonReportingCount
}

// computeStageDeadline returns the time from which any view that lacks key is stale.
func (m *Machine) computeStageDeadline(key *Key) time.Time {
	return key.AcknowledgedAt.Add(m.Policy.Cycle.FreshnessLimit())
}

// computePurgeDeadline returns the time from which any view that lacks r's revocations is stale.
func (m *Machine) computePurgeDeadline(r *Rollover) time.Time {
	return r.PhaseStartedAt.Add(m.Policy.Cycle.FreshnessLimit())
}

func (m *Machine) isStaged(key *Key, now time.Time) bool {
	return key.IsAcknowledged() && (!key.StagedAt.IsZero() || !now.Before(m.computeStageDeadline(key)))
}

func (m *Machine) isStageGateOpen(r *Rollover, standby *Key, now time.Time) bool {
	// A scheduled rollover confirms recent evidence: a router that was skipped may be back.
	isUrgent := r.Actor == ActorRecovery && !m.needsFallbackEvidence(r, standby) || !r.StageDeadline.IsZero()
	return isUrgent && m.isStaged(standby, now) || r.stagedPosition == standby.Position ||
		!now.Before(m.computeStageGateDeadline(r, standby))
}

// computeStageGateDeadline returns when r's stage gate opens without evidence.
func (m *Machine) computeStageGateDeadline(r *Rollover, standby *Key) time.Time {
	if !m.needsFallbackEvidence(r, standby) {
		return cmp.Or(r.StageDeadline, m.computeStageDeadline(standby))
	}
	deadline := standby.AcknowledgedAt.Add(m.Policy.Cycle.GateOverrideDelay())
	if r.evidence.AwaitedCount > 0 || r.evidenceAt.IsZero() && !m.allowsFallback(r) {
		return clock.SelectLater(deadline, m.computeExpiryOverride(m.findDeliveredKey()))
	}
	return deadline
}

// computeExpiryOverride returns until when a gate keeps key in use. Its expiry would cost its routes at every router.
func (m *Machine) computeExpiryOverride(key *Key) time.Time {
	return key.ExpiresAt.Add(-m.Policy.Cycle.GateOverrideDelay())
}

// needsFallbackEvidence reports whether r may switch to standby only if that costs no router a route in the unsigned fallback.
// A rollover that gives the router a usable key does not wait, because its routes are unsigned meanwhile.
func (m *Machine) needsFallbackEvidence(r *Rollover, standby *Key) bool {
	return !standby.IsInAllViews && m.hasUsableKey() && r.StageDeadline.IsZero()
}

// hasUsableKey reports whether the key that the router last reported is unrevoked and certified for its ASN.
func (m *Machine) hasUsableKey() bool {
	key := m.findDeliveredKey()
	return key != nil && key.isUnrevoked() && key.ASN == m.Policy.ASN
}

// awaitsFallback reports whether r's latest evidence has a router that lacks standby and carries signed routes. A router that
// seems dead counts too while the fallback does not protect every router.
func (m *Machine) awaitsFallback(r *Rollover, standby *Key) bool {
	return m.needsFallbackEvidence(r, standby) && r.evidence.AwaitedCount+r.evidence.CountUnprotected() > 0
}

func (m *Machine) needsStageEvidence(key *Key, now time.Time) bool {
	if key.State != api.KeyStandby || !key.IsAcknowledged() {
		return false
	}
	r := m.findRolloverInPhase(api.PhaseStage)
	return !m.isStaged(key, now) || r != nil && !m.isStageGateOpen(r, key, now)
}

func (m *Machine) applyStageEvidence(key *Key, evidence api.GateEvidence, now time.Time) {
	key.IsInAllViews = key.IsInAllViews || evidence.IsConfirmedByAll()
	isOpen := m.evaluateViewGate(evidence, false, &key.waitUntil, now)
	if isOpen && key.StagedAt.IsZero() {
		key.StagedAt = now
	}
	r := m.findRolloverInPhase(api.PhaseStage)
	if r == nil {
		return
	}
	r.storeEvidence(evidence, now)
	switch {
	case m.awaitsFallback(r, key):
		if evidence.HoldoutCount == 0 {
			key.waitUntil = now.Add(m.Policy.Cycle.PollInterval()) // See evaluateViewGate.
		}
	case isOpen || !now.Before(m.computeStageDeadline(key)):
		r.stagedPosition = key.Position
	}
}

func (m *Machine) applyPurgeEvidence(r *Rollover, evidence api.GateEvidence, now time.Time) {
	r.storeEvidence(evidence, now)
	switch {
	case !m.evaluateViewGate(evidence, r.Emergency, &r.waitUntil, now):
	case r.Emergency && m.awaitsStopCommand():
		r.waitUntil = now.Add(m.Policy.Cycle.PollInterval())
	default:
		m.finishPurge(r, now)
	}
}

// evaluateViewGate reports whether evidence opens a stage or purge gate before its deadline.
// The repository answers at once for a gate without holdouts, so if such a gate stays closed,
// *waitUntil is set to the time of the next query.
func (m *Machine) evaluateViewGate(evidence api.GateEvidence, ignoreNonReporting bool, waitUntil *time.Time, now time.Time) bool {
	if evidence.HoldoutCount > 0 {
		return false
	}
	if evidence.IsMajoritySilent() || evidence.NonReportingCount > 0 && !ignoreNonReporting {
		*waitUntil = now.Add(m.Policy.Cycle.PollInterval())
		return false
	}
	return true
}
