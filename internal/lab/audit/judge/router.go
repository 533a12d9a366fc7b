package judge

import (
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// RouterJudge checks one router's transition log. Its memory does not depend on the log's length.
type RouterJudge struct {
	logJudge
	// lastRoute describes the latest KindRoute record, which is the cause of a following KindBest record.
	lastRoute struct {
		prefix netip.Prefix
		reason Reason
		// isResign means that only signatures changed, and isReported that the record is a violation or a warning.
		isResign, isReported bool
		// overdue is set if the route used a key beyond its purge deadline.
		overdue *transition.Route
	}
	pendingRoutes map[pendingKey]pendingRoute
	losses        lossMeter

	// publishedCount and revokedCount say how much of History.published and
	// History.revoked this process's views have passed.
	publishedCount, revokedCount int
	keysInUse                    map[model.KeyID]bool
	// freshSince is when the view last became fresh, and staleDeadline when it must have been flagged stale.
	freshSince, staleDeadline time.Time
	uncheckedStatuses         []inventory.StatusRecord
}

// NewRouterJudge returns a judge for the log of router. activities must come from TraceCauses.
func NewRouterJudge(history *History, activities Activities, router *inventory.Node, verifier *Verifier) *RouterJudge {
	j := &RouterJudge{
		logJudge: newLogJudge(history, router, activities, verifier), pendingRoutes: map[pendingKey]pendingRoute{},
		keysInUse: map[model.KeyID]bool{}, staleDeadline: endOfTime, uncheckedStatuses: history.statuses[router.ID],
	}
	j.losses = lossMeter{findings: j.findings, prefixCount: len(history.classes)}
	return j
}

// AddRecord judges the next record of the log.
func (j *RouterJudge) AddRecord(record *transition.Record) {
	switch record.Kind {
	case transition.KindRoute:
		j.applyRecord(record)
		j.checkStaleFlag(record.Time)
		j.checkAcceptedRoute(&record.Route, func(id model.KeyID) []byte { return j.viewKeys[id] })
		if route := &record.Route; route.State == model.RouteValid && !j.hasSigningOrigin(route) {
			j.addViolation(P5, "route from %s is shown as valid, but no signing router originates it", route.Peer)
		}
		j.judgeRoute(&record.Route)
		j.trackPendingRoute(&record.Route)
	case transition.KindBest:
		j.applyRecord(record)
		j.judgeBest(&record.Route)
	default:
		j.judgeEvent(record)
	}
}

func (j *RouterJudge) judgeEvent(record *transition.Record) {
	previousTime, previousView := j.now, j.view
	if record.Kind == transition.KindStart || record.Kind == transition.KindEnd {
		j.endProcess()
	}
	j.prefix = netip.Prefix{}
	j.checkStaleFlag(record.Time)
	j.checkStatuses(record.Time.Add(-j.processingTime))
	j.applyRecord(record)
	switch event := &record.Event; record.Kind {
	case transition.KindStart:
		if j.isAudited || j.restartReason != ReasonNone {
			j.losses.startOutage(j.findCrashTime(previousTime), j.restartReason)
		} else {
			j.losses.endAllLosses(previousTime)
		}
	case transition.KindView:
		j.judgeView(&previousView, event)
	case transition.KindKeyUsage:
		if event.InUse {
			j.keysInUse[event.Key] = true
		} else {
			j.endKeyUsage(event.Key)
		}
	case transition.KindResigns:
		if j.isAudited {
			j.findings.Counts[P2].Checked += event.Count
		}
	}
}

// findCrashTime returns when the process whose last record is from lastRecordAt ended.
func (j *RouterJudge) findCrashTime(lastRecordAt time.Time) time.Time {
	crashedAt := j.now
	for _, f := range j.faults {
		if f.Type == faultCrash && f.stopsNode(j.router.ID) && f.overlapsPeriod(lastRecordAt, j.now) {
			crashedAt = clock.SelectEarlier(crashedAt, f.Start)
		}
	}
	return clock.SelectLater(crashedAt, lastRecordAt)
}

func (j *RouterJudge) judgeRoute(route *transition.Route) {
	reportCount := j.findings.Counts[P2].Violations + j.findings.WarningCount
	c := j.findCause(route)
	if c.peer != nil && !c.reason.exemptsLoss() {
		c.reason = j.explainByPeer(c, route)
	}
	if !j.countExemption(c.reason) && c.needsReason {
		if route.Peer == "" {
			j.addUnexplained("local route changed (%s to %s) without a request in the lab's request log", route.PreviousState, route.State)
		} else {
			j.addUnexplained("route from %s changed (%s to %s), and no input of the lab changed this prefix there", route.Peer, route.PreviousState, route.State)
		}
	}
	last := &j.lastRoute
	last.prefix, last.reason, last.overdue = route.Prefix, c.reason, nil
	last.isResign = route.WasUsable && route.Usable && (route.SignaturesOnly || route.State == model.RoutePending)
	last.isReported = j.findings.Counts[P2].Violations+j.findings.WarningCount > reportCount
	if route.Cause == transition.CauseKeyRemoved && j.findOverdueHop(route, j.now) >= 0 {
		last.overdue = new(*route)
	}
}

// explainByPeer matches a received change with a change at the peer.
func (j *RouterJudge) explainByPeer(c cause, route *transition.Route) Reason {
	class, start, end := j.classes[j.prefixIndex], c.peer.earliestSendTime, j.now.UnixMilli()+j.clockSkew.Milliseconds()
	peerReason := c.peer.getChanges(class).findReason(start, end)
	if c.changesSigning {
		c.reason = selectReason(c.peer.signingChanges.findReason(start, end), c.reason)
	}
	// After a change, a signing router briefly advertises its unsigned best external route over iBGP.
	// That route's later UPDATEs have no best-route change of their own.
	if route.PreviousState == model.RouteUnsigned && c.peer.node.Signing && c.peer.node.ASN == j.router.ASN {
		c.reason = selectReason(c.reason, peerReason)
	}
	if c.reason == ReasonNone && !c.peer.consumeChange(class, start, end) {
		if c.peer.consumeCommand(j.prefixIndex) {
			return ReasonPolicy
		}
		return ReasonNone
	}
	return selectReason(c.reason, peerReason)
}

func (j *RouterJudge) judgeBest(best *transition.Route) {
	last := &j.lastRoute
	hasCause := last.prefix == best.Prefix
	last.prefix = netip.Prefix{}
	if hasCause && last.overdue != nil {
		j.countCutOffRoute(last.overdue)
	}
	isLoss := best.State == model.RouteAbsent
	if !isLoss && best.PreviousState == model.RouteAbsent {
		j.losses.endLoss(j.prefixIndex, j.now)
	}
	if !j.countTransition() {
		return
	}
	reason := last.reason
	if !hasCause {
		reason = j.explainCommand()
	}
	switch {
	case hasCause && last.isResign:
		j.addViolation(P2, "best route changed because a route was re-signed")
		reason = ReasonNone
	case reason == ReasonNone && (!hasCause || !last.isReported):
		j.addUnexplained("best route changed (%s to %s) although no usable route did", best.PreviousState, best.State)
	case reason != ReasonNone && isLoss && !reason.exemptsLoss():
		j.addViolation(P2, "the router lost its last route; the only cause is %s, which exempts no loss", reason)
		reason = ReasonNone
	}
	if j.countExemption(reason) && isLoss {
		j.findings.Exemptions[reason].LostPrefixCount++
	}
	if isLoss {
		j.losses.startLoss(j.prefixIndex, j.now, reason)
	}
}

// endProcess judges the state in which a process ended.
func (j *RouterJudge) endProcess() {
	for id, pending := range j.pendingRoutes {
		j.endPendingRoute(id, pending)
	}
	j.prefix = netip.Prefix{}
	for id := range j.keysInUse {
		j.endKeyUsage(id)
	}
	j.checkStatuses(j.now)
	j.view, j.staleDeadline, j.publishedCount, j.revokedCount = transition.Event{}, endOfTime, 0, 0
}

// FinishLog returns the findings for a log that was read up to the time end.
func (j *RouterJudge) FinishLog(end time.Time) *Findings {
	j.prefix = netip.Prefix{}
	if !j.wasStopped(j.router.ID, j.now, end) {
		j.now = end
		j.checkStaleFlag(end)
	}
	if !j.recordsAll {
		j.addViolation(P2, "the transition log does not show that all prefixes are recorded")
	}
	j.endProcess()
	j.judgeInjections()
	j.losses.endAllLosses(end)
	return j.findings
}
