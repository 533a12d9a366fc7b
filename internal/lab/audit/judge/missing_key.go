package judge

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file judges what a router does about a key that its view lacks. A revocation can justify the
// rejection of a route. A key that has not yet arrived justifies only a downgrade to unsigned.

// judgeRejection finds the key that made a route unusable, and returns why that is exempt.
func (j *logJudge) judgeRejection(route *transition.Route, peer *peerState) Reason {
	missing := j.listMissingKeys(route.Hops)
	if route.Cause == transition.CauseKeyRemoved && route.PreviousState == model.RoutePending && route.WasUsable {
		// The record shows the pending route, but the removed key was its predecessor's.
		missing = slices.Concat(j.removedKeys, missing)
	}
	for _, id := range missing {
		if reason := j.explainRevocation(j.keys[id], route.Hops); reason != ReasonNone {
			return reason
		}
	}
	switch {
	case len(missing) == 0:
		j.addViolation(P2, "route from %s is %s although it was not forged and all its keys are in the view", route.Peer, route.State)
	case route.State == model.RoutePending && j.wasCut(j.router.ID, peer.node.ID, scopeAll, j.now.Add(-j.getPendingTimeout()), j.now):
		return ReasonFault // The peer could not send the route unsigned.
	default:
		j.addViolation(P2, "route from %s is %s: key %s of AS%d %s", route.Peer, route.State, missing[0].SKI, missing[0].ASN, j.describeMissingKey(missing[0]))
	}
	return ReasonNone
}

func (j *logJudge) listMissingKeys(hops []transition.Hop) (missing []model.KeyID) {
	for _, hop := range hops {
		if id := getKeyID(hop); j.viewKeys[id] == nil {
			missing = append(missing, id)
		}
	}
	return missing
}

func (j *logJudge) describeMissingKey(id model.KeyID) string {
	switch k := j.keys[id]; {
	case k == nil:
		return "was never certified"
	case k.revocation.wasRequestedBy(j.now.Add(j.clockSkew)):
		return "was revoked by a scheduled rollover while it was in use"
	}
	return "was used before it reached this router's view, and no unsigned route replaced it"
}

// explainRevocation returns why k, which may be nil, can have been revoked while a route with the given hops needed it.
func (j *logJudge) explainRevocation(k *key, hops []transition.Hop) Reason {
	if k == nil || !k.revocation.wasRequestedBy(j.now.Add(j.clockSkew)) {
		return ReasonNone
	}
	revokedAt := k.revocation.requestedAt
	// A gate may skip a silent router. Its routes are replaced anyway, unless its sessions were cut too.
	wasSkipped := func(router *inventory.Node) bool {
		return j.cutOffPeriods[router].hasLongPeriod(j.getSkipAge(), k.retiringAt, revokedAt.Add(j.clockSkew)) && j.hadBGPFault(router, k.retiringAt, j.now)
	}
	switch {
	case k.revocationExemption != ReasonNone:
		return k.revocationExemption
	case j.wasInjectedSince(revokedAt):
		return ReasonForgery // A replayed or restored UPDATE brought back the drained key.
	case j.hasSignerOnPath(hops, wasSkipped):
		return ReasonFault
	}
	return ReasonNone
}

// hasSignerOnPath reports whether matches is true for a signing router of the router's own network or of one in hops.
func (j *logJudge) hasSignerOnPath(hops []transition.Hop, matches func(*inventory.Node) bool) bool {
	return slices.ContainsFunc(j.signers[j.router.ASN], matches) ||
		slices.ContainsFunc(hops, func(hop transition.Hop) bool { return slices.ContainsFunc(j.signers[hop.ASN], matches) })
}

func (j *logJudge) wasInjectedSince(start time.Time) bool {
	return slices.ContainsFunc(j.forgeries[j.prefix], func(f *fault) bool { return f.overlapsPeriod(start.Add(-j.settleTime), j.now) })
}

// explainDowngrade returns why the router may have asked its peer to send route unsigned.
func (j *logJudge) explainDowngrade(route *transition.Route) (reason Reason) {
	for _, hop := range route.Hops {
		reason = selectReason(reason, j.explainUnknownKeys(hop.ASN))
	}
	for _, hop := range route.Hops {
		for _, k := range j.keysByASN[hop.ASN] {
			if !reason.exemptsLoss() && j.mayHaveStalledDrain(k) {
				reason = selectReason(reason, j.explainStalledDrain(k, route.Hops))
			}
		}
	}
	return reason
}

// explainUnknownKeys returns why the view lacks, or lacked until UPDATEs that are still in transit, a live key of network asn.
func (j *logJudge) explainUnknownKeys(asn uint32) Reason {
	reason, isKnown := j.unknownKeyReasons[asn]
	if isKnown {
		return reason
	}
	earliest := j.requests.getEarliestSendTime(j.now)
	for _, k := range j.keysByASN[asn] {
		lackedUntil, wasAdded := j.keyAddedAt[k.KeyID]
		if !wasAdded {
			lackedUntil = j.now
		}
		switch {
		case lackedUntil.Before(earliest) || !k.publication.wasRequestedBy(j.now) || k.revocation.isInEffectAt(j.view.Position) && k.revocation.wasAcknowledgedBy(earliest) &&
			!j.cutOffPeriods[j.router].overlapsPeriod(earliest, j.now):
		case j.cutOffPeriods[j.router].overlapsPeriod(k.publication.requestedAt, lackedUntil):
			reason = selectReason(reason, ReasonCutOff)
		case k.isEmergencyKey && !lackedUntil.Before(k.activatedAt.Add(-j.processingTime)):
			reason = ReasonEmergency
		}
	}
	j.unknownKeyReasons[asn] = reason
	return reason
}

// mayHaveStalledDrain reports whether k has been retiring for a cycle and was still in the view recently.
func (j *logJudge) mayHaveStalledDrain(k *key) bool {
	return !k.retiringAt.IsZero() && j.now.Sub(k.retiringAt) >= j.cycle-j.clockSkew &&
		(j.viewKeys[k.KeyID] != nil || !k.revocation.wasAcknowledgedBy(j.now.Add(-j.settleTime)))
}

// explainStalledDrain returns what kept a route with the given hops from being re-signed.
func (j *logJudge) explainStalledDrain(k *key, hops []transition.Hop) Reason {
	switch {
	case j.wasInjectedSince(k.retiringAt):
		return ReasonForgery
	case j.hasSignerOnPath(hops, func(router *inventory.Node) bool { return j.hadBGPFault(router, k.retiringAt, j.now) }):
		return ReasonFault
	case j.hasSignerOnPath(hops, func(router *inventory.Node) bool { return j.cutOffPeriods[router].overlapsPeriod(k.retiringAt, j.now) }):
		return ReasonCutOff
	}
	return ReasonNone
}
