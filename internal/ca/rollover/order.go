package rollover

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

// An ordered emergency carries out a ledger.Order for one router. It differs from an expedited one, which an operator requests
// for that router, in two ways. Only the order's deadline makes it revoke a key that routes depend on. And since every
// router has one at once, its gates take the batched path of scheduled rollovers, which an expedited emergency overtakes.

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
		isCovered := func(key *Key) bool {
			if !key.isUnrevoked() {
				return false
			}
			recorded, _ := l.GetKey(l.Member, key.SKI)
			return l.CoversKey(&order, &recorded) || l.isIssuedBefore(key, &order)
		}
		if !slices.ContainsFunc(m.Keys, isCovered) {
			continue
		}
		standby := m.findKeyInState(api.KeyStandby)
		switch id := order.FormatEmergencyID(m.routerName); {
		case m.Replacements.IsSuspended: // A rollover would end the suspension. The other keys are draining.
			if standby != nil && isCovered(standby) {
				m.RevokeKey(standby, describeOrder(&order), now)
			}
		case m.findRollover(id) == nil && !l.HasRequest(ledger.KindEmergencyFinished, id):
			m.queueOrderedEmergency(l, &order, now)
		}
	}
}

// isIssuedBefore reports whether key is older than order. The ledger lacks such a key while its publication is delayed.
// The certificate's time is rounded down to a second.
func (l *Ledger) isIssuedBefore(key *Key, order *ledger.Order) bool {
	latestIssueTime := key.ExpiresAt.Add(time.Second - CertificateLifetime + l.ClockOffset)
	return order.IncludesMember(l.Member) && !key.ExpiresAt.IsZero() && latestIssueTime.Before(order.Request.At)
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
	r.CompromisedSKIs = m.listCompromisedKeys()
	// If the repository has missed the deadline too, a late CA takes as long as an expedited emergency may.
	r.OrderDeadline = clock.SelectLater(order.Deadline.Add(-l.ClockOffset),
		now.Add(cycle.EmergencyStageTimeout()+cycle.EmergencyDrainTimeout()))
}

// findOrder returns the order to which the emergency with the given ID belongs, or nil.
func (l *Ledger) findOrder(emergencyID string) *ledger.Order {
	orders := l.ListOrders()
	if index := slices.IndexFunc(orders, func(order ledger.Order) bool { return order.HasEmergency(emergencyID) }); index >= 0 {
		return &orders[index]
	}
	return nil
}

// signsWithOrderedKey reports whether an ordered emergency drains the router's key without a switch, because the router did not answer.
func (m *Machine) signsWithOrderedKey() bool {
	return slices.ContainsFunc(m.Rollovers, func(r *Rollover) bool {
		return r.isOrdered() && r.Phase == api.PhaseDrain && slices.Contains(r.RetiringSKIs, m.DeliveredSKI)
	})
}
