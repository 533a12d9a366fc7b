package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func (r *Rollover) enterPhase(phase string, now time.Time) {
	r.Phase, r.PhaseStartedAt = phase, now
	r.evidence = api.GateEvidence{}
	r.evidenceAt = time.Time{}
}

// advanceRollover makes at most one transition.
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
	case api.PhasePurge:
		m.advancePurge(r, now)
	}
}

func (m *Machine) advanceQueued(r *Rollover, now time.Time) {
	switch {
	case r.Quarantine || r.Emergency && m.Policy.Decommissioned:
		m.startEmergency(r, now)
	case m.Policy.Decommissioned:
		m.finishRollover(r, api.PhasePreempted, now)
	case m.isQuarantineBinding, m.Quarantined && !r.Durable:
		// A successor that found the quarantine in the record, but not this request, would revoke the new key.
	case m.isOrderWaiting(r):
	case r.isOrdered() && m.contact.attempted:
		m.startOrderedEmergency(r, now)
	case r.Emergency && m.contact.attempted:
		m.startEmergency(r, now)
	case m.contact.observed && !m.HasPendingSwitch() && !m.awaitsEarlierRevocation(now):
		m.startRollover(r, now)
	}
}

// awaitsEarlierRevocation reports whether a queued rollover must wait. A drain that stays held does not stop the router's rotation.
func (m *Machine) awaitsEarlierRevocation(now time.Time) bool {
	return slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool {
		return r.Phase == api.PhaseRevoke || r.Phase == api.PhaseDrain && now.Sub(r.PhaseStartedAt) < m.Policy.Cycle.GateOverrideDelay()
	})
}

// HasPendingSwitch reports whether a rollover has started and not yet switched.
func (m *Machine) HasPendingSwitch() bool {
	return m.findRolloverInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch) != nil
}

func (m *Machine) startRollover(r *Rollover, now time.Time) {
	if key := m.findReplacedKey(r); key != nil {
		r.OldSKI = key.SKI
	}
	if r.Actor != ActorRecovery {
		m.Replacements = Replacements{}
	}
	m.Quarantined = r.Quarantine
	r.StartedAt = now
	r.enterPhase(api.PhasePublish, now)
	m.recordRolloverEvent(api.EventRolloverStarted, r, r.OldSKI, now)
	m.discardStandby(r, now)
}

func (m *Machine) discardStandby(r *Rollover, now time.Time) {
	request := api.RolloverRequest{Emergency: r.Emergency, AllKeys: r.AllKeys, Quarantine: r.Quarantine}
	switch standby := m.findKeyInState(api.KeyStandby); {
	case standby == nil || !discardsStandby(request, standby) || !r.mayRetireKey(standby):
	case r.isOrdered() && standby.External: // The router may already sign with it.
		standby.enterState(api.KeyExposed)
	default:
		m.RevokeKey(standby, r.getCause(), now)
	}
}

// discardsStandby is also true for an emergency on an external router, which holds its own standby.
func discardsStandby(request api.RolloverRequest, standby *Key) bool {
	return request.AllKeys || request.Quarantine || request.Emergency && standby.External
}

func (m *Machine) advanceStage(r *Rollover, now time.Time) {
	if m.abortSwitch(r, now) {
		return
	}
	standby := m.findKeyInState(api.KeyStandby)
	if standby == nil || !standby.IsAcknowledged() {
		if r.Phase != api.PhasePublish {
			r.enterPhase(api.PhasePublish, now)
		} else if standby != nil && r.Emergency && !now.Before(m.computePublicationDeadline(r)) && m.maySwitchTo(r, standby) {
			// The router sends its routes unsigned until its view has the key, so the drain keeps them reachable.
			m.startSwitch(r, standby, now)
		}
		return
	}
	r.NewSKI = standby.SKI
	r.PublicationAcknowledgedAt = clock.SelectLater(r.StartedAt, standby.AcknowledgedAt)
	if r.isExpedited() || m.needsUrgentKey() {
		r.StageDeadline = cmp.Or(r.StageDeadline, standby.AcknowledgedAt.Add(m.Policy.Cycle.EmergencyStageTimeout()))
	}
	if r.Phase == api.PhasePublish {
		r.enterPhase(api.PhaseStage, now)
	} else if m.isStageGateOpen(r, standby, now) && m.maySwitchTo(r, standby) {
		if m.awaitsWholeIsland(r) && !standby.stage.isOpenFor(r, now) {
			r.Overridden = true
			m.recordRolloverEvent(api.EventGateOverridden, r, standby.SKI, now)
		}
		m.startSwitch(r, standby, now)
	}
}

func (m *Machine) maySwitchTo(r *Rollover, standby *Key) bool {
	return (standby.historyKnown || standby.External) && m.contact.reachable && r.maySwitch() &&
		!m.hasQueuedEmergency() // It pre-empts r, and would have to revoke a standby whose switch has begun.
}

