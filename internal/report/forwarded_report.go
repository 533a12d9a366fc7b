package report

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/node/api"
)

// forwardedReport is the latest report of one router at a cache.
type forwardedReport struct {
	// report has a set of answers in the order of compareByKey.
	report     api.RouterReport
	reporterID uint64
	receivedAt time.Time
	isSent     bool
	// isDisconnected is set by MarkDisconnected.
	isDisconnected bool
	// detailsDigest is computeDetailsDigest, and areDetailsSent is isSent for the details, which outlast many reports.
	detailsDigest  uint64
	areDetailsSent bool
	// summary and listed stand for the answers to the list of summarizedAt.
	summary      answerSummary
	listed       []api.ProbeAnswer
	summarizedAt *islandList
	// assignmentDigest is that of the probes from which summarizedAt was taken.
	assignmentDigest uint64
	// probeCount is the length of the router's list at the last summary of this report or an earlier one.
	probeCount int
}

// isCompletedBy reports whether answers differ from those of r, and leave no probe of the router pending.
// Such a report is small, and the last of an island's opens its gates.
func (r *forwardedReport) isCompletedBy(answers []api.ProbeAnswer) bool {
	return len(answers) >= max(r.probeCount, 1) &&
		!slices.ContainsFunc(answers, func(answer api.ProbeAnswer) bool { return answer.RouteCount > 0 }) &&
		!slices.Equal(answers, r.report.Answers)
}

// updateSummary reports whether the leader may lack part of the summary.
func (r *forwardedReport) updateSummary(known knownProbes) bool {
	if !known.hasIslands() {
		r.summary, r.listed, r.summarizedAt = answerSummary{}, r.report.Answers, nil
		return false
	}
	list := known.getIslandList(r.reporterID)
	r.probeCount = len(list.probes)
	isReassigned := r.assignmentDigest != known.assignmentDigest && r.summary.through > 0
	if r.assignmentDigest = known.assignmentDigest; r.summarizedAt == list {
		return isReassigned
	}
	summary, listed := list.summarizeAnswers(r.report.Answers)
	hasChanged := isReassigned || summary.through > r.summary.through || !slices.Equal(listed, r.listed)
	for change := range sortedset.Diff(r.summary.zeros, summary.zeros, cmp.Compare) {
		hasChanged = hasChanged || !change.Withdraw
	}
	r.summary, r.listed, r.summarizedAt = summary, listed, list
	return hasChanged
}

func hasSameContent(x, y api.RouterReport) bool {
	return x.Incarnation == y.Incarnation && x.Position == y.Position && x.Fresh == y.Fresh &&
		slices.Equal(x.DegradedASNs, y.DegradedASNs) && slices.Equal(x.Answers, y.Answers) && reflect.DeepEqual(x.Details, y.Details)
}
