package report

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// verdict is what one router's report means for one gate. Values from verdictNoReport on hold it.
type verdict int

const (
	verdictPassed verdict = iota
	verdictNotQuiescent
	verdictSkippedSilent
	verdictSkippedStale
	verdictNoReport
	verdictOlderView
	verdictNewerEpoch
	verdictDegraded
	verdictNoAnswer
	verdictDependent
)

// requester is the network whose gates are evaluated, with its parameters.
type requester struct {
	asn            uint32
	silenceTimeout time.Duration
	// furtherASNs is the result of Server.ListASNs.
	furtherASNs []uint32
	// silentSince is what the requester knows from earlier leaders of routers that have not reported to this one.
	silentSince map[*routerRecord]time.Time
}

func (q requester) holdsASN(asn uint32) bool {
	return asn == q.asn || slices.Contains(q.furtherASNs, asn)
}

// holdsAnyASN does not scan sortedASNs, whose length another member chooses.
func (q requester) holdsAnyASN(sortedASNs []uint32) bool {
	isListed := func(asn uint32) bool {
		_, found := slices.BinarySearch(sortedASNs, asn)
		return found
	}
	return len(sortedASNs) > 0 && (isListed(q.asn) || slices.ContainsFunc(q.furtherASNs, isListed))
}

func (q requester) getSilenceStart(record *routerRecord) time.Time {
	if !record.reported {
		if since, found := q.silentSince[record]; found {
			return since
		}
	}
	return record.lastReportAt
}

// computeSkipDelay returns the silence after which a gate skips a router.
func (q requester) computeSkipDelay(query api.GateQuery, cycle model.Cycle) time.Duration {
	if query.FreshOnly {
		// The view of a router that has been cut off for two cycles is stale, whatever its BGP timers.
		return cycle.FreshnessLimit()
	}
	return max(q.silenceTimeout, cycle.FreshnessLimit())
}

// EvaluateGate returns the evidence for a gate of network asn. It skips a router that has been
// silent for two cycles and for longer than silenceTimeout.
func (a *Aggregator) EvaluateGate(asn uint32, query api.GateQuery, silenceTimeout time.Duration, now time.Time) api.GateEvidence {
	return a.collectEvidence(requester{asn: asn, silenceTimeout: silenceTimeout}, query, a.listAllDisconnected(now), now)
}

// collectEvidence takes the result of listAllDisconnected, which is the same for every gate.
func (a *Aggregator) collectEvidence(caller requester, query api.GateQuery, disconnected []api.Holdout, now time.Time) api.GateEvidence {
	evidence := api.GateEvidence{
		Quiescent: query.Probe.PreviousWave != 0, EnrolledCount: len(a.required), NonReportingCount: len(a.nonReporting),
	}
	silentBefore := now.Add(-caller.computeSkipDelay(query, a.cycle))
	column := a.answers.getColumn(query.Probe)
	var previous struct{ routerCount, reportedCount, answeredCount int } // The totals of the networks before record's.
	for index, record := range a.required {
		answer := column.getAnswer(record, query.Probe)
		result := record.evaluateGate(caller, query, answer, silentBefore)
		describe := func() api.Holdout { return a.describeRouter(record, result, caller, query, now) }
		switch result {
		case verdictPassed:
		case verdictSkippedSilent, verdictSkippedStale:
			addNamed(&evidence.Skipped, &evidence.SkippedCount, describe)
		case verdictNotQuiescent:
			evidence.Quiescent = false
		default:
			evidence.Quiescent = false
			addNamed(&evidence.Holdouts, &evidence.HoldoutCount, describe)
		}
		if record.reported && result != verdictSkippedSilent {
			evidence.ReportedCount++
		}
		record.addProtection(&evidence, query)
		switch {
		case query.Probe.Wave == 0 && record.reported && record.evaluateView(caller, query.Position) == verdictPassed:
			evidence.ConfirmedCount++
		case query.Probe.Wave != 0 && result != verdictSkippedSilent:
			record.addDrainState(&evidence, caller, query.Probe, answer, result)
		}
		if count := index + 1; count == len(a.required) || a.required[count].id.asn != record.id.asn {
			evidence.AddNetwork(count-previous.routerCount, evidence.ReportedCount-previous.reportedCount,
				evidence.AnsweredCount-previous.answeredCount)
			previous.routerCount, previous.reportedCount, previous.answeredCount = count, evidence.ReportedCount, evidence.AnsweredCount
		}
	}
	if query.Signer != "" {
		a.addAwaitedRouters(&evidence, caller, query, now)
	}
	for _, router := range disconnected {
		addNamed(&evidence.Disconnected, &evidence.DisconnectedCount, func() api.Holdout { return router })
	}
	return evidence
}

