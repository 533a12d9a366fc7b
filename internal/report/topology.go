package report

import (
	"cmp"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// maxReportSkew bounds the error in the order of two routers' reports, which reach the leader by different paths.
const maxReportSkew = time.Second

func (a *Aggregator) getReportSkew() time.Duration {
	return min(maxReportSkew, a.cycle.PollInterval()/2)
}

// role is what a router is to the gates of its island.
type role uint8

const (
	// roleNone is that of a router which has stopped, has no session or is not enrolled. It only links its peers.
	roleNone role = iota
	roleMember
	// roleDormant is that of a stopped router which had a session without the relay, and so may return without the new key.
	roleDormant
)

// vertex is a router in a snapshot.
type vertex struct {
	routerState
	record   *routerRecord
	isExempt bool
	// isOverdue means that the router has missed its heartbeats. isSuspect means that it has not, but that a peer
	// has lost its session with the router or its site since their last report. isResponsive means that it has reported, and neither holds.
	isOverdue, isSuspect, isResponsive bool
	// isClaimed means that a router which has not missed its heartbeats has an established session with it.
	isClaimed bool
	// isRetained means that such a router retains its routes, and isMissed that one has lost a session with it.
	isRetained, isMissed bool
	// isCutOff means that such a router lists a session with it, even an ended one, and that it has run without reports or
	// without a fresh view. The relay has then failed to give it keys, so it would return from a session reset without them.
	// A router that has not reported to this leader may have.
	isCutOff bool
	// isReset means that such a router has seen the close of a session whose end it has not reported, and hasTimedOut the timeout of one.
	isReset, hasTimedOut bool
	hasForeignPeer       bool
	role                 role
	// claimants holds the reporting routers that list a session with it which it does not list.
	claimants []*vertex
	// linkedSlots caches the result of listLinkedSlots.
	linkedSlots []uint
	// cluster is nil for a responsive router.
	cluster   *cluster
	component *component
	// componentParent, clusterParent and siteParent form three disjoint-set forests.
	componentParent, clusterParent, siteParent *vertex
	// A site is a set of routers whose sessions with each other no report contradicts. At its root, lostAt is when
	// a peer's session with it last timed out, and confirmedAt the latest report of those of its routers that are not suspect.
	lostAt, confirmedAt time.Time
}

// cluster is a set of unresponsive routers whose last reports link them. Either all may be running, or all have stopped.
type cluster struct {
	vertices []*vertex
	// isRunning means that a responsive router has a session with one of them, that one is cut off or may be retaining routes,
	// or that one had a peer which cannot tell.
	isRunning bool
}

// component is a set of routers that sessions link.
type component struct {
	vertices []*vertex
	island   *island
}

// topology derives the roles and components of a snapshot's vertices from their reports.
type topology struct {
	*Aggregator
	now      time.Time
	vertices []vertex
	byID     map[uint64]*vertex
	// nonReportingIDs holds the reporter IDs of the routers whose views no report shows: those of Aggregator.nonReporting,
	// and those that have reported a standard view.
	nonReportingIDs map[uint64]bool
	// lacksTunnelReport means that no drain waits for one of the former, although it may have reported to the previous leader.
	lacksTunnelReport bool
	// expiresAt is when time alone may have changed a role. awaitsReport means that a router may yet report the end of its session.
	expiresAt    time.Time
	awaitsReport bool
	// lastReinstalled is the latest vertex that linkForgottenSessions has linked.
	lastReinstalled *vertex
}

func (a *Aggregator) buildTopology(now time.Time) *topology {
	records := a.listSortedRouters()
	t := &topology{
		Aggregator: a, now: now, vertices: make([]vertex, len(records)), byID: make(map[uint64]*vertex, len(records)),
		nonReportingIDs: make(map[uint64]bool, len(a.nonReporting)), expiresAt: now.Add(min(maxSnapshotAge, a.cycle.PollInterval()/4)),
	}
	for _, id := range a.nonReporting {
		t.nonReportingIDs[id.computeReporterID()] = true
		record := a.routers[id]
		if record != nil { // Drains wait for it while its CA carries its reports.
			record.isEnrolled = record.getDetails().HasStandardView && now.Sub(record.lastReportAt) <= a.cycle.FreshnessLimit()
		}
		t.lacksTunnelReport = t.lacksTunnelReport || record == nil || !record.isEnrolled
	}
	for index, record := range records {
		if record.isEnrolled && record.getDetails().HasStandardView {
			t.nonReportingIDs[record.reporterID] = true
		}
		v := &t.vertices[index]
		*v = vertex{routerState: record.routerState, record: record, componentParent: v, clusterParent: v, siteParent: v}
		v.isExempt, v.isOverdue = t.isExempt(record.reporterID), a.isHeartbeatOverdue(now.Sub(record.lastReportAt))
		t.byID[record.reporterID] = v
	}
	for _, step := range []func(*vertex){
		t.checkLiveness, t.addToSite, t.checkSite, t.checkForeignPeers, t.joinCluster, t.addToCluster, t.markPeers,
		t.checkReset, t.assignRole, t.linkForgottenSessions,
	} {
		for index := range t.vertices {
			step(&t.vertices[index])
		}
	}
	return t
}

func (t *topology) isExempt(reporterID uint64) bool { return t.now.Before(t.exemptions[reporterID]) }

func (v *vertex) isReporting() bool { return v.hasReported && !v.isOverdue }

func (v *vertex) isAwaitable() bool { return v.record.isEnrolled && !v.isExempt }

// isContradicted reports whether peer has lost, since the last report of v, a session that v claims as established.
func (t *topology) isContradicted(v, peer *vertex) bool {
	if !peer.hasReported || !peer.sessionsChangedAt.Add(t.getReportSkew()).After(v.lastReportAt) {
		return false
	}
	entry := findSession(peer.sessions, v.record.reporterID)
	if entry == nil { // The peer may not have reported a new session yet.
		return peer.sessionsChangedAt.After(findSession(v.sessions, peer.record.reporterID).claimedAt)
	}
	return entry.state != sessionEstablished
}

// forEachPeer visits the known peers with which v has a session in state.
func (t *topology) forEachPeer(v *vertex, state sessionState, visit func(peer *vertex)) {
	for index := range v.sessions {
		if entry := &v.sessions[index]; entry.state == state && !entry.hasExpired(t.now) {
			if peer := t.byID[entry.peerID]; peer != nil {
				visit(peer)
			}
		}
	}
}

// listLinkedSlots returns the routers with which v has or recently had a session, by the report of either.
func (t *topology) listLinkedSlots(v *vertex) []uint {
	if v.linkedSlots != nil {
		return v.linkedSlots
	}
	for index := range v.sessions {
		if peer := t.byID[v.sessions[index].peerID]; peer != nil {
			v.linkedSlots = append(v.linkedSlots, peer.record.slot)
		}
	}
	for _, peer := range v.claimants {
		v.linkedSlots = append(v.linkedSlots, peer.record.slot)
	}
	return v.linkedSlots
}

// checkLiveness tells a timeout from a closed connection. The latter says nothing of the routers behind it, which report for
// themselves. A router whose connections to its caches were reset too gets the report skew to open new ones. See checkReset.
func (t *topology) checkLiveness(v *vertex) {
	if !v.isReporting() {
		return
	}
	t.forEachPeer(v, sessionEstablished, func(peer *vertex) {
		if !t.isContradicted(v, peer) {
			if peer.isReporting() {
				findRoot(v, getSiteParent).siteParent = findRoot(peer, getSiteParent)
			}
			return
		}
		entry := cmp.Or(findSession(peer.sessions, v.record.reporterID), &session{})
		changedAt := findSession(v.sessions, peer.record.reporterID).claimedAt // The peer's report of a new session may be on its way.
		if !entry.hasTimedOut {
			changedAt = clock.SelectLater(changedAt, entry.endedAt)
		}
		switch dueAt := changedAt.Add(t.getReportSkew()); {
		case t.now.Before(dueAt):
			t.expiresAt, t.awaitsReport = clock.SelectEarlier(t.expiresAt, dueAt), true
		case entry.hasTimedOut:
			v.isSuspect, v.lostAt = true, clock.SelectLater(v.lostAt, peer.sessionsChangedAt)
		default:
			v.isSuspect = true
		}
	})
}

func (t *topology) addToSite(v *vertex) {
	root := findRoot(v, getSiteParent)
	root.lostAt = clock.SelectLater(root.lostAt, v.lostAt)
	if !v.isSuspect {
		root.confirmedAt = clock.SelectLater(root.confirmedAt, v.lastReportAt)
	}
}

// checkSite suspects routers that have failed together, such as a partitioned network, although only its borders have witnesses.
func (t *topology) checkSite(v *vertex) {
	root := findRoot(v, getSiteParent)
	v.isSuspect = v.isSuspect || root.confirmedAt.Before(root.lostAt)
	v.isResponsive = v.isReporting() && !v.isSuspect
	v.record.wasResponsive = v.isResponsive
}

// checkForeignPeers updates hasForeignPeer. Only a responsive router can lose it, or gain it by the state of a peer.
func (t *topology) checkForeignPeers(v *vertex) {
	record := v.record
	if !record.hasForeignPeer {
		record.foreignPeerPosition = v.report.Position
	}
	if v.isResponsive && !t.now.Before(record.foreignPeerHeldUntil) {
		record.hasForeignPeer = false
	}
	for index := 0; index < len(v.sessions) && !record.hasForeignPeer; index++ {
		switch entry := &v.sessions[index]; {
		case entry.hasExpired(v.lastReportAt), t.isExempt(entry.peerID):
		case entry.peerID == 0, t.nonReportingIDs[entry.peerID]:
			record.hasForeignPeer = true
		case v.isResponsive && entry.state == sessionEstablished:
			record.hasForeignPeer = !t.isConfirmed(v, entry)
		}
	}
	v.hasForeignPeer = record.hasForeignPeer && v.isAwaitable()
}

// isConfirmed is false if the peer of an established session is not the router that it names: that router
// is unknown, or has reported for a heartbeat without the session.
func (t *topology) isConfirmed(v *vertex, entry *session) bool {
	switch peer := t.byID[entry.peerID]; {
	case peer == nil, peer == v:
		return false
	case peer.isOverdue:
		return peer.record.isEnrolled
	default:
		return !peer.hasReported || !peer.lastReportAt.After(entry.claimedAt.Add(t.cycle.PollInterval())) ||
			findSession(peer.sessions, v.record.reporterID) != nil
	}
}

func findRoot(v *vertex, getParent func(*vertex) **vertex) *vertex {
	for parent := getParent(v); *parent != v; parent = getParent(v) {
		*parent = *getParent(*parent)
		v = *parent
	}
	return v
}

func getClusterParent(v *vertex) **vertex { return &v.clusterParent }

func getSiteParent(v *vertex) **vertex { return &v.siteParent }

func getComponentParent(v *vertex) **vertex { return &v.componentParent }

func linkVertices(x, y *vertex) {
	findRoot(x, getComponentParent).componentParent = findRoot(y, getComponentParent)
}

// joinCluster lets the last report of an unresponsive router stand for its sessions with other such routers.
func (t *topology) joinCluster(v *vertex) {
	if v.isResponsive {
		return
	}
	t.forEachPeer(v, sessionEstablished, func(peer *vertex) {
		if !peer.isResponsive && !t.isContradicted(v, peer) {
			findRoot(v, getClusterParent).clusterParent = findRoot(peer, getClusterParent)
			linkVertices(v, peer)
		}
	})
}

func (t *topology) addToCluster(v *vertex) {
	if v.isResponsive {
		return
	}
	root := findRoot(v, getClusterParent)
	if root.cluster == nil {
		root.cluster = &cluster{}
	}
	v.cluster = root.cluster
	v.cluster.vertices = append(v.cluster.vertices, v)
	v.cluster.isRunning = v.cluster.isRunning || v.hasForeignPeer
}

// markPeers links a reporting router to the peers of all its sessions.
func (t *topology) markPeers(v *vertex) {
	if !v.isReporting() {
		return
	}
	for index := range v.sessions {
		entry := &v.sessions[index]
		peer := t.byID[entry.peerID]
		if peer == nil || entry.hasExpired(t.now) {
			continue
		}
		linkVertices(v, peer)
		claim := findSession(peer.sessions, v.record.reporterID)
		if claim == nil {
			peer.claimants = append(peer.claimants, v)
		}
		if entry.state != sessionEstablished && (claim == nil || claim.state == sessionEstablished || entry.claimedAt.After(peer.lastReportAt)) {
			peer.isReset, peer.hasTimedOut = peer.isReset || !entry.hasTimedOut, peer.hasTimedOut || entry.hasTimedOut
		}
		peer.isClaimed = peer.isClaimed || entry.state == sessionEstablished
		peer.isRetained = peer.isRetained || entry.state == sessionRetained
		peer.isMissed = peer.isMissed || entry.state != sessionEstablished
		peer.isCutOff = peer.isCutOff || !peer.report.Fresh || t.hasOutlivedReports(peer, v, entry)
		if peer.cluster != nil && (entry.state == sessionEstablished && v.isResponsive || peer.isCutOff) {
			peer.cluster.isRunning = true
		}
	}
}

// checkReset keeps a router in its island while it may be retaining the routes of a closed session, however late it reports that.
// Only its caches can tell a reset from the end of its process. After a timeout at another peer, its heartbeats bound the wait.
func (t *topology) checkReset(v *vertex) {
	v.isReset = v.isReset && !v.isDisconnected && (!v.hasTimedOut || !v.isOverdue)
	if v.isReset && v.cluster != nil {
		v.cluster.isRunning = true
	}
}

// hasOutlivedReports reports whether entry, the session of witness with v, has outlasted the reports of v for longer than if v had stopped.
func (t *topology) hasOutlivedReports(v, witness *vertex, entry *session) bool {
	// A heartbeat is sent after one poll interval, and its cache forwards it after at most another.
	limit := 2*t.cycle.PollInterval() + max(t.cycle.DefaultHoldTime(), v.getDetails().HoldTime, witness.getDetails().HoldTime)
	lastClaimedAt := witness.getLastClaimTime(entry)
	if lastClaimedAt.IsZero() && entry.expiresAt.IsZero() { // It ended before this leader's term, but recently enough to be listed.
		maxAge := t.getSessionLinger(&witness.routerState)
		if entry.state == sessionRetained {
			maxAge = max(maxAge, t.cycle.FreshnessLimit())
		}
		lastClaimedAt = witness.lastReportAt.Add(-maxAge)
	}
	return lastClaimedAt.After(v.lastReportAt.Add(limit))
}

// assignRole also links a stopped router to its last peers, as long as one of them retains its routes or it is dormant.
func (t *topology) assignRole(v *vertex) {
	var hasRoutes, lacksRelay bool
	for index := range v.sessions {
		entry := &v.sessions[index]
		hasRoutes = hasRoutes || entry.state != sessionEnded && !entry.hasExpired(t.now)
		lacksRelay = lacksRelay || entry.state == sessionEstablished && !entry.isRelay
	}
	switch {
	case !v.record.isEnrolled:
	case v.isResponsive && (hasRoutes || v.isClaimed || v.isReset || v.isCutOff || v.hasForeignPeer), !v.isResponsive && v.cluster.isRunning:
		v.role = roleMember
	case !v.isResponsive && lacksRelay && !v.isExempt:
		v.role = roleDormant
	}
	if v.isOverdue && (v.isRetained || v.role == roleDormant) {
		t.forEachPeer(v, sessionEstablished, func(peer *vertex) { linkVertices(v, peer) })
	}
}

// linkForgottenSessions links the routers that have started without the record of their earlier sessions. A session
// between two of them is in no report, and the routers behind each may still retain its routes.
func (t *topology) linkForgottenSessions(v *vertex) {
	if v.isReporting() && v.getDetails().MayHaveForgottenSessions {
		linkVertices(v, cmp.Or(t.lastReinstalled, v))
		t.lastReinstalled = v
	}
}

// hasUnknownSessions reports whether the router has stopped or is starting, so that its next signatures may reach any island.
func (v *vertex) hasUnknownSessions() bool {
	return !v.isReporting() || v.getDetails().HasPendingSessions
}

// hidesRouters reports whether the router may have sessions that no report shows.
func (v *vertex) hidesRouters() bool {
	return v.role == roleMember && !v.isExempt && (v.hasForeignPeer || v.isOverdue)
}

// hasStopped reports whether a peer has seen the router fail, and it has not reported since.
// For a router without BGPsec sessions, its caches take the place of the peer.
func (t *topology) hasStopped(v *vertex) bool {
	hasWitness := v.isMissed || v.isDisconnected && len(v.sessions) == 0 && !v.getDetails().HasPendingSessions
	t.forEachPeer(v, sessionEstablished, func(peer *vertex) { hasWitness = hasWitness || t.isContradicted(v, peer) })
	return v.isOverdue && hasWitness
}
