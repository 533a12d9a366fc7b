package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// maxNamedHoldouts bounds api.GateEvidence.Holdouts.
const maxNamedHoldouts = 16

// verdict is what one router's report means for one gate. Values from verdictNoReport on hold it.
type verdict int

const (
	verdictPassed verdict = iota
	verdictNotQuiescent
	verdictSkipped
	verdictNoReport
	verdictOlderView
	verdictNewerEpoch
	verdictDegraded
	verdictNoAnswer
	verdictDependent
)

// EvaluateGate returns the evidence for a gate of network asn. It skips a router that has been
// silent for two cycles and for longer than silenceTimeout.
func (a *Aggregator) EvaluateGate(asn uint32, query api.GateQuery, silenceTimeout time.Duration, now time.Time) api.GateEvidence {
	evidence := api.GateEvidence{Quiescent: query.Probe.PreviousWave != 0, NonReportingCount: a.nonReportingCount}
	silentBefore := a.computeSilenceCutoff(query, silenceTimeout, now)
	for _, record := range a.required {
		switch result := record.judgeGate(asn, query, silentBefore); result {
		case verdictPassed:
		case verdictSkipped:
			evidence.SkippedCount++
		case verdictNotQuiescent:
			evidence.Quiescent = false
		default:
			evidence.Quiescent = false
			evidence.HoldoutCount++
			if len(evidence.Holdouts) < maxNamedHoldouts {
				evidence.Holdouts = append(evidence.Holdouts,
					api.Holdout{ASN: record.id.asn, Router: record.id.name, Reason: record.describeVerdict(result, query)})
			}
		}
	}
	return evidence
}

// hasHoldout reports whether any router holds the gate. The search starts at *cursor and leaves
// it at the holdout, so checking a gate after every report costs one pass over the roster in total.
func (a *Aggregator) hasHoldout(asn uint32, query api.GateQuery, silenceTimeout time.Duration, now time.Time, cursor *int) bool {
	silentBefore := a.computeSilenceCutoff(query, silenceTimeout, now)
	for range a.required {
		*cursor %= len(a.required)
		if a.required[*cursor].judgeGate(asn, query, silentBefore) >= verdictNoReport {
			return true
		}
		*cursor++
	}
	return false
}

func (a *Aggregator) computeSilenceCutoff(query api.GateQuery, silenceTimeout time.Duration, now time.Time) time.Time {
	if query.FreshOnly {
		// The view of a router that has been cut off for two cycles is stale, whatever its BGP timers.
		silenceTimeout = 0
	}
	return now.Add(-max(silenceTimeout, 2*a.cycle))
}

func (r *routerRecord) judgeGate(asn uint32, query api.GateQuery, silentBefore time.Time) verdict {
	switch {
	case r.heardAt.Before(silentBefore):
		return verdictSkipped
	case !r.reported:
		return verdictNoReport
	case query.Probe.Wave != 0:
		return judgeAnswer(r.findAnswer(query.Probe))
	case query.FreshOnly && !r.report.Fresh:
		return verdictSkipped
	case r.report.Position.Compare(query.Position) < 0:
		return verdictOlderView
	case r.report.Position.Epoch != query.Position.Epoch:
		// A later epoch may have lost the publication.
		return verdictNewerEpoch
	case slices.Contains(r.report.DegradedASNs, asn):
		return verdictDegraded
	}
	return verdictPassed
}

func judgeAnswer(answer *api.ProbeAnswer) verdict {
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

func (r *routerRecord) describeVerdict(result verdict, query api.GateQuery) string {
	switch result {
	case verdictOlderView, verdictNewerEpoch:
		return fmt.Sprintf("view is at epoch %d serial %d, expected epoch %d serial %d",
			r.report.Position.Epoch, r.report.Position.Serial, query.Position.Epoch, query.Position.Serial)
	case verdictDegraded:
		return "view holds an outdated copy of this publication point"
	case verdictNoAnswer:
		return "has not answered the probe"
	case verdictDependent:
		return fmt.Sprintf("%d routes depend on the old key", r.findAnswer(query.Probe).RouteCount)
	default:
		return "has not reported"
	}
}
