package rollover

import (
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// computePropagationTime returns the time after which every fresh view holds a publication.
// It is the fixed wait for routers that cannot report, and an emergency's staging deadline.
func (p Policy) computePropagationTime() time.Duration { return 2 * p.Cycle }

// computeEmergencyTimeout returns how long an emergency waits for a switch or a drain.
func (p Policy) computeEmergencyTimeout() time.Duration { return p.Cycle / 10 }

// computeUnreachableTimeout returns how long an emergency retries a router that does not answer.
func (p Policy) computeUnreachableTimeout() time.Duration {
	return min(p.computeEmergencyTimeout(), 5*time.Second)
}

func (r *Rollover) enterPhase(phase string, now time.Time) {
	r.Phase, r.PhaseStartedAt = phase, now
	r.evidence, r.heldSince = api.GateEvidence{}, time.Time{}
}

// advanceRollover makes at most one transition. The purge phase ends on evidence alone.
func (m *Machine) advanceRollover(r *Rollover, now time.Time) {
	switch r.Phase {
	case api.PhaseQueued:
		m.advanceQueued(r, now)
	case api.PhasePublish, api.PhaseStage:
		m.advanceStage(r, now)
	case api.PhaseSwitch:
		m.advanceSwitch(r, now)
	case api.PhaseDrain:
		m.advanceDrain(r, now)
	case api.PhaseRevoke:
		m.advanceRevoke(r, now)
	}
}

func (m *Machine) advanceQueued(r *Rollover, now time.Time) {
	switch {
	case r.Emergency:
		m.startEmergency(r, now)
	case m.Policy.Decommissioned:
		m.finishRollover(r, api.PhasePreempted, now)
	case m.contact.observed && !m.HasPendingSwitch() && m.findRolloverInPhase(api.PhaseDrain, api.PhaseRevoke) == nil:
		m.Quarantined = false
		m.startRollover(r, now)
	}
}

// HasPendingSwitch reports whether a rollover has started and not yet switched.
func (m *Machine) HasPendingSwitch() bool {
	return m.findRolloverInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch) != nil
}

func (m *Machine) startRollover(r *Rollover, now time.Time) {
	if key := m.findSigningKey(); key != nil {
		r.OldSKI = key.SKI
	}
	r.StartedAt = now
	r.enterPhase(api.PhasePublish, now)
	m.recordRolloverEvent(api.EventRolloverStarted, r, r.OldSKI, now)
	if standby := m.findKeyInState(api.KeyStandby); standby != nil && (r.AllKeys || r.Quarantine) {
		m.RevokeKey(standby, r.getCause(), now)
	}
}

// startEmergency pre-empts the rollovers that have not switched. Those that have switched
// continue, and finish when this one revokes their keys.
func (m *Machine) startEmergency(emergency *Rollover, now time.Time) {
	isEarlier := true
	for _, r := range m.Rollovers {
		switch {
		case r == emergency:
			isEarlier = false
		case r.Emergency && r.Phase == api.PhaseSwitch:
			r.enterPhase(api.PhaseDrain, now) // Its keys keep their earlier deadline.
		case r.isInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch),
			r.Phase == api.PhaseQueued && isEarlier && emergency.Quarantine:
			m.finishRollover(r, api.PhasePreempted, now)
		}
	}
	m.Quarantined = emergency.Quarantine
	m.exposeUnknownKeys()
	m.startRollover(emergency, now)
}

func (m *Machine) advanceStage(r *Rollover, now time.Time) {
	if m.abortDelivery(r, now) {
		return
	}
	standby := m.findKeyInState(api.KeyStandby)
	if standby == nil || !standby.IsAcknowledged() {
		if r.Phase != api.PhasePublish {
			r.enterPhase(api.PhasePublish, now)
		}
		return
	}
	r.NewSKI, r.PublicationAcknowledgedAt = standby.SKI, clock.SelectLater(r.StartedAt, standby.AcknowledgedAt)
	if r.Phase == api.PhasePublish {
		r.enterPhase(api.PhaseStage, now)
	} else if standby.historyKnown && m.contact.reachable && m.isStageGateOpen(r, standby, now) {
		m.retireKeys(r)
		standby.State = api.KeyActive
		r.StageSeconds = now.Sub(r.StartedAt).Seconds()
		r.enterPhase(api.PhaseSwitch, now)
	}
}

func (m *Machine) isStageGateOpen(r *Rollover, standby *Key, now time.Time) bool {
	switch {
	case r.Emergency:
		return !standby.StagedAt.IsZero() || now.Sub(standby.AcknowledgedAt) >= m.Policy.computePropagationTime()
	case r.Actor == ActorRecovery:
		return !standby.StagedAt.IsZero()
	default:
		// A scheduled rollover confirms the gate: a router that was skipped earlier may be back.
		return !standby.StagedAt.Before(r.StartedAt)
	}
}

