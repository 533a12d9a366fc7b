package report

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

// This file finds the routers that have hung, died or been partitioned, before BGP's timers say so. See journal/failed-routers.md.
//
// A partition is a set of routers whose sessions with each other both ends report as responsive.

// unresponsiveGrace is how long the router behind a stalled session gets to report that stall too.
const unresponsiveGrace = 500 * time.Millisecond

// reachability is a property of a partition. No router hears from one with a higher value.
type reachability uint8

const (
	// reachabilityAttached is that of a component's largest partition.
	reachabilityAttached reachability = iota
	// reachabilityDetached is that of the others, which may fail without a witness.
	reachabilityDetached
	// reachabilityLost means that a peer has lost one of its routers since any of them reported.
	reachabilityLost
	// reachabilityKilled is that of a lost router whose caches have seen its process end, and so its routes too.
	reachabilityKilled
)

// partitionState is valid at the root of a partition, except for parent.
type partitionState struct {
	parent      *vertex
	routerCount int
	// lostAt is when a peer last lost one of its routers, and reportedAt when one of them last reported.
	lostAt, reportedAt time.Time
	reachability       reachability
}

func getPartitionParent(v *vertex) **vertex { return &v.partition.parent }

func (v *vertex) getPartition() *partitionState { return &findRoot(v, getPartitionParent).partition }

func (s *session) isResponsive() bool {
	return s != nil && s.state == sessionEstablished && s.unresponsiveAt.IsZero()
}

// oneWaySession is one that its owner reports as established, and that is in no partition.
type oneWaySession struct {
	owner, peer  *vertex
	isResponsive bool
}

// assignReachability follows assignRole.
func (t *topology) assignReachability() {
	oneWaySessions := t.joinPartitions()
	for index := range t.vertices {
		v := &t.vertices[index]
		partition := v.getPartition()
		partition.routerCount++
		partition.lostAt = clock.SelectLater(partition.lostAt, v.partition.lostAt)
		if v.hasReported {
			partition.reportedAt = clock.SelectLater(partition.reportedAt, v.lastReportAt)
		}
	}
	largest := map[*vertex]*partitionState{}
	for index := range t.vertices {
		v := &t.vertices[index]
		switch partition, root := &v.partition, findRoot(v, getComponentParent); {
		case partition.parent != v:
		case partition.reportedAt.Before(partition.lostAt):
			partition.reachability = reachabilityLost
		case largest[root] == nil || largest[root].routerCount < partition.routerCount:
			largest[root] = partition
			fallthrough
		default:
			partition.reachability = reachabilityDetached
		}
	}
	for _, partition := range largest {
		partition.reachability = reachabilityAttached
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, link := range oneWaySessions {
			// An unresponsive session still leads to a peer that has reported since.
			owner, peer := link.owner.getPartition(), link.peer.getPartition()
			if owner.reachability < peer.reachability && (link.isResponsive || peer.reachability != reachabilityLost) {
				peer.reachability, hasChanged = owner.reachability, true
			}
		}
	}
	for index := range t.vertices {
		v := &t.vertices[index]
		if v.hasReported && v.report.Fresh && !v.isCutOff { // Any other router would return without the keys that it needs.
			v.reachability = v.getPartition().reachability
		}
		if v.reachability == reachabilityLost && v.isDisconnected {
			v.reachability = reachabilityKilled
		}
		v.record.wasResponsive = v.isResponsive && v.reachability < reachabilityLost
	}
}

// joinPartitions also sets the lostAt of each router.
func (t *topology) joinPartitions() (oneWaySessions []oneWaySession) {
	for index := range t.vertices {
		v := &t.vertices[index]
		for position := range v.sessions {
			entry := &v.sessions[position]
			peer := t.byID[entry.peerID]
			if peer == nil || entry.hasExpired(t.now) {
				continue
			}
			claim := findSession(peer.sessions, v.record.reporterID)
			if !entry.isResponsive() {
				peer.partition.lostAt = clock.SelectLater(peer.partition.lostAt, t.findLossTime(v, entry, claim))
			}
			switch {
			case entry.isResponsive() && claim.isResponsive():
				findRoot(v, getPartitionParent).partition.parent = findRoot(peer, getPartitionParent)
			case entry.state == sessionEstablished && (v.isResponsive || v.role == roleMember):
				oneWaySessions = append(oneWaySessions, oneWaySession{v, peer, entry.isResponsive()})
			}
		}
	}
	return oneWaySessions
}

// findLossTime returns the time after which a report of the peer shows that it runs, although witness has reported the end or the
// silence of their session. entry is the witness's, and claim, which may be nil, the peer's.
func (t *topology) findLossTime(witness *vertex, entry, claim *session) time.Time {
	dueAt := entry.unresponsiveAt.Add(unresponsiveGrace)
	switch {
	case claim != nil && claim.state != sessionEstablished && entry.state != sessionEstablished:
		return time.Time{}
	case entry.state != sessionEstablished:
		return cmp.Or(entry.endedAt, witness.sessionsChangedAt)
	case t.now.Before(dueAt):
		t.expiresAt, t.awaitsReport = clock.SelectEarlier(t.expiresAt, dueAt), true
		return time.Time{}
	case claim != nil && !claim.isResponsive(): // The peer has answered the probe or reported the stall at about the same time.
		return entry.unresponsiveAt.Add(-2*api.UnresponsiveTimeout - unresponsiveGrace)
	}
	return entry.unresponsiveAt
}

// allowsRetiredRoutes reports whether a retired key changes only a label at each router that its routes can reach.
func (i *island) allowsRetiredRoutes() bool { return i.id > unknownExtentID && !i.hasStrictRouter }

// findSignerReachability returns reachabilityLost, so that the gate skips no failed router, unless its islands allow retired routes.
func (s *snapshot) findSignerReachability(covered scope) reachability {
	signer := s.findEnrolledVertex(covered.signer)
	if signer == nil || slices.ContainsFunc(s.listIslands(covered), func(owner *island) bool { return !owner.allowsRetiredRoutes() }) {
		return reachabilityLost
	}
	return signer.getPartition().reachability
}

// isBehindFailure reports whether the gate may skip routers with the given reachability: every path from the signer to them
// has a session that has ended or is unresponsive.
func (e *gateEvaluation) isBehindFailure(value reachability) bool {
	return e.skipsFailedRouters && value > e.signerReachability
}

// hasFailed reports whether a drain skips v whatever it has answered. A detached router holds it only with routes under the key.
func (e *gateEvaluation) hasFailed(v *vertex) bool {
	return e.isBehindFailure(v.reachability) &&
		(v.reachability >= reachabilityLost || v.getAnswer(e.query.Probe, e.number).RouteCount == unansweredRouteCount)
}
