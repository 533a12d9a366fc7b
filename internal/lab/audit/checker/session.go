package checker

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// peerState is what the checker knows about a router's session with one of the lab's routers.
type peerState struct {
	inboundLink
	node  *inventory.Node
	index int32
	// resetReason is why the session last ended. It exempts the routes that the session takes with it,
	// and the announcements of the next table transfer, until transferDeadline.
	resetReason      Reason
	transferDeadline time.Time
	// impairmentReason is why a route from the peer was last rejected or downgraded. It exempts the return of such a route.
	// impairedBits has a bit for each of their prefix indexes, and is allocated for the first.
	impairmentReason Reason
	impairedBits     []uint64
	// lastPendingAt is when the router last recorded a pending route from the peer.
	lastPendingAt time.Time
	// powerLosses holds the periods in which the peer's records can be missing because its host was about to lose power.
	powerLosses Intervals
	// isOwnRestart means that the latest session record is an end which the router's own log explains as the start or end of a fallback.
	// restarts holds those of the peer, if isScanned.
	isOwnRestart, isScanned bool
	restarts                Intervals
	// earliestTimelySendTime is inboundLink.getEarliestSendTime of receivedAt, in Unix milliseconds. earliestSendTime includes a backlog.
	receivedAt                               time.Time
	earliestTimelySendTime, earliestSendTime int64
	// isLosingPower means that receivedAt is in powerLosses.
	isLosingPower bool
	// firstCommand to commandEnd is the index range of the commands to the peer that can affect an UPDATE at receivedAt.
	// A backlog does not extend it, because no record lists the prefixes that a command has changed.
	firstCommand, commandEnd int
	// nextCommands holds, by prefix index, the index of the first command that has not yet exempted a change.
	nextCommands map[int32]int
}

// findPeer returns nil for a local route and for a peer that is not one of the lab's routers.
func (c *logChecker) findPeer(name string) *peerState {
	if name != c.lastPeerName {
		c.lastPeerName = name
		c.lastPeer = c.peerStates[name]
	}
	peer := c.lastPeer
	if peer != nil && !peer.receivedAt.Equal(c.now) {
		earliest := peer.getEarliestSendTime(c.now)
		peer.receivedAt, peer.earliestTimelySendTime = c.now, earliest.UnixMilli()
		peer.earliestSendTime = peer.backlogs.getBacklogStart(c.now, earliest).UnixMilli()
		peer.isLosingPower = peer.powerLosses.overlapsPeriod(c.now.Add(-c.processingTime), c.now)
		commands := c.commands[peer.node]
		peer.firstCommand = commands.findIndex(c.clampToAuditedPeriod(earliest, c.now))
		peer.commandEnd = commands.findIndex(c.now.Add(c.clockSkew))
	}
	return peer
}

func (p *peerState) hasRecentCommand() bool { return p.firstCommand < p.commandEnd }

// consumeCommand reports whether a recent command to the peer has not yet exempted a change of the prefix.
// A command changes each exported route at most once, so it cannot exempt a route that goes and returns.
func (p *peerState) consumeCommand(prefixIndex int32) bool {
	next := max(p.firstCommand, p.nextCommands[prefixIndex])
	if next < p.commandEnd {
		p.nextCommands[prefixIndex] = next + 1
	}
	return next < p.commandEnd
}

func (c *logChecker) hadCommand(router *inventory.Node, start time.Time) bool {
	return c.commands[router].overlapsPeriod(c.clampToAuditedPeriod(start, c.now), c.now.Add(c.clockSkew))
}

// clampToAuditedPeriod returns the later of start and the last convergence before end, which ends the effects of earlier inputs.
func (h *History) clampToAuditedPeriod(start, end time.Time) time.Time {
	if index := h.unaudited.findIndex(end); index > 0 && h.unaudited[index-1].End.After(start) {
		return h.unaudited[index-1].End
	}
	return start
}

// evaluateRestart takes the time of the previous process's last record. A crash since then explains this start, however late it is.
func (c *logChecker) evaluateRestart(lastRecordAt time.Time) {
	c.restartReason = ReasonNone
	isCrash := func(f *fault) bool { return f.Type == faultCrash && f.stopsNode(c.router.ID) }
	if c.hasFault(clock.SelectEarlier(lastRecordAt, c.now.Add(-c.settleTime)), c.now, isCrash) {
		c.restartReason = ReasonFault
	}
	c.signingReason = c.restartReason
	for _, peer := range c.peerStates {
		peer.resetReason = c.restartReason
	}
	if c.countTransition() && !c.countExemption(c.restartReason) {
		c.addUnexplained("the router restarted without an injected crash")
	}
}

