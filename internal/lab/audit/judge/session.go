package judge

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// peerState is what the judge knows about a router's session with one of the lab's routers.
type peerState struct {
	inboundLink
	node  *inventory.Node
	index int32
	// resetReason is why the session last ended. It exempts the routes that the session takes with it,
	// and the announcements of the next table transfer, until transferDeadline.
	resetReason      Reason
	transferDeadline time.Time
	// impairmentReason is why a route from the peer was last rejected or downgraded. It exempts the route's return.
	impairmentReason Reason
	// powerLosses holds the periods in which the peer's records can be missing because its host was about to lose power.
	powerLosses Intervals
	// earliestSendTime is inboundLink.getEarliestSendTime of receivedAt, in Unix milliseconds.
	receivedAt       time.Time
	earliestSendTime int64
	// isLosingPower means that receivedAt is in powerLosses.
	isLosingPower bool
	// firstCommand to commandEnd is the index range of the commands to the peer that can affect an UPDATE at receivedAt.
	firstCommand, commandEnd int
	// nextCommands holds, by prefix index, the index of the first command that has not yet exempted a change.
	nextCommands map[int32]int
}

// findPeer returns nil for a local route and for a peer that is not one of the lab's routers.
func (j *logJudge) findPeer(name string) *peerState {
	if name != j.lastPeerName {
		j.lastPeerName, j.lastPeer = name, j.peerStates[name]
	}
	peer := j.lastPeer
	if peer != nil && !peer.receivedAt.Equal(j.now) {
		earliest := peer.getEarliestSendTime(j.now)
		peer.receivedAt, peer.earliestSendTime = j.now, earliest.UnixMilli()
		peer.isLosingPower = peer.powerLosses.overlapsPeriod(j.now.Add(-j.processingTime), j.now)
		commands := j.commands[peer.node]
		peer.firstCommand, peer.commandEnd = commands.findIndex(j.clampToAuditedPeriod(earliest, j.now)), commands.findIndex(j.now.Add(j.clockSkew))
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

func (j *logJudge) hadCommand(router *inventory.Node, start time.Time) bool {
	return j.commands[router].overlapsPeriod(j.clampToAuditedPeriod(start, j.now), j.now.Add(j.clockSkew))
}

// clampToAuditedPeriod returns the later of start and the last convergence before end, which ends the effects of earlier inputs.
func (h *History) clampToAuditedPeriod(start, end time.Time) time.Time {
	if index := h.unaudited.findIndex(end); index > 0 && h.unaudited[index-1].End.After(start) {
		return h.unaudited[index-1].End
	}
	return start
}

func (j *logJudge) judgeRestart() {
	j.startedAt, j.restartReason = j.now, ReasonNone
	if j.hasFault(j.now.Add(-j.settleTime), j.now, func(f *fault) bool { return f.Type == faultCrash && f.stopsNode(j.router.ID) }) {
		j.restartReason = ReasonFault
	}
	j.signingReason = j.restartReason
	for _, peer := range j.peerStates {
		peer.resetReason = j.restartReason
	}
	if j.countTransition() && !j.countExemption(j.restartReason) {
		j.addUnexplained("the router restarted without an injected crash")
	}
}

func (j *logJudge) judgeSession(event *transition.Event) {
	previous, peer := j.sessions[event.Peer], j.findPeer(event.Peer)
	j.sessions[event.Peer] = new(*event)
	switch {
	case peer == nil:
		return
	case event.Established:
		// A restarting peer defers its table until it has those of its own peers.
		peer.transferDeadline = j.now.Add(j.inventory.RestartTime.Duration() + j.settleTime)
		return
	case previous == nil || !previous.Established:
		return
	case j.wasCut(j.router.ID, peer.node.ID, scopeAll, j.now.Add(-j.GetRecoveryTime()), j.now):
		peer.resetReason = ReasonFault
	case peer.hasRecentCommand() || j.explainCommand() != ReasonNone:
		peer.resetReason = ReasonPolicy
	case j.router.Signing && peer.node.Signing && (j.mayHaveStaleView(j.router) || j.mayHaveStaleView(peer.node)):
		peer.resetReason = ReasonCutOff // The unsigned fallback towards a standard peer is a graceful restart.
	case !previous.BGPsec && j.router.Signing && peer.node.Signing && j.isAudited:
		peer.resetReason = ReasonUpgrade
	default:
		peer.resetReason = ReasonNone
	}
	if j.countTransition() && !j.countExemption(peer.resetReason) {
		j.addUnexplained("session with %s ended without a fault or a command at either end: %s", event.Peer, event.Reason)
	}
}

// mayHaveStaleView reports whether faults have recently cut router off for a cycle. Its view can be a cycle older.
func (j *logJudge) mayHaveStaleView(router *inventory.Node) bool {
	return j.cutOffPeriods[router].hasLongPeriod(j.cycle, j.now.Add(-j.processingTime), j.now)
}

// judgeSigningKey leaves in signingReason why the router stopped or resumed signing.
func (j *logJudge) judgeSigningKey(id model.KeyID) {
	previous := j.signingKey
	j.signingKey = id
	switch {
	case !j.countTransition():
	case !id.SKI.IsZero():
		j.signingReason = cmp.Or(j.signingReason, ReasonRestored)
		if j.viewKeys[id] == nil {
			j.addViolation(P2, "the router signs with key %s, which is not in its own view", id.SKI)
		}
	case !previous.SKI.IsZero():
		j.signingReason = j.explainSigningStop(j.keys[previous])
		if !j.countExemption(j.signingReason) {
			j.addViolation(P2, "the router stopped signing with key %s and has no other, so its routes are downgraded to unsigned", previous.SKI)
		}
	}
}

func (j *logJudge) explainSigningStop(k *key) Reason {
	if k == nil {
		return ReasonNone
	}
	if j.hadEmergency(j.router.Name, cmp.Or(k.activatedAt, k.publication.requestedAt).Add(-j.processingTime), j.now) {
		return ReasonEmergency
	}
	reason := cmp.Or(j.explainRevocation(k, nil), j.explainUnknownKeys(j.router.ASN))
	if reason == ReasonNone && j.mayHaveExpired(k.ASN, j.now, expiryLeadCycles*j.cycle) {
		return ReasonExpiry
	}
	return reason
}
