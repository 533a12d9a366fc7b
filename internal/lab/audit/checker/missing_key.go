package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file evaluates what a router does about a key that its view lacks. A revocation can justify the
// rejection of a route. A key that has not yet arrived justifies only a downgrade to unsigned.

// evaluateRejection finds the key that made a route unusable, and returns why that is exempt.
func (c *logChecker) evaluateRejection(route *transition.Route, peer *peerState) Reason {
	missing := c.listMissingKeys(route.Hops)
	if route.Cause == transition.CauseKeyRemoved && route.PreviousState == model.RoutePending && route.WasUsable {
		// The record shows the pending route, but the removed key was its predecessor's.
		missing = slices.Concat(c.removedKeys, missing)
	}
	var omission string
	for _, id := range missing {
		switch reason := c.explainRevocation(c.keys[id], route.Hops); reason {
		case ReasonNone:
		case ReasonOverride, ReasonFault:
			omission = c.describeAvoidableLoss(route, c.keys[id])
			if omission == "" {
				return reason
			}
		default:
			return reason
		}
	}
	switch {
	case len(missing) == 0:
		c.addViolation(P2, "route from %s is %s although it was not forged and all its keys are in the view", route.Peer, route.State)
	case route.State == model.RoutePending && c.wasCut(c.router.ID, peer.node.ID, scopeAll, c.now.Add(-c.getPendingTimeout()), c.now):
		return ReasonFault // The peer could not send the route unsigned.
	case omission != "":
		c.addViolation(P2, "route from %s is %s: a scheduled rollover revoked a key while it was in use, and %s",
			route.Peer, route.State, omission)
	default:
		c.addViolation(P2, "route from %s is %s: key %s of AS%d %s",
			route.Peer, route.State, missing[0].SKI, missing[0].ASN, c.describeMissingKey(missing[0]))
	}
	return ReasonNone
}

func (c *logChecker) listMissingKeys(hops []transition.Hop) (missing []model.KeyID) {
	for _, hop := range hops {
		if id := c.expandKeyID(getKeyID(hop)); c.viewKeys[id] == nil {
			missing = append(missing, id)
		}
	}
	return missing
}

// expandKeyID returns the certified key that a key community names, or else id.
func (c *logChecker) expandKeyID(id model.KeyID) model.KeyID {
	if id.IsAbbreviated() && !id.SKI.IsZero() {
		for certified := range c.keys {
			if certified.Abbreviate() == id {
				return certified
			}
		}
	}
	return id
}

func (c *logChecker) describeMissingKey(id model.KeyID) string {
	switch k := c.keys[id]; {
	case k == nil:
		return "was never certified"
	case c.isRevokedByOrder(k) && k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)):
		return "was in use at its revocation by a federation-wide emergency, although no router on the path had a fault"
	case k.wasDrained && k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)):
		return "was in use at its revocation by an emergency, although its drain was complete"
	case k.revocationExemption == ReasonEmergency && k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)):
		return "was in use at its revocation by an emergency before its deadline, although no router on the path had a fault"
	case k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)):
		return "was revoked by a scheduled rollover while it was in use"
	}
	return "was used before it reached this router's view, and no unsigned route replaced it"
}

// explainRevocation returns why k, which may be nil, can have been revoked while a route with the given hops needed it.
func (c *logChecker) explainRevocation(k *key, hops []transition.Hop) Reason {
	if k == nil || !k.revocation.wasRequestedBy(c.now.Add(c.clockSkew)) {
		return ReasonNone
	}
	if k.revocationExemption == ReasonEmergency {
		return c.explainEmergencyRevocation(k, hops)
	}
	// A gate may skip a silent router. Its routes are replaced anyway, unless its sessions were cut too.
	wasSkipped := func(router *inventory.Node) bool {
		return c.wasSilentDuringDrain(router, k) && c.hadBGPFault(router, k.retiringAt, c.now)
	}
	switch {
	case k.revocationExemption != ReasonNone:
		return k.revocationExemption
	case c.wasInjectedSince(k.revocation.requestedAt):
		return ReasonForgery // A replayed or restored UPDATE brought back the drained key.
	case c.hasSignerOnPath(hops, wasSkipped):
		return ReasonFault
	}
	return ReasonNone
}

// hasSignerOnPath reports whether matches is true for a signing router of the router's own network or of one in hops.
func (c *logChecker) hasSignerOnPath(hops []transition.Hop, matches func(*inventory.Node) bool) bool {
	return slices.ContainsFunc(c.signers[c.router.ASN], matches) ||
		slices.ContainsFunc(hops, func(hop transition.Hop) bool { return slices.ContainsFunc(c.signers[hop.ASN], matches) })
}

func (c *logChecker) wasInjectedSince(start time.Time) bool {
	return slices.ContainsFunc(c.forgeries[c.prefix], func(f *fault) bool { return f.overlapsPeriod(start.Add(-c.settleTime), c.now) })
}

// explainDowngrade returns why the router may have asked its peer to send route unsigned. Only release 0.3.0, which never
// logs KeepsRetired, asks for that on a BGPsec session. A later router restarts the session without BGPsec.
func (c *logChecker) explainDowngrade(route *transition.Route) (reason Reason) {
	if session := c.sessions[route.Peer]; session != nil && session.BGPsec && session.KeepsRetired {
		return ReasonNone
	}
	for _, hop := range route.Hops {
		reason = selectReason(reason, c.explainUnknownKeys(hop.ASN))
	}
	return reason
}

// explainUnknownKeys returns why the view lacks, or lacked until UPDATEs that are still in transit, a live key of network asn.
func (c *logChecker) explainUnknownKeys(asn uint32) Reason {
	reason, isKnown := c.unknownKeyReasons[asn]
	if isKnown {
		return reason
	}
	earliest := c.requests.getEarliestSendTime(c.now)
	for _, k := range c.keysByASN[asn] {
		lackedUntil, wasAdded := c.keyAddedAt[k.KeyID]
		if !wasAdded {
			lackedUntil = c.now
		}
		switch {
		case lackedUntil.Before(earliest) || !k.publication.wasRequestedBy(c.now) ||
			k.revocation.isInEffectAt(c.view.Position) && k.revocation.wasAcknowledgedBy(earliest) &&
				!c.cutOffPeriods[c.router].overlapsPeriod(earliest, c.now):
		case c.cutOffPeriods[c.router].overlapsPeriod(k.publication.requestedAt, lackedUntil):
			reason = selectReason(reason, ReasonCutOff)
		case k.isEmergencyKey && !lackedUntil.Before(k.activatedAt.Add(-c.processingTime)):
			reason = ReasonEmergency
		}
	}
	c.unknownKeyReasons[asn] = reason
	return reason
}

// explainStalledDrain returns what kept a route with the given hops from being re-signed, if the drain of k,
// which may be nil, has lasted a cycle.
func (c *logChecker) explainStalledDrain(k *key, hops []transition.Hop) Reason {
	switch {
	case k == nil || k.retiringAt.IsZero() || k.revocation.requestedAt.Sub(k.retiringAt) < c.cycle-c.clockSkew:
		return ReasonNone
	case c.wasInjectedSince(k.retiringAt):
		return ReasonForgery
	case c.hasSignerOnPath(hops, func(router *inventory.Node) bool { return c.hadBGPFault(router, k.retiringAt, c.now) }):
		return ReasonFault
	case c.hasSignerOnPath(hops, func(router *inventory.Node) bool { return c.cutOffPeriods[router].overlapsPeriod(k.retiringAt, c.now) }):
		return ReasonCutOff
	}
	return ReasonNone
}
