package report

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	maxCountProbesPerNetwork = 32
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
	// Wave is random. The probes of Keys take it and its successors.
	Wave           uint64         `json:"wave"`
	Keys           []model.KeyID  `json:"keys"`
	Position       model.Position `json:"position"`
	SilenceTimeout time.Duration  `json:"silence_timeout_ns"`
}

func (r *SurveyRequest) listProbes() (probes []api.Probe) {
	for index, key := range r.Keys {
		probes = append(probes, api.Probe{Key: key, Wave: r.Wave + uint64(index), CountOnly: true})
	}
	return probes
}

// countProbe is the registration of an api.Probe with CountOnly.
type countProbe struct {
	asn                  uint32
	startedAt, expiresAt time.Time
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
	caller := s.newRequester(asn, request.SilenceTimeout)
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
			hasCapacity = s.aggregator.addCountProbes(asn, probes, now)
			if !hasCapacity {
				return
			}
			survey = s.aggregator.collectSurvey(caller, probes, request.Position, now)
			if !survey.IsPending {
				s.aggregator.removeCountProbes(func(probe api.Probe, _ countProbe) bool { return slices.Contains(probes, probe) })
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

// addCountProbes registers or renews probes, unless they exceed the limits.
func (a *Aggregator) addCountProbes(asn uint32, probes []api.Probe, now time.Time) bool {
	otherCount := 0
	for probe, registered := range a.countProbes {
		if registered.asn == asn && !slices.Contains(probes, probe) {
			otherCount++
		}
	}
	if otherCount+len(probes) > maxCountProbesPerNetwork {
		return false
	}
	for _, probe := range probes {
		previous, isKnown := a.countProbes[probe]
		if !isKnown {
			a.probeVersion++
		}
		a.countProbes[probe] = countProbe{asn, cmp.Or(previous.startedAt, now), now.Add(2 * surveyWait)}
	}
	return true
}

func (a *Aggregator) removeCountProbes(isRemoved func(api.Probe, countProbe) bool) {
	previousCount := len(a.countProbes)
	maps.DeleteFunc(a.countProbes, isRemoved)
	if len(a.countProbes) < previousCount {
		a.probeVersion++
	}
}

// listCountProbes returns as many as the drain probes leave capacity for.
func (a *Aggregator) listCountProbes() []api.Probe {
	probes := slices.SortedFunc(maps.Keys(a.countProbes), compareProbes)
	return probes[:min(len(probes), MaxProbeCount-a.probeCount)]
}

func (a *Aggregator) collectSurvey(caller requester, probes []api.Probe, position model.Position, now time.Time) api.Survey {
	query := api.GateQuery{Position: position}
	survey := api.Survey{Evidence: a.collectEvidence(caller, query, a.listAllDisconnected(now), now)}
	a.addAwaitedRouters(&survey.Evidence, caller, query, now)
	meanRate := a.computeMeanRate()
	survey.IsRateMeasured = meanRate > 0
	for _, record := range a.required {
		isSilent := !record.reported || a.isHeartbeatOverdue(now.Sub(record.lastReportAt))
		routeCount, hasAnswered := record.sumAnswers(probes)
		if !hasAnswered {
			survey.UncountedCount++
		}
		isDue := !hasAnswered && !isSilent && record.report.Details != nil // A router of release 0.2 gets no count probes.
		isLeaderNew := !record.reported && now.Sub(record.lastReportAt) < pushAnswerTimeout
		if isLeaderNew || isDue && now.Sub(a.countProbes[probes[0]].startedAt) < a.computeAnswerTimeout(record) {
			survey.IsPending = true
		}
		switch {
		case isSilent || !record.report.Fresh:
			addNamed(&survey.CutOff, &survey.CutOffCount, func() api.Holdout {
				return a.describeRouter(record, verdictSkippedStale, caller, query, now)
			})
		case isDue:
			addNamed(&survey.CutOff, &survey.CutOffCount, func() api.Holdout {
				return newHoldout(record.id, api.CauseSilent, "has not answered: it is down or paused, or it or its caches are cut off")
			})
		}
		if hasAnswered && slices.ContainsFunc(probes, func(probe api.Probe) bool { return !record.findAnswer(probe).isQuiescent }) {
			addNamed(&survey.Stalled, &survey.StalledCount, func() api.Holdout {
				return newHoldout(record.id, api.CauseSlowSession, "has a peer that does not consume its output")
			})
		}
		if routeCount > 0 {
			rate := cmp.Or(record.getDetails().RoutesPerSecond, meanRate, defaultRoutesPerSecond)
			survey.RouteCount += routeCount
			survey.DependentCount++
			survey.ResignSeconds = max(survey.ResignSeconds, float64(routeCount)/float64(rate))
		}
	}
	return survey
}

func (r *routerRecord) sumAnswers(probes []api.Probe) (routeCount int, hasAnswered bool) {
	for _, probe := range probes {
		answer := r.findAnswer(probe)
		if !answer.isPresent {
			return 0, false
		}
		routeCount += int(answer.routeCount)
	}
	return routeCount, true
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
	for _, record := range a.required {
		if rate := record.getDetails().RoutesPerSecond; rate > 0 {
			sum += rate
			count++
		}
	}
	return sum / max(count, 1)
}
