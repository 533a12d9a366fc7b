package judge

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// cause is what the records of one router, and the lab's inputs, say about a change of a route.
type cause struct {
	// reason justifies the change without a change at the peer.
	reason Reason
	// peer is set if that peer's UPDATE brought the change, so that its own change can justify it.
	peer           *peerState
	changesSigning bool
	// needsReason is false if the change is harmless, or has been reported as a violation.
	needsReason bool
}

// logJudge follows one router's log and judges the root causes in it against P2. Both passes run it.
type logJudge struct {
	pathJudge
	// recordsAll is set by the first KindRecordAll, and isAudited while P2 applies.
	recordsAll, isAudited bool
	// prefixIndex is that of the latest route record.
	prefixIndex int32

	// requests delays the lab's requests to the router while that is stopped.
	requests      delivery
	startedAt     time.Time
	restartReason Reason
	signingReason Reason

	peerStates   map[string]*peerState
	lastPeerName string
	lastPeer     *peerState

	// removedKeys is what the latest view with removals removed.
	removedKeys []model.KeyID
	keyAddedAt  map[model.KeyID]time.Time
	// unknownKeyReasons memoizes explainUnknownKeys for the current time and view.
	unknownKeyReasons map[uint32]Reason
	injections        []*injection
}

func newLogJudge(history *History, router *inventory.Node, activities Activities, verifier *Verifier) logJudge {
	j := logJudge{
		pathJudge: newPathJudge(history, router, verifier), peerStates: map[string]*peerState{},
		requests:   history.newDelivery(func(f *fault) bool { return f.stopsNode(router.ID) }),
		keyAddedAt: map[model.KeyID]time.Time{}, unknownKeyReasons: map[uint32]Reason{}, injections: history.listInjections(router),
	}
	for index, peer := range history.peers[router.Name] {
		j.peerStates[peer.Name] = &peerState{
			inboundLink: history.newInboundLink(router, peer, activities), node: peer, index: int32(index), powerLosses: history.listPowerLosses(peer),
			nextCommands: map[int32]int{},
		}
	}
	return j
}

// applyRecord updates the state, and judges the record unless it concerns a route.
func (j *logJudge) applyRecord(record *transition.Record) {
	if isRoute := record.Kind == transition.KindRoute || record.Kind == transition.KindBest; !isRoute || !record.Time.Equal(j.now) {
		j.recordsAll = j.recordsAll || record.Kind == transition.KindRecordAll
		j.isAudited = j.recordsAll && !j.unaudited.containsTime(record.Time)
		clear(j.unknownKeyReasons)
	}
	j.beginRecord(record)
	switch event := &record.Event; record.Kind {
	case transition.KindRoute, transition.KindBest:
		j.prefixIndex = j.findPrefixIndex(j.prefix, j.prefixIndex)
	case transition.KindStart:
		j.resetProcess()
		j.judgeRestart()
	case transition.KindEnd:
		j.resetProcess()
	case transition.KindView:
		j.applyView(event)
	case transition.KindSession:
		j.judgeSession(event)
	case transition.KindSigningKey:
		j.judgeSigningKey(event.Key)
	}
}

func (j *logJudge) resetProcess() {
	clear(j.viewKeys)
	clear(j.keyAddedAt)
	clear(j.sessions)
	j.prefix, j.view, j.signingKey = netip.Prefix{}, transition.Event{}, model.KeyID{}
}

func (j *logJudge) applyView(view *transition.Event) {
	j.view = *view
	for _, id := range view.RemovedKeys {
		delete(j.viewKeys, id)
		j.removedKeys = view.RemovedKeys
	}
	for _, added := range view.AddedKeys {
		j.viewKeys[added.KeyID], j.keyAddedAt[added.KeyID] = added.PublicKey, j.now
	}
}

// countTransition reports whether P2 applies to the current record, and counts the record if so.
func (j *logJudge) countTransition() bool {
	if j.isAudited {
		j.findings.Counts[P2].Checked++
	}
	return j.isAudited
}

// countExemption reports whether reason exempts the current record, and counts the record if so.
func (j *logJudge) countExemption(reason Reason) bool {
	if reason != ReasonNone {
		j.findings.Exemptions[reason].Count++
		j.findings.ExemptedTransitionCount++
	}
	return reason != ReasonNone
}

// addUnexplained reports a transition without a known cause: a violation during
// a scheduled rollover, and otherwise a warning.
func (j *logJudge) addUnexplained(format string, arguments ...any) {
	if j.scheduledRollovers.containsTime(j.now) {
		j.addViolation(P2, format, arguments...)
	} else {
		j.findings.addWarning(j.newViolation(P2), format, arguments...)
	}
}

