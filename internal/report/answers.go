package report

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// maxExceptionCount bounds the answers that a summary lists up to its watermark, and those that it lists beyond it.
const maxExceptionCount = 64

// maxRepeatCount bounds, apart from those, the answers of zero that ask for another wave. A restarted router gives one for every probe,
// and no gate starts its next wave without it, so this is how many keys can finish per wave. See journal/continental.md.
const maxRepeatCount = 1024

// unansweredRouteCount marks, among the answers of a summary, a probe that the router has not answered.
const unansweredRouteCount = -1

// waveID identifies a probe, because a network never reuses a wave.
type waveID struct {
	wave uint64
	asn  uint32
}

func getProbeID(probe api.Probe) waveID { return waveID{probe.Wave, probe.Key.ASN} }

func getAnswerID(answer *api.ProbeAnswer) waveID { return waveID{answer.Wave, answer.Key.ASN} }

func compareAnswers(x, y api.ProbeAnswer) int {
	return cmp.Or(cmp.Compare(x.Wave, y.Wave), cmp.Compare(x.Key.ASN, y.Key.ASN))
}

// normalizeAnswers sorts answers in place by waveID, and keeps one for each.
func normalizeAnswers(answers []api.ProbeAnswer) []api.ProbeAnswer {
	slices.SortFunc(answers, compareAnswers)
	return slices.CompactFunc(answers, func(x, y api.ProbeAnswer) bool { return compareAnswers(x, y) == 0 })
}

// findAnswer searches a result of normalizeAnswers. Without a match, the result has unansweredRouteCount.
func findAnswer(answers []api.ProbeAnswer, probe api.Probe) (answer api.ProbeAnswer, isFound bool) {
	answer = api.ProbeAnswer{Key: probe.Key, Wave: probe.Wave, RouteCount: unansweredRouteCount}
	index, isFound := slices.BinarySearchFunc(answers, answer, compareAnswers)
	if isFound {
		answer = answers[index]
	}
	return answer, isFound
}

// answerSummary stands for the answers that a report does not list. The zero value stands for none.
type answerSummary struct {
	// through is a watermark: the router has passed each of its probes with at most this number, unless the report lists it.
	through uint64
	// listVersion is the number of the list of probes against which the cache has summarized.
	listVersion uint64
}

// hasPassed reports whether answer needs no further wave.
func hasPassed(probe api.Probe, answer api.ProbeAnswer) bool {
	return answer.RouteCount == 0 && (answer.Quiescent || probe.PreviousWave == 0 && !probe.CountOnly)
}

// summarizeAnswers replaces a router's normalized answers to probes, which are sorted by number, with a watermark and a list
// whose length does not depend on the number of probes. If the list overflows, the remaining probes count as unanswered until earlier
// ones have drained.
func summarizeAnswers(probes []addressedProbe, answers []api.ProbeAnswer) (through uint64, listed []api.ProbeAnswer) {
	var coveredCount, exceptionCount, repeatCount int
	for index, probe := range probes {
		answer, isAnswered := findAnswer(answers, probe.Probe)
		if !hasPassed(probe.Probe, answer) {
			if answer.RouteCount == 0 && repeatCount < maxRepeatCount {
				repeatCount++
			} else if len(listed)-repeatCount == maxExceptionCount {
				break
			}
			listed = append(listed, answer)
		}
		if isAnswered {
			through, coveredCount, exceptionCount = probe.number, index+1, len(listed)
		}
	}
	listed = listed[:exceptionCount]
	for _, isEmergency := range []bool{true, false} {
		for _, probe := range probes[coveredCount:] {
			if probe.Emergency != isEmergency || len(listed) == exceptionCount+maxExceptionCount {
				continue
			}
			if answer, isAnswered := findAnswer(answers, probe.Probe); isAnswered && (isEmergency || answer.RouteCount == 0) {
				listed = append(listed, answer)
			}
		}
	}
	return through, listed
}

// getAnswer returns the router's answer to a probe that is addressed to it under number.
func (s *routerState) getAnswer(probe api.Probe, number uint64) api.ProbeAnswer {
	answer, isListed := findAnswer(s.report.Answers, probe)
	if !isListed && number <= s.summary.through {
		answer.RouteCount, answer.Quiescent = 0, true
	}
	return answer
}
