package rollover

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxContactTimeout bounds how long an emergency retries a router whose calls fail without a timeout.
const maxContactTimeout = 5 * time.Second

// startEmergency pre-empts the rollovers that have not switched. Those that have switched
// continue, and finish when this one revokes their keys.
func (m *Machine) startEmergency(emergency *Rollover, now time.Time) {
	nextKey := m.findSwitchingKey()
	isEarlier, publishingSince := true, now
	for _, r := range m.Rollovers {
		switch {
		case r == emergency:
			isEarlier = false
		case r.Emergency && r.Phase == api.PhaseSwitch:
			r.enterPhase(api.PhaseDrain, now) // Its keys keep their earlier deadline.
		case r.isInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch),
			r.Phase == api.PhaseQueued && isEarlier && emergency.Quarantine:
			if r.isExpedited() && r.Phase == api.PhasePublish { // A repeated request must not postpone its deadline.
				publishingSince = r.PhaseStartedAt
			}
			if r.isExpedited() && emergency.isExpedited() {
				emergency.firstStartedAt = cmp.Or(r.firstStartedAt, r.StartedAt)
			}
			emergency.StageDeadline = cmp.Or(emergency.StageDeadline, r.StageDeadline)
			m.finishRollover(r, api.PhasePreempted, now)
		}
	}
	m.exposeUnknownKeys()
	if emergency.isExpedited() {
		emergency.CompromisedSKIs = m.listCompromisedKeys()
	}
	m.startRollover(emergency, now)
	emergency.PhaseStartedAt = publishingSince
	if cycle := m.Policy.Cycle; emergency.isExpedited() && m.Policy.External { // A repeated request must not postpone the revocation.
		for _, ski := range emergency.CompromisedSKIs {
			m.FindKey(ski).tightenRetirement(Retirement{RetirementEmergency, now.Add(cycle.EmergencyStageTimeout() + cycle.EmergencyDrainTimeout())})
		}
	}
	if emergency.isExpedited() && nextKey != nil && nextKey.External && nextKey.SKI != m.DeliveredSKI {
		m.RevokeKey(nextKey, emergency.getCause(), now) // See discardsStandby.
	}
}

// listCompromisedKeys returns the unrevoked keys that the router may have held.
func (s *State) listCompromisedKeys() (skis []model.SKI) {
	for _, key := range s.Keys {
		if key.isUnrevoked() && key.State != api.KeyStandby {
			skis = append(skis, key.SKI)
		}
	}
	return skis
}

// coversKey reports whether r is an unfinished emergency, and key was activated before it and valid at its first request.
func (r *Rollover) coversKey(key *Key) bool {
	wasActivated := !key.ActivatedAt.IsZero() && !key.ActivatedAt.After(r.RequestedAt) && key.SKI != r.NewSKI && r.mayRetireKey(key)
	wasValid := key.RevokedAt.IsZero() || key.RevokedAt.After(cmp.Or(r.FirstRequestedAt, r.RequestedAt))
	return r.Emergency && !r.IsFinished() && wasActivated && wasValid
}

// ListSuspectedKeys returns the keys of the emergencies that the repository has not acknowledged. The driver has the
// router persist them before any delivery, so that a successor without those requests does not revoke them as scheduled.
func (m *Machine) ListSuspectedKeys() (skis []model.SKI) {
	for _, key := range m.Keys {
		if slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool {
			return !r.Durable && !r.isOrdered() && (r.coversKey(key) || slices.Contains(r.CompromisedSKIs, key.SKI))
		}) {
			skis = append(skis, key.SKI)
		}
	}
	return skis[max(0, len(skis)-api.MaxStoppedKeyCount):]
}

// repeatLostEmergency queues an emergency if an earlier process reported an unrevoked key to the router as suspected.
// A rollover that is already replacing or draining the key gets two cycles to revoke it.
func (m *Machine) repeatLostEmergency(now time.Time) {
	suspected := slices.DeleteFunc(slices.Clone(m.contact.status.SuspectedSKIs), m.willRevokeExpedited)
	if !m.hasUnrevokedKey(suspected) || !m.mayHoldKey() || m.awaitsLostWrites(now) {
		m.lostEmergencyDeadline = time.Time{}
		return
	}
	m.lostEmergencyDeadline = cmp.Or(m.lostEmergencyDeadline, now.Add(m.Policy.Cycle.FreshnessLimit()))
	active := m.findKeyInState(api.KeyActive)
	isBeingReplaced := m.HasPendingSwitch() || m.findRolloverInPhase(api.PhaseQueued) != nil
	if active != nil && slices.Contains(suspected, active.SKI) && !isBeingReplaced || !now.Before(m.lostEmergencyDeadline) {
		r := m.queueRollover(ActorRecovery, now)
		r.Emergency = true
		r.AllKeys = true // The router does not say.
	}
}

