package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// overrideCycles is how long after a publication or switch a holdout is overridden.
const overrideCycles = 144

// ListGates returns the queries whose evidence the machine waits for, and starts the first wave
// of each key that has begun to drain.
func (m *Machine) ListGates(now time.Time) []api.GateQuery {
	if !m.recovered {
		return nil
	}
	var gates []api.GateQuery
	for _, key := range m.Keys {
		switch {
		case now.Before(key.waitUntil):
		case m.needsStageEvidence(key):
			gates = append(gates, api.GateQuery{Position: key.Position})
		case key.isRetired() && m.findRetiringRollover(key, api.PhaseDrain) != nil:
			if key.probe.Wave == 0 {
				key.probe = api.Probe{Key: model.KeyID{ASN: m.asn, SKI: key.SKI}, Wave: m.generateID()}
			}
			key.probe.Emergency = slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool { return r.Emergency && r.Phase == api.PhaseDrain })
			gates = append(gates, api.GateQuery{Probe: key.probe})
		}
	}
	for _, r := range m.Rollovers {
		if r.Phase == api.PhasePurge && !now.Before(r.waitUntil) {
			gates = append(gates, api.GateQuery{Position: r.RevocationPosition, FreshOnly: true})
		}
	}
	return gates
}

func (m *Machine) needsStageEvidence(key *Key) bool {
	if key.State != api.KeyStandby || !key.IsAcknowledged() {
		return false
	}
	r := m.findRolloverInPhase(api.PhaseStage)
	return key.StagedAt.IsZero() || r != nil && key.StagedAt.Before(r.StartedAt)
}

// ApplyEvidence feeds in the answer to a query. It ignores a query that is no longer current.
func (m *Machine) ApplyEvidence(query api.GateQuery, evidence api.GateEvidence, now time.Time) {
	switch {
	case query.Probe.Wave != 0:
		if key := m.FindKey(query.Probe.Key.SKI); key != nil && key.isRetired() && key.probe == query.Probe {
			m.applyDrainEvidence(key, evidence, now)
		}
	case query.FreshOnly:
		for _, r := range m.Rollovers {
			if r.Phase == api.PhasePurge && r.RevocationPosition == query.Position {
				m.applyPurgeEvidence(r, evidence, now)
			}
		}
	default:
		if key := m.findKeyInState(api.KeyStandby); key != nil && key.Position == query.Position && m.needsStageEvidence(key) {
			m.applyStageEvidence(key, evidence, now)
		}
	}
}

func (m *Machine) applyStageEvidence(key *Key, evidence api.GateEvidence, now time.Time) {
	open := evidence.HoldoutCount == 0
	if r := m.findRolloverInPhase(api.PhaseStage); r != nil {
		since := key.AcknowledgedAt
		if !key.StagedAt.IsZero() {
			since = r.StartedAt
		}
		open = m.judgeEvidence(r, key.SKI, evidence, since, now)
	}
	if open && m.checkFixedWait(evidence, key.AcknowledgedAt, &key.waitUntil, now) {
		key.StagedAt = now
	}
}

func (m *Machine) applyDrainEvidence(key *Key, evidence api.GateEvidence, now time.Time) {
	r := m.findRetiringRollover(key, api.PhaseDrain)
	if r == nil || !m.judgeEvidence(r, key.SKI, evidence, r.PhaseStartedAt, now) ||
		!m.checkFixedWait(evidence, r.PhaseStartedAt, &key.waitUntil, now) {
		return
	}
	if evidence.HoldoutCount == 0 && (key.probe.PreviousWave == 0 || !evidence.Quiescent) {
		// Zero counts alone are no proof, because an update may have been in transit between them.
		key.probe.PreviousWave, key.probe.Wave, key.previousWaveAt = key.probe.Wave, m.generateID(), now
		return
	}
	for _, other := range m.Rollovers {
		if other.Phase == api.PhaseDrain && evidence.Quiescent && slices.Contains(other.RetiringSKIs, key.SKI) {
			other.recordResignEnd(key.previousWaveAt)
		}
	}
	m.RevokeKey(key, r.getCause(), now)
}

func (m *Machine) applyPurgeEvidence(r *Rollover, evidence api.GateEvidence, now time.Time) {
	if m.judgeEvidence(r, r.OldSKI, evidence, r.PhaseStartedAt, now) && m.checkFixedWait(evidence, r.PhaseStartedAt, &r.waitUntil, now) {
		m.finishRollover(r, api.PhaseDone, now)
	} else if r.Emergency && evidence.HoldoutCount > 0 && now.Sub(r.heldSince) >= m.Policy.computePropagationTime() {
		// Every view is now current or stale, so the holdouts are faulty. One may be the compromised router.
		r.Holdouts, r.HoldoutCount = evidence.Holdouts, evidence.HoldoutCount
		m.finishRollover(r, api.PhaseDone, now)
	}
}

// judgeEvidence records the holdouts of r's gate, which began at since, and reports whether
// there are none or they are overridden. An override also needs two cycles of evidence, so a
// CA or repository that was down for a day does not override routers that it has not asked yet.
func (m *Machine) judgeEvidence(r *Rollover, ski model.SKI, evidence api.GateEvidence, since, now time.Time) bool {
	r.evidence = evidence
	if evidence.HoldoutCount == 0 {
		return true
	}
	propagationTime := m.Policy.computePropagationTime()
	if r.heldSince.IsZero() || now.Sub(r.lastHeldAt) > propagationTime {
		r.heldSince = now
	}
	r.lastHeldAt = now
	if now.Sub(since) < overrideCycles*m.Policy.Cycle || now.Sub(r.heldSince) < propagationTime {
		return false
	}
	r.Overridden = true
	m.recordRolloverEvent(api.EventGateOverridden, r, ski, now)
	return true
}

// checkFixedWait reports whether routers that cannot report have had their two cycles since
// the given time. If not, it sets *waitUntil to the end of that wait.
func (m *Machine) checkFixedWait(evidence api.GateEvidence, since time.Time, waitUntil *time.Time, now time.Time) bool {
	if end := since.Add(m.Policy.computePropagationTime()); evidence.NonReportingCount > 0 && now.Before(end) {
		*waitUntil = end
		return false
	}
	return true
}

// FindHeldRollover returns a rollover whose gate has had holdouts for three cycles, or nil.
// By then a router that is merely behind has caught up, and one that is down is normally skipped.
func (m *Machine) FindHeldRollover(now time.Time) *api.Rollover {
	for _, r := range m.Rollovers {
		if r.evidence.HoldoutCount > 0 && now.Sub(r.heldSince) >= 3*m.Policy.Cycle {
			return r.buildStatus(now)
		}
	}
	return nil
}

// HasEmergency reports whether an emergency rollover is unfinished.
func (m *Machine) HasEmergency() bool {
	return findFirst(m.Rollovers, func(r *Rollover) bool { return r.Emergency && !r.IsFinished() }) != nil
}
