package report

import (
	"cmp"
	"math"
	"slices"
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
	// covered holds the routers of the gate's indexes, and answers all answers to query.Probe.
	covered *routerSet
	answers probeAnswers
	// nameLimit bounds each list of routers in the evidence. With 0, only api.GateEvidence.IsOpen and SilentWait are exact.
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
	e.evaluationCount++
	e.evidence = api.GateEvidence{HasIslands: true, IsFederationReporting: query.Router != "" && e.isFederationReporting()}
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
	e.addIndexes(indexes)
	if query.Probe.ProbeRound == 0 {
		e.addViews()
		return e.evidence
	}
	e.answers = e.collectAnswers(query.Probe, e.registered)
	if !e.hasKnownSessions() {
		e.addAnswers(nil)
		isPreviousProbeRoundComplete := e.registered == nil || !query.IsPreviousProbeRoundPartial
		areZerosQuiescent := e.answers.zero.Intersection(e.covered).Difference(e.answers.quiescent).DifferenceCardinality(e.selectSkipped()) == 0
		e.evidence.Quiescent = query.Probe.PreviousProbeRound != 0 && e.evidence.BlockingRouterCount == 0 && areZerosQuiescent &&
			isPreviousProbeRoundComplete
		return e.evidence
	}
	awaited := e.registered.probeRoundScope.awaited
	e.evidence.AllowsPartialProbeRound, e.evidence.HasReleasedRouters = true, awaited != nil
	unscoped := e
	e.addAnswers(awaited)
	e.evidence.Quiescent = e.evidence.BlockingRouterCount == 0 && e.isLastProbeRound()
	if e.evidence.BlockingRouterCount == 0 && !e.evidence.Quiescent && awaited != nil && now.Sub(e.registered.startedAt) < a.getReportSkew() {
		// A router that misses a probe round becomes unverified, which would widen the later ones.
		unscoped.addAnswers(nil)
		return unscoped.evidence
	}
	return e.evidence
}

