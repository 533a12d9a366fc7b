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
	if x.Key.ASN != y.Key.ASN {
		return cmp.Compare(x.Key.ASN, y.Key.ASN)
	}
	return cmp.Compare(x.ProbeRound, y.ProbeRound)
}

// normalizeAnswers sorts answers in place by probeRoundID, and keeps one for each.
func normalizeAnswers(answers []api.ProbeAnswer) []api.ProbeAnswer {
	slices.SortFunc(answers, compareAnswers)
	return slices.CompactFunc(answers, func(x, y api.ProbeAnswer) bool { return compareAnswers(x, y) == 0 })
}

// findAnswer searches a result of normalizeAnswers. Without a match, the result has unansweredRouteCount.
func findAnswer(answers []api.ProbeAnswer, probe api.Probe) (answer api.ProbeAnswer, isFound bool) {
	answer = newUnanswered(probe)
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

// compareByKey is the order in which RTR delivers a router's answers.
func compareByKey(x, y api.ProbeAnswer) int {
	if x.Key.ASN != y.Key.ASN {
		return cmp.Compare(x.Key.ASN, y.Key.ASN)
	}
	return cmp.Or(x.Key.Compare(y.Key), cmp.Compare(x.ProbeRound, y.ProbeRound))
}

func newUnanswered(probe api.Probe) api.ProbeAnswer {
	return api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: unansweredRouteCount}
}

// matchAnswers takes a set in the order of compareByKey. It returns, for each probe, 0 or one more than the position of its answer.
func (l *islandList) matchAnswers(answers []api.ProbeAnswer) []int32 {
	matches, position := make([]int32, len(l.probes)), 0
	for _, index := range l.byKey {
		probe := &l.probes[index].Probe
		for ; position < len(answers); position++ {
			if answer := &answers[position]; answer.ProbeRound == probe.ProbeRound && answer.Key == probe.Key {
				matches[index] = int32(position + 1)
				break
			} else if answer.Key.ASN >= probe.Key.ASN && compareByKey(*answer, newUnanswered(*probe)) > 0 {
				break
			}
		}
	}
	return matches
}

// summarizeAnswers replaces the answers that matchAnswers takes with a summary, and a list whose length does not depend
// on the number of probes. If that overflows, the remaining probes under whose keys the router has routes count as unanswered.
func (l *islandList) summarizeAnswers(answers []api.ProbeAnswer) (summary answerSummary, listed []api.ProbeAnswer) {
	probes, matches := l.probes, l.matchAnswers(answers)
	for len(matches) > 0 && matches[len(matches)-1] == 0 {
		matches = matches[:len(matches)-1]
	}
	var coveredCount, exceptionCount int
	for index, match := range matches {
		probe := &probes[index]
		if match == 0 || !hasPassed(probe.Probe, answers[match-1]) {
			if len(listed) == maxExceptionCount {
				break
			}
			if listed = append(listed, newUnanswered(probe.Probe)); match != 0 {
				listed[len(listed)-1] = answers[match-1]
			}
		}
		if match != 0 {
			summary.through, coveredCount, exceptionCount = probe.number, index+1, len(listed)
		}
	}
	listed, summary.zeros = listed[:exceptionCount], make([]zeroAnswer, 0, len(matches)-coveredCount)
	for index := coveredCount; index < len(matches); index++ {
		if matches[index] == 0 {
			continue
		}
		if answer := &answers[matches[index]-1]; answer.RouteCount == 0 {
			summary.zeros = append(summary.zeros, newZeroAnswer(probes[index].number, answer.Quiescent))
		} else if probes[index].Emergency && len(listed) < exceptionCount+maxExceptionCount {
			listed = append(listed, *answer)
		}
	}
	summary.zeros = slices.Compact(summary.zeros)
	return summary, listed
}

// getAnswer returns the router's answer to a probe that is addressed to it under number.
func (s *routerState) getAnswer(probe api.Probe, number uint64) api.ProbeAnswer {
	answer, isListed := findAnswer(s.report.Answers, probe)
	if zero, isZero := s.summary.findZero(number); !isListed && (isZero || number <= s.summary.through) {
		answer.RouteCount, answer.Quiescent = 0, !isZero || zero.isQuiescent()
	}
	return answer
}
