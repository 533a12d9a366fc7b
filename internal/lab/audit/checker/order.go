package checker

import (
	"cmp"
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
	for _, r := range h.rollovers {
		if r.Order != "" && h.routers[r.Router] == nil {
			h.externalASNs[r.Order] = append(h.externalASNs[r.Order], r.asn)
		}
	}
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

// findOrder returns the order that r carries out, or nil.
func (h *History) findOrder(r *rollover) *ledger.Order {
	if index := slices.IndexFunc(h.orders, func(order *ledger.Order) bool { return order.ID == r.Order }); index >= 0 {
		return h.orders[index]
	}
	return nil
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

// isSigningStopDue reports whether an order requires the router of k to have stopped signing with it by now.
func (c *logChecker) isSigningStopDue(k *key) bool {
	lead := c.scaleCycle(signingStopCycles) + time.Second + c.clockSkew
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

// findOrderedStart returns the time from which the deadlines of an emergency count for r, which is part of an order.
// That is the order's request, unless an input of the lab or an external router of its island can have held a gate,
// which then waits until the order's deadline.
func (h *History) findOrderedStart(r *rollover, activities Activities, end time.Time) time.Time {
	order := h.findOrder(r)
	if order == nil {
		return r.StartedAt
	}
	end = cmp.Or(r.RevocationAcknowledgedAt, clock.SelectEarlier(end, r.endedAt))
	if h.hasExternalRouterInIsland(r, activities) || h.mayHaveHeldGates(order.Request.At, end) {
		return clock.SelectLater(r.StartedAt, order.Deadline.Add(-h.scaleCycle(emergencyRevocationCycles)))
	}
	if slices.ContainsFunc(h.rolloversByRouter[r.Router], func(other *rollover) bool {
		return other.Emergency && other.StartedAt.Before(r.StartedAt) && other.endedAt.After(order.Request.At)
	}) {
		return r.StartedAt // It has waited for that emergency.
	}
	return order.Request.At
}

// hasExternalRouterInIsland reports whether the order of r covers a router that is not one of the lab's, and so cannot report,
// and which is that of r or has had a BGPsec session with its island.
func (h *History) hasExternalRouterInIsland(r *rollover, activities Activities) bool {
	signer := h.routers[r.Router]
	if signer == nil {
		return true
	}
	externalASNs := h.externalASNs[r.Order]
	isVisited := map[*inventory.Node]bool{signer: true}
	for queue := []*inventory.Node{signer}; len(queue) > 0 && len(externalASNs) > 0; queue = queue[1:] {
		if slices.ContainsFunc(activities[queue[0].Name].ExternalSigners, func(asn uint32) bool { return slices.Contains(externalASNs, asn) }) {
			return true
		}
		for _, peer := range h.peers[queue[0].Name] {
			if peer.Signing && !isVisited[peer] {
				isVisited[peer] = true
				queue = append(queue, peer)
			}
		}
	}
	return false
}

// mayHaveHeldGates reports whether the lab's caches poll, or whether a fault, an injected UPDATE or a command to a router can have
// delayed a gate from start to end. A gate awaits a silent router for two cycles.
func (h *History) mayHaveHeldGates(start, end time.Time) bool {
	start = start.Add(-2*h.cycle - h.GetRecoveryTime())
	for _, forgeries := range h.forgeries {
		if h.hasFaultAmong(forgeries, start, end, func(*fault) bool { return true }) {
			return true
		}
	}
	for _, commands := range h.commands {
		if commands.overlapsPeriod(h.clampToAuditedPeriod(start, end), end) {
			return true
		}
	}
	return !h.inventory.Push || h.hasFault(start, end, func(*fault) bool { return true })
}
