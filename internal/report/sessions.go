package report

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// maxSessionCount bounds the sessions that the aggregator holds for one router.
const maxSessionCount = 2 * api.MaxReportedPeerCount

// sessionState is ordered: of several entries for one peer, the lowest counts.
type sessionState uint8

const (
	sessionEstablished sessionState = iota
	// sessionRetained has ended, and the router still has its routes.
	sessionRetained
	// sessionEnded only links the routers: the peer or those behind it may still have routes from the session.
	sessionEnded
)

// session is one router's claim of a BGPsec session.
type session struct {
	// peerID is 0 for a peer that has no reporter ID.
	peerID  uint64
	state   sessionState
	isRelay bool
	// hasTimedOut means that the path to the peer has failed. See api.RouterDetails.TimedOutPeerIDs.
	hasTimedOut bool
	// claimedAt is when the router first reported the session as established.
	claimedAt time.Time
	// lastClaimedAt is when the router last reported as established a session that has ended since, and endedAt
	// when it first did not. Both are zero if it has never reported the session as established to this leader.
	lastClaimedAt, endedAt time.Time
	// expiresAt is set for a session that the router no longer lists.
	expiresAt time.Time
}

func findSession(sessions []session, peerID uint64) *session {
	index, isFound := slices.BinarySearchFunc(sessions, peerID, func(entry session, id uint64) int { return cmp.Compare(entry.peerID, id) })
	if !isFound {
		return nil
	}
	return &sessions[index]
}

func (s *session) hasExpired(now time.Time) bool {
	return !s.expiresAt.IsZero() && now.After(s.expiresAt)
}

// getLastClaimTime returns when the router last reported entry, one of its sessions, as established, or zero.
func (s *routerState) getLastClaimTime(entry *session) time.Time {
	if entry.state == sessionEstablished {
		return s.lastReportAt
	}
	return entry.lastClaimedAt
}

// getSessionLinger returns how long an ended session of the router still links it to the peer.
func (a *Aggregator) getSessionLinger(router *routerState) time.Duration {
	return max(a.cycle.SessionLinger(), router.getDetails().SessionLinger)
}

func haveSameSessions(x, y *api.RouterDetails) bool {
	return slices.Equal(x.PeerIDs, y.PeerIDs) && slices.Equal(x.RelayFlags, y.RelayFlags) &&
		slices.Equal(x.RetainedPeerIDs, y.RetainedPeerIDs) && slices.Equal(x.FormerPeerIDs, y.FormerPeerIDs) &&
		slices.Equal(x.TimedOutPeerIDs, y.TimedOutPeerIDs) &&
		x.HasPendingSessions == y.HasPendingSessions && x.MayHaveForgottenSessions == y.MayHaveForgottenSessions
}

// updateSessions follows a new report. It keeps for linger the sessions that a restart has made
// the router forget, or that a router of release 0.3 no longer lists.
func (s *routerState) updateSessions(previous *routerState, linger time.Duration) {
	details, now := s.getDetails(), s.lastReportAt
	isSameProcess := previous.hasReported && previous.report.Incarnation == s.report.Incarnation
	hasChanged := !isSameProcess || !slices.Equal(details.PeerIDs, previous.getDetails().PeerIDs)
	var sessions []session
	for index, id := range details.PeerIDs {
		entry := session{peerID: id, claimedAt: now, isRelay: index < len(details.RelayFlags) && details.RelayFlags[index] == 1}
		if earlier := findSession(previous.sessions, id); earlier != nil && earlier.state == sessionEstablished {
			entry.claimedAt = earlier.claimedAt
		}
		sessions = append(sessions, entry)
	}
	for _, id := range details.RetainedPeerIDs {
		sessions = append(sessions, session{peerID: id, state: sessionRetained})
	}
	for _, id := range details.FormerPeerIDs {
		sessions = append(sessions, session{peerID: id, state: sessionEnded})
	}
	for _, earlier := range previous.sessions {
		isForgotten := earlier.state == sessionEstablished || !earlier.expiresAt.IsZero() || !isSameProcess
		if isForgotten && !earlier.hasExpired(now) && len(sessions) < maxSessionCount {
			entry := session{peerID: earlier.peerID, state: sessionEnded, expiresAt: cmp.Or(earlier.expiresAt, now.Add(linger))}
			if isSameProcess && earlier.state != sessionEnded && !earlier.isRelay { // Release 0.3 has no relay, and may retain the routes.
				entry.state = sessionRetained
			}
			sessions = append(sessions, entry)
		}
	}
	slices.SortStableFunc(sessions, func(x, y session) int { return cmp.Compare(x.peerID, y.peerID) })
	s.sessions = slices.CompactFunc(sessions, func(x, y session) bool { return x.peerID == y.peerID })
	for index := range s.sessions {
		entry := &s.sessions[index]
		if earlier := findSession(previous.sessions, entry.peerID); earlier != nil && entry.state != sessionEstablished {
			entry.claimedAt, entry.lastClaimedAt, entry.endedAt = earlier.claimedAt, previous.getLastClaimTime(earlier), earlier.endedAt
			entry.hasTimedOut = earlier.hasTimedOut && entry.state == sessionEnded // A restart makes the router forget that.
			if earlier.state == sessionEstablished {
				entry.endedAt = now
			}
		}
	}
	for _, id := range details.TimedOutPeerIDs {
		if entry := findSession(s.sessions, id); entry != nil {
			entry.hasTimedOut = entry.state == sessionEnded
		}
	}
	if hasChanged {
		s.sessionsChangedAt = now
	}
}
