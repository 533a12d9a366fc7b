package checker

import (
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

type pendingKey struct {
	peer   *peerState
	prefix netip.Prefix
}

// pendingRoute is a route that waits for a key or for its unsigned replacement.
type pendingRoute struct {
	since          time.Time
	key            *key
	hops           []transition.Hop
	hasPredecessor bool
}

// trackPendingRoute times how long routes stay pending.
func (c *RouterChecker) trackPendingRoute(route *transition.Route) {
	if route.State != model.RoutePending && route.PreviousState != model.RoutePending {
		return
	}
	id := pendingKey{c.findPeer(route.Peer), route.Prefix}
	pending, exists := c.pendingRoutes[id]
	switch {
	case route.State != model.RoutePending || c.isInjected(route):
		if exists {
			c.endPendingRoute(id, pending)
		}
	case !exists && id.peer != nil && c.isAudited:
		if missing := c.listMissingKeys(route.Hops); len(missing) > 0 && c.keys[missing[0]] != nil {
			c.pendingRoutes[id] = pendingRoute{c.now, c.keys[missing[0]], route.Hops, route.Usable}
		} else if len(missing) > 0 {
			c.addViolation(P2, "route from %s is pending: key %s of AS%d was never certified", route.Peer, missing[0].SKI, missing[0].ASN)
		}
	}
}

// endPendingRoute reports a correctly signed route that the router withheld beyond the pending timeout.
func (c *RouterChecker) endPendingRoute(id pendingKey, pending pendingRoute) {
	delete(c.pendingRoutes, id)
	start := pending.since
	if c.now.Sub(start) <= c.getPendingTimeout() {
		return
	}
	c.prefix = id.prefix
	if pending.hasPredecessor {
		// The predecessor serves the routers downstream only until its key is revoked.
		start = clock.SelectLater(start, c.findSiblingRevocation(pending.key, start.Add(-c.processingTime)))
	}
	for _, f := range c.faults {
		if f.overlapsPeriod(pending.since, c.now) && f.cutsConnection(c.router.ID, id.peer.node.ID, scopeAll) {
			start = clock.SelectLater(start, f.End) // Until then, the peer could not send the route unsigned.
		}
	}
	end := c.now
	if c.explainRevocation(pending.key, pending.hops) != ReasonNone {
		end = clock.SelectEarlier(end, pending.key.revocation.requestedAt)
	}
	if duration := end.Sub(start); duration > c.getPendingTimeout() && !c.unaudited.overlapsPeriod(start, end) {
		c.addViolation(P2, "route from %s was withheld for %s for lack of key %s of AS%d, and no unsigned route replaced it",
			id.peer.node.Name, duration.Round(time.Millisecond), pending.key.SKI, pending.key.ASN)
	}
}

// findSiblingRevocation returns the first revocation after start of an earlier key of k's router, or endOfTime.
func (h *History) findSiblingRevocation(k *key, start time.Time) time.Time {
	first := endOfTime
	for _, other := range h.keysByASN[k.ASN] {
		if other.router == k.router && other.publication.requestedAt.Before(k.publication.requestedAt) &&
			other.revocation.acknowledgedAt.After(start) {
			first = clock.SelectEarlier(first, other.revocation.acknowledgedAt)
		}
	}
	return first
}
