package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file decides whether an emergency may cost a route. That needs a revocation that has no drain, a drain that has
// reached its deadline, or a fault on that route's path.

// An emergency waits 0.1 cycle for a router that does not switch, and otherwise drains for 0.5.
const (
	emergencySwitchCycles = 0.1
	emergencyDrainCycles  = 0.5
	// leaseTimeout is how long a CA waits for its lease after its start, unless a drain is shorter.
	leaseTimeout = 5 * time.Second
)

// indexOverdueRevocations dates back the revocations that a restarted CA can have sent before it had its lease.
// It sends them at the drain's deadline, and logs no event until it has recovered its keys.
func (h *History) indexOverdueRevocations(events []api.KeyEvent) {
	timeout := h.scaleCycle(emergencyDrainCycles)
	for _, event := range events {
		k := h.keys[event.KeyID]
		if event.Type != api.EventKeyRecovered || k == nil || k.revocationExemption != ReasonEmergency ||
			k.revocation.requestedAt.Before(event.Time) {
			continue
		}
		var restartedAt time.Time
		for _, ca := range h.cas[k.ASN] {
			for _, f := range h.faultsByNode[ca.ID] {
				if f.Type == faultCrash && f.End.Before(event.Time) {
					restartedAt = clock.SelectLater(restartedAt, f.End)
				}
			}
		}
		loggedAt := k.revocation.requestedAt
		for _, r := range h.rolloversByRouter[k.router] {
			if k.SKI == r.NewSKI || loggedAt.After(r.endedAt) {
				continue // r has not revoked k.
			}
			requestedAt := clock.SelectEarliestSet(r.RequestedAt, r.StartedAt)
			sentAt := clock.SelectLater(requestedAt.Add(timeout), restartedAt.Add(min(timeout, leaseTimeout)-h.processingTime))
			if r.Emergency && r.Order == "" && !restartedAt.IsZero() && sentAt.Before(event.Time) && r.endedAt.After(event.Time) &&
				k.publication.wasRequestedBy(requestedAt) {
				k.revocation.requestedAt = clock.SelectEarlier(k.revocation.requestedAt, sentAt)
			}
		}
	}
}

// indexEmergencyDrain sets k.drainStartedAt and k.hasReachedDeadline.
func (h *History) indexEmergencyDrain(k *key) {
	revokedAt := k.revocation.requestedAt
	if k.wasDrained {
		k.drainStartedAt = k.retiringAt
	}
	if k.revocationExemption != ReasonEmergency || h.requestedRevocations[k.SKI] {
		return
	}
	if h.isRevokedByOrder(k) {
		k.drainStartedAt = k.order.Request.At
		// A router of the lab stops signing before the deadline.
		k.hasReachedDeadline = h.routers[k.router] == nil && !revokedAt.Before(k.order.Deadline.Add(-h.clockSkew))
		return
	}
	startedAt, hasSwitched, isRunning := endOfTime, false, false
	for _, r := range h.rolloversByRouter[k.router] {
		requestedAt := clock.SelectEarliestSet(r.RequestedAt, r.StartedAt)
		if !r.Emergency || r.Order != "" || requestedAt.After(revokedAt) || r.endedAt.Before(k.publication.requestedAt) {
			continue
		}
		coversRevocation := !r.endedAt.Before(revokedAt)
		if r.Quarantine && coversRevocation {
			return
		}
		// A later emergency that pre-empts this one keeps its deadline.
		if coversRevocation || r.RevocationAcknowledgedAt.IsZero() {
			startedAt = clock.SelectEarlier(startedAt, requestedAt)
			hasSwitched = hasSwitched || !r.SigningSwitchedAt.IsZero() && r.SigningSwitchedAt.Before(revokedAt)
		}
		isRunning = isRunning || coversRevocation
	}
	if !isRunning {
		return // A `key revoke` that the lab has not recorded.
	}
	timeout := h.scaleCycle(emergencyDrainCycles)
	if !hasSwitched {
		timeout = h.scaleCycle(emergencySwitchCycles)
	}
	deadline := startedAt.Add(timeout)
	if k.order != nil {
		deadline = clock.SelectEarlier(deadline, k.order.Deadline)
	}
	k.drainStartedAt = clock.SelectEarlier(startedAt, k.retiringAt)
	k.hasReachedDeadline = !k.wasDrained && !revokedAt.Before(deadline.Add(-h.clockSkew))
}

