package report

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	// surveyWait bounds one request of a survey, which checks for answers every surveyPollInterval.
	surveyWait         = 2 * time.Second
	surveyPollInterval = 20 * time.Millisecond
	// pushAnswerTimeout is how long a survey waits for a router whose cache receives probes at once.
	pushAnswerTimeout = 3 * time.Second
	// defaultRoutesPerSecond is assumed until a router has measured a rate. It is below the rate of one core.
	defaultRoutesPerSecond = 20_000
)

// SurveyRequest asks what depends on Keys, and which routers lack the caller's publication point as of Position.
type SurveyRequest struct {
	// Router is that of api.GateQuery.
	Router string `json:"router,omitempty"`
	// ProbeRound is random. The probes of Keys take it and its successors.
	ProbeRound uint64         `json:"wave"`
	Keys       []model.KeyID  `json:"keys"`
	Position   model.Position `json:"position"`
	// SilenceTimeout is for a leader of release 0.3.
	SilenceTimeout time.Duration `json:"silence_timeout_ns"`
}

func (r *SurveyRequest) listProbes() (probes []api.Probe) {
	for index, key := range r.Keys {
		probes = append(probes, api.Probe{Key: key, ProbeRound: r.ProbeRound + uint64(index), CountOnly: true})
	}
	return probes
}

// SurveyRouters returns once every router that can answer has done so.
func (c *Client) SurveyRouters(ctx context.Context, request SurveyRequest) (api.Survey, error) {
	for {
		survey, err := postWithFailover[api.Survey](ctx, c, pathSurvey, request, surveyWait)
		if err != nil || !survey.IsPending {
			return survey, err
		}
	}
}

func (s *Server) surveyRouters(ctx context.Context, asn uint32, request *SurveyRequest) (survey api.Survey, err error) {
	caller := s.newRequester(asn)
	for _, key := range request.Keys {
		if !caller.holdsASN(key.ASN) {
			return survey, httpapi.Errorf(http.StatusForbidden, "AS%d may not probe a key of AS%d", asn, key.ASN)
		}
	}
	probes := request.listProbes()
	deadline := time.Now().Add(surveyWait)
	for {
		hasCapacity := false
		err = s.useAggregatorAs(asn, func(now time.Time) {
			if s.areIslandsDisabled {
				request.Router = ""
			}
			hasCapacity = s.aggregator.addCountProbes(routerID{asn, request.Router}, probes, now, now.Add(2*surveyWait))
			if !hasCapacity {
				return
			}
			survey = s.aggregator.collectSurvey(caller, request, now)
			if !survey.IsPending {
				s.aggregator.removeCountProbes(func(probe api.Probe, _ *registeredProbe) bool { return slices.Contains(probes, probe) })
			}
			s.refreshProbes(now)
		})
		if err == nil && !hasCapacity {
			err = httpapi.Errorf(http.StatusTooManyRequests, "AS%d may count the routes of %d keys at a time", asn,
				maxCountProbesPerNetwork)
		}
		if err != nil || !survey.IsPending || time.Now().After(deadline) || !clock.Sleep(ctx, surveyPollInterval) {
			return survey, err
		}
	}
}

// collectSurvey follows addCountProbes.
func (a *Aggregator) collectSurvey(caller requester, request *SurveyRequest, now time.Time) api.Survey {
	query := api.GateQuery{Router: request.Router, Position: request.Position}
	if request.Router != "" {
		query.Silent = api.SilentAwaited
	}
	survey := api.Survey{Evidence: a.collectEvidence(caller, query, maxNamedBlockingRouters, now)}
	addDisconnected(&survey.Evidence, a.listAllDisconnected(now))
	completeForPreviousRelease(&survey.Evidence, query)
	purge := api.GateQuery{Position: model.Position{Epoch: math.MaxInt64}, FreshOnly: true}
	survey.PurgeWait = a.collectEvidence(caller, purge, 0, now).SilentWait

	e := gateEvaluation{snapshot: a.snapshot, caller: caller, query: query, nameLimit: maxNamedBlockingRouters}
	survey.IsPending = e.isWarmingUp
	meanRate := a.computeMeanRate()
	survey.IsRateMeasured = meanRate > 0
	for _, index := range e.appendIndexes(nil, e.resolveScope(routerID{caller.asn, request.Router}, nil)) {
		for slot := range index.routers.Difference(&e.presences[presenceExempt]).EachSet() {
			e.surveyRouter(&survey, e.bySlot[slot], request.listProbes(), cmp.Or(meanRate, defaultRoutesPerSecond))
		}
	}
	return survey
}

func (e *gateEvaluation) surveyRouter(survey *api.Survey, v *vertex, probes []api.Probe, assumedRate int) {
	routeCount, hasAnswered, isStalled := 0, true, false
	for _, probe := range probes {
		answer := v.getAnswer(probe, e.countProbes[probe].number)
		routeCount += answer.RouteCount
		hasAnswered = hasAnswered && answer.RouteCount != unansweredRouteCount
		isStalled = isStalled || !answer.Quiescent
	}
	describe := e.describeRouter
	isSilent := !v.hasReported || e.getPresence(v) != presenceReporting
	if !hasAnswered && !isSilent {
		survey.IsPending = survey.IsPending || e.now.Sub(e.countProbes[probes[0]].startedAt) < e.computeAnswerTimeout(v.record)
		isSilent = true
		describe = func(v *vertex) api.BlockingRouter {
			return newBlockingRouter(v.record.id, api.CauseSilent, "has not answered: it is down or paused, or it or its caches are cut off")
		}
	}
	if isSilent || !v.report.Fresh {
		e.addRouters(&survey.CutOff, &survey.CutOffCount, []*vertex{v}, describe)
	}
	if isSilent {
		survey.SilentCount++
		if v.role != roleDormant {
			survey.DrainWait = max(survey.DrainWait, v.lastReportAt.Add(e.cycle.FreshnessLimit()).Sub(e.now))
		}
	}
	if !hasAnswered {
		survey.UncountedCount++
		return
	}
	if isStalled {
		e.addRouters(&survey.Stalled, &survey.StalledCount, []*vertex{v}, func(v *vertex) api.BlockingRouter {
			return newBlockingRouter(v.record.id, api.CauseSlowSession, "has a peer that does not consume its output")
		})
	}
	if routeCount > 0 {
		survey.RouteCount += routeCount
		survey.DependentCount++
		survey.ResignSeconds = max(survey.ResignSeconds, float64(routeCount)/float64(cmp.Or(v.getDetails().RoutesPerSecond, assumedRate)))
	}
}

func (a *Aggregator) computeAnswerTimeout(record *routerRecord) time.Duration {
	if slices.ContainsFunc(record.caches, func(cache *cacheRecord) bool { return cache.hasPush }) {
		return pushAnswerTimeout
	}
	return a.cycle.PollInterval() + pushAnswerTimeout
}

// computeMeanRate returns the mean of the routers' measured rates, or zero.
func (a *Aggregator) computeMeanRate() int {
	sum, count := 0, 0
	for _, record := range a.routers {
		if rate := record.getDetails().RoutesPerSecond; rate > 0 {
			sum += rate
			count++
		}
	}
	return sum / max(count, 1)
}
