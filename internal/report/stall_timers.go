package report

import (
	"cmp"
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
	// probedAt is the latest time at which the router may have held the probe of a wave with timedWave.hasRoutes.
	probedAt time.Time
}

// timedWave is a wave that a router has answered while its key had a stallTimer.
type timedWave struct {
	key model.KeyID
	// hasRoutes means that an answer had routes. Other waves extend no timer: if they did, a delay of
	// half a cycle in removing probes would hold a complete drain without limit.
	hasRoutes bool
	// hiddenRouteCount replaces a zero for the rest of the wave, whose probes sustain the router's request.
	hiddenRouteCount int32
}

// updateStallTimers follows each change of record.report.
func (a *Aggregator) updateStallTimers(record *routerRecord) {
	now, previousWaves := record.lastReportAt, record.timedWaves
	record.timedWaves = nil
	if record.report.Details != nil {
		record.stallTimers = nil
		return
	}
	// The router may have held the probes of its previous report throughout its silence.
	for _, wave := range previousWaves {
		if timer := record.stallTimers[wave.key]; timer != nil && wave.hasRoutes {
			timer.probedAt = now
		}
	}
	maps.DeleteFunc(record.stallTimers, func(_ model.KeyID, timer *stallTimer) bool {
		return now.Sub(timer.probedAt) > a.cycle.FreshnessLimit()
	})
	for _, answer := range record.report.Answers {
		id := getAnswerID(&answer)
		wave, isKnown := previousWaves[id]
		if !isKnown && (answer.RouteCount > 0 || len(record.stallTimers) > 0) {
			wave.key, isKnown = a.findProbedKey(id)
		}
		if !isKnown {
			continue
		}
		switch timer := record.advanceStallTimer(wave.key, &answer, a.cycle); {
		case timer == nil && wave.hiddenRouteCount == 0:
			continue
		case answer.RouteCount > 0:
			wave.hasRoutes = true
		case timer != nil && timer.wave != answer.Wave:
			wave.hiddenRouteCount = timer.routeCount
		}
		if record.timedWaves == nil {
			record.timedWaves = map[waveID]timedWave{}
		}
		record.timedWaves[id] = wave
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

// advanceStallTimer returns the timer of key after answer, or nil.
func (r *routerRecord) advanceStallTimer(key model.KeyID, answer *api.ProbeAnswer, cycle model.Cycle) *stallTimer {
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
	return r.stallTimers[key]
}

// addHiddenRoutes replaces a zero that may result from a request for unsigned routes with the router's previous count.
// It does so only for the first wave after a suspension: the CA times uninterrupted probes itself, and one that never
// suspends them could not end the request.
func (r *routerRecord) addHiddenRoutes(query api.GateQuery, answer answerValue) answerValue {
	if r.report.Details != nil || query.AllowsFallback || query.Probe.Emergency || query.Probe.PreviousWave != 0 {
		return answer
	}
	answer.routeCount = cmp.Or(answer.routeCount, r.timedWaves[getProbeID(query.Probe)].hiddenRouteCount)
	return answer
}
