package report

import (
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// missedHeartbeatCount is the number of poll intervals without a report after which the silence,
// and not the content of the last report, is the cause of a blocking router.
const missedHeartbeatCount = 3

// maxNamedBlockingRouters bounds each list of routers in api.GateEvidence.
const maxNamedBlockingRouters = 16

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
	api.CauseForeignPeer:  "none: the gate waits two cycles for the routers that it cannot see",
	api.CauseNoRTRSession: "restart the router's RTR session to a cache's tcp_listen",
}

func newBlockingRouter(id routerID, cause, reason string) api.BlockingRouter {
	return api.BlockingRouter{ASN: id.asn, Router: id.name, Cause: cause, Reason: reason, NextStep: nextSteps[cause]}
}

func (a *Aggregator) isHeartbeatOverdue(silence time.Duration) bool {
	return silence > missedHeartbeatCount*a.cycle.PollInterval()
}

// describeRouter explains why a router holds the gate or is skipped by it.
func (e *gateEvaluation) describeRouter(v *vertex) api.BlockingRouter {
	var blockingRouter api.BlockingRouter
	answer := v.getAnswer(e.query.Probe, e.number)
	switch current := e.getPresence(v); {
	case current == presenceExempt:
		blockingRouter = newBlockingRouter(v.record.id, api.CauseExempt, "the federation has exempted it from the gates")
	case !v.hasReported || current != presenceReporting:
		blockingRouter = e.describeSilence(v.record, e.now.Sub(v.lastReportAt), e.now)
		if e.query.Silent != api.SilentAwaited && !e.selectSkipped().Test(v.record.slot) {
			blockingRouter.WaitEndsAt = v.lastReportAt.Add(e.cycle.FreshnessLimit())
		}
	default:
		cause, reason := v.describeReport(e.query, answer)
		blockingRouter = newBlockingRouter(v.record.id, cause, reason)
	}
	if e.query.Probe.ProbeRound != 0 {
		blockingRouter.RouteCount = max(answer.RouteCount, 0)
	}
	return blockingRouter
}

// describeHidingRouter explains why the extent of a router's island is unknown.
func (e *gateEvaluation) describeHidingRouter(v *vertex) api.BlockingRouter {
	if v.hasForeignPeer {
		return newBlockingRouter(v.record.id, api.CauseForeignPeer, "has or recently had a BGPsec peer that does not report")
	}
	return e.describeSilence(v.record, e.now.Sub(v.lastReportAt), e.now)
}

func (a *Aggregator) describeSilence(record *routerRecord, silence time.Duration, now time.Time) api.BlockingRouter {
	reason := fmt.Sprintf("has not reported for %s: ", silence.Round(time.Second))
	switch {
	case len(record.caches) == 0:
		return newBlockingRouter(record.id, api.CauseSilent, reason+"it is down, or it or its caches are cut off")
	case a.countLiveCaches(record, now) == 0:
		return newBlockingRouter(record.id, api.CauseCachesSilent, reason+"its caches are down or cut off from the repository")
	}
	return newBlockingRouter(record.id, api.CauseSilent, reason+"its cache is connected, so the router is down, paused or cut off from it")
}

func (s *routerState) describeReport(query api.GateQuery, answer api.ProbeAnswer) (cause, reason string) {
	position, details, isDrain := s.report.Position, s.getDetails(), query.Probe.ProbeRound != 0
	switch {
	case isDrain && answer.RouteCount > 0 && details.QueuedCount > 0:
		return api.CauseDependent, describeDependence(answer) + ", and " + describeBacklog(details)
	case isDrain && answer.RouteCount > 0:
		return api.CauseDependent, describeDependence(answer)
	case position == model.Position{}:
		return api.CauseNoView, "has no view"
	case !s.report.Fresh:
		return api.CauseStaleView, "view is stale"
	case isDrain && details.QueuedCount > 0:
		return api.CauseSlowSession, describeBacklog(details)
	case isDrain:
		return api.CauseNoAnswer, "has not answered the probe: it is on its way through the caches, or BGP sessions are still draining"
	case position.Compare(query.Position) < 0:
		return api.CauseOlderView, describePosition(position, query.Position)
	case position.Epoch != query.Position.Epoch:
		return api.CauseNewerEpoch, describePosition(position, query.Position)
	default:
		return api.CauseDegraded, "view holds an outdated copy of this publication point"
	}
}

func describePosition(actual, expected model.Position) string {
	return fmt.Sprintf("view is at epoch %d serial %d, expected epoch %d serial %d",
		actual.Epoch, actual.Serial, expected.Epoch, expected.Serial)
}

func describeBacklog(details *api.RouterDetails) string {
	if details.QueuedCount == 1 {
		return "1 route is queued for peer " + details.SlowestPeer
	}
	return fmt.Sprintf("%d routes are queued for peer %s", details.QueuedCount, details.SlowestPeer)
}

func describeDependence(answer api.ProbeAnswer) string {
	if answer.RouteCount == 1 {
		return "1 route depends on the old key"
	}
	return fmt.Sprintf("%d routes depend on the old key", answer.RouteCount)
}

func (e *gateEvaluation) describeStalledPeer(v *vertex) api.BlockingRouter {
	for _, stalled := range v.getDetails().StalledPeers {
		if stalled.Key == e.query.Probe.Key {
			return newBlockingRouter(v.record.id, api.CauseStalledPeer, "peer "+stalled.Peer+" has not re-signed its routes")
		}
	}
	return newBlockingRouter(v.record.id, api.CauseStalledPeer, "its peers have not re-signed under more keys than it can list")
}