func (c *logChecker) evaluateSession(event *transition.Event) {
	previous, peer := c.sessions[event.Peer], c.findPeer(event.Peer)
	c.sessions[event.Peer] = new(*event)
	if peer == nil {
		return
	}
	hasEnded := !event.Established && previous != nil && previous.Established
	isSigned := hasEnded && c.router.Signing && peer.node.Signing
	isOwnFallback := isSigned && c.mayUseFallback(c.router, peer.lastPendingAt)
	peer.isOwnRestart = isOwnFallback || isSigned && !previous.BGPsec
	switch {
	case event.Established:
		// A restarting peer defers its table until it has those of its own peers.
		peer.transferDeadline = c.now.Add(c.inventory.RestartTime.Duration() + c.settleTime)
		return
	case !hasEnded:
		return
	case c.wasCut(c.router.ID, peer.node.ID, scopeAll, c.now.Add(-c.GetRecoveryTime()), c.now):
		peer.resetReason = ReasonFault
	case peer.hasRecentCommand() || c.explainCommand() != ReasonNone:
		peer.resetReason = ReasonPolicy
	case isOwnFallback || isSigned && c.mayPeerUseFallback(peer):
		peer.resetReason = ReasonCutOff // The unsigned fallback is a graceful restart.
	case isSigned && !previous.BGPsec && c.isAudited:
		peer.resetReason = ReasonUpgrade
	default:
		peer.resetReason = ReasonNone
	}
	if c.countTransition() && !c.countExemption(peer.resetReason) {
		c.addUnexplained("session with %s ended without a fault or a command at either end: %s", event.Peer, event.Reason)
	}
}

// mayPeerUseFallback requires the peer's own log to explain the same restart, so that two routers cannot exempt each other's.
// The first pass lacks that log, and reports nothing.
func (c *logChecker) mayPeerUseFallback(peer *peerState) bool {
	isConfirmed := !peer.isScanned || peer.restarts.overlapsPeriod(c.now.Add(-c.settleTime), c.now.Add(c.settleTime))
	return isConfirmed && c.mayUseFallback(peer.node, c.now)
}

// mayUseFallback reports whether faults have recently cut router off for a cycle, since its view can be a cycle older,
// or have kept it from a key that signs now. The latter needs a pending route on the session since that key's publication.
// Only the log of router has lastPendingAt, so the check of the session's other end passes the current time.
func (c *logChecker) mayUseFallback(router *inventory.Node, lastPendingAt time.Time) bool {
	periods, start := c.cutOffPeriods[router], c.now.Add(-c.processingTime)
	if !periods.overlapsPeriod(start, c.now) {
		return false
	}
	cutOffAt := periods[periods.findIndex(start)].Start
	for _, k := range c.keys {
		if c.isKeptFromKey(router, k, cutOffAt) && !k.activatedAt.IsZero() && k.activatedAt.Before(c.now) &&
			lastPendingAt.After(k.publication.requestedAt.Add(-c.clockSkew)) {
			return true
		}
	}
	return periods.hasLongPeriod(c.cycle, start, c.now)
}

// isKeptFromKey reports whether router could not get k before cutOffAt. Without push, its caches read a key up to a cycle late.
// Only the log of router shows whether a view had k, and that log has the same end of the session.
func (c *logChecker) isKeptFromKey(router *inventory.Node, k *key, cutOffAt time.Time) bool {
	if k.publication.acknowledgedAt.After(cutOffAt) {
		return true
	}
	_, wasHeld := c.keyAddedAt[k.KeyID]
	return !c.inventory.Push && k.publication.acknowledgedAt.After(cutOffAt.Add(-c.cycle)) && k.activatedAt.After(cutOffAt) &&
		(router != c.router || !wasHeld)
}

// evaluateSigningKey leaves in signingReason why the router stopped or resumed signing.
func (c *logChecker) evaluateSigningKey(id model.KeyID) {
	previous := c.signingKey
	c.signingKey = id
	switch {
	case !c.countTransition():
	case !id.SKI.IsZero():
		c.signingReason = cmp.Or(c.signingReason, ReasonRestored)
		if c.viewKeys[id] == nil {
			c.addViolation(P2, "the router signs with key %s, which is not in its own view", id.SKI)
		}
	case !previous.SKI.IsZero():
		c.signingReason = c.explainSigningStop(c.keys[previous])
		if !c.countExemption(c.signingReason) {
			c.addViolation(P2, "the router stopped signing with key %s and has no other, so its routes are downgraded to unsigned", previous.SKI)
		}
	}
}

func (c *logChecker) explainSigningStop(k *key) Reason {
	if k == nil {
		return ReasonNone
	}
	if c.isSigningStopDue(k) ||
		!c.isRevokedByOrder(k) && c.hadEmergency(c.router.Name, cmp.Or(k.activatedAt, k.publication.requestedAt).Add(-c.processingTime), c.now) {
		return ReasonEmergency
	}
	reason := cmp.Or(c.explainRevocation(k, nil), c.explainUnknownKeys(c.router.ASN))
	if reason == ReasonNone && c.mayHaveExpired(k.ASN, c.now, expiryLeadCycles*c.cycle) {
		return ReasonExpiry
	}
	return reason
}