// willRevokeExpedited reports whether an expedited emergency revokes the key ski. One that has switched revokes no later key.
func (s *State) willRevokeExpedited(ski model.SKI) bool {
	return slices.ContainsFunc(s.Rollovers, func(r *Rollover) bool {
		return r.isExpedited() && (r.isInPhase(api.PhaseQueued, api.PhasePublish, api.PhaseStage) || slices.Contains(r.RetiringSKIs, ski))
	})
}

func (s *State) hasUnrevokedKey(skis []model.SKI) bool {
	return findFirst(s.Keys, func(key *Key) bool { return key.isUnrevoked() && slices.Contains(skis, key.SKI) }) != nil
}

func (s *State) hasQueuedQuarantine() bool {
	return findFirst(s.Rollovers, func(r *Rollover) bool { return r.Quarantine && r.Phase == api.PhaseQueued }) != nil
}

func (m *Machine) hasQueuedEmergency() bool {
	return slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool {
		return r.Emergency && r.Phase == api.PhaseQueued && !m.isOrderWaiting(r)
	})
}

// HasEmergency reports whether an emergency rollover is unfinished.
func (m *Machine) HasEmergency() bool {
	return findFirst(m.Rollovers, func(r *Rollover) bool { return r.Emergency && !r.IsFinished() }) != nil
}

// computeContactDeadline returns when an emergency stops retrying a router that does not answer.
// The time includes the wait for this process's first call, which precedes r.StartedAt.
func (m *Machine) computeContactDeadline(r *Rollover) time.Time {
	waitingSince := clock.SelectEarlier(clock.SelectLater(r.RequestedAt, m.recoveredAt), cmp.Or(r.firstStartedAt, r.StartedAt))
	stallTimeout := m.Policy.Cycle.EmergencyStallTimeout()
	failingSince := m.contact.firstFailedAt
	if !m.contact.timedOutAt.IsZero() { // The timeout has ended long after the router's failure.
		failingSince = m.contact.observedAt
	}
	waitingSince = clock.SelectLater(waitingSince, failingSince)
	deadline := waitingSince.Add(m.computeContactTimeout())
	if r.isOrdered() { // It drains the keys of an unreachable router too.
		return deadline
	}
	// A router whose calls time out may only be slow, and gets the time of one that answers.
	return clock.SelectLater(deadline, clock.SelectEarlier(waitingSince, m.contact.timedOutAt).Add(stallTimeout))
}

func (m *Machine) computeContactTimeout() time.Duration {
	return min(m.Policy.Cycle.EmergencyStallTimeout(), maxContactTimeout)
}

// computeSignerWaitEnd returns when an expedited emergency stops draining the keys of a router that its CA cannot reach, or zero.
// That drain keeps the routes of a router that hangs or restarts. One that runs learns of the revocation and sends them unsigned.
func (m *Machine) computeSignerWaitEnd(r *Rollover) time.Time {
	mayHangUnseen := m.Policy.HasStandardView && !m.contact.timedOutAt.IsZero() // No evidence counts a signer that cannot report.
	if !r.isExpedited() || !m.hasMissedSwitch(r) || m.contact.reachable || mayHangUnseen {
		return time.Time{}
	}
	startedAt := clock.SelectLater(r.PhaseStartedAt, m.recoveredAt) // An earlier process had the evidence until then.
	if r.evidenceAt.IsZero() || mayHaveFailedRouter(r.evidence) {
		return clock.SelectLater(startedAt, r.evidenceAt).Add(m.computeContactTimeout())
	}
	// A router that has just returned may answer the probe before it answers its CA.
	failedAt := clock.SelectLater(startedAt, r.failureSeenAt)
	return failedAt.Add(min(failedAt.Sub(r.PhaseStartedAt), m.computeContactTimeout()))
}

// mayHaveFailedRouter is false if routes remain although every router has answered and none is restarting.
func mayHaveFailedRouter(evidence api.GateEvidence) bool {
	return evidence.IsRetaining || evidence.AnsweredCount+evidence.SkippedCount < evidence.EnrolledCount || evidence.DependentCount == 0
}

// lacksEmergencyKey reports whether r depends on a key that may never be issued, enrolled or confirmed.
func (m *Machine) lacksEmergencyKey(r *Rollover) bool {
	return m.Policy.External || r.Phase == api.PhasePublish && m.findKeyInState(api.KeyStandby) == nil && m.hasIssueFailed
}

