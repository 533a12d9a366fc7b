package checker

import (
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// RouterChecker checks one router's transition log. Its memory does not depend on the log's length.
type RouterChecker struct {
	logChecker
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
	// hasReachedSince is set once the log has reached History.since.
	hasReachedSince bool
}

// NewRouterChecker returns a checker for the log of router. The Changes of its peers in activities must come from a Tracer.
func NewRouterChecker(history *History, activities Activities, router *inventory.Node, verifier *Verifier) *RouterChecker {
	c := &RouterChecker{
		logChecker: newLogChecker(history, router, activities, verifier), pendingRoutes: map[pendingKey]pendingRoute{},
		keysInUse: map[model.KeyID]bool{}, staleDeadline: endOfTime, uncheckedStatuses: history.statuses[router.ID],
	}
	c.losses = lossMeter{findings: c.findings, prefixCount: len(history.classes)}
	return c
}

// AddRecord evaluates the next record of the log.
func (c *RouterChecker) AddRecord(record *transition.Record) {
	c.discardEarlierFindings(record.Time)
	switch record.Kind {
	case transition.KindRoute:
		c.applyRecord(record)
		c.checkStaleFlag(record.Time)
		c.checkAcceptedRoute(&record.Route, func(id model.KeyID) []byte { return c.viewKeys[id] })
		if route := &record.Route; isVerified(route.State) && !c.hasSigningOrigin(route) {
			c.addViolation(P5, "route from %s is shown as valid, but no signing router originates it", route.Peer)
		}
		c.checkRetiredRoute(&record.Route)
		c.evaluateRoute(&record.Route)
		c.trackPendingRoute(&record.Route)
	case transition.KindBest:
		c.applyRecord(record)
		c.evaluateBest(&record.Route)
	default:
		c.evaluateEvent(record)
	}
}

// discardEarlierFindings resets the findings when now first reaches History.since.
func (c *RouterChecker) discardEarlierFindings(now time.Time) {
	if !c.hasReachedSince && !now.Before(c.since) {
		c.hasReachedSince = true
		*c.findings = Findings{}
	}
}

func (c *RouterChecker) evaluateEvent(record *transition.Record) {
	previousTime, previousView := c.now, c.view
	if record.Kind == transition.KindStart || record.Kind == transition.KindEnd {
		c.endProcess()
	}
	c.prefix = netip.Prefix{}
	c.checkStaleFlag(record.Time)
	c.checkStatuses(record.Time.Add(-c.processingTime))
	c.applyRecord(record)
	switch event := &record.Event; record.Kind {
	case transition.KindStart:
		if c.isAudited || c.restartReason != ReasonNone {
			c.losses.startOutage(c.findCrashTime(previousTime), c.restartReason)
		} else {
			c.losses.endAllLosses(previousTime)
		}
	case transition.KindView:
		c.evaluateView(&previousView, event)
	case transition.KindKeyUsage:
		if event.InUse {
			c.keysInUse[event.Key] = true
		} else {
			c.endKeyUsage(event.Key)
		}
	case transition.KindResigns:
		if c.isAudited {
			c.findings.Counts[P2].Checked += event.Count
		}
	}
}

// findCrashTime returns when the process whose last record is from lastRecordAt ended.
func (c *RouterChecker) findCrashTime(lastRecordAt time.Time) time.Time {
	crashedAt := c.now
	for _, f := range c.faults {
		if f.Type == faultCrash && f.stopsNode(c.router.ID) && f.overlapsPeriod(lastRecordAt, c.now) {
			crashedAt = clock.SelectEarlier(crashedAt, f.Start)
		}
	}
	return clock.SelectLater(crashedAt, lastRecordAt)
}

func (c *RouterChecker) evaluateRoute(route *transition.Route) {
	reportCount := c.findings.Counts[P2].Violations + c.findings.WarningCount
	input := c.findCause(route)
	if input.peer != nil && !input.reason.exemptsLoss() {
		input.reason = c.explainByPeer(input, route)
	}
	// The reason of explainExternalRoute stays out of lastRoute, so it exempts no best-route change and no loss.
	if !c.countExemption(input.reason) && input.needsReason && !c.countExemption(c.explainExternalRoute(input.peer, route)) {
		if route.Peer == "" {
			c.addUnexplained("local route changed (%s to %s) without a request in the lab's request log", route.PreviousState, route.State)
		} else {
			c.addUnexplained("route from %s changed (%s to %s), and no input of the lab changed this prefix there",
				route.Peer, route.PreviousState, route.State)
		}
	}
	last := &c.lastRoute
	last.prefix = route.Prefix
	last.reason = input.reason
	last.overdue = nil
	last.isResign = route.WasUsable && route.Usable && (route.SignaturesOnly || route.State == model.RoutePending) && !isRetirement(route)
	last.isReported = c.findings.Counts[P2].Violations+c.findings.WarningCount > reportCount
	if route.Cause == transition.CauseKeyRemoved && c.findOverdueHop(route, c.now) >= 0 {
		last.overdue = new(*route)
	}
}

// explainByPeer matches a received change with a change at the peer.
func (c *RouterChecker) explainByPeer(input cause, route *transition.Route) Reason {
	class := c.classes[c.prefixIndex]
	start := input.peer.getEarliestChangeTime(c.prefixIndex)
	end := c.now.UnixMilli() + c.clockSkew.Milliseconds()
	peerReason := input.peer.getChanges(class).findReason(start, end)
	if input.changesSigning {
		input.reason = selectReason(input.peer.signingChanges.findReason(input.peer.earliestSendTime, end), input.reason)
	}
	if c.mayBeExternalRoute(input.peer, route) {
		input.reason = selectReason(selectReason(input.reason, peerReason), c.explainExternalUpdate(input.peer, end))
	}
	if input.reason == ReasonNone && !input.peer.consumeChange(class, start, end) {
		if input.peer.consumeCommand(c.prefixIndex) {
			return ReasonPolicy
		}
		return ReasonNone
	}
	return selectReason(input.reason, peerReason)
}

func (c *RouterChecker) evaluateBest(best *transition.Route) {
	last := &c.lastRoute
	hasCause := last.prefix == best.Prefix
	last.prefix = netip.Prefix{}
	if hasCause && last.overdue != nil {
		c.countCutOffRoute(last.overdue)
	}
	isLoss := best.State == model.RouteAbsent
	if !isLoss && best.PreviousState == model.RouteAbsent {
		c.losses.endLoss(c.prefixIndex, c.now)
	}
	if !c.countTransition() {
		return
	}
	reason := last.reason
	if !hasCause {
		reason = c.explainCommand()
	}
	switch {
	case hasCause && last.isResign:
		c.addViolation(P2, "best route changed because a route was re-signed")
		reason = ReasonNone
	case reason == ReasonNone && (!hasCause || !last.isReported):
		c.addUnexplained("best route changed (%s to %s) although no usable route did", best.PreviousState, best.State)
	case reason != ReasonNone && isLoss && !reason.exemptsLoss():
		c.addViolation(P2, "the router lost its last route; the only cause is %s, which exempts no loss", reason)
		reason = ReasonNone
	}
	if c.countExemption(reason) && isLoss {
		c.findings.Exemptions[reason].LostPrefixCount++
	}
	if isLoss {
		c.losses.startLoss(c.prefixIndex, c.now, reason)
	}
}

// endProcess evaluates the state in which a process ended.
func (c *RouterChecker) endProcess() {
	for id, pending := range c.pendingRoutes {
		c.endPendingRoute(id, pending)
	}
	c.prefix = netip.Prefix{}
	for id := range c.keysInUse {
		c.endKeyUsage(id)
	}
	c.checkStatuses(c.now)
	c.view = transition.Event{}
	c.staleDeadline = endOfTime
	c.publishedCount = 0
	c.revokedCount = 0
}

// FinishLog returns the findings for a log that was read up to the time end.
func (c *RouterChecker) FinishLog(end time.Time) *Findings {
	c.discardEarlierFindings(end)
	c.prefix = netip.Prefix{}
	if !c.wasStopped(c.router.ID, c.now, end) {
		c.now = end
		c.checkStaleFlag(end)
	}
	if !c.recordsAll {
		c.addViolation(P2, "the transition log does not show that all prefixes are recorded")
	}
	c.endProcess()
	c.evaluateInjections()
	c.losses.endAllLosses(end)
	return c.findings
}
