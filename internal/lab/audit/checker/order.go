package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file evaluates federation-wide emergencies. An order exempts less than an emergency of one router does.

// signingStopCycles is how long before an order's deadline routers stop signing. Key expiries have whole seconds, which can add one.
const signingStopCycles = 0.5

// indexOrders follows the key events. The CA of a key that the repository revokes at the deadline may log nothing.
func (h *History) indexOrders() {
	slices.SortFunc(h.orders, func(a, b *ledger.Order) int { return a.Deadline.Compare(b.Deadline) })
	for _, order := range h.orders {
		orderedAt := order.Request.At
		endedAt := orderedAt
		for _, k := range h.keys {
			if k.order != nil || !order.IncludesMember(k.ASN) || !k.publication.wasRequestedBy(orderedAt.Add(h.processingTime)) ||
				k.revocation.wasRequestedBy(orderedAt) || h.isReplacement(order, k) {
				continue
			}
			k.order = order
			if !k.revocation.wasRequestedBy(order.Deadline) {
				k.revocation.requestedAt, k.revocationExemption = order.Deadline, ReasonEmergency
			}
			if k.publication.wasAcknowledgedBy(orderedAt.Add(-h.clockSkew)) && !k.revocation.wasAcknowledgedBy(order.Deadline) {
				h.overdueKeys = append(h.overdueKeys, k)
			}
			endedAt = clock.SelectLater(endedAt, k.revocation.requestedAt)
		}
		h.scheduledRollovers.addPeriod(orderedAt, endedAt.Add(h.settleTime))
	}
}

// isReplacement reports whether the CA created k after it had learnt of order.
func (h *History) isReplacement(order *ledger.Order, k *key) bool {
	return slices.ContainsFunc(h.rolloversByRouter[k.router], func(r *rollover) bool {
		return r.Order == order.ID && !k.publication.requestedAt.Before(r.StartedAt)
	})
}

// hasPassedStageGate reports whether r is part of an order and switched before its staging timed out, so that its island had the key.
func (h *History) hasPassedStageGate(r *rollover) bool {
	return r.Order != "" && r.StageSeconds < h.cycle.Seconds()/10
}

// isRevokedByOrder reports whether an order is the only reason for the revocation of k.
func (h *History) isRevokedByOrder(k *key) bool {
	isExpedited := func(r *rollover) bool {
		return r.Emergency && r.Order == "" && r.endedAt.After(k.order.Request.At) && !r.StartedAt.After(k.revocation.requestedAt)
	}
	return k.order != nil && k.revocationExemption == ReasonEmergency && !h.requestedRevocations[k.SKI] &&
		!slices.ContainsFunc(h.rolloversByRouter[k.router], isExpedited)
}

// explainOrderedRevocation is explainRevocation for a key that isRevokedByOrder. Routes may depend on it only if its
// router could not be told, or if a fault has kept a router on their path from replacing them.
func (c *logChecker) explainOrderedRevocation(k *key, hops []transition.Hop) Reason {
	since := k.order.Request.At.Add(-c.settleTime)
	wasImpaired := func(router *inventory.Node) bool {
		return c.hadBGPFault(router, since, c.now) || c.cutOffPeriods[router].overlapsPeriod(since, c.now)
	}
	switch {
	case c.routers[k.router] == nil && !k.revocation.requestedAt.Before(k.order.Deadline.Add(-c.clockSkew)):
		return ReasonEmergency // An external router.
	case c.wasInjectedSince(k.revocation.requestedAt):
		return ReasonForgery
	case c.hasSignerOnPath(hops, wasImpaired):
		return ReasonEmergency
	}
	return ReasonNone
}

// isSigningStopDue reports whether an order requires the router of k to have stopped signing with it by now.
func (c *logChecker) isSigningStopDue(k *key) bool {
	lead := time.Duration(signingStopCycles*float64(c.cycle)) + time.Second + c.clockSkew
	return k.order != nil && !c.now.Before(k.order.Deadline.Add(-lead))
}

// checkOverdueKeys checks that a view which was read after an order's deadline lacks the keys that the order covers.
func (c *RouterChecker) checkOverdueKeys(view *transition.Event) {
	allowed := c.cycle/10 + 2*c.processingTime
	for _, k := range c.overdueKeys {
		if view.ReadAt.Sub(k.order.Deadline) <= allowed {
			return
		}
		c.findings.Counts[P4].Checked++
		if c.viewKeys[k.KeyID] != nil && view.ReadAt.Sub(c.findRepositoryRecovery(k.order.Deadline, view.ReadAt, allowed)) > allowed {
			c.addViolation(P4, "the view holds key %s of AS%d, although it was read %s after the deadline of order %s",
				k.SKI, k.ASN, view.ReadAt.Sub(k.order.Deadline).Round(time.Millisecond), k.order.ID)
		}
	}
}

// findOrderDeadline returns the deadline of the order of r. An order that the ledger lacks has none.
func (h *History) findOrderDeadline(r *rollover) time.Time {
	if index := slices.IndexFunc(h.orders, func(order *ledger.Order) bool { return order.ID == r.Order }); index >= 0 {
		return h.orders[index].Deadline
	}
	return time.Time{}
}