func (m *Machine) startSwitch(r *Rollover, standby *Key, now time.Time) {
	if active := m.findKeyInState(api.KeyActive); active != nil {
		active.enterState(api.KeyDraining)
	}
	m.retireKeys(r)
	standby.enterState(api.KeyActive)
	standby.SwitchStartedAt = now
	r.NewSKI, r.StageSeconds = standby.SKI, now.Sub(r.StartedAt).Seconds()
	r.enterPhase(api.PhaseSwitch, now)
}

// maySwitch keeps a rollover that is not urgent from using up the standby while the CA cannot publish the next one.
func (r *Rollover) maySwitch() bool { return r.Durable || r.Emergency || r.Actor == ActorRecovery }

// abortSwitch ends a rollover's attempt to switch if the router must not or, in an emergency,
// cannot receive a key. An emergency still revokes the earlier keys.
func (m *Machine) abortSwitch(r *Rollover, now time.Time) bool {
	switch {
	case !m.mayHoldKey():
		r.SwitchResult = api.SwitchWithheld
	case !r.Emergency:
		return false
	case !m.contact.reachable && !m.contact.failedAt.Before(m.computeContactDeadline(r)),
		// An order's deadline does not wait for the timeout of one more call.
		!m.contact.reachable && !m.contact.failedAt.IsZero() && r.isOrdered() && !now.Before(r.OrderDeadline):
		r.SwitchResult = api.SwitchUnreachable
	case m.lacksEmergencyKey(r) && !now.Before(m.computeSwitchDeadline(r)):
		r.SwitchResult = api.SwitchTimeout
	default:
		return false
	}
	if !r.Emergency {
		m.finishRollover(r, api.PhasePreempted, now)
		return true
	}
	offered := m.findSwitchingKey()
	if offered != nil && offered.External {
		offered.enterState(api.KeyStandby) // A recovery rollover offers it again.
	}
	r.NewSKI = model.SKI{}
	r.StageSeconds = now.Sub(r.StartedAt).Seconds()
	if !r.isOrdered() {
		m.exposeUnknownKeys()
		m.exposeUnprovenStandby()
	} else if offered != nil { // It stays active, because the router may sign with it. Otherwise replaceLostKey follows.
		offered.PrivateKey = nil
	}
	m.retireKeys(r)
	if r.isOrdered() || r.SwitchResult == api.SwitchUnreachable {
		r.enterPhase(api.PhaseDrain, now) // The drain tells a stopped router from one that is slow, restarts or is cut off from its CA.
	} else {
		m.revokeRetiringKeys(r, now)
	}
	return true
}

// retireKeys assigns to r every key, other than the standby, that it may retire and whose revocation is not yet acknowledged.
func (m *Machine) retireKeys(r *Rollover) {
	r.RetiringSKIs = nil
	for _, key := range m.Keys {
		if key.State != api.KeyStandby && !key.isRevocationAcknowledged() && r.mayRetireKey(key) {
			r.RetiringSKIs = append(r.RetiringSKIs, key.SKI)
			if key.State == api.KeyActive {
				key.enterState(api.KeyDraining)
			}
		}
	}
}

// GetDelivery returns the key that the driver must deliver, or to which an external router must switch, or nil.
func (m *Machine) GetDelivery() *Key {
	if key := m.findSwitchingKey(); key != nil && (key.PrivateKey != nil || key.External) && m.contact.observed {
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
	case key == nil || key.State != api.KeyActive || key.External != m.Policy.External,
		key.PrivateKey == nil && !key.External && key.SKI != m.DeliveredSKI:
		r.enterPhase(api.PhasePublish, now)
	case m.contact.hasSwitchedTo(key):
		m.completeSwitch(r, key, now)
	case m.abortSwitch(r, now):
	case r.Emergency && !m.contact.observedAt.Before(m.computeSwitchDeadline(r)):
		r.SwitchResult = api.SwitchTimeout
		m.revokeRetiringKeys(r, now)
	}
}

func (m *Machine) completeSwitch(r *Rollover, key *Key, now time.Time) {
	status := m.contact.status
	r.SwitchResult, r.SigningSwitchedAt = api.SwitchSigning, now
	if status.SigningSKI.IsZero() {
		r.SwitchResult = api.SwitchUnsigned
	}
	// The router's clock is more exact than the response's arrival, unless it is skewed.
	if isWithin(status.SwitchedAt, r.PhaseStartedAt, now) {
		r.SigningSwitchedAt = status.SwitchedAt
	}
	activatedAt := r.SigningSwitchedAt
	if isWithin(status.ActivatedAt, r.PhaseStartedAt, activatedAt) {
		activatedAt = status.ActivatedAt
	} else if r.loaded && !key.External {
		activatedAt = r.PhaseStartedAt // A restart of the router may have reset SwitchedAt.
	}
	m.recordActivation(key, activatedAt, r.SigningSwitchedAt)
	r.enterPhase(api.PhaseDrain, now)
	m.recordRolloverEvent(api.EventSigningSwitched, r, key.SKI, now)
}

func isWithin(instant, earliest, latest time.Time) bool {
	return !instant.Before(earliest) && !instant.After(latest)
}

