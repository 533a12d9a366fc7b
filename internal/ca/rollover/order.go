package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

// An ordered emergency carries out a ledger.Order for one router. It has the gates, waits and batching of a scheduled rollover, and
// retires only its CompromisedSKIs. Their Retirement.Deadline is all that ends a gate early. An expedited emergency, which an
// operator requests for that router, overtakes it. See journal/order-gates.md.

func (r *Rollover) isOrdered() bool { return r.Order != "" }

func (r *Rollover) isExpedited() bool { return r.Emergency && !r.isOrdered() }

// HasExpeditedEmergency reports whether an emergency that is not part of an order is unfinished.
func (m *Machine) HasExpeditedEmergency() bool {
	return findFirst(m.Rollovers, func(r *Rollover) bool { return r.isExpedited() && !r.IsFinished() }) != nil
}

// isRevokingExpedited reports whether an expedited emergency has a key left. An ordered one would pre-empt it with a later deadline.
func (m *Machine) isRevokingExpedited() bool {
	return findFirst(m.Rollovers, func(r *Rollover) bool { return r.isExpedited() && !r.IsFinished() && r.Phase != api.PhasePurge }) != nil
}

// applyOrders queues an emergency for each order that covers an unrevoked key. That depends only on the ledger and the keys,
// so a CA that starts late, is restored or takes over reaches the same result, and a replaced key is not replaced again.
func (m *Machine) applyOrders(l *Ledger, now time.Time) {
	if m.Quarantined || m.isRevokingExpedited() {
		return
	}
	for _, order := range l.ListOrders() {
		isCovered := func(key *Key) bool { return l.isKeyCovered(key, &order) }
		if !slices.ContainsFunc(m.Keys, isCovered) {
			continue
		}
		standby := m.findKeyInState(api.KeyStandby)
		id := order.FormatEmergencyID(m.routerName)
		switch r := m.findRollover(id); {
		case m.Replacements.IsSuspended: // A rollover would end the suspension. The other keys are draining.
			if standby != nil && isCovered(standby) {
				m.RevokeKey(standby, describeOrder(&order), now)
			}
		case r == nil && !l.HasRequest(ledger.KindEmergencyFinished, id):
			m.queueOrderedEmergency(l, &order, now)
		case r != nil && r.isInPhase(api.PhaseQueued, api.PhasePublish, api.PhaseStage): // A read-back can find more keys.
			m.addOrderedKeys(r, func(key *Key) bool { return key.isRetired() && isCovered(key) })
		}
	}
}

// isKeyCovered reports whether key is unrevoked and older than order. The ledger lacks such a key while its publication is delayed.
func (l *Ledger) isKeyCovered(key *Key, order *ledger.Order) bool {
	if !key.isUnrevoked() {
		return false
	}
	recorded, _ := l.GetKey(l.Member, key.SKI)
	return l.CoversKey(order, &recorded) ||
		order.IncludesMember(l.Member) && !key.ExpiresAt.IsZero() && l.computeIssueTime(key).Add(time.Second).Before(order.Request.At)
}

// computeIssueTime returns the repository's time at the issue of key, which the certificate rounds down to a second.
func (l *Ledger) computeIssueTime(key *Key) time.Time {
	return key.ExpiresAt.Add(l.ClockOffset - CertificateLifetime)
}

func describeOrder(order *ledger.Order) Cause {
	return Cause{
		Actor: order.Request.Actor, Emergency: true, IsOrdered: true,
		Justification: api.Justification{Reason: order.Request.Reason, SuspectedAt: order.GetStart()},
	}
}

func (m *Machine) queueOrderedEmergency(l *Ledger, order *ledger.Order, now time.Time) {
	cause, cycle := describeOrder(order), m.Policy.Cycle
	r := m.queueRollover(cause.Actor, now)
	r.ID, r.Order = order.FormatEmergencyID(m.routerName), order.ID
	r.Emergency, r.AllKeys, r.Justification = true, true, cause.Justification
	// If the repository has missed the deadline too, a late CA takes as long as an expedited emergency may.
	r.OrderDeadline = clock.SelectLater(order.Deadline.Add(-l.ClockOffset),
		now.Add(cycle.EmergencyStageTimeout()+cycle.EmergencyDrainTimeout()))
	m.addOrderedKeys(r, func(key *Key) bool {
		// The ledger may still decide either way on an unpublished key from the order's second.
		isUndecided := key.isUnrevoked() && key.PublishedAt.IsZero() && !l.computeIssueTime(key).After(order.Request.At)
		return isUndecided || l.isKeyCovered(key, order)
	})
}

// addOrderedKeys makes r retire the keys that isCovered accepts.
func (m *Machine) addOrderedKeys(r *Rollover, isCovered func(*Key) bool) {
	for _, key := range m.Keys {
		if isCovered(key) && !r.mayRetireKey(key) {
			r.CompromisedSKIs = append(slices.Clip(r.CompromisedSKIs), key.SKI)
		}
	}
}

// mayRetireKey is false for a key that r's order does not cover.
func (r *Rollover) mayRetireKey(key *Key) bool {
	return !r.isOrdered() || slices.Contains(r.CompromisedSKIs, key.SKI)
}

// applyOrderDeadlines gives each key the deadline of its orders, which then bounds the gates of any rollover that replaces or drains it.
func (m *Machine) applyOrderDeadlines() {
	for _, r := range m.Rollovers {
		for _, ski := range r.CompromisedSKIs {
			if key := m.FindKey(ski); r.isOrdered() && key != nil {
				key.tightenRetirement(Retirement{RetirementEmergency, r.OrderDeadline})
			}
		}
	}
}