// computePublicationDeadline returns when an emergency switches to a key that the repository has not acknowledged.
func (m *Machine) computePublicationDeadline(r *Rollover) time.Time {
	if m.Policy.External { // It would sign with that key, so abortSwitch ends the wait.
		return m.computeSwitchDeadline(r)
	}
	return clock.SelectLater(m.computeSwitchDeadline(r), clock.SelectLater(r.PhaseStartedAt, m.recoveredAt).Add(model.MinPublicationTimeout))
}

// ObserveIssueFailure records that the driver could not create the key that NeedsKey asks for.
func (m *Machine) ObserveIssueFailure() { m.hasIssueFailed = true }

// computeSwitchDeadline returns when an emergency revokes although the router has not switched.
// A person may have to act for an external router, which therefore gets the drain's share of the time.
func (m *Machine) computeSwitchDeadline(r *Rollover) time.Time {
	if r.isOrdered() {
		return r.OrderDeadline
	} else if m.Policy.External {
		deadline := r.StartedAt.Add(m.Policy.Cycle.EmergencyDrainTimeout())
		if key := m.findDeliveredKey(); key != nil && key.isUnrevoked() && !key.Retirement.Deadline.IsZero() {
			deadline = clock.SelectEarlier(deadline, key.Retirement.Deadline.Add(-m.Policy.Cycle.EmergencyStageTimeout()))
		}
		return deadline
	}
	return r.PhaseStartedAt.Add(m.Policy.Cycle.EmergencyStallTimeout())
}

// computeEmergencyDrainLimit returns the Retirement.Deadline that an emergency sets for its keys.
func (m *Machine) computeEmergencyDrainLimit(r *Rollover) time.Time {
	if r.isOrdered() {
		return r.OrderDeadline
	}
	cycle := m.Policy.Cycle
	switchStartedAt := r.StartedAt.Add(convertSeconds(r.StageSeconds))
	if m.Policy.External {
		switchStartedAt = r.StartedAt.Add(cycle.EmergencyStageTimeout())
	}
	switchStartedAt = clock.SelectEarlier(switchStartedAt, r.PhaseStartedAt)
	deadline := switchStartedAt.Add(cycle.EmergencyDrainTimeout())
	// The total limit holds if the publication took no longer than the staging may. A later switch gets the whole drain.
	maxSwitchDelay := 2 * cycle.EmergencyStageTimeout()
	if isWithin(r.PublicationAcknowledgedAt, r.StartedAt, r.StartedAt.Add(cycle.EmergencyStageTimeout())) {
		maxSwitchDelay += cycle.EmergencyStallTimeout() // The router may have failed at the end of the stage.
	}
	if switchStartedAt.Sub(r.StartedAt) <= maxSwitchDelay || r.SwitchResult == api.SwitchUnreachable {
		deadline = clock.SelectEarlier(deadline, r.StartedAt.Add(cycle.EmergencyStageTimeout()+cycle.EmergencyDrainTimeout()))
	}
	if r.SwitchResult == api.SwitchUnreachable && !r.firstStartedAt.IsZero() {
		deadline = clock.SelectEarlier(deadline, r.firstStartedAt.Add(cycle.EmergencyStageTimeout()+cycle.EmergencyDrainTimeout()))
	}
	return deadline
}

// computeEmergencyDrainDeadline returns when an emergency revokes keys that have not drained, and the api.Rollover.DrainResult.
func (m *Machine) computeEmergencyDrainDeadline(r *Rollover) (deadline time.Time, result string) {
	for _, key := range m.listRetiringKeys(r) {
		deadline = clock.SelectLater(deadline, key.Retirement.Deadline)
	}
	deadline = clock.SelectEarliestSet(deadline, m.computeEmergencyDrainLimit(r))
	// Until the hold time has passed, a partitioned session can still recover or end. SilenceTimeout bounds an unknown one.
	stalledAt := m.computeSignerWaitEnd(r)
	if r.isExpedited() && !r.progressAt.IsZero() {
		stallTimeout := max(m.Policy.Cycle.EmergencyStallTimeout(), cmp.Or(r.evidence.HoldTime, m.Policy.SilenceTimeout))
		stalledAt = clock.SelectEarliestSet(stalledAt, r.progressAt.Add(stallTimeout))
	}
	if !stalledAt.IsZero() && stalledAt.Before(deadline) {
		return stalledAt, api.DrainStalled
	}
	if r.awaitsOnlyNonReporting() {
		return deadline, api.DrainUnconfirmed
	}
	return deadline, api.DrainTimeout
}