// abortDelivery ends a rollover's attempt to deliver a key if the router must not or, in an
// emergency, cannot receive one. An emergency still revokes the earlier keys.
func (m *Machine) abortDelivery(r *Rollover, now time.Time) bool {
	unreachable := !m.contact.reachable && !m.contact.failedAt.Before(r.StartedAt.Add(m.Policy.computeUnreachableTimeout()))
	if m.mayHoldKey() && (!r.Emergency || !unreachable) {
		return false
	}
	if !r.Emergency {
		m.finishRollover(r, api.PhasePreempted, now)
		return true
	}
	m.exposeUnknownKeys()
	m.retireKeys(r)
	r.NewSKI, r.StageSeconds = model.SKI{}, now.Sub(r.StartedAt).Seconds()
	m.revokeRetiringKeys(r, now)
	return true
}

// retireKeys assigns to r every key, other than the standby, whose revocation is not yet acknowledged.
func (m *Machine) retireKeys(r *Rollover) {
	for _, key := range m.Keys {
		if key.State == api.KeyActive {
			key.State, key.PrivateKey = api.KeyDraining, nil
		}
		if key.isRetired() || key.State == api.KeyRevoked && !key.IsAcknowledged() {
			r.RetiringSKIs = append(r.RetiringSKIs, key.SKI)
		}
	}
}

func (k *Key) isRetired() bool { return k.State == api.KeyDraining || k.State == api.KeyExposed }

// GetDelivery returns the key that the driver must deliver to the router, or nil.
func (m *Machine) GetDelivery() *Key {
	if key := m.findSwitchingKey(); key != nil && key.PrivateKey != nil && m.contact.observed {
		return key
	}
	return nil
}

func (m *Machine) findSwitchingKey() *Key {
	if r := m.findRolloverInPhase(api.PhaseSwitch); r != nil {
		return m.FindKey(r.NewSKI)
	}
	return nil
}

func (m *Machine) advanceSwitch(r *Rollover, now time.Time) {
	key := m.FindKey(r.NewSKI)
	switch {
	case key == nil || key.State != api.KeyActive || key.PrivateKey == nil && key.SKI != m.DeliveredSKI:
		r.enterPhase(api.PhasePublish, now)
	case m.contact.status.SigningSKI == key.SKI:
		// The router's clock is more exact than the response's arrival, unless it is skewed.
		r.SigningSwitchedAt = m.contact.status.SwitchedAt
		if r.SigningSwitchedAt.Before(r.PhaseStartedAt) || r.SigningSwitchedAt.After(now) {
			r.SigningSwitchedAt = now
		}
		key.ActivatedAt, key.PrivateKey = r.SigningSwitchedAt, nil
		r.enterPhase(api.PhaseDrain, now)
		m.recordRolloverEvent(api.EventSigningSwitched, r, key.SKI, now)
	case m.abortDelivery(r, now):
	case r.Emergency && m.contact.observedAt.Sub(r.PhaseStartedAt) >= m.Policy.computeEmergencyTimeout():
		// The router answers but does not sign with the key, which its view may lack.
		m.revokeRetiringKeys(r, now)
	}
}

func (m *Machine) advanceDrain(r *Rollover, now time.Time) {
	drained := findFirst(m.listRetiringKeys(r), (*Key).isRetired) == nil
	if !drained && (!r.Emergency || now.Sub(r.PhaseStartedAt) < m.Policy.computeEmergencyTimeout()) {
		return
	}
	if !drained || r.ResignSeconds == 0 {
		r.recordResignEnd(now)
	}
	m.revokeRetiringKeys(r, now)
}

func (r *Rollover) recordResignEnd(end time.Time) {
	if !r.SigningSwitchedAt.IsZero() {
		r.ResignSeconds = max(r.ResignSeconds, end.Sub(r.SigningSwitchedAt).Seconds())
	}
}

func (m *Machine) revokeRetiringKeys(r *Rollover, now time.Time) {
	for _, key := range m.listRetiringKeys(r) {
		m.RevokeKey(key, r.getCause(), now)
	}
	r.enterPhase(api.PhaseRevoke, now)
}

func (m *Machine) advanceRevoke(r *Rollover, now time.Time) {
	var position model.Position
	for _, key := range m.listRetiringKeys(r) {
		if !key.IsAcknowledged() {
			return
		}
		if key.Position.Compare(position) > 0 {
			position = key.Position
		}
	}
	r.RevocationPosition, r.RevocationAcknowledgedAt = position, now
	r.enterPhase(api.PhasePurge, now)
	if position == (model.Position{}) {
		m.finishRollover(r, api.PhaseDone, now) // The router had no earlier key.
	}
}

func (m *Machine) finishRollover(r *Rollover, phase string, now time.Time) {
	if r.Phase == api.PhasePurge {
		r.PurgeSeconds = now.Sub(r.PhaseStartedAt).Seconds()
	}
	r.TotalSeconds, r.RetiringSKIs = now.Sub(r.StartedAt).Seconds(), nil
	r.enterPhase(phase, now)
	m.recordRolloverEvent(api.EventRolloverFinished, r, r.NewSKI, now)
}
