package report

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// maxNamedHoldouts bounds api.GateEvidence.Holdouts and Skipped.
const maxNamedHoldouts = 16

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
	// holdsFurtherASN is Server.HoldsASN, which may be nil.
	holdsFurtherASN func(member, asn uint32) bool
	// silentSince is what the requester knows from earlier leaders of routers that have not reported to this one.
	silentSince map[*routerRecord]time.Time
}

func (q requester) holdsASN(asn uint32) bool {
	return asn == q.asn || q.holdsFurtherASN != nil && q.holdsFurtherASN(q.asn, asn)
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
	return a.collectEvidence(requester{asn: asn, silenceTimeout: silenceTimeout}, query, now)
}

func (a *Aggregator) collectEvidence(caller requester, query api.GateQuery, now time.Time) api.GateEvidence {
	evidence := api.GateEvidence{Quiescent: query.Probe.PreviousWave != 0, EnrolledCount: len(a.required), NonReportingCount: a.nonReportingCount}
	skipDelay := caller.computeSkipDelay(query, a.cycle)
	for _, record := range a.required {
		result := record.evaluateGate(caller, query, now.Add(-skipDelay))
		appendNamed := func(named []api.Holdout) []api.Holdout {
			if len(named) == maxNamedHoldouts {
				return named
			}
			return append(named, a.describeRouter(record, result, caller, query, now))
		}
		if record.reported && result != verdictSkippedSilent {
			evidence.ReportedCount++
			if answer := record.findAnswer(query.Probe); query.Probe.Wave != 0 && answer != nil {
				evidence.AnsweredCount++
				evidence.DependentCount += min(answer.RouteCount, 1)
				evidence.RouteCount += answer.RouteCount
			}
		}
		switch result {
		case verdictPassed:
		case verdictSkippedSilent, verdictSkippedStale:
			evidence.SkippedCount++
			evidence.Skipped = appendNamed(evidence.Skipped)
		case verdictNotQuiescent:
			evidence.Quiescent = false
		default:
			evidence.Quiescent = false
			evidence.HoldoutCount++
			evidence.Holdouts = appendNamed(evidence.Holdouts)
		}
	}
	return evidence
}

// isGateOpen reports whether a CA can act on the gate's evidence. The search starts at *cursor and leaves
// it at the holdout, so checking a gate after every report costs one pass over the roster in total.
func (a *Aggregator) isGateOpen(caller requester, query api.GateQuery, now time.Time, cursor *int) bool {
	silentBefore := now.Add(-caller.computeSkipDelay(query, a.cycle))
	for range a.required {
		*cursor %= len(a.required)
		if a.required[*cursor].evaluateGate(caller, query, silentBefore) >= verdictNoReport {
			return false
		}
		*cursor++
	}
	return query.Probe.Emergency || query.FreshOnly || !a.collectEvidence(caller, query, now).IsMajoritySilent()
}

func (r *routerRecord) evaluateGate(caller requester, query api.GateQuery, silentBefore time.Time) verdict {
	switch {
	case caller.getSilenceStart(r).Before(silentBefore):
		return verdictSkippedSilent
	case !r.reported:
		return verdictNoReport
	case query.Probe.Wave != 0:
		return evaluateAnswer(r.findAnswer(query.Probe))
	case query.FreshOnly && !r.report.Fresh:
		return verdictSkippedStale
	case r.report.Position.Compare(query.Position) < 0:
		return verdictOlderView
	case r.report.Position.Epoch != query.Position.Epoch:
		// A later epoch may have lost the publication.
		return verdictNewerEpoch
	case slices.ContainsFunc(r.report.DegradedASNs, caller.holdsASN):
		return verdictDegraded
	}
	return verdictPassed
}

func evaluateAnswer(answer *api.ProbeAnswer) verdict {
	switch {
	case answer == nil:
		return verdictNoAnswer
	case answer.RouteCount != 0:
		return verdictDependent
	case !answer.Quiescent:
		return verdictNotQuiescent
	}
	return verdictPassed
}

func (r *routerRecord) findAnswer(probe api.Probe) *api.ProbeAnswer {
	answers := r.report.Answers
	index, _ := slices.BinarySearchFunc(answers, probe.Wave, func(answer api.ProbeAnswer, wave uint64) int {
		return cmp.Compare(answer.Wave, wave)
	})
	for ; index < len(answers) && answers[index].Wave == probe.Wave; index++ {
		// A network never reuses a wave, so the ASN completes the identity of the probe.
		if answers[index].Key.ASN == probe.Key.ASN {
			return &answers[index]
		}
	}
	return nil
}