// addProtection uses the last report of a silent router too, since that router is the one that may need the fallback.
func (r *routerRecord) addProtection(evidence *api.GateEvidence, query api.GateQuery) {
	details := r.report.Details
	if details != nil {
		evidence.DetailedCount++
	}
	if details != nil && details.NoFallback == "" {
		evidence.ProtectedCount++
	} else if isStage := query.Probe.Wave == 0 && !query.FreshOnly; isStage && len(evidence.Unprotected) < maxNamedHoldouts {
		evidence.Unprotected = append(evidence.Unprotected, r.describeUnprotected())
	}
}

func (r *routerRecord) addDrainState(evidence *api.GateEvidence, caller requester, probe api.Probe, answer answerValue, result verdict) {
	if answer.isPresent {
		evidence.AnsweredCount++
		evidence.DependentCount += min(int(answer.routeCount), 1)
		evidence.RouteCount += int(answer.routeCount)
	}
	if r.reported && r.report.Details == nil {
		evidence.UndetailedCount++
		evidence.UndetailedDependentCount += min(int(answer.routeCount), 1)
	}
	if holdout, isStalled := r.describeStalledPeer(probe.Key); isStalled {
		addNamed(&evidence.Stalled, &evidence.StalledCount, func() api.Holdout { return holdout })
	}
	switch details := r.report.Details; {
	case result < verdictNoReport:
	case details == nil:
		evidence.HoldTime = max(evidence.HoldTime, caller.silenceTimeout)
	default:
		evidence.HoldTime = max(evidence.HoldTime, details.HoldTime)
		evidence.SentCount += details.SentCount
	}
}

// isGateOpen reports whether a CA can act on the gate's evidence. The search starts at *cursor and leaves
// it at the holdout, so checking a gate after every report costs one pass over the routers in total.
func (a *Aggregator) isGateOpen(caller requester, query api.GateQuery, now time.Time, cursor *int) bool {
	silentBefore := now.Add(-caller.computeSkipDelay(query, a.cycle))
	column := a.answers.getColumn(query.Probe)
	for range a.required {
		*cursor %= len(a.required)
		record := a.required[*cursor]
		if record.evaluateGate(caller, query, column.getAnswer(record, query.Probe), silentBefore) >= verdictNoReport {
			return false
		}
		*cursor++
	}
	return query.Probe.Emergency || query.FreshOnly || !a.collectEvidence(caller, query, nil, now).IsMajoritySilent()
}

func (r *routerRecord) evaluateGate(caller requester, query api.GateQuery, answer answerValue, silentBefore time.Time) verdict {
	switch {
	case caller.getSilenceStart(r).Before(silentBefore):
		return verdictSkippedSilent
	case !r.reported:
		return verdictNoReport
	case query.Probe.Wave != 0:
		return evaluateAnswer(answer)
	case query.FreshOnly && !r.report.Fresh:
		return verdictSkippedStale
	}
	return r.evaluateView(caller, query.Position)
}

func (r *routerRecord) evaluateView(caller requester, position model.Position) verdict {
	switch {
	case r.report.Position.Compare(position) < 0:
		return verdictOlderView
	case r.report.Position.Epoch != position.Epoch:
		// A later epoch may have lost the publication.
		return verdictNewerEpoch
	case caller.holdsAnyASN(r.report.DegradedASNs):
		return verdictDegraded
	}
	return verdictPassed
}

func evaluateAnswer(answer answerValue) verdict {
	switch {
	case !answer.isPresent:
		return verdictNoAnswer
	case answer.routeCount != 0:
		return verdictDependent
	case !answer.isQuiescent:
		return verdictNotQuiescent
	}
	return verdictPassed
}
