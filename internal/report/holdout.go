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

var nextSteps = map[string]string{
	api.CauseSilent:     `check that the router runs, then its caches with "view show" and their connection to the repository`,
	api.CauseNoView:     `check the router's caches with "view show", then their TAL and their connection to the repository`,
	api.CauseOlderView:  "wait for the next read of the router's caches",
	api.CauseStaleView:  `check the router's caches with "view show", then their connection to the repository`,
	api.CauseNewerEpoch: "wait for the CA to publish again in the new epoch",
	api.CauseDegraded:   "read the validation_problems alarm of the router's cache",
	api.CauseNoAnswer:   `if this lasts, check the router's caches with "view show", then "peer list" for a session that does not drain`,
	api.CauseDependent:  `if the count does not fall, check "peer list" for a peer that is down or does not re-sign`,
}

func (a *Aggregator) isHeartbeatOverdue(silence time.Duration) bool {
	return silence > missedHeartbeatCount*a.cycle.PollInterval()
}

// describeRouter explains why a router holds a gate or is skipped by it.
func (a *Aggregator) describeRouter(record *routerRecord, result verdict, caller requester, query api.GateQuery, now time.Time) api.Holdout {
	holdout := api.Holdout{ASN: record.id.asn, Router: record.id.name}
	if result == verdictDependent {
		holdout.RouteCount = record.findAnswer(query.Probe).RouteCount
	}
	if silentSince := caller.getSilenceStart(record); !record.reported || a.isHeartbeatOverdue(now.Sub(silentSince)) {
		holdout.Cause = api.CauseSilent
		holdout.Reason = fmt.Sprintf("has not reported for %s: it is down, or it or its caches are cut off", now.Sub(silentSince).Round(time.Second))
		if result != verdictSkippedSilent && result != verdictSkippedStale {
			holdout.WaitEndsAt = silentSince.Add(caller.computeSkipDelay(query, a.cycle))
		}
	} else {
		holdout.Cause, holdout.Reason = record.describeReport(result, query)
	}
	holdout.NextStep = nextSteps[holdout.Cause]
	return holdout
}

func (r *routerRecord) describeReport(result verdict, query api.GateQuery) (cause, reason string) {
	positions := fmt.Sprintf("view is at epoch %d serial %d, expected epoch %d serial %d",
		r.report.Position.Epoch, r.report.Position.Serial, query.Position.Epoch, query.Position.Serial)
	switch {
	case result == verdictDependent:
		return api.CauseDependent, fmt.Sprintf("%d routes depend on the old key", r.findAnswer(query.Probe).RouteCount)
	case r.report.Position == model.Position{}:
		return api.CauseNoView, "has no view"
	case !r.report.Fresh:
		return api.CauseStaleView, "view is stale"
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
