package checker

import (
	"slices"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file evaluates the routes that stay in use after a scheduled revocation.

// isUnderRetiredKey also covers the log of a router of release 0.3, which records such a route as unsigned, with its SKIs.
func isUnderRetiredKey(route *transition.Route) bool {
	return route.State == model.RouteRetired || route.State == model.RouteUnsigned && len(route.Hops) > 0 && !route.Hops[0].SKI.IsZero()
}

// isVerified reports whether a route in the given state is used as a signed one.
func isVerified(state model.RouteState) bool {
	return state == model.RouteValid || state == model.RouteRetired
}

// isRetirement reports whether a key's removal has made the peer's usable route such a route.
func isRetirement(route *transition.Route) bool {
	return route.Cause == transition.CauseKeyRemoved && route.Usable && isUnderRetiredKey(route)
}

// getRetiredPublicKey returns nil unless the key's revocation has been requested.
func (c *pathChecker) getRetiredPublicKey(id model.KeyID) []byte {
	if k := c.keys[id]; k != nil && k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)) {
		return k.publicKey
	}
	return nil
}

// checkRetiredRoute applies P4 to a KindRoute record: only scheduled revocations retire a route. endKeyUsage limits how long it stays.
func (c *RouterChecker) checkRetiredRoute(route *transition.Route) {
	if !isUnderRetiredKey(route) {
		return
	}
	c.findings.Counts[P4].Checked++
	if route.State == model.RouteUnsigned && (route.Cause == transition.CauseUpdate || !route.PreviousState.IsUsable()) {
		c.addViolation(P1, "signed route from %s was accepted as unsigned, but it was not valid before", route.Peer)
	}
	for _, id := range c.listMissingKeys(route.Hops) {
		if c.getRetiredPublicKey(id) == nil || c.keys[id].revocationExemption == ReasonEmergency {
			c.addViolation(P4, "route from %s stays in use, but no scheduled rollover revoked key %s of AS%d", route.Peer, id.SKI, id.ASN)
		}
	}
}

// evaluateRetirement returns why the route was still under the key at its revocation.
func (c *logChecker) evaluateRetirement(route *transition.Route) Reason {
	for _, id := range c.listMissingKeys(route.Hops) {
		k := c.keys[id]
		if reason := c.explainRevocation(k, route.Hops); reason != ReasonNone {
			return reason
		}
		if k != nil && c.hasSignerOnPath(route.Hops, func(router *inventory.Node) bool { return c.wasSilentDuringDrain(router, k) }) {
			return ReasonCutOff
		}
		if reason := c.explainStalledDrain(k, route.Hops); reason != ReasonNone {
			return reason
		}
	}
	c.addViolation(P2, "route from %s is retired: a scheduled rollover revoked a key while it was in use", route.Peer)
	return ReasonNone
}

// wasSilentDuringDrain reports whether router was cut off long enough for the drain of k to skip it.
func (c *logChecker) wasSilentDuringDrain(router *inventory.Node, k *key) bool {
	return c.cutOffPeriods[router].hasLongPeriod(c.getSkipAge(), k.retiringAt, k.revocation.requestedAt.Add(c.clockSkew))
}

// describeAvoidableLoss returns what the router omitted before it rejected route because of the scheduled revocation
// of k, or "" if nothing. However the drain ended, a route stays in use for 1.5 cycles.
func (c *logChecker) describeAvoidableLoss(route *transition.Route, k *key) string {
	deadline := k.revocation.requestedAt.Add(c.cycle*3/2 - c.clockSkew)
	removedAt := c.keyRemovedAt[k.KeyID]
	hasStandardCache := c.view.Position == model.Position{}
	switch {
	case hasStandardCache || c.isCompromised(k):
		return "" // A standard cache hides the kind of revocation.
	case c.now.Before(deadline):
		return "the router dropped the route before P4 required that"
	case route.Cause != transition.CauseKeyRemoved || !route.WasUsable || !removedAt.Before(deadline.Add(-c.processingTime)):
		return "" // A revocation that arrives this late leaves no time.
	case route.PreviousState == model.RouteValid:
		return "the router did not keep the route as a retired one"
	}
	return ""
}

// isCompromised reports whether an emergency on its router has followed the start of the rollover that retired k.
func (c *logChecker) isCompromised(k *key) bool {
	return c.hadEmergency(k.router, k.retiringAt, c.now) || slices.ContainsFunc(c.keysByASN[k.ASN], func(other *key) bool {
		return other.router == k.router && other.revocationExemption == ReasonEmergency &&
			other.revocation.requestedAt.After(k.retiringAt) && other.revocation.wasRequestedBy(c.now.Add(c.clockSkew))
	})
}
