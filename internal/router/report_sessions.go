package router

import (
	"errors"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

// endedSession is a peer's last BGPsec session.
type endedSession struct {
	reporterID uint64
	isRelay    bool
	// hasTimedOut is that of api.RouterDetails.TimedOutPeerIDs.
	hasTimedOut bool
	// endedAt and peerEndsAt, until which the peer may not have noticed the end, are values of clock.Now.
	endedAt, peerEndsAt time.Duration
}

// carriesBGPsec is false for a nil link.
func (l *link) carriesBGPsec() bool {
	return l != nil && (l.sender.SendsBGPsec() || l.receivesBGPsec())
}

// describeEnd returns the sessionHistory.lastBGPsec that follows the end of the session.
func (l *link) describeEnd(previous *endedSession) *endedSession {
	if !l.carriesBGPsec() {
		return previous
	}
	now := clock.Now()
	ended := &endedSession{l.session.Remote.ReporterID, l.session.Features.Has(bgp.FeatureRelay), l.hasPathFailed(), now, now}
	if l.session.HasHoldTimerExpired() {
		// The peer's hold timer may have started a keepalive interval later, and it uses the session's routes until then.
		ended.peerEndsAt += l.session.HoldTime / 3
		time.AfterFunc(l.session.HoldTime/3, func() { notify.Send(l.peer.router.signals.report) })
	}
	return ended
}

// hasPathFailed reports whether this router's hold timer, BFD or link state has ended the session.
func (l *link) hasPathFailed() bool {
	return l.session.HasHoldTimerExpired() || l.session.HasBFDFailed() || errors.Is(l.session.Err(), errLinkDown)
}

// hasPendingSession reports whether the peer has had no BGPsec session, and has none without BGPsec that will stay so.
func (p *peer) hasPendingSession() bool {
	history := p.sessions.Load()
	return history.lastBGPsec == nil && !p.router.peerStates.getState(p.config.Name).IsShutDown &&
		(history.link == nil || !history.link.carriesBGPsec() && history.link.needsRenegotiation())
}

// addSessions adds the BGPsec sessions from which the repository derives the islands.
// offeredAt is the value of clock.Now since which the router has accepted BGPsec sessions.
func (r *router) addSessions(details *api.RouterDetails, offeredAt time.Duration) {
	// This is read first, so that a session which has just been established is pending or listed.
	details.HasPendingSessions = r.isLingering(offeredAt) && r.peers.findPeer((*peer).hasPendingSession) != nil
	details.MayHaveForgottenSessions = details.HasPendingSessions && r.previousSessions == nil
	if linger := r.getSessionLinger(); linger > r.cycle.SessionLinger() {
		details.SessionLinger = linger
	}
	isRelay, isRetained, isClosed := map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}
	for id, endedAt := range r.previousSessions {
		if r.isLingering(endedAt) {
			isRetained[id] = false
		}
	}
	addEstablished := func(id uint64, hasRelay bool) {
		wasRelay, isListed := isRelay[id]
		isRelay[id] = hasRelay && (wasRelay || !isListed)
	}
	for _, p := range r.peers.listPeers() {
		history := p.sessions.Load()
		if current := history.link; current.carriesBGPsec() {
			details.HoldTime = max(details.HoldTime, current.session.HoldTime)
			addEstablished(current.session.Remote.ReporterID, current.session.Features.Has(bgp.FeatureRelay))
		}
		if ended := history.lastBGPsec; ended != nil {
			if history.link == nil && clock.Now() < ended.peerEndsAt {
				addEstablished(ended.reporterID, ended.isRelay)
			}
			if isRetaining := p.receiver.IsRetaining(); isRetaining || r.isLingering(ended.endedAt) {
				isRetained[ended.reporterID] = isRetained[ended.reporterID] || isRetaining
				isClosed[ended.reporterID] = isClosed[ended.reporterID] || !ended.hasTimedOut
			}
		}
	}
	maps.DeleteFunc(isRetained, func(id uint64, _ bool) bool { _, isEstablished := isRelay[id]; return isEstablished })
	if len(isRelay)+len(isRetained) > api.MaxReportedPeerCount {
		isRelay[0] = false // The peers that are left out count as foreign.
	}
	capacity := api.MaxReportedPeerCount
	for _, id := range slices.Sorted(maps.Keys(isRelay))[:min(len(isRelay), capacity)] {
		details.PeerIDs, details.RelayFlags = append(details.PeerIDs, id), append(details.RelayFlags, 0)
		if isRelay[id] {
			details.RelayFlags[len(details.RelayFlags)-1] = 1
		}
	}
	for _, id := range slices.Sorted(maps.Keys(isRetained))[:min(len(isRetained), capacity-len(details.PeerIDs))] {
		if isRetained[id] {
			details.RetainedPeerIDs = append(details.RetainedPeerIDs, id)
		} else {
			details.FormerPeerIDs = append(details.FormerPeerIDs, id)
			if wasClosed, isOfThisProcess := isClosed[id]; isOfThisProcess && !wasClosed {
				details.TimedOutPeerIDs = append(details.TimedOutPeerIDs, id)
			}
		}
	}
}

// MayHaveLostSession implements drain.Router.
func (r *probedRouter) MayHaveLostSession() bool {
	return r.hasRunBefore && r.isLingering(r.startedAt) || slices.ContainsFunc(r.peers.listPeers(), func(p *peer) bool {
		ended := p.sessions.Load().lastBGPsec
		return ended != nil && r.isLingering(ended.endedAt)
	})
}

// setAnswers changes the next report without causing one.
func (s *reportState) setAnswers(answers []api.ProbeAnswer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.Answers = answers
}
