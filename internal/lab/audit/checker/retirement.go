package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file evaluates the routes that stay in use after a scheduled revocation. They are unsigned, but keep their SKIs.

func isUnderRetiredKey(route *transition.Route) bool {
	return route.State == model.RouteUnsigned && len(route.Hops) > 0 && !route.Hops[0].SKI.IsZero()
}

// hasPeerHop reports whether the most recent hop of a route with hops was added by an eBGP peer.
func (c *pathChecker) hasPeerHop(route *transition.Route) bool {
	peer := c.routers[route.Peer]
	return peer == nil || peer.ASN != c.router.ASN
}

// isRetirement reports whether a key's removal has made the peer's usable route such a route.
// If that is the predecessor of a pending route, the record shows the pending one.
func isRetirement(route *transition.Route) bool {
	return route.Cause == transition.CauseKeyRemoved && route.Usable &&
		(isUnderRetiredKey(route) || route.State == model.RoutePending && route.PreviousState == model.RoutePending)
}

// checkRetiredRoute applies P1 and P4 to a KindRoute record: only a valid route can become one under a
// retired key, and only by scheduled revocations. endKeyUsage limits how long it stays.
// The peer's own hop does not count during a fallback for its key.
func (c *RouterChecker) checkRetiredRoute(route *transition.Route) {
	if !isUnderRetiredKey(route) {
		return
	}
	c.findings.Counts[P4].Checked++
	hops := route.Hops
	isRevalidation := route.Cause != transition.CauseUpdate && route.PreviousState.IsUsable()
	if c.hasPeerHop(route) && c.requestEndedAt[fallbackRequest{route.Peer, getKeyID(hops[0])}].After(c.now.Add(-c.processingTime)) {
		hops = hops[1:]
	} else if !isRevalidation {
		c.addViolation(P1, "signed route from %s was accepted as unsigned, but it was not valid before", route.Peer)
	}
	for _, id := range c.listMissingKeys(hops) {
		if k := c.keys[id]; k == nil || !k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)) || k.revocationExemption == ReasonEmergency {
			c.addViolation(P4, "route from %s stays in use, but no scheduled rollover revoked key %s of AS%d", route.Peer, id.SKI, id.ASN)
		}
	}
}

// evaluateRetirement returns why the route was still under the key at its revocation.
func (c *logChecker) evaluateRetirement(route *transition.Route, peer *peerState) Reason {
	c.retiredRoutes[pendingKey{peer, route.Prefix}] = true
	missing := c.listMissingKeys(route.Hops)
	if route.State == model.RoutePending {
		missing = slices.Concat(c.removedKeys, missing)
	}
	for _, id := range missing {
		k := c.keys[id]
		if reason := c.explainRevocation(k, route.Hops); reason != ReasonNone {
			return reason
		}
		if k != nil && c.hasSignerOnPath(route.Hops, func(router *inventory.Node) bool { return c.wasSilentDuringDrain(router, k) }) {
			return ReasonCutOff
		}
	}
	c.addViolation(P2, "route from %s lost its signatures: a scheduled rollover revoked a key while it was in use", route.Peer)
	return ReasonNone
}

// wasSilentDuringDrain reports whether router was cut off long enough for the drain of k to skip it.
func (c *logChecker) wasSilentDuringDrain(router *inventory.Node, k *key) bool {
	return c.cutOffPeriods[router].hasLongPeriod(c.getSkipAge(), k.retiringAt, k.revocation.requestedAt.Add(c.clockSkew))
}

// fallbackRequest identifies a request to a peer for its routes under a key as unsigned ones.
type fallbackRequest struct {
	peer string
	key  model.KeyID
}

func (c *logChecker) applyFallback(event *transition.Event) {
	switch request := (fallbackRequest{event.Peer, event.Key}); {
	case !event.Requested:
	case event.InUse:
		c.requestEndedAt[request] = endOfTime
	default:
		c.requestEndedAt[request] = c.now
	}
}

// describeAvoidableLoss returns what the router omitted before it rejected route because of the scheduled revocation
// of k, or "" if nothing. However the drain ended, a route stays in use for 1.5 cycles while the router asks its peer.
func (c *logChecker) describeAvoidableLoss(route *transition.Route, peer *peerState, k *key) string {
	deadline := k.revocation.requestedAt.Add(c.cycle*3/2 - c.clockSkew)
	removedAt := c.keyRemovedAt[k.KeyID]
	hasStandardCache := c.view.Position == model.Position{}
	switch {
	case route.Cause != transition.CauseKeyRemoved || hasStandardCache || c.isStolen(k):
		return "" // No new route under the key is accepted, and a standard cache hides the kind of revocation.
	case c.now.Before(deadline):
		return "the router dropped the route before P4 required that"
	case !route.WasUsable || !removedAt.Before(deadline.Add(-c.processingTime)):
		return "" // A revocation that arrives this late leaves no time.
	case route.PreviousState == model.RouteValid:
		return "the router did not keep the route as an unsigned one"
	case c.requestEndedAt[fallbackRequest{route.Peer, k.KeyID}].Before(removedAt) && c.couldAskPeer(peer, removedAt):
		return "the router did not ask its peer for an unsigned route"
	}
	return ""
}

// isStolen reports whether an emergency on its router has followed the start of the rollover that retired k.
func (c *logChecker) isStolen(k *key) bool {
	return c.hadEmergency(k.router, k.retiringAt, c.now) || slices.ContainsFunc(c.keysByASN[k.ASN], func(other *key) bool {
		return other.router == k.router && other.revocationExemption == ReasonEmergency &&
			other.revocation.requestedAt.After(k.retiringAt) && other.revocation.wasRequestedBy(c.now.Add(c.clockSkew))
	})
}

// couldAskPeer reports whether the router was running since start, and still has its session with peer.
func (c *logChecker) couldAskPeer(peer *peerState, start time.Time) bool {
	session := c.sessions[peer.node.Name]
	return session != nil && session.Established && !c.wasStopped(c.router.ID, start, c.now)
}
