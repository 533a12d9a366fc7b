package report

import (
	"math"
	"slices"
	"sort"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// unregisteredNumber is that of a probe which no watermark covers.
const unregisteredNumber = math.MaxUint64

// requester is the network whose gates are evaluated.
type requester struct {
	asn uint32
	// furtherASNs is the result of Server.ListASNs.
	furtherASNs []uint32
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

// gateEvaluation collects the evidence of one gate from a snapshot.
type gateEvaluation struct {
	*snapshot
	caller requester
	query  api.GateQuery
	// registered, which may be nil, and number are those of query.Probe.
	registered *registeredProbe
	number     uint64
	// awaited holds the routers whose answers the gate needs.
	awaited routerSet
	// nameLimit bounds each list of routers in the evidence. With 0, only api.GateEvidence.IsOpen is exact.
	nameLimit int
	evidence  api.GateEvidence
}

// EvaluateGate returns the evidence for a gate of network asn.
func (a *Aggregator) EvaluateGate(asn uint32, query api.GateQuery, now time.Time) api.GateEvidence {
	return a.collectEvidence(requester{asn: asn}, query, maxNamedBlockingRouters, now)
}

// collectEvidence leaves out the disconnected external routers, which are the same for every gate.
func (a *Aggregator) collectEvidence(caller requester, query api.GateQuery, nameLimit int, now time.Time) api.GateEvidence {
	e := gateEvaluation{snapshot: a.refreshSnapshot(now), caller: caller, query: query, number: unregisteredNumber, nameLimit: nameLimit}
	e.evidence = api.GateEvidence{
		HasIslands: true, Quiescent: query.Probe.PreviousProbeRound != 0,
		IsFederationReporting: query.Router != "" && e.isFederationReporting(),
	}
	var covered scope
	if e.registered = a.findProbe(caller.asn, query); e.registered != nil {
		covered, e.number = e.registered.scope, e.registered.number
	} else {
		covered = e.resolveScope(routerID{caller.asn, query.Router}, nil)
	}
	indexes := e.appendIndexes(make([]*routerIndex, 0, 4), covered)
	if e.lacksTunnelReport && e.evidence.NonReportingCount > 0 && query.Probe.ProbeRound != 0 {
		e.evidence.TunnelWait = max(a.startedAt.Add(a.cycle.FreshnessLimit()).Sub(now), 0)
	}
	if !e.hasKnownSessions() {
		e.addIndexes(indexes)
		isPreviousProbeRoundComplete := e.registered == nil || !query.IsPreviousProbeRoundPartial
		e.evidence.Quiescent = e.evidence.Quiescent && e.evidence.BlockingRouterCount == 0 && isPreviousProbeRoundComplete
		return e.evidence
	}
	e.evidence.AllowsPartialProbeRound = true
	e.evidence.HasReleasedRouters = e.registered.probeRoundScope.awaited != nil
	unscoped := e
	e.awaited = e.registered.probeRoundScope.awaited
	e.addIndexes(indexes)
	e.evidence.Quiescent = e.evidence.BlockingRouterCount == 0 && e.isLastProbeRound(indexes)
	if e.evidence.BlockingRouterCount == 0 && !e.evidence.Quiescent && e.awaited != nil &&
		now.Sub(e.registered.startedAt) < a.getReportSkew() {
		// A router that misses a probe round becomes unverified, which would widen the later ones.
		unscoped.addIndexes(indexes)
		unscoped.evidence.Quiescent = false
		return unscoped.evidence
	}
	return e.evidence
}

func (e *gateEvaluation) addIndexes(indexes []*routerIndex) {
	for _, index := range indexes {
		e.addIndex(index)
	}
}

func (s *snapshot) isFederationReporting() bool {
	return !s.indexMembers(s.federation).counts.IsMajoritySilent()
}

// appendIndexes appends the routers that the gate covers, and adds to the evidence those that make their extent unknown.
func (e *gateEvaluation) appendIndexes(indexes []*routerIndex, covered scope) []*routerIndex {
	if covered.signer.name == "" || e.isWarmingUp {
		e.countNonReportingRouters()
		return append(indexes, e.indexMembers(e.federation))
	}
	awaitsSilent := e.query.Silent == api.SilentAwaited
	signer := e.findEnrolledVertex(covered.signer)
	isStage := e.query.Probe.ProbeRound == 0 && !e.query.FreshOnly
	islands := e.listIslands(covered)
	if reporterID := covered.signer.computeReporterID(); isStage && signer != nil && signer.hasUnknownSessions() {
		islands = []*island{e.allIslands}
		e.countNonReportingRouters()
	} else if e.nonReportingIDs[reporterID] && !e.isExempt(reporterID) {
		e.evidence.NonReportingCount++
	}
	for _, owner := range islands {
		if e.query.Silent != "" {
			e.addDegradedRouters(owner, signer)
		}
		indexes = append(indexes, e.indexMembers(owner))
		if awaitsSilent {
			indexes = append(indexes, e.indexDormant(owner))
		}
		hiding := owner.hiding
		if owner == e.allIslands {
			hiding = slices.DeleteFunc(slices.Clone(hiding), func(v *vertex) bool {
				return v.component != signer.component && e.hadKeyBeforeForeignPeer(v)
			})
		}
		e.addRouters(&e.evidence.NonReporting, &e.evidence.NonReportingCount, hiding, e.describeHidingRouter)
	}
	if signer != nil && signer.role != roleMember && (isStage || !e.hasStopped(signer)) {
		indexes = append(indexes, e.indexSigner(signer, !awaitsSilent))
		if signer.isOverdue && !signer.isExempt {
			e.addRouters(&e.evidence.NonReporting, &e.evidence.NonReportingCount, []*vertex{signer}, e.describeHidingRouter)
		}
	}
	return indexes
}

// hadKeyBeforeForeignPeer reports whether v has gained its foreign peers since the publication. Of routers that start together,
// those that report last would otherwise wait for the peers that have joined the first.
func (e *gateEvaluation) hadKeyBeforeForeignPeer(v *vertex) bool {
	position := v.record.foreignPeerPosition
	return !v.isOverdue && position.Epoch == e.query.Position.Epoch && position.Serial >= e.query.Position.Serial
}

func (e *gateEvaluation) countNonReportingRouters() {
	for reporterID := range e.nonReportingIDs {
		if !e.isExempt(reporterID) {
			e.evidence.NonReportingCount++
		}
	}
}

// addDegradedRouters holds a scheduled stage gate for the routers that only ended sessions link to the island, if their caches
// reject the caller's publication. Unlike others, they would not get the key when a session returns.
func (e *gateEvaluation) addDegradedRouters(owner *island, signer *vertex) {
	for _, v := range owner.degraded {
		isInSignerIndex := signer != nil && (v == signer || v.cluster != nil && v.cluster == signer.cluster)
		if !isInSignerIndex && e.caller.holdsAnyASN(v.report.DegradedASNs) {
			e.evidence.EnrolledCount++
			e.evidence.ReportedCount++
			e.addRouters(&e.evidence.BlockingRouters, &e.evidence.BlockingRouterCount, []*vertex{v}, e.describeRouter)
		}
	}
}

// addRouters counts routers, and describes those for which named has capacity.
func (e *gateEvaluation) addRouters(named *[]api.BlockingRouter, count *int, routers []*vertex, describe func(*vertex) api.BlockingRouter) {
	*count += len(routers)
	for _, v := range routers[:min(len(routers), e.nameLimit-len(*named))] {
		*named = append(*named, describe(v))
	}
}

func (e *gateEvaluation) addIndex(index *routerIndex) {
	evidence := &e.evidence
	evidence.EnrolledCount += index.counts.EnrolledCount
	evidence.ReportedCount += index.counts.ReportedCount
	evidence.NetworkCount += index.counts.NetworkCount
	evidence.ReportedNetworkCount += index.counts.ReportedNetworkCount
	for _, group := range index.groups {
		previousCount := evidence.BlockingRouterCount
		if e.query.Probe.ProbeRound != 0 {
			e.addAnswers(group)
		} else if !group.hasStandardView { // Such a router makes its island's extent unknown, so it gets the fixed wait.
			e.addViews(group)
		}
		if count := evidence.BlockingRouterCount - previousCount; count > 0 && group.presence != presenceReporting {
			evidence.SilentCount += count
			evidence.SilentWait = max(evidence.SilentWait, group.lastReportAt.Add(e.cycle.FreshnessLimit()).Sub(e.now))
		}
	}
	if e.query.Probe.ProbeRound != 0 {
		unansweredCount, _ := slices.BinarySearch(index.networkWatermarks, e.number)
		evidence.AnsweredNetworkCount += len(index.networkWatermarks) - unansweredCount
		for _, routers := range [][]*vertex{index.stalled[e.query.Probe.Key], index.saturated} {
			e.addRouters(&evidence.Stalled, &evidence.StalledCount, routers, e.describeStalledPeer)
		}
	}
}

func (e *gateEvaluation) isSkipped(key groupKey) bool {
	switch {
	case key.presence == presenceExempt:
		return true
	case e.query.Silent == api.SilentAwaited:
		return false
	case key.presence == presenceSilent && e.query.Silent == api.SilentSkipped:
		return true
	}
	return key.presence == presenceAbsent || e.query.FreshOnly && key.isStale
}

// selectList returns where the evidence has those routers of group that have not passed the gate.
func (e *gateEvaluation) selectList(group *routerGroup) (named *[]api.BlockingRouter, count *int) {
	if e.isSkipped(group.groupKey) {
		return &e.evidence.Skipped, &e.evidence.SkippedCount
	}
	return &e.evidence.BlockingRouters, &e.evidence.BlockingRouterCount
}

// addViews does not accept a later epoch, which may have lost the publication.
func (e *gateEvaluation) addViews(group *routerGroup) {
	routers := group.byPosition
	countBefore := func(position model.Position) int {
		return sort.Search(len(routers), func(index int) bool { return routers[index].report.Position.Compare(position) >= 0 })
	}
	start := countBefore(e.query.Position)
	end := max(start, countBefore(model.Position{Epoch: e.query.Position.Epoch + 1}))
	if !routers[0].hasReported || e.caller.holdsAnyASN(routers[0].report.DegradedASNs) {
		end = start
	}
	named, count := e.selectList(group)
	e.addRouters(named, count, routers[:start], e.describeRouter)
	e.addRouters(named, count, routers[end:], e.describeRouter)
	if group.presence != presenceExempt {
		e.evidence.ConfirmedCount += end - start
	}
}

// addAnswers takes time in proportion to the answers that the reports list for the probe.
func (e *gateEvaluation) addAnswers(group *routerGroup) {
	index, probe := group.indexAnswers(), e.query.Probe
	routers := index.byWatermark
	behindCount := index.countBehind(e.number)
	named, count := e.selectList(group)
	zeros := index.zeros.getTotals(e.number)
	unansweredCount, totals := behindCount-int(zeros.routerCount), index.totals[behindCount]
	totals.sentCount -= zeros.sentCount
	var dependentCount, routeCount, releasedCount int
	if e.awaited != nil {
		totals = outputTotals{}
		for _, v := range routers[:behindCount] {
			_, isListed := v.findExplicitAnswer(probe, e.number)
			if e.awaited.containsRouter(v) {
				totals = totals.addRouter(v)
				if !isListed && e.nameLimit == 0 && !e.isSkipped(group.groupKey) {
					break // The gate is closed, and the caller needs no more.
				}
			} else if !isListed {
				releasedCount++
			}
		}
	}
	isQuiescent, isRetaining := zeros.quiescentCount == zeros.routerCount, false
	for _, listed := range index.listed[getProbeID(probe)] {
		v, answer := listed.router, listed.answer
		if _, isCounted := v.summary.findZero(e.number); v.summary.through < e.number && !isCounted {
			unansweredCount--
			if e.awaited.containsRouter(v) {
				totals.sentCount -= v.getDetails().SentCount
			}
		}
		if answer.RouteCount == 0 {
			isQuiescent = isQuiescent && answer.Quiescent
			continue
		}
		if answer.RouteCount == unansweredRouteCount {
			unansweredCount++
			if !e.awaited.containsRouter(v) {
				releasedCount++
				continue
			}
		} else {
			dependentCount++
			routeCount += answer.RouteCount
			isRetaining = isRetaining || len(v.getDetails().RetainedPeerIDs) > 0
		}
		if e.nameLimit == 0 && !e.isSkipped(group.groupKey) {
			*count++
			return // The gate is closed, and the caller needs no more.
		}
		totals = totals.addRouter(v)
		if len(*named) < e.nameLimit {
			*named = append(*named, e.describeRouter(v))
		}
	}
	*count += unansweredCount - releasedCount + dependentCount
	for position := 0; position < behindCount && len(*named) < min(e.nameLimit, *count); position++ {
		if _, isListed := routers[position].findExplicitAnswer(probe, e.number); !isListed && e.awaited.containsRouter(routers[position]) {
			*named = append(*named, e.describeRouter(routers[position]))
		}
	}
	if evidence := &e.evidence; !e.isSkipped(group.groupKey) {
		evidence.AnsweredCount += len(routers) - unansweredCount
		if dependentCount == 0 && unansweredCount > releasedCount && e.nameLimit > 0 && slices.ContainsFunc(index.overflowed, e.mayHideRoutes) {
			evidence.DependentCount++
		}
		evidence.DependentCount += dependentCount
		evidence.RouteCount += routeCount
		evidence.Quiescent = evidence.Quiescent && isQuiescent
		evidence.IsRetaining = evidence.IsRetaining || isRetaining
		if unansweredCount-releasedCount+dependentCount > 0 {
			evidence.SentCount += totals.sentCount
			evidence.HoldTime = max(evidence.HoldTime, totals.holdTime)
		}
	}
}

// mayHideRoutes reports whether the full summary of v lacks an answer that the gate awaits. It must not time out as a missing one.
func (e *gateEvaluation) mayHideRoutes(v *vertex) bool {
	_, isListed := v.findExplicitAnswer(e.query.Probe, e.number)
	return !isListed && v.summary.through < e.number && e.awaited.containsRouter(v)
}