func (e *gateEvaluation) addIndexes(indexes []*routerIndex) {
	e.covered = &routerSet{}
	evidence := &e.evidence
	for _, index := range indexes {
		e.covered.InPlaceUnion(&index.routers)
		evidence.EnrolledCount += index.counts.EnrolledCount
		evidence.ReportedCount += index.counts.ReportedCount
		evidence.NetworkCount += index.counts.NetworkCount
		evidence.ReportedNetworkCount += index.counts.ReportedNetworkCount
		if e.query.Probe.ProbeRound != 0 && e.nameLimit > 0 {
			evidence.AnsweredNetworkCount += e.countAnsweredNetworks(index, e.number)
		}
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
	for slot := range e.selectDegradedRouters(e.caller).Intersection(&owner.withoutRole).EachSet() {
		v := e.bySlot[slot]
		if isInSignerIndex := signer != nil && (v == signer || v.cluster != nil && v.cluster == signer.cluster); !isInSignerIndex {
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

// addRouterSet is addRouters for a set.
func (e *gateEvaluation) addRouterSet(
	named *[]api.BlockingRouter, count *int, routers *routerSet, describe func(*vertex) api.BlockingRouter,
) {
	*count += int(routers.Count())
	limit := e.nameLimit - len(*named)
	if limit == 0 {
		return
	}
	var first []uint
	for slot := range routers.EachSet() {
		if len(first) < limit || e.compareDelays(slot, first[limit-1]) < 0 {
			position, _ := slices.BinarySearchFunc(first, slot, e.compareDelays)
			first = slices.Insert(first[:min(len(first), limit-1)], position, slot)
		}
	}
	for _, slot := range first {
		*named = append(*named, describe(e.bySlot[slot]))
	}
}

// compareDelays orders first the routers that do not report, then those with routes under the key, and then those furthest behind.
// Exempt routers come last.
func (e *gateEvaluation) compareDelays(x, y uint) int {
	order := cmp.Or(compareMembership(&e.presences[presenceExempt], x, y), compareMembership(&e.presences[presenceReporting], x, y))
	if e.query.Probe.ProbeRound == 0 {
		order = cmp.Or(order, e.reports.positions[x].Compare(e.reports.positions[y]))
	} else {
		order = cmp.Or(order, compareMembership(e.answers.dependent, y, x), cmp.Compare(e.reports.watermarks[x], e.reports.watermarks[y]))
	}
	return cmp.Or(order, cmp.Compare(e.ranks[x], e.ranks[y]))
}

// compareMembership orders the elements of set last.
func compareMembership(set *routerSet, x, y uint) int {
	switch hasX := set.Test(x); {
	case hasX == set.Test(y):
		return 0
	case hasX:
		return 1
	}
	return -1
}

// selectSkipped returns the routers for which the gate does not wait.
func (e *gateEvaluation) selectSkipped() *routerSet {
	if e.query.Silent == api.SilentAwaited {
		return &e.presences[presenceExempt]
	}
	skipped := e.presences[presenceExempt].Union(&e.presences[presenceAbsent])
	if e.query.Silent == api.SilentSkipped {
		skipped.InPlaceUnion(&e.presences[presenceSilent])
	}
	if e.query.FreshOnly {
		skipped.InPlaceUnion(&e.reports.stale)
	}
	return skipped
}

// addPendingRouters adds the routers that have not passed the gate, and returns those of them that it does not skip.
func (e *gateEvaluation) addPendingRouters(pending *routerSet) (blocking *routerSet) {
	evidence := &e.evidence
	blocking = pending.Difference(e.selectSkipped())
	e.addRouterSet(&evidence.BlockingRouters, &evidence.BlockingRouterCount, blocking, e.describeRouter)
	e.addRouterSet(&evidence.Skipped, &evidence.SkippedCount, pending.Difference(blocking), e.describeRouter)
	evidence.SkippedExemptCount += int(pending.IntersectionCardinality(&e.presences[presenceExempt]))
	for slot := range blocking.Difference(&e.presences[presenceReporting]).EachSet() {
		evidence.SilentCount++
		evidence.SilentWait = max(evidence.SilentWait, e.bySlot[slot].lastReportAt.Add(e.cycle.FreshnessLimit()).Sub(e.now))
	}
	return blocking
}

// addViews does not accept a later epoch, which may have lost the publication.
func (e *gateEvaluation) addViews() {
	expected := e.query.Position
	confirmed := selectSlots(e.reports.positions, func(position model.Position) bool {
		return position.Epoch == expected.Epoch && position.Serial >= expected.Serial
	})
	// A router with a standard view makes its island's extent unknown, so it gets the fixed wait.
	routers := e.covered.Difference(&e.reports.standardViews)
	confirmed.InPlaceIntersection(routers)
	confirmed.InPlaceIntersection(&e.reports.reported)
	confirmed.InPlaceDifference(e.selectDegradedRouters(e.caller))
	e.addPendingRouters(routers.Difference(confirmed))
	e.evidence.ConfirmedCount += int(confirmed.DifferenceCardinality(&e.presences[presenceExempt]))
}

// addAnswers takes the routers whose answers the gate needs, or nil for all.
func (e *gateEvaluation) addAnswers(awaited *routerSet) {
	evidence, answers := &e.evidence, e.answers
	answered := answers.zero.Union(answers.dependent).Intersection(e.covered)
	unanswered := e.covered.Difference(answered)
	if awaited != nil {
		unanswered.InPlaceIntersection(awaited)
	}
	blocking := e.addPendingRouters(unanswered.Union(answers.dependent.Intersection(e.covered)))
	if e.nameLimit == 0 {
		return
	}
	evidence.AnsweredCount = int(answered.DifferenceCardinality(e.selectSkipped()))
	for slot := range blocking.EachSet() {
		output := e.reports.outputs[slot]
		evidence.SentCount += output.sentCount
		evidence.HoldTime = max(evidence.HoldTime, output.holdTime)
	}
	dependent := answers.dependent.Intersection(blocking)
	evidence.DependentCount, evidence.RouteCount = int(dependent.Count()), answers.listed.routeCount
	for slot := range answers.dependent.Difference(blocking).EachSet() {
		evidence.RouteCount -= e.bySlot[slot].getAnswer(e.query.Probe, e.number).RouteCount
	}
	evidence.IsRetaining = dependent.IntersectionCardinality(&e.reports.retaining) > 0
	if blocking.Difference(&answers.listed.all).IntersectionCardinality(&e.reports.overflowed) > 0 {
		evidence.DependentCount = max(evidence.DependentCount, 1) // An answer that a full summary lacks must not time out as a missing one.
	}
	stalled := e.selectStalledRouters(e.query.Probe.Key).Intersection(e.covered)
	e.addRouterSet(&evidence.Stalled, &evidence.StalledCount, e.removeAbsentRouters(stalled), e.describeStalledPeer)
}

// removeAbsentRouters removes the exempt ones too, and returns routers.
func (s *snapshot) removeAbsentRouters(routers *routerSet) *routerSet {
	routers.InPlaceDifference(&s.presences[presenceAbsent])
	routers.InPlaceDifference(&s.presences[presenceExempt])
	return routers
}
