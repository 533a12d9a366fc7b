package checker

import (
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

// logChecker follows one router's log and evaluates the root causes in it against P2. Both passes run it.
type logChecker struct {
	pathChecker
	// recordsAll is set by the first KindRecordAll, and isAudited while P2 applies.
	recordsAll, isAudited bool

	// requests delays the lab's requests to the router while that is stopped.
	requests      delivery
	restartReason Reason
	signingReason Reason

	peerStates   map[string]*peerState
	lastPeerName string
	lastPeer     *peerState

	// removedKeys is what the latest view with removals removed.
	removedKeys  []model.KeyID
	keyAddedAt   map[model.KeyID]time.Time
	keyRemovedAt map[model.KeyID]time.Time
	// unknownKeyReasons memoizes explainUnknownKeys for the current time and view.
	unknownKeyReasons map[uint32]Reason
	injections        []*injection
}

func newLogChecker(history *History, router *inventory.Node, activities Activities, verifier *Verifier) logChecker {
	c := logChecker{
		pathChecker: newPathChecker(history, router, verifier), peerStates: map[string]*peerState{},
		requests:   history.newDelivery(func(f *fault) bool { return f.stopsNode(router.ID) }, router.ID),
		keyAddedAt: map[model.KeyID]time.Time{}, unknownKeyReasons: map[uint32]Reason{}, injections: history.listInjections(router),
		keyRemovedAt: map[model.KeyID]time.Time{},
	}
	for index, peer := range history.peers[router.Name] {
		c.peerStates[peer.Name] = &peerState{
			inboundLink: history.newInboundLink(router, peer, activities), node: peer, index: int32(index),
			powerLosses:  history.listPowerLosses(peer),
			nextCommands: map[int32]int{},
			isScanned:    activities != nil, restarts: activities[peer.Name].OwnRestarts[router.Name],
		}
	}
	return c
}

// applyRecord updates the state, and evaluates the record unless it concerns a route.
func (c *logChecker) applyRecord(record *transition.Record) {
	if isRoute := record.Kind == transition.KindRoute || record.Kind == transition.KindBest; !isRoute || !record.Time.Equal(c.now) {
		c.recordsAll = c.recordsAll || record.Kind == transition.KindRecordAll
		c.isAudited = c.recordsAll && !c.unaudited.containsTime(record.Time)
		clear(c.unknownKeyReasons)
	}
	lastRecordAt := c.now
	c.beginRecord(record)
	switch event := &record.Event; record.Kind {
	case transition.KindRoute, transition.KindBest:
		c.prefixIndex = c.findPrefixIndex(c.prefix, c.prefixIndex)
	case transition.KindStart:
		c.resetProcess()
		c.evaluateRestart(lastRecordAt)
	case transition.KindEnd:
		c.resetProcess()
	case transition.KindView:
		c.applyView(event)
	case transition.KindSession:
		c.evaluateSession(event)
	case transition.KindSigningKey:
		c.evaluateSigningKey(event.Key)
	}
}

func (c *logChecker) resetProcess() {
	clear(c.viewKeys)
	clear(c.keyAddedAt)
	clear(c.sessions)
	c.prefix = netip.Prefix{}
	c.view = transition.Event{}
	c.signingKey = model.KeyID{}
}

func (c *logChecker) applyView(view *transition.Event) {
	c.view = *view
	for _, id := range view.RemovedKeys {
		delete(c.viewKeys, id)
		c.keyRemovedAt[id] = c.now
		c.removedKeys = view.RemovedKeys
	}
	for _, added := range view.AddedKeys {
		c.viewKeys[added.KeyID] = added.PublicKey
		c.keyAddedAt[added.KeyID] = c.now
	}
}

// countTransition reports whether P2 applies to the current record, and counts the record if so.
func (c *logChecker) countTransition() bool {
	if c.isAudited {
		c.findings.Counts[P2].Checked++
	}
	return c.isAudited
}

// countExemption reports whether reason exempts the current record, and counts the record if so.
func (c *logChecker) countExemption(reason Reason) bool {
	if reason != ReasonNone {
		c.findings.Exemptions[reason].Count++
		c.findings.ExemptedTransitionCount++
	}
	return reason != ReasonNone
}

// addUnexplained reports a transition without a known cause: a violation during
// a scheduled rollover, and otherwise a warning.
func (c *logChecker) addUnexplained(format string, arguments ...any) {
	if c.scheduledRollovers.containsTime(c.now) {
		c.addViolation(P2, format, arguments...)
	} else {
		c.findings.addWarning(c.newViolation(P2), format, arguments...)
	}
}

func isRejected(state model.RouteState) bool {
	return state != model.RouteAbsent && !state.IsUsable()
}

func lacksKey(state model.RouteState) bool {
	return state == model.RoutePending || state == model.RouteInvalid
}

// findCause classifies the KindRoute record that applyRecord was last given.
func (c *logChecker) findCause(route *transition.Route) cause {
	c.observeInjections(route)
	if !c.countTransition() {
		return cause{}
	}
	peer := c.findPeer(route.Peer)
	if peer != nil && route.State == model.RoutePending {
		peer.lastPendingAt = c.now
	}
	switch {
	case isHarmlessResign(route):
		return cause{}
	case route.Peer == "":
		return cause{reason: c.explainOrigination(), needsReason: true}
	case peer == nil:
		return cause{reason: ReasonExternalPeer, needsReason: true}
	case route.Cause == transition.CauseSession:
		return cause{reason: peer.resetReason, peer: peer, needsReason: true}
	case c.isInjected(route):
		return cause{reason: ReasonForgery, needsReason: true}
	case route.Cause == transition.CauseOrigin:
		return cause{reason: c.explainOriginState(route), needsReason: true}
	case route.Cause == transition.CausePolicy || route.Cause == transition.CauseNextHop:
		return cause{reason: c.explainCommand(), needsReason: true}
	case route.Cause == transition.CauseMalformed:
		c.addViolation(P2, "UPDATE from %s was treated as malformed", route.Peer)
		return cause{}
	case isRetirement(route) || route.SignaturesOnly && route.State == model.RouteRetired && route.WasUsable:
		return cause{reason: c.noteImpairment(peer, c.evaluateRetirement(route)), changesSigning: true}
	case route.State == model.RoutePending && route.Usable:
		return cause{reason: ReasonPredecessor}
	case route.State == model.RouteInvalid || route.State == model.RoutePending && route.WasUsable:
		return cause{reason: c.noteImpairment(peer, c.evaluateRejection(route, peer))}
	case !route.WasUsable && !route.Usable:
		return cause{}
	}
	return c.findUpdateCause(route, peer)
}

// isHarmlessResign reports whether a route in use has changed only in keys and signatures, and not to a lower state.
// The keys of an unsigned route are its path keys.
func isHarmlessResign(route *transition.Route) bool {
	return route.SignaturesOnly && route.WasUsable && (route.State == model.RouteValid ||
		route.State == model.RouteRetired && route.PreviousState != model.RouteValid ||
		route.State == model.RouteUnsigned && route.PreviousState == model.RouteUnsigned && route.Usable)
}

// findUpdateCause classifies a usable route that came, went or changed at the peer's instigation.
func (c *logChecker) findUpdateCause(route *transition.Route, peer *peerState) cause {
	input := cause{peer: peer, needsReason: true}
	if peer.isLosingPower {
		input.reason = ReasonFault
	}
	if route.Usable && peer.resetReason != ReasonNone &&
		peer.earliestSendTime+c.settleTime.Milliseconds() <= peer.transferDeadline.UnixMilli() {
		input.reason = selectReason(input.reason, peer.resetReason)
	}
	input.changesSigning = route.WasUsable && route.Usable && route.State != route.PreviousState &&
		(!isVerified(route.State) || !isVerified(route.PreviousState))
	switch {
	case input.changesSigning && route.State == model.RouteUnsigned:
		input.reason = selectReason(input.reason, c.noteImpairment(peer, c.explainDowngrade(route)))
	case input.changesSigning || route.Usable && lacksKey(route.PreviousState):
		// The earlier rejection or downgrade has been evaluated.
		input.reason = selectReason(input.reason, c.explainRestoration(peer, route))
	}
	return input
}

// noteImpairment returns reason. An injected UPDATE impairs only its own prefix, so it is not remembered.
func (c *logChecker) noteImpairment(peer *peerState, reason Reason) Reason {
	if reason != ReasonNone && reason != ReasonForgery {
		if peer.impairedBits == nil {
			peer.impairedBits = make([]uint64, len(c.classes)/64+1)
		}
		peer.impairmentReason = reason
		peer.impairedBits[c.prefixIndex/64] |= 1 << (c.prefixIndex % 64)
	}
	return reason
}

// explainRestoration returns the reason for the end of a rejection or downgrade. That of the impairment can exempt a loss
// downstream, so it applies only to an impaired prefix, and only until that is valid again.
func (c *logChecker) explainRestoration(peer *peerState, route *transition.Route) Reason {
	word, bit := c.prefixIndex/64, uint64(1)<<(c.prefixIndex%64)
	if peer.impairedBits == nil || peer.impairedBits[word]&bit == 0 {
		return ReasonRestored
	}
	if route.State == model.RouteValid {
		peer.impairedBits[word] &^= bit
	}
	return peer.impairmentReason
}

func (c *logChecker) explainOrigination() Reason {
	earliest := c.requests.getEarliestSendTime(c.now)
	switch {
	case c.originations[originationKey{c.router, c.classes[c.prefixIndex]}].overlapsPeriod(earliest, c.now.Add(c.clockSkew)):
		return ReasonChurn
	case len(c.sessions) == 0:
		return selectReason(c.restartReason, c.explainCommand()) // The configured prefixes of a new process.
	}
	return c.explainCommand()
}

func (c *logChecker) explainCommand() Reason {
	if c.hadCommand(c.router, c.requests.getEarliestSendTime(c.now)) {
		return ReasonPolicy
	}
	return ReasonNone
}

// explainOriginState returns why a change of the ROAs may have rejected a route or accepted it again.
func (c *logChecker) explainOriginState(route *transition.Route) Reason {
	if int(c.prefixIndex) >= len(c.origins.entries) ||
		len(route.Hops) > 0 && !slices.Contains(c.origins.entries[c.prefixIndex].asns, route.Hops[len(route.Hops)-1].ASN) {
		return ReasonChurn // Only configured origins have a ROA.
	}
	if c.caReloads.overlapsPeriod(c.now.Add(-2*c.cycle-c.settleTime), c.now.Add(c.clockSkew)) {
		return ReasonPolicy
	}
	return c.explainCommand()
}
