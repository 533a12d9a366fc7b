package rollover

import (
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// DescribeKey returns key as the API shows it, which claims only what the repository has acknowledged.
func (m *Machine) DescribeKey(key *Key) api.Key {
	state := string(key.State)
	switch {
	case state == api.KeyRevoked && !key.IsAcknowledged():
		state = api.KeyRevoking
	case state == api.KeyStandby && !key.IsAcknowledged():
		state = api.KeyPublishing
	case state == api.KeyActive && key.ActivatedAt.IsZero():
		state = api.KeySwitching
	case state == api.KeyDraining && m.HasPendingSwitch() && key == m.findSigningKey():
		state = api.KeyActive
	}
	return api.Key{
		KeyID: model.KeyID{ASN: key.ASN, SKI: key.SKI}, Router: m.routerName, State: state,
		ExpiresAt: key.ExpiresAt, RevokedBy: key.RevokedBy.Actor, KeyTimeline: key.KeyTimeline,
	}
}

// GetRollover returns the rollover with the given ID, or nil.
func (m *Machine) GetRollover(id string, now time.Time) *api.Rollover {
	return m.describeRollover(m.findRollover(id), now)
}

// ListRollovers returns the unfinished rollovers and the latest finished ones.
func (m *Machine) ListRollovers(now time.Time) (rollovers []api.Rollover) {
	for _, r := range m.Rollovers {
		rollovers = append(rollovers, *m.describeRollover(r, now))
	}
	return rollovers
}

// describeRollover returns r as the API shows it, or nil if r is nil.
func (m *Machine) describeRollover(r *Rollover, now time.Time) *api.Rollover {
	if r == nil {
		return nil
	}
	status := r.Rollover
	if r.IsFinished() {
		return &status
	}
	wait := m.describeWait(r, now)
	status.WaitCause, status.WaitReason, status.Deadline = wait.cause, wait.reason, wait.deadline
	status.TotalSeconds = now.Sub(r.StartedAt).Seconds()
	status.BlockingRouterCount = r.evidence.BlockingRouterCount
	status.SignerNotStopped = m.isSignerNotStopped(r)
	if wait.cause == api.WaitNonReporting {
		status.NonReporting = r.evidence.NonReporting
	}
	if r.evidence.SkippedCount > 0 {
		status.Skipped, status.SkippedCount = r.evidence.Skipped, r.evidence.SkippedCount
	}
	for _, blockingRouter := range r.evidence.BlockingRouters {
		if blockingRouter.WaitEndsAt.IsZero() || !wait.deadline.IsZero() && blockingRouter.WaitEndsAt.After(wait.deadline) {
			blockingRouter.WaitEndsAt = wait.deadline
		}
		status.BlockingRouters = append(status.BlockingRouters, blockingRouter)
	}
	return &status
}

// GetStatus returns the router's key state. Its current rollover is the one that started last.
func (m *Machine) GetStatus(now time.Time) api.RolloverStatus {
	status := api.RolloverStatus{
		ASN: m.Policy.ASN, Router: m.routerName, Frozen: m.Policy.Frozen, External: m.Policy.External,
		ReplacementSuspended: m.Replacements.IsSuspended, RevokedSigningSKI: m.findRevokedSigningSKI(),
	}
	if key := m.findSigningKey(); key != nil {
		status.ActiveSKI = key.SKI
		status.ActivatedAt = key.ActivatedAt
		status.DueAt = m.computeDueTime(key)
		status.OverdueAt = key.ActivatedAt.Add(m.Policy.KeyLifetime)
		status.Overdue = !now.Before(status.OverdueAt)
	}
	if key := m.findKeyInState(api.KeyStandby); key != nil && key.IsAcknowledged() {
		status.StandbySKI = key.SKI
		status.StandbyStaged = m.isStaged(key, now)
		status.StandbyConfirmed = status.StandbyStaged || key.stage.isConfirmed
	}
	var current, last *Rollover
	for _, r := range m.Rollovers {
		status.QuarantinePending = status.QuarantinePending || r.Quarantine && !r.Durable && !r.IsFinished()
		switch {
		case r.IsFinished():
			last = r
		case current == nil || r.Phase != api.PhaseQueued:
			current = r
		}
	}
	status.Quarantined = m.Quarantined && !status.QuarantinePending
	status.Current, status.Last = m.describeRollover(current, now), m.describeRollover(last, now)
	return status
}

// findSigningKey returns the unrevoked key that the router most recently switched to, or nil.
// It differs from the active key while a switch is incomplete.
func (m *Machine) findSigningKey() *Key {
	var latest *Key
	for _, key := range m.Keys {
		if key.State == api.KeyRevoked || key.ActivatedAt.IsZero() {
			continue
		}
		if key.State == api.KeyActive {
			return key
		}
		if latest == nil || key.ActivatedAt.After(latest.ActivatedAt) {
			latest = key
		}
	}
	return latest
}

// FindHeldRollover returns a rollover that has been in its phase for three cycles and is not about
// to leave it, or nil. It ignores waits for an earlier rollover and for the operator of an external router.
// Its WaitReason names the first blocking routers.
func (m *Machine) FindHeldRollover(now time.Time) *api.Rollover {
	for _, r := range m.Rollovers {
		if r.IsFinished() || r.Phase == api.PhaseQueued || now.Sub(r.PhaseStartedAt) < m.Policy.Cycle.GateAlarmDelay() {
			continue
		}
		status := m.describeRollover(r, now)
		if !status.NeedsOperator() && (status.Deadline.IsZero() || status.Deadline.Sub(now) > m.Policy.Cycle.PollInterval() ||
			r.evidence.DependentCount > 0) {
			if status.WaitCause == api.WaitBlockingRouters && len(status.BlockingRouters) > 0 {
				status.WaitReason += ": " + joinRouterNames(status.BlockingRouters)
			}
			return status
		}
	}
	return nil
}

// FindUnpublishedRevocation returns the time of the earliest revocation or emergency request that
// the repository has not acknowledged, and whether there is one.
func (m *Machine) FindUnpublishedRevocation(now time.Time) (requestedAt time.Time, found bool) {
	requestedAt = now
	for _, key := range m.Keys {
		if key.State == api.KeyRevoked && !key.IsAcknowledged() {
			requestedAt = clock.SelectEarlier(requestedAt, key.RevocationRequestedAt)
			found = true
		}
	}
	for _, r := range m.Rollovers {
		isPublishing := r.Phase == api.PhasePublish && !m.Policy.External
		if r.Emergency && !r.IsFinished() && r.Phase != api.PhasePurge && (!r.Durable || !m.recovered || isPublishing) {
			requestedAt = clock.SelectEarlier(requestedAt, r.PhaseStartedAt)
			found = true
		}
	}
	return requestedAt, found
}
