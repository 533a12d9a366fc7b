package report

import (
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// missedHeartbeatCount is the number of poll intervals without a report after which the silence,
// and not the content of the last report, is the cause of a holdout.
const missedHeartbeatCount = 3

// maxNamedHoldouts bounds each list of routers in api.GateEvidence.
const maxNamedHoldouts = 16

var nextSteps = map[string]string{
	api.CauseSilent:       `check that the router runs, then its caches with "view show" and their connection to the repository`,
	api.CauseCachesSilent: "check that the router's caches run, then their connection to the repository",
	api.CauseNoView:       `check the router's caches with "view show", then their TAL and their connection to the repository`,
	api.CauseOlderView:    "wait for the next read of the router's caches",
	api.CauseStaleView:    `check the router's caches with "view show", then their connection to the repository`,
	api.CauseNewerEpoch:   "wait for the CA to publish again in the new epoch",
	api.CauseDegraded:     "read the validation_problems alarm of the router's cache",
	api.CauseNoAnswer:     `if this lasts, check the router's caches with "view show", then "peer list" for a session that does not drain`,
	api.CauseDependent:    `if the count does not fall, check "peer list" for a peer that is down or does not re-sign`,
	api.CauseSlowSession:  "if the count does not fall, check that peer and its link",
	api.CauseStalledPeer:  "make that peer re-advertise its routes",
	api.CauseNoRTRSession: "restart the router's RTR session to a cache's tcp_listen",
}

func newHoldout(id routerID, cause, reason string) api.Holdout {
	return api.Holdout{ASN: id.asn, Router: id.name, Cause: cause, Reason: reason, NextStep: nextSteps[cause]}
}

// addNamed counts a router, and describes it only if named has capacity.
func addNamed(named *[]api.Holdout, count *int, describe func() api.Holdout) {
	*count++
	if len(*named) < maxNamedHoldouts {
		*named = append(*named, describe())
	}
}

func (a *Aggregator) isHeartbeatOverdue(silence time.Duration) bool {
	return silence > missedHeartbeatCount*a.cycle.PollInterval()
}

// describeRouter explains why a router holds a gate or is skipped by it.
func (a *Aggregator) describeRouter(record *routerRecord, result verdict, caller requester, query api.GateQuery,
	now time.Time,
) api.Holdout {
	var holdout api.Holdout
	if silentSince := caller.getSilenceStart(record); !record.reported || a.isHeartbeatOverdue(now.Sub(silentSince)) {
		holdout = a.describeSilence(record, now.Sub(silentSince), now)
		if result != verdictSkippedSilent && result != verdictSkippedStale {
			holdout.WaitEndsAt = silentSince.Add(caller.computeSkipDelay(query, a.cycle))
		}
	} else {
		cause, reason := record.describeReport(result, query)
		holdout = newHoldout(record.id, cause, reason)
	}
	if result == verdictDependent {
		holdout.RouteCount = int(record.findAnswer(query.Probe).routeCount)
	}
	return holdout
}

func (a *Aggregator) describeSilence(record *routerRecord, silence time.Duration, now time.Time) api.Holdout {
	reason := fmt.Sprintf("has not reported for %s: ", silence.Round(time.Second))
	switch {
	case len(record.caches) == 0:
		return newHoldout(record.id, api.CauseSilent, reason+"it is down, or it or its caches are cut off")
	case a.countLiveCaches(record, now) == 0:
		return newHoldout(record.id, api.CauseCachesSilent, reason+"its caches are down or cut off from the repository")
	}
	return newHoldout(record.id, api.CauseSilent, reason+"its cache is connected, so the router is down, paused or cut off from it")
}

func (r *routerRecord) describeReport(result verdict, query api.GateQuery) (cause, reason string) {
	positions := fmt.Sprintf("view is at epoch %d serial %d, expected epoch %d serial %d",
		r.report.Position.Epoch, r.report.Position.Serial, query.Position.Epoch, query.Position.Serial)
	details := r.getDetails()
	backlog := fmt.Sprintf("%d routes are queued for peer %s", details.QueuedCount, details.SlowestPeer)
	switch {
	case result == verdictDependent && details.QueuedCount > 0:
		return api.CauseDependent, fmt.Sprintf("%d routes depend on the old key, and %s", r.findAnswer(query.Probe).routeCount, backlog)
	case result == verdictDependent:
		return api.CauseDependent, fmt.Sprintf("%d routes depend on the old key", r.findAnswer(query.Probe).routeCount)
	case r.report.Position == model.Position{}:
		return api.CauseNoView, "has no view"
	case !r.report.Fresh:
		return api.CauseStaleView, "view is stale"
	case result == verdictNoAnswer && details.QueuedCount > 0:
		return api.CauseSlowSession, backlog
	case result == verdictNoAnswer:
		return api.CauseNoAnswer, "has not answered the probe: it is on its way through the caches, or BGP sessions are still draining"
	case result == verdictDegraded:
		return api.CauseDegraded, "view holds an outdated copy of this publication point"
	case result == verdictNewerEpoch:
		return api.CauseNewerEpoch, positions
	default:
		return api.CauseOlderView, positions
	}
}

// describeUnprotected explains why the router is not known to keep its routes in an unsigned fallback.
func (r *routerRecord) describeUnprotected() api.Holdout {
	switch details := r.report.Details; {
	case !r.reported:
		return newHoldout(r.id, api.CauseNoDetails, "has not reported whether it accepts unsigned routes")
	case details == nil:
		return newHoldout(r.id, api.CauseNoDetails, "has not said whether it accepts unsigned routes: it or its cache is of release 0.2")
	case details.NoFallback == api.CausePeerWithoutFallback:
		return newHoldout(r.id, details.NoFallback, "peer "+details.NoFallbackPeer+" offers neither the fallback nor graceful restart")
	default:
		return newHoldout(r.id, api.CauseRejectsUnsigned, "rejects unsigned routes on the session with "+details.NoFallbackPeer)
	}
}

// describeStalledPeer reports whether the router takes routes under key unsigned because a peer does not re-sign.
func (r *routerRecord) describeStalledPeer(key model.KeyID) (holdout api.Holdout, isStalled bool) {
	stalledPeers := r.getDetails().StalledPeers
	for _, stalled := range stalledPeers {
		if stalled.Key == key {
			reason := "peer " + stalled.Peer + " has not re-signed, so its routes are carried unsigned"
			return newHoldout(r.id, api.CauseStalledPeer, reason), true
		}
	}
	if len(stalledPeers) == api.MaxStalledPeerCount {
		return newHoldout(r.id, api.CauseStalledPeer, "its peers have not re-signed under more keys than it can list"), true
	}
	return holdout, false
}
