package report

import (
	"pathseal.example/pathseal/internal/node/api"
)

// This file decides which routers a probe round of a drain waits for. See journal/drain-scope.md.
//
// No route under a key is left or in transit if each router has answered zero after its peers had consumed all that any
// router sent under that key. So a router that has answered zero is awaited again only after a peer may have sent the key.

// maxProbeRoundScopeSize bounds each set of a probeRoundScope. A larger one is replaced by all routers.
const maxProbeRoundScopeSize = 2048

// routerSet holds every router if it is nil.
type routerSet map[*routerRecord]struct{}

func (s routerSet) containsRouter(v *vertex) bool {
	_, isListed := s[v.record]
	return isListed || s == nil
}

func (s *routerSet) addRouter(v *vertex) {
	if *s != nil {
		(*s)[v.record] = struct{}{}
	}
	if len(*s) > maxProbeRoundScopeSize {
		*s = nil
	}
}

// probeRoundScope is what earlier probe rounds leave to one probe round. The zero value is that of a first probe round.
type probeRoundScope struct {
	// awaited holds the routers that may have the key.
	awaited routerSet
	// unverified holds those that may have sent it even if they answer as quiescent, because an earlier answer was missing.
	unverified routerSet
}

// addJoiner adds a router that no earlier probe round has addressed.
func (s *probeRoundScope) addJoiner(v *vertex) {
	s.awaited.addRouter(v)
	s.unverified.addRouter(v)
}

// isFlushed reports whether the router's peers had consumed its output under the key when it gave answer.
func isFlushed(answer api.ProbeAnswer) bool { return answer.RouteCount == 0 || answer.Quiescent }

// hasKnownSessions reports whether routes under the key can only take sessions that routers report.
func (e *gateEvaluation) hasKnownSessions() bool {
	return e.registered != nil && e.query.Router != "" && !e.isWarmingUp && e.evidence.NonReportingCount == 0
}

// forEachUnverifiedRouter visits, at least once, each router of the gate that has not passed the probe round or is in its unverified set.
// isActive means that the gate does not skip the router, and that it has answered or been a member during the probe round.
func (e *gateEvaluation) forEachUnverifiedRouter(indexes []*routerIndex, visit func(v *vertex, isActive bool)) {
	visitUnlessSkipped := func(v *vertex, isActive bool) { visit(v, isActive && e.getPresence(v) < presenceAbsent) }
	for _, index := range indexes {
		for _, group := range index.groups {
			answers := group.indexAnswers()
			for _, v := range answers.byWatermark[:answers.countBehind(e.number)] {
				visitUnlessSkipped(v, true)
			}
			for _, listed := range answers.listed[getProbeID(e.query.Probe)] {
				visitUnlessSkipped(listed.router, true)
			}
		}
	}
	for _, owner := range e.listIslands(e.registered.scope) {
		for _, v := range owner.nonMembers {
			visitUnlessSkipped(v, v.record.memberSnapshotNumber >= e.registered.snapshotNumber)
		}
	}
	for record := range e.registered.probeRoundScope.unverified {
		if v := e.byID[record.reporterID]; v != nil && v.getAnswer(e.query.Probe, e.number).RouteCount != unansweredRouteCount {
			visitUnlessSkipped(v, true)
		}
	}
}

// mayHaveSentKey reports whether v may have sent the key since the start of the previous probe round.
func (e *gateEvaluation) mayHaveSentKey(v *vertex, answer api.ProbeAnswer) bool {
	return !answer.Quiescent || e.registered.probeRoundScope.unverified.containsRouter(v)
}

// isLastProbeRound reports whether a probe round without blocking routers leaves no router to wait for.
func (e *gateEvaluation) isLastProbeRound(indexes []*routerIndex) bool {
	current := e.registered.probeRoundScope
	isLast := current.unverified != nil
	if isLast {
		e.forEachUnverifiedRouter(indexes, func(v *vertex, isActive bool) {
			if isActive && current.awaited.containsRouter(v) && e.mayHaveSentKey(v, v.getAnswer(e.query.Probe, e.number)) {
				isLast = false
			}
		})
	}
	return isLast
}

// deriveProbeRoundScope returns the scope of the probe round that follows previous, whether or not all routers have answered that.
func (s *snapshot) deriveProbeRoundScope(previous *registeredProbe) probeRoundScope {
	e := gateEvaluation{snapshot: s, registered: previous, number: previous.number}
	e.query = api.GateQuery{Router: previous.scope.signer.name, Probe: previous.Probe}
	indexes := e.appendIndexes(nil, previous.scope)
	if !e.hasKnownSessions() {
		return probeRoundScope{}
	}
	current, next := previous.probeRoundScope, probeRoundScope{routerSet{}, routerSet{}}
	if current.unverified == nil {
		next.awaited = nil
	}
	e.forEachUnverifiedRouter(indexes, func(v *vertex, isActive bool) {
		answer := v.getAnswer(previous.Probe, previous.number)
		mayHaveSent := e.mayHaveSentKey(v, answer)
		if next.awaited != nil && !current.awaited.containsRouter(v) && answer.RouteCount <= 0 {
			if mayHaveSent { // That matters only once a peer may have sent it the key.
				next.unverified.addRouter(v)
			}
			return
		}
		if answer.RouteCount != 0 {
			next.awaited.addRouter(v)
		}
		if !isFlushed(answer) {
			next.unverified.addRouter(v)
		}
		if mayHaveSent && isActive && next.awaited != nil {
			s.forEachLinkedRouter(v, next.awaited.addRouter)
		}
	})
	return next
}
