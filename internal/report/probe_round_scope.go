package report

import (
	"pathseal.example/pathseal/internal/node/api"
)

// This file decides which routers a probe round of a drain waits for. See journal/drain-scope.md.
//
// No route under a key is left or in transit if each router has answered zero after its peers had consumed all that any
// router sent under that key. So a router that has answered zero is awaited again only after a peer may have sent the key.

// probeRoundScope is what earlier probe rounds leave to one probe round. A set holds every router if it is nil,
// so the zero value is that of a first probe round.
type probeRoundScope struct {
	// awaited holds the routers that may have the key.
	awaited *routerSet
	// unverified holds those that may have sent it even if they answer as quiescent, because an earlier answer was missing.
	unverified *routerSet
}

// addJoiners adds routers that no earlier probe round has addressed.
func (s *probeRoundScope) addJoiners(routers *routerSet) {
	for _, set := range []*routerSet{s.awaited, s.unverified} {
		if set != nil {
			set.InPlaceUnion(routers)
		}
	}
}

// hasKnownSessions reports whether routes under the key can only take sessions that routers report.
func (e *gateEvaluation) hasKnownSessions() bool {
	return e.registered != nil && e.query.Router != "" && !e.isWarmingUp && e.evidence.NonReportingCount == 0
}

// selectAddressedRouters returns the routers of the probe round. It has not skipped those of active, and each of them
// has answered or been a member during it.
func (e *gateEvaluation) selectAddressedRouters() (addressed, active *routerSet) {
	addressed = e.covered.Clone()
	if unverified := e.registered.probeRoundScope.unverified; unverified != nil {
		addressed.InPlaceUnion(e.answers.zero.Union(e.answers.dependent).Intersection(unverified))
	}
	active = addressed.Clone()
	for _, owner := range e.listIslands(e.registered.scope) {
		for _, v := range owner.nonMembers {
			addressed.Set(v.record.slot)
			if v.record.memberSnapshotNumber >= e.registered.snapshotNumber {
				active.Set(v.record.slot)
			}
		}
	}
	return addressed, e.removeAbsentRouters(active)
}

// selectPossibleSenders returns those of routers that may have sent the key since the start of the previous probe round, which must exist.
func (e *gateEvaluation) selectPossibleSenders(routers *routerSet) *routerSet {
	return routers.Difference(e.answers.quiescent.Difference(e.registered.probeRoundScope.unverified))
}

// isLastProbeRound reports whether a probe round without blocking routers leaves no router to wait for.
func (e *gateEvaluation) isLastProbeRound() bool {
	current := e.registered.probeRoundScope
	if current.unverified == nil {
		return false
	}
	_, active := e.selectAddressedRouters()
	if current.awaited != nil {
		active.InPlaceIntersection(current.awaited)
	}
	return e.selectPossibleSenders(active).None()
}

// deriveProbeRoundScope returns the scope of the probe round that follows previous, whether or not all routers have answered that.
func (s *snapshot) deriveProbeRoundScope(previous *registeredProbe) probeRoundScope {
	e := gateEvaluation{snapshot: s, registered: previous, number: previous.number}
	e.query = api.GateQuery{Router: previous.scope.signer.name, Probe: previous.Probe}
	e.addIndexes(e.appendIndexes(nil, previous.scope))
	if !e.hasKnownSessions() {
		return probeRoundScope{}
	}
	e.answers = s.collectAnswers(previous.Probe, previous)
	current := previous.probeRoundScope
	addressed, active := e.selectAddressedRouters()
	holders := addressed
	if current.awaited != nil {
		holders = addressed.Intersection(current.awaited.Union(e.answers.dependent))
	}
	// The peers of the others had consumed their output under the key when they answered.
	next := probeRoundScope{unverified: holders.Difference(e.answers.zero.Union(e.answers.quiescent))}
	if current.unverified == nil {
		return next
	}
	// That any other router may have sent the key matters only once a peer may have sent it the key.
	next.unverified.InPlaceUnion(e.selectPossibleSenders(addressed.Difference(holders)))
	next.awaited = holders.Difference(e.answers.zero)
	for slot := range e.selectPossibleSenders(holders.Intersection(active)).EachSet() {
		for _, peer := range s.listLinkedSlots(s.bySlot[slot]) {
			next.awaited.Set(peer)
		}
	}
	return next
}