// isOrderWaiting reports whether the order r stays queued. It must not pre-empt an expedited emergency. Nor does it discard the key that
// is staged for an earlier deadline, if that deadline would leave less time to stage a new key than r has after the switch.
func (m *Machine) isOrderWaiting(r *Rollover) bool {
	earlier := m.findRolloverInPhase(api.PhasePublish, api.PhaseStage, api.PhaseSwitch)
	if !r.isOrdered() || m.isRevokingExpedited() && (earlier == nil || !earlier.isOrdered()) {
		return r.isOrdered()
	}
	if key := m.findDeliveredKey(); earlier == nil && key != nil && key.isRetired() && m.mayHoldKey() && !m.Replacements.IsSuspended {
		earlier = &Rollover{} // The router has missed a switch, and gets the standby when it returns.
	}
	if earlier == nil || m.computeDeliveredKeyDeadline(earlier).IsZero() {
		return false
	}
	switchAt := m.computeLatestSwitchTime(earlier, &Key{})
	if earlier.Phase == api.PhaseSwitch {
		switchAt = r.RequestedAt
	} else if stageEnd := earlier.StartedAt.Add(m.Policy.Cycle.FreshnessLimit()); r.RequestedAt.Before(stageEnd) { // Its gate is not held.
		switchAt = clock.SelectEarlier(switchAt, stageEnd)
	}
	return r.OrderDeadline.Sub(m.computeDeliveredKeyDeadline(earlier)) > max(switchAt.Sub(r.RequestedAt), 0)
}

// startOrderedEmergency needs no switch if the active key is newer than the order.
func (m *Machine) startOrderedEmergency(r *Rollover, now time.Time) {
	if active := m.findKeyInState(api.KeyActive); active == nil || r.mayRetireKey(active) {
		m.startEmergency(r, now)
		return
	}
	m.discardStandby(r, now)
	r.StartedAt = now
	m.startDrain(r, r.CompromisedSKIs, now)
}

// computeDeliveredKeyDeadline returns the earlier of the deadlines of r's order and of the router's key, or zero if there is none.
func (m *Machine) computeDeliveredKeyDeadline(r *Rollover) time.Time {
	if key := m.findDeliveredKey(); key != nil && key.isUnrevoked() {
		return clock.SelectEarliestSet(r.OrderDeadline, key.Retirement.Deadline)
	}
	return r.OrderDeadline
}

// computeLatestSwitchTime returns when r must leave the stage for a key's deadline, or zero if there is none.
// The switch then precedes the signing stop, after which the router would send its routes unsigned.
func (m *Machine) computeLatestSwitchTime(r *Rollover, standby *Key) time.Time {
	cycle, deadline := m.Policy.Cycle, m.computeDeliveredKeyDeadline(r)
	if deadline.IsZero() {
		return deadline
	}
	// A router takes the stop from a key's expiry, which has whole seconds, and compares it with its own clock.
	margin := max(3*cycle.EmergencyStageTimeout(), cycle.EmergencyStageTimeout()+time.Second)
	latest := cycle.ComputeSigningStop(deadline).Add(-margin)
	return clock.SelectLater(latest, standby.AcknowledgedAt.Add(cycle.EmergencyStageTimeout()))
}

// needsFullEvidence reports whether only the confirmation of every router, or an order's deadline, ends r's drain of key.
// A scheduled drain can skip a router, because its routes stay in use as retired ones. An order's revocation would end them.
func (m *Machine) needsFullEvidence(r *Rollover, key *Key) bool {
	return (r.isOrdered() || !r.Emergency && !key.Retirement.Deadline.IsZero()) && !m.allowsDrainFallback(key)
}

// hasFullEvidence reports whether a drain gate without blocking routers has skipped only exempt ones, and covers a signer that may use key.
func (m *Machine) hasFullEvidence(r *Rollover, evidence api.GateEvidence) bool {
	isAwaited := func(router api.BlockingRouter) bool { return router.Cause != api.CauseExempt }
	// A leader of release 0.4 only names exempt routers.
	areAllNamedExempt := evidence.SkippedCount == len(evidence.Skipped) && !slices.ContainsFunc(evidence.Skipped, isAwaited)
	return (evidence.SkippedCount == evidence.SkippedExemptCount || areAllNamedExempt) &&
		(!m.Policy.HasStandardView || !m.hasMissedSwitch(r))
}

// hasMissedSwitch reports whether r drains without a switch, and the router has not reported a later key since.
func (m *Machine) hasMissedSwitch(r *Rollover) bool {
	return r.SwitchResult == api.SwitchUnreachable && (m.DeliveredSKI.IsZero() || slices.Contains(r.RetiringSKIs, m.DeliveredSKI))
}

// findOrder returns the order to which the emergency with the given ID belongs, or nil.
func (l *Ledger) findOrder(emergencyID string) *ledger.Order {
	orders := l.ListOrders()
	if index := slices.IndexFunc(orders, func(order ledger.Order) bool { return order.HasEmergency(emergencyID) }); index >= 0 {
		return &orders[index]
	}
	return nil
}

// awaitsOnlyNonReporting reports whether every router that reports has confirmed the ordered drain r.
func (r *Rollover) awaitsOnlyNonReporting() bool {
	return r.isOrdered() && r.evidence.Quiescent && r.evidence.BlockingRouterCount == 0
}