// explainEmergencyRevocation is explainRevocation for a key that an emergency has revoked.
func (c *logChecker) explainEmergencyRevocation(k *key, hops []transition.Hop) Reason {
	switch {
	case k.drainStartedAt.IsZero() || k.hasReachedDeadline:
		return ReasonEmergency
	case !k.wasDrained && !c.isRevokedByOrder(k) && c.hasNonReportingRouter(hops): // Only an order waits for such a router.
		return ReasonEmergency
	case c.wasInjectedSince(k.revocation.requestedAt):
		return ReasonForgery
	case c.hadFaultOnPath(k, hops):
		return ReasonEmergency
	}
	return ReasonNone
}

// hasNonReportingRouter reports whether the router has a standard cache, or a signer of hops is not one of the lab's.
func (c *logChecker) hasNonReportingRouter(hops []transition.Hop) bool {
	return c.view.Position == model.Position{} ||
		slices.ContainsFunc(hops, func(hop transition.Hop) bool { return !hop.SKI.IsZero() && c.signers[hop.ASN] == nil })
}

// hadFaultOnPath reports whether, since the settle time before the drain of k, a fault has cut a session that a re-sign of
// a route with the given hops can need, a signing router of its networks from the repository, or the router of k from its CA.
// The last does not count in an order, whose routers stop signing before its deadline without their CA.
func (c *logChecker) hadFaultOnPath(k *key, hops []transition.Hop) bool {
	start := k.drainStartedAt.Add(-c.settleTime)
	wasImpaired := func(a, b uint32) bool { return c.signingOutages[asnPair{a, b}].overlapsPeriod(start, c.now) }
	receiver := c.router.ASN
	for _, hop := range hops {
		if wasImpaired(receiver, hop.ASN) || wasImpaired(hop.ASN, hop.ASN) {
			return true
		}
		receiver = hop.ASN
	}
	if wasImpaired(c.router.ASN, c.router.ASN) {
		return true
	}
	signer := c.routers[k.router]
	return signer != nil && !c.isRevokedByOrder(k) && slices.ContainsFunc(c.cas[k.ASN], func(ca *inventory.Node) bool {
		return c.hasFaultAmong(slices.Concat(c.faultsByNode[ca.ID], c.faultsByNode[signer.ID]), start, k.revocation.requestedAt,
			func(f *fault) bool { return f.Type == faultPartition && f.cutsConnection(ca.ID, signer.ID, scopeAll) })
	})
}

// findSigningOutages returns, for each pair of networks, when faults cut a signing router's session between them, with the time to
// reconnect. The pair of a network with itself has its iBGP sessions, and the cut-off periods of its routers.
func (h *History) findSigningOutages() map[asnPair]Intervals {
	outages := map[asnPair]Intervals{}
	for _, router := range h.routerList {
		for _, period := range h.cutOffPeriods[router] {
			addKeyedPeriod(outages, asnPair{router.ASN, router.ASN}, period.Start, period.End)
		}
		for _, f := range h.faultsByNode[router.ID] {
			start, end := f.Start.Add(-h.clockSkew), f.End.Add(h.inventory.HoldTime.Duration()+h.clockSkew)
			for _, peer := range h.peers[router.Name] {
				if (router.Signing || peer.Signing) && f.cutsConnection(router.ID, peer.ID, scopeAll) {
					addKeyedPeriod(outages, asnPair{router.ASN, peer.ASN}, start, end)
					addKeyedPeriod(outages, asnPair{peer.ASN, router.ASN}, start, end)
				}
			}
		}
	}
	return outages
}

func (f *Fabric) scaleCycle(cycleCount float64) time.Duration {
	return time.Duration(cycleCount * float64(f.cycle))
}