// recordActivation starts the time in use of key at activatedAt, and ends that of every other key at switchedAt.
func (m *Machine) recordActivation(key *Key, activatedAt, switchedAt time.Time) {
	key.PrivateKey = nil
	if !key.ActivatedAt.IsZero() {
		return
	}
	for _, other := range m.Keys {
		if !other.isRevocationAcknowledged() {
			other.endUse(switchedAt)
		}
	}
	key.ActivatedAt = activatedAt
	key.SwitchStartedAt = time.Time{}
	key.PreviousSKI = m.LastActivatedSKI
	key.First = m.IsNew
	m.LastActivatedSKI, m.IsNew = key.SKI, false
}

func (k *Key) endUse(end time.Time) {
	if !k.ActivatedAt.IsZero() && k.RetiredAt.IsZero() {
		k.RetiredAt = end
	}
}

func (m *Machine) advanceDrain(r *Rollover, now time.Time) {
	if r.Emergency {
		terms := Retirement{RetirementEmergency, m.computeEmergencyDrainLimit(r)}
		for _, key := range m.listRetiringKeys(r) {
			key.tightenRetirement(terms)
		}
	}
	m.revokeDrainedKeys(now)
	if findFirst(m.listRetiringKeys(r), (*Key).isRetired) != nil {
		deadline, result := m.computeEmergencyDrainDeadline(r)
		if !r.Emergency || now.Before(deadline) {
			return
		}
		r.recordDrainEnd(result, r.evidence, now)
	} else if r.DrainResult == "" && r.awaitsOnlyNonReporting() { // The repository was first at the deadline.
		r.recordDrainEnd(api.DrainUnconfirmed, r.evidence, now)
	} else if r.DrainResult == "" && len(r.RetiringSKIs) > 0 {
		r.recordDrainEnd(api.DrainInterrupted, r.evidence, now)
	}
	m.revokeRetiringKeys(r, now)
}

func (m *Machine) revokeRetiringKeys(r *Rollover, now time.Time) {
	for _, key := range m.listRetiringKeys(r) {
		m.RevokeKey(key, r.getCause(), now)
	}
	r.enterPhase(api.PhaseRevoke, now)
}

func (m *Machine) advanceRevoke(r *Rollover, now time.Time) {
	keys := m.listRetiringKeys(r)
	if r.Emergency {
		keys = append(keys, m.formerKeys...)
	}
	// Without an acknowledged request, this process may be superseded and know only some of the keys.
	if r.Emergency && !r.Durable || findFirst(keys, func(key *Key) bool { return !key.IsAcknowledged() }) != nil {
		return
	}
	for _, key := range keys {
		r.RevokedSKIs = append(r.RevokedSKIs, key.SKI)
	}
	if r.Emergency {
		keys = append(keys, m.listRecentlyRevokedKeys(now)...)
	}
	for _, key := range keys {
		if key.Position.Compare(r.RevocationPosition) > 0 {
			r.RevocationPosition = key.Position
		}
	}
	r.RevocationAcknowledgedAt = now
	m.queueSuccessorEmergency(r, now)
	r.enterPhase(api.PhasePurge, now)
	if len(keys) == 0 {
		m.finishRollover(r, api.PhaseDone, now)
	}
}

// listRecentlyRevokedKeys returns the keys whose revocation is acknowledged, and may still be missing from a fresh view.
func (m *Machine) listRecentlyRevokedKeys(now time.Time) []*Key {
	return slices.DeleteFunc(append(slices.Clone(m.Keys), m.revokedFormerKey), func(key *Key) bool {
		return key == nil || !key.isRevocationAcknowledged() || now.Sub(key.AcknowledgedAt) >= m.Policy.Cycle.FreshnessLimit()
	})
}

// advancePurge ends the purge once every view is either current or stale. Evidence can end it earlier.
func (m *Machine) advancePurge(r *Rollover, now time.Time) {
	if !now.Before(m.computePurgeDeadline(r)) {
		m.finishPurge(r, now)
	}
}

// finishPurge records who may still use the revoked keys, which includes the routers that the gate has skipped.
func (m *Machine) finishPurge(r *Rollover, now time.Time) {
	r.BlockingRouters = selectStoredRouters(slices.Concat(r.evidence.BlockingRouters, r.evidence.Skipped))
	r.BlockingRouterCount = r.evidence.BlockingRouterCount + r.evidence.SkippedCount
	r.SignerNotStopped = m.isSignerNotStopped(r)
	m.finishRollover(r, api.PhaseDone, now)
}

func (m *Machine) finishRollover(r *Rollover, phase string, now time.Time) {
	if r.Phase == api.PhasePurge {
		r.PurgeSeconds = now.Sub(r.RevocationAcknowledgedAt).Seconds()
	}
	r.TotalSeconds = now.Sub(r.StartedAt).Seconds()
	r.FinishedAt = now
	r.RetiringSKIs, r.CompromisedSKIs = nil, nil
	r.enterPhase(phase, now)
	m.recordRolloverEvent(api.EventRolloverFinished, r, r.NewSKI, now)
}