func isRejected(state model.RouteState) bool {
	return state != model.RouteAbsent && !state.IsUsable()
}

func lacksKey(state model.RouteState) bool {
	return state == model.RoutePending || state == model.RouteInvalid
}

// findCause classifies the KindRoute record that applyRecord was last given.
func (j *logJudge) findCause(route *transition.Route) cause {
	j.observeInjections(route)
	if !j.countTransition() {
		return cause{}
	}
	peer := j.findPeer(route.Peer)
	switch {
	case route.SignaturesOnly && route.WasUsable && route.State == model.RouteValid:
		return cause{}
	case route.Peer == "":
		return cause{reason: j.explainOrigination(), needsReason: true}
	case peer == nil:
		return cause{reason: ReasonExternalPeer, needsReason: true}
	case route.Cause == transition.CauseSession:
		return cause{reason: peer.resetReason, peer: peer, needsReason: true}
	case j.isInjected(route):
		return cause{reason: ReasonForgery, needsReason: true}
	case route.Cause == transition.CauseOrigin:
		return cause{reason: j.explainOriginState(route), needsReason: true}
	case route.Cause == transition.CausePolicy || route.Cause == transition.CauseNextHop:
		return cause{reason: j.explainCommand(), needsReason: true}
	case route.Cause == transition.CauseMalformed:
		j.addViolation(P2, "UPDATE from %s was treated as malformed", route.Peer)
		return cause{}
	case route.State == model.RoutePending && route.Usable:
		return cause{reason: ReasonPredecessor}
	case route.State == model.RouteInvalid || route.State == model.RoutePending && route.WasUsable:
		return cause{reason: peer.noteImpairment(j.judgeRejection(route, peer))}
	case !route.WasUsable && !route.Usable:
		return cause{}
	}
	return j.findUpdateCause(route, peer)
}

// findUpdateCause classifies a usable route that came, went or changed at the peer's instigation.
func (j *logJudge) findUpdateCause(route *transition.Route, peer *peerState) cause {
	c := cause{peer: peer, needsReason: true}
	if peer.isLosingPower {
		c.reason = ReasonFault
	}
	if route.Usable && peer.resetReason != ReasonNone && peer.earliestSendTime+j.settleTime.Milliseconds() <= peer.transferDeadline.UnixMilli() {
		c.reason = selectReason(c.reason, peer.resetReason)
	}
	c.changesSigning = route.WasUsable && route.Usable && route.State != route.PreviousState
	switch {
	case c.changesSigning && route.State == model.RouteUnsigned:
		c.reason = selectReason(c.reason, peer.noteImpairment(j.explainDowngrade(route)))
	case c.changesSigning || route.Usable && lacksKey(route.PreviousState):
		// The earlier rejection or downgrade has been judged.
		c.reason = selectReason(c.reason, cmp.Or(peer.impairmentReason, ReasonRestored))
	}
	return c
}

// noteImpairment returns reason. An injected UPDATE impairs only its own prefix, so it is not remembered.
func (p *peerState) noteImpairment(reason Reason) Reason {
	if reason != ReasonNone && reason != ReasonForgery {
		p.impairmentReason = reason
	}
	return reason
}

func (j *logJudge) explainOrigination() Reason {
	earliest := j.requests.getEarliestSendTime(j.now)
	switch {
	case j.originations[originationKey{j.router, j.classes[j.prefixIndex]}].overlapsPeriod(earliest, j.now.Add(j.clockSkew)):
		return ReasonChurn
	case len(j.sessions) == 0:
		return selectReason(j.restartReason, j.explainCommand()) // The configured prefixes of a new process.
	}
	return j.explainCommand()
}

func (j *logJudge) explainCommand() Reason {
	if j.hadCommand(j.router, j.requests.getEarliestSendTime(j.now)) {
		return ReasonPolicy
	}
	return ReasonNone
}

// explainOriginState returns why a change of the ROAs may have rejected a route or accepted it again.
func (j *logJudge) explainOriginState(route *transition.Route) Reason {
	if int(j.prefixIndex) >= len(j.origins.entries) ||
		len(route.Hops) > 0 && !slices.Contains(j.origins.entries[j.prefixIndex].asns, route.Hops[len(route.Hops)-1].ASN) {
		return ReasonChurn // Only configured origins have a ROA.
	}
	if j.caReloads.overlapsPeriod(j.now.Add(-2*j.cycle-j.settleTime), j.now.Add(j.clockSkew)) {
		return ReasonPolicy
	}
	return j.explainCommand()
}
