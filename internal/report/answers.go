package report

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// maxExceptionCount bounds the answers that a summary lists up to its watermark, and those of emergencies that it lists beyond it.
const maxExceptionCount = 256

// unansweredRouteCount marks, among the answers of a summary, a probe that the router has not answered.
const unansweredRouteCount = -1

// probeRoundID identifies a probe, because a network never reuses a probe round.
type probeRoundID struct {
	round uint64
	asn   uint32
}

func getProbeID(probe api.Probe) probeRoundID { return probeRoundID{probe.ProbeRound, probe.Key.ASN} }

func getAnswerID(answer *api.ProbeAnswer) probeRoundID {
	return probeRoundID{answer.ProbeRound, answer.Key.ASN}
}

func compareAnswers(x, y api.ProbeAnswer) int {
	return compareProbeRoundIDs(getAnswerID(&x), getAnswerID(&y))
}

// compareProbeRoundIDs orders by network first, as RTR does, so a router's answers arrive nearly sorted.
func compareProbeRoundIDs(x, y probeRoundID) int {
	if x.asn != y.asn {
		return cmp.Compare(x.asn, y.asn)
	}
	return cmp.Compare(x.round, y.round)
}

// normalizeAnswers sorts answers in place by probeRoundID, and keeps one for each.
func normalizeAnswers(answers []api.ProbeAnswer) []api.ProbeAnswer {
	// An insertion sort is linear while only the few answers of one network are out of order.
	moveCount, hasDuplicates := 0, false
	for index := 1; index < len(answers) && moveCount <= 4*len(answers); index++ {
		for position := index; position > 0; position-- {
			order := compareProbeRoundIDs(getAnswerID(&answers[position-1]), getAnswerID(&answers[position]))
			if order <= 0 {
				hasDuplicates = hasDuplicates || order == 0
				break
			}
			answers[position-1], answers[position] = answers[position], answers[position-1]
			moveCount++
		}
	}
	if moveCount > 4*len(answers) {
		slices.SortFunc(answers, compareAnswers)
	} else if !hasDuplicates {
		return answers
	}
	return slices.CompactFunc(answers, func(x, y api.ProbeAnswer) bool { return compareAnswers(x, y) == 0 })
}

// findAnswer searches a result of normalizeAnswers. Without a match, the result has unansweredRouteCount.
func findAnswer(answers []api.ProbeAnswer, probe api.Probe) (answer api.ProbeAnswer, isFound bool) {
	answer = api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: unansweredRouteCount}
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
	// zeros holds, sorted, its answers of zero to the later probes.
	zeros []zeroAnswer
	// listVersion is the number of the list of probes against which the cache has summarized.
	listVersion uint64
}

// hasPassed reports whether answer needs no further probe round.
func hasPassed(probe api.Probe, answer api.ProbeAnswer) bool {
	return answer.RouteCount == 0 && (answer.Quiescent || probe.PreviousProbeRound == 0 && !probe.CountOnly)
}

// matchAnswers returns a function that is findAnswer for the probe with an index, and takes linear time for all.
func (l *islandList) matchAnswers(answers []api.ProbeAnswer) func(index int) (api.ProbeAnswer, bool) {
	matches, position := make([]int32, len(l.probes)), 0 // Each is 0, or one more than a position in answers.
	for _, index := range l.byProbeRoundID {
		id := getProbeID(l.probes[index].Probe)
		for position < len(answers) && compareProbeRoundIDs(getAnswerID(&answers[position]), id) < 0 {
			position++
		}
		if position < len(answers) && getAnswerID(&answers[position]) == id {
			matches[index] = int32(position + 1)
		}
	}
	return func(index int) (api.ProbeAnswer, bool) {
		if matches[index] == 0 {
			return findAnswer(nil, l.probes[index].Probe)
		}
		return answers[matches[index]-1], true
	}
}

// summarizeAnswers replaces a router's normalized answers to the list's probes with a summary, and a list whose length does not depend
// on the number of probes. If that overflows, the remaining probes under whose keys the router has routes count as unanswered.
func (l *islandList) summarizeAnswers(answers []api.ProbeAnswer) (summary answerSummary, listed []api.ProbeAnswer) {
	probes, getAnswer := l.probes, l.matchAnswers(answers)
	var coveredCount, exceptionCount int
	for index, probe := range probes {
		answer, isAnswered := getAnswer(index)
		if !hasPassed(probe.Probe, answer) {
			if len(listed) == maxExceptionCount {
				break
			}
			listed = append(listed, answer)
		}
		if isAnswered {
			summary.through, coveredCount, exceptionCount = probe.number, index+1, len(listed)
		}
	}
	listed = listed[:exceptionCount]
	for index := coveredCount; index < len(probes); index++ {
		switch answer, isAnswered := getAnswer(index); {
		case answer.RouteCount == 0:
			summary.zeros = append(summary.zeros, newZeroAnswer(probes[index].number, answer.Quiescent))
		case isAnswered && probes[index].Emergency && len(listed) < exceptionCount+maxExceptionCount:
			listed = append(listed, answer)
		}
	}
	summary.zeros = slices.Compact(summary.zeros)
	return summary, listed
}

// findExplicitAnswer is getAnswer without the watermark.
func (s *routerState) findExplicitAnswer(probe api.Probe, number uint64) (answer api.ProbeAnswer, isFound bool) {
	answer, isFound = findAnswer(s.report.Answers, probe)
	if zero, isZero := s.summary.findZero(number); isZero && !isFound {
		answer.RouteCount, answer.Quiescent, isFound = 0, zero.isQuiescent(), true
	}
	return answer, isFound
}

// getAnswer returns the router's answer to a probe that is addressed to it under number.
func (s *routerState) getAnswer(probe api.Probe, number uint64) api.ProbeAnswer {
	answer, isFound := s.findExplicitAnswer(probe, number)
	if !isFound && number <= s.summary.through {
		answer.RouteCount, answer.Quiescent = 0, true
	}
	return answer
}
