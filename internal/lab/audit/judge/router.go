package judge

import (
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// RouterJudge checks one router's transition log. Its memory does not depend on the log's length.
type RouterJudge struct {
	pathJudge
	// converged is set by the first KindRecordAll; P2 applies from then on.
	converged bool
	// lastRoute is the latest KindRoute record, which is the cause of a following
	// KindBest record, and lastReason its excuse.
	lastRoute  transition.Route
	lastReason Reason

	// removedKeys is what the latest view with removals removed.
	removedKeys []model.KeyID
	keyAddedAt  map[model.KeyID]time.Time
	// publishedCount and revokedCount say how much of History.published and
	// History.revoked this process's views have passed.
	publishedCount, revokedCount int
	keysInUse                    map[model.KeyID]bool
	// freshSince is when the view last became fresh, and staleDeadline when it must have been flagged stale.
	freshSince, staleDeadline time.Time

	injections []*injection
}

// NewRouterJudge returns a judge for the log of router.
func NewRouterJudge(history *History, router *inventory.Node, verifier *Verifier) *RouterJudge {
	return &RouterJudge{
		pathJudge: newPathJudge(history, router, verifier), keysInUse: map[model.KeyID]bool{},
		keyAddedAt: map[model.KeyID]time.Time{}, staleDeadline: endOfTime, injections: history.listInjections(router),
	}
}

// AddRecord judges the next record of the log.
func (j *RouterJudge) AddRecord(record *transition.Record) {
	if record.Kind == transition.KindStart || record.Kind == transition.KindEnd {
		j.endProcess()
	}
	j.beginRecord(record)
	j.checkStaleFlag()
	switch event := &record.Event; record.Kind {
	case transition.KindStart:
		j.judgeRestart()
	case transition.KindRecordAll:
		j.converged = true
	case transition.KindView:
		j.judgeView(event)
	case transition.KindSession:
		j.judgeSession(event)
	case transition.KindSigningKey:
		j.judgeSigningKey(event.Key)
	case transition.KindKeyUsage:
		if event.InUse {
			j.keysInUse[event.Key] = true
		} else {
			j.endKeyUsage(event.Key)
		}
	case transition.KindResigns:
		j.findings.Counts[P2].Checked += event.Count
	case transition.KindRoute:
		j.checkAcceptedRoute(&record.Route, func(id model.KeyID) []byte { return j.viewKeys[id] })
		j.observeInjections(&record.Route)
		j.lastRoute, j.lastReason = record.Route, j.judgeRoute(&record.Route)
		j.countExcusal(j.lastReason)
	case transition.KindBest:
		j.judgeBest(&record.Route)
	}
}

// endProcess judges the state in which a process ended, and forgets it.
func (j *RouterJudge) endProcess() {
	j.prefix = netip.Prefix{}
	for id := range j.keysInUse {
		j.endKeyUsage(id)
	}
	clear(j.viewKeys)
	clear(j.sessions)
	j.view, j.signingKey, j.staleDeadline = transition.Event{}, model.KeyID{}, endOfTime
	j.publishedCount, j.revokedCount = 0, 0
}

// FinishLog returns the findings for a log that was read up to the time end.
func (j *RouterJudge) FinishLog(end time.Time) *Findings {
	j.prefix = netip.Prefix{}
	if !j.wasStopped(j.router.ID, j.now, end) {
		j.now = end
		j.checkStaleFlag()
	}
	if !j.converged {
		j.addViolation(P2, "the transition log does not show that all prefixes are recorded")
	}
	j.endProcess()
	j.judgeInjections()
	return j.findings
}

func (j *RouterJudge) countExcusal(reason Reason) {
	if reason != "" {
		j.findings.getExcusal(reason).Count++
	}
}
