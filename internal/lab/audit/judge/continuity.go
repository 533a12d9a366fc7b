package judge

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file judges P2. A transition is either a root cause, which needs a fault
// or a key event that justifies it, or it follows from a peer's UPDATE and needs
// a recent root cause somewhere in the fabric.

// isJudged reports whether P2 applies to the current record, and counts the record if so.
func (j *RouterJudge) isJudged() bool {
	if !j.converged || j.labDown.containsTime(j.now) {
		return false
	}
	j.findings.Counts[P2].Checked++
	return true
}

// addUnexplained reports a transition without a known cause: a violation during
// a scheduled rollover, and otherwise a warning.
func (j *RouterJudge) addUnexplained(format string, arguments ...any) {
	if j.scheduledRollovers.containsTime(j.now) {
		j.addViolation(P2, format, arguments...)
	} else {
		j.findings.addWarning(j.newViolation(P2), format, arguments...)
	}
}

// judgeRoute returns the transition's excuse, or "" if it is harmless or has been reported.
func (j *RouterJudge) judgeRoute(route *transition.Route) Reason {
	switch {
	case !j.isJudged() || route.SignaturesOnly && route.State == model.RouteValid:
		return ""
	case route.Peer == "":
		return ReasonChurn
	case route.Cause == transition.CauseSession:
		return ReasonSession
	case route.Cause == transition.CauseOrigin || route.Cause == transition.CausePolicy:
		return ReasonPolicy
	case j.isInjected(route):
		return ReasonForgery
	case route.Cause == transition.CauseMalformed:
		j.addViolation(P2, "UPDATE from %s was treated as malformed", route.Peer)
		return ""
	case route.State == model.RoutePending && route.Usable:
		return ReasonPredecessor
	case route.State == model.RoutePending || route.State == model.RouteInvalid:
		return j.judgeRejection(route)
	}
	reason := j.explainChange(route.Prefix, j.now)
	if reason == "" && isRejected(route.PreviousState) && !route.WasUsable {
		return ReasonUpstream // An unusable route was replaced; its rejection has been judged.
	}
	if reason == "" {
		j.addUnexplained("route from %s changed (%s to %s) without churn, fault or revocation", route.Peer, route.PreviousState, route.State)
	}
	return reason
}

// judgeRejection finds the key that made a route pending or invalid, and why the view may lack it.
func (j *RouterJudge) judgeRejection(route *transition.Route) Reason {
	var missing []model.KeyID
	for _, hop := range route.Hops {
		if id := getKeyID(hop); j.viewKeys[id] == nil {
			missing = append(missing, id)
		}
	}
	if route.Cause == transition.CauseKeyRemoved && route.PreviousState == model.RoutePending && route.WasUsable {
		// The record shows the pending route, but the removed key was its predecessor's.
		for _, id := range j.removedKeys {
			if slices.ContainsFunc(route.Hops, func(hop transition.Hop) bool { return hop.ASN == id.ASN }) {
				missing = append(missing, id)
			}
		}
	}
	if len(missing) == 0 && route.State == model.RoutePending {
		// The route was validated against the previous view and is about to be revalidated.
		for _, hop := range route.Hops {
			if id := getKeyID(hop); j.now.Sub(j.keyAddedAt[id]) < j.processingTime {
				missing = append(missing, id)
			}
		}
	}
	for _, id := range missing {
		if reason := j.explainMissingKey(id, route.Hops); reason != "" {
			return reason
		}
	}
	if len(missing) == 0 {
		j.addViolation(P2, "route from %s is %s although it was not forged and all its keys are in the view", route.Peer, route.State)
	} else {
		j.addViolation(P2, "route from %s is %s: key %s of AS%d %s", route.Peer, route.State, missing[0].SKI, missing[0].ASN, j.describeMissingKey(missing[0]))
	}
	return ""
}

func (j *RouterJudge) describeMissingKey(id model.KeyID) string {
	switch k := j.keys[id]; {
	case k == nil:
		return "was never certified"
	case k.revocation.wasRequestedBy(j.now.Add(j.clockSkew)):
		return "was revoked by a scheduled rollover while it was in use"
	}
	return "was used before it reached this router's view"
}

