package report

import (
	"maps"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxStallTimerCount bounds the stall timers of one router.
const maxStallTimerCount = 256

// stallTimer is an upper bound of one key's timer at a router of release 0.2. After DrainStallTimeout of probes, that router asks
// a stalled peer for unsigned routes and answers zero, until FreshnessLimit after its last probe. The CA suspends its probes to
// prevent that, but a cut-off cache or router keeps them.
type stallTimer struct {
	// wave and startedAt are those of the first answer with routes, and routeCount that of the latest.
	wave       uint64
	routeCount int32
	startedAt  time.Time
	// probedAt is the latest time at which the router may have held a probe of the key.
	probedAt time.Time
}

// updateStallTimers follows each change of record.report.
func (a *Aggregator) updateStallTimers(record *routerRecord) {
	now, previousKeys := record.lastReportAt, record.timedKeysByWave
	record.timedKeysByWave = nil
	if record.report.Details != nil {
		record.stallTimers = nil
		return
	}
	// The router may have held the probes of its previous report throughout its silence.
	for _, key := range previousKeys {
		if timer := record.stallTimers[key]; timer != nil {
			timer.probedAt = now
		}
	}
	maps.DeleteFunc(record.stallTimers, func(_ model.KeyID, timer *stallTimer) bool {
		return now.Sub(timer.probedAt) > a.cycle.FreshnessLimit()
	})
	for _, answer := range record.report.Answers {
		if answer.RouteCount == 0 && len(record.stallTimers) == 0 {
			continue
		}
		id := getAnswerID(&answer)
		key, isKnown := previousKeys[id]
		if !isKnown {
			key, isKnown = a.findProbedKey(id)
		}
		if isKnown && record.advanceStallTimer(key, &answer, a.cycle) {
			if record.timedKeysByWave == nil {
				record.timedKeysByWave = map[waveID]model.KeyID{}
			}
			record.timedKeysByWave[id] = key
		}
	}
}

// findProbedKey returns the key of an active probe. A forwarded answer has no SKI.
func (a *Aggregator) findProbedKey(id waveID) (key model.KeyID, isFound bool) {
	for _, probe := range a.probeSets[id.asn].probes {
		if probe.Wave == id.wave {
			return probe.Key, true
		}
	}
	return key, false
}

// advanceStallTimer reports whether key has a timer after answer.
func (r *routerRecord) advanceStallTimer(key model.KeyID, answer *api.ProbeAnswer, cycle model.Cycle) bool {
	now, timer, routeCount := r.lastReportAt, r.stallTimers[key], getAnswerValue(answer).routeCount
	switch {
	case timer != nil && routeCount > 0:
		timer.routeCount = routeCount
	case timer != nil && now.Sub(timer.startedAt) < cycle.DrainStallTimeout()-cycle.PollInterval():
		delete(r.stallTimers, key) // Only a re-sign explains a zero before the timeout.
	case routeCount > 0 && len(r.stallTimers) < maxStallTimerCount:
		if r.stallTimers == nil {
			r.stallTimers = map[model.KeyID]*stallTimer{}
		}
		r.stallTimers[key] = &stallTimer{wave: answer.Wave, routeCount: routeCount, startedAt: now, probedAt: now}
	}
	return r.stallTimers[key] != nil
}

// addHiddenRoutes replaces a zero that may result from a request for unsigned routes with the router's previous count.
// It does so only for the first wave after a suspension: the CA times uninterrupted probes itself, and one that never
// suspends them could not end the request.
func (r *routerRecord) addHiddenRoutes(query api.GateQuery, answer answerValue) answerValue {
	if r.report.Details != nil || !answer.isPresent || query.AllowsFallback || query.Probe.Emergency || query.Probe.PreviousWave != 0 {
		return answer
	}
	if timer := r.stallTimers[query.Probe.Key]; timer != nil && timer.wave != query.Probe.Wave {
		answer.routeCount = timer.routeCount
	}
	return answer
}