// explainMissingKey returns why the key id may be absent from the view while a route with the given hops needs it.
func (j *RouterJudge) explainMissingKey(id model.KeyID, hops []transition.Hop) Reason {
	k := j.keys[id]
	if k == nil {
		return ""
	}
	if !k.publication.isInEffectAt(j.view.Position) || j.viewKeys[id] != nil {
		if k.activationExcuse != "" {
			return k.activationExcuse
		}
		if j.hadViewOutage(j.router.Name, k.publication.requestedAt, j.now) {
			return ReasonCutOff
		}
	}
	switch revokedAt := k.revocation.requestedAt; {
	case !k.revocation.wasRequestedBy(j.now.Add(j.clockSkew)):
		return ""
	case k.revocationExcuse != "":
		return k.revocationExcuse
	case j.wasCutOff(j.router.ASN, revokedAt, j.now) ||
		slices.ContainsFunc(hops, func(hop transition.Hop) bool { return j.wasCutOff(hop.ASN, revokedAt, j.now) }):
		return ReasonCutOff
	case j.wasInjectedSince(revokedAt):
		return ReasonForgery // A replayed or restored UPDATE brought back the drained key.
	}
	return ""
}

func (j *RouterJudge) wasInjectedSince(start time.Time) bool {
	return slices.ContainsFunc(j.forgeries[j.prefix], func(f *fault) bool { return f.overlapsPeriod(start.Add(-j.settleTime), j.now) })
}

func (j *RouterJudge) judgeBest(best *transition.Route) {
	cause := j.lastRoute
	j.lastRoute = transition.Route{}
	if cause.Prefix == best.Prefix && cause.Cause == transition.CauseKeyRemoved && j.findOverdueHop(&cause, j.now) >= 0 {
		j.countCutOffRoute(&cause)
	}
	if !j.isJudged() {
		return
	}
	reason := j.lastReason
	switch {
	case cause.Prefix != best.Prefix:
		if reason = j.explainChange(best.Prefix, j.now); reason == "" {
			j.addUnexplained("best route changed (%s to %s) although no received route did", best.PreviousState, best.State)
		}
	case cause.SignaturesOnly && cause.Usable:
		j.addViolation(P2, "best route changed because the route from %s was re-signed", cause.Peer)
		return
	}
	j.countExcusal(reason)
	if reason != "" && best.State == model.RouteAbsent {
		j.findings.getExcusal(reason).LostPrefixCount++
	}

}

func (j *RouterJudge) judgeRestart() {
	if !j.isJudged() {
		return
	}
	if j.hasFault(j.now.Add(-j.settleTime), j.now, func(f *fault) bool { return f.Type == faultCrash && f.stopsNode(j.router.ID) }) {
		j.countExcusal(ReasonFault)
	} else {
		j.addUnexplained("the router restarted without an injected crash")
	}
}

func (j *RouterJudge) judgeSession(event *transition.Event) {
	previous, peer := j.sessions[event.Peer], j.routers[event.Peer]
	j.sessions[event.Peer] = new(*event)
	switch {
	case event.Established || previous == nil || !previous.Established || peer == nil || !j.isJudged():
	case j.wasCut(j.router.ID, peer.ID, scopeAll, j.now.Add(-j.GetRecoveryTime()), j.now):
		j.countExcusal(ReasonFault)
	case !previous.BGPsec && j.router.Signing && peer.Signing:
		j.countExcusal(ReasonUpgrade)
	default:
		j.addUnexplained("session with %s ended without a fault at either end: %s", event.Peer, event.Reason)
	}
}

func (j *RouterJudge) judgeSigningKey(id model.KeyID) {
	previous := j.signingKey
	j.signingKey = id
	switch {
	case !j.isJudged():
	case !id.SKI.IsZero():
		if j.viewKeys[id] == nil {
			j.addViolation(P2, "the router signs with key %s, which is not in its own view", id.SKI)
		}
	case !previous.SKI.IsZero():
		reason := j.explainMissingKey(previous, nil)
		if j.countExcusal(reason); reason == "" {
			j.addViolation(P2, "the router stopped signing with key %s and has no other, so its routes are downgraded to unsigned", previous.SKI)
		}
	}
}
