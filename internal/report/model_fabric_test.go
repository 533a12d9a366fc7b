package report

import (
	"cmp"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// This file models routers and BGP sessions that carry one prefix of router 0, for TestIslandGatesOnModel.

const (
	modelCycle       = model.Cycle(100 * time.Second)
	modelHoldTime    = 20 * time.Second
	modelRestartTime = 60 * time.Second
)

// modelRoute is nil for a withdrawal.
type modelRoute struct {
	isOld bool
	// sessions is the path. A route is doomed once one of them has failed.
	sessions []*modelSession
}

func (r *modelRoute) usesOldKey() bool { return r != nil && r.isOld }

func (r *modelRoute) isIntact() bool {
	return !slices.ContainsFunc(r.sessions, func(session *modelSession) bool { return session.hasFailed })
}

func (r *modelRoute) crosses(router *modelRouter) bool {
	return slices.ContainsFunc(r.sessions, func(session *modelSession) bool {
		return session.link.ends[0].router == router || session.link.ends[1].router == router
	})
}

type modelLink struct {
	ends    [2]*modelEnd
	session *modelSession
}

// modelSession is one TCP connection. Each end notices its failure at its own time.
type modelSession struct {
	link      *modelLink
	hasFailed bool
	// isVisible means that an end has reported the session, and that the report has had time to arrive.
	isVisible bool
}

type modelEnd struct {
	router *modelRouter
	peer   *modelEnd
	// session is nil once the router has noticed its end.
	session                    *modelSession
	received, sent             *modelRoute
	isRetaining                bool
	hasSentOldKey, hasTimedOut bool
	// unconsumedCount counts the updates that the peer has not consumed, and unconsumedOldCount those under the old key.
	unconsumedCount, unconsumedOldCount int
	// endReportedAt is when the report of the end at endedAt reaches the router's cache, at the latest.
	lastArrival, endedAt, endReportedAt time.Time
}

type modelRouter struct {
	id                          routerID
	ends                        []*modelEnd
	isForeign, isDown, isCutOff bool
	hasNewKey, wasCutOff        bool
	restartedAt                 time.Time
	incarnation, sequence       uint64
	probes                      []api.Probe
	// activityCount counts the routes under the old key that it has sent, and those that it has stored since the first probe.
	// firstCounts holds it at each probe round's first answer that was zero or quiescent, and -1 before that.
	activityCount int
	isPinned      bool
	firstCounts   map[uint64]int
	lastReport    api.RouterReport
	cache         *modelCache
	// pausedAt is zero while the router runs, and deferred holds what it does when it resumes.
	pausedAt time.Time
	deferred []func()
	// wasInIsland means that sessions have linked it to the signer at some time since the switch.
	wasInIsland bool
}

func (r *modelRouter) getReporterID() uint64 {
	if r.isForeign {
		return 0
	}
	return r.id.computeReporterID()
}

func (r *modelRouter) countOldRoutes() (count int) {
	for _, end := range r.ends {
		if end.received.usesOldKey() {
			count++
		}
	}
	return count
}

func (m *fabricModel) connectLink(link *modelLink) {
	if link.session != nil && !link.session.hasFailed || link.ends[0].router.isDown || link.ends[1].router.isDown ||
		link.ends[0].router.isPaused() || link.ends[1].router.isPaused() {
		return
	}
	session := &modelSession{link: link}
	link.session = session
	for _, end := range link.ends {
		m.endSession(end, true)
		end.session, end.sent, end.hasSentOldKey, end.hasTimedOut, end.lastArrival = session, nil, false, false, m.now
		end.unconsumedCount, end.unconsumedOldCount = 0, 0
	}
	for _, end := range link.ends {
		m.advertiseRoute(end.router)
		if end.sent == nil {
			m.sendUpdate(end, nil) // End-of-RIB
		}
		m.sendReport(end.router, false)
	}
	m.markIsland()
}

// drawNotice lets an end notice a failure at once or within its hold time. A late notice without graceful restart is a timeout.
func (m *fabricModel) drawNotice() (isGraceful bool, delay time.Duration) {
	return m.random.IntN(3) > 0, time.Duration(m.random.IntN(2)) * m.drawDuration(modelHoldTime)
}

// resetSessions closes all sessions of router under graceful restart, for duration.
func (m *fabricModel) resetSessions(router *modelRouter, duration time.Duration) {
	for _, end := range router.ends {
		if session := end.session; session != nil {
			m.failLink(session.link, func() (bool, time.Duration) { return true, 0 })
			m.schedule(duration, func() { m.connectLink(session.link) })
		}
	}
}

func (m *fabricModel) failLink(link *modelLink, drawNotice func() (isGraceful bool, delay time.Duration)) {
	session := link.session
	if session == nil || session.hasFailed {
		return
	}
	session.hasFailed = true
	for _, end := range link.ends {
		isGraceful, delay := drawNotice()
		m.scheduleOn(end.router, cmp.Or(m.failureDelay, delay), func() {
			if end.session == session {
				end.hasTimedOut = !isGraceful && delay > 0
				m.hasSessionTimedOut = m.hasSessionTimedOut || end.hasTimedOut
				m.endSession(end, isGraceful)
				m.advertiseRoute(end.router)
				m.sendReport(end.router, false)
			}
		})
	}
}

func (m *fabricModel) endSession(end *modelEnd, isGraceful bool) {
	if end.session == nil {
		return
	}
	endedAt := m.now
	end.session, end.endedAt, end.isRetaining = nil, endedAt, isGraceful && end.received != nil
	end.endReportedAt = clock.SelectLater(endedAt.Add(modelMessageDelay), end.router.cache.lastArrival)
	if !end.isRetaining {
		end.received = nil
	}
	m.scheduleOn(end.router, modelRestartTime, func() {
		if end.isRetaining && end.endedAt.Equal(endedAt) {
			end.received, end.isRetaining = nil, false
			m.advertiseRoute(end.router)
			m.sendReport(end.router, false)
		}
	})
}

// stopRouter either kills the router, which closes its connections, or fails its host, so that its sessions time out.
func (m *fabricModel) stopRouter(router *modelRouter) {
	router.isDown, m.hasRouterStopped = true, true
	drawNotice := m.drawNotice
	if m.hasBFD || m.random.IntN(3) == 0 {
		drawNotice = func() (bool, time.Duration) { return false, 1 + m.drawDuration(modelHoldTime-1) }
	} else if !router.isCutOff {
		m.closeCacheSession(router)
	}
	for _, end := range router.ends {
		if end.session != nil {
			m.failLink(end.session.link, drawNotice)
		}
		*end = modelEnd{router: router, peer: end.peer}
	}
	router.probes, router.activityCount, router.isPinned, router.firstCounts = nil, 0, false, map[uint64]int{}
	router.pausedAt, router.deferred = time.Time{}, nil
}

func (m *fabricModel) startRouter(router *modelRouter) {
	if !router.isDown {
		return
	}
	router.isDown, router.restartedAt = false, m.now
	router.incarnation, router.sequence = m.random.Uint64(), 0
	m.sendReport(router, true)
	m.deliverProbes(router)
	m.reconnectRouter(router)
}

func (m *fabricModel) reconnectRouter(router *modelRouter) {
	for _, link := range m.links {
		if link.session != nil && (link.ends[0].router == router || link.ends[1].router == router) {
			m.schedule(m.drawDuration(5*time.Second), func() { m.connectLink(link) })
		}
	}
}

// advertiseRoute selects the shortest path, whatever its key.
func (m *fabricModel) advertiseRoute(router *modelRouter) {
	var selected *modelRoute
	if router == m.routers[0] {
		selected = m.origin
	}
	for _, end := range router.ends {
		if end.received != nil && (selected == nil || len(end.received.sessions) < len(selected.sessions)) {
			selected = end.received
		}
	}
	for _, end := range router.ends {
		route := selected
		if route != nil && route.crosses(end.peer.router) {
			route = nil
		}
		if end.session != nil && route != end.sent {
			m.sendUpdate(end, route)
		}
	}
}

func (m *fabricModel) sendUpdate(end *modelEnd, route *modelRoute) {
	session, receiver := end.session, end.peer
	end.sent, end.hasSentOldKey = route, end.hasSentOldKey || route.usesOldKey()
	end.unconsumedCount++
	if route.usesOldKey() {
		end.unconsumedOldCount++
		end.router.activityCount++
	}
	if route != nil {
		route = &modelRoute{route.isOld, append(slices.Clip(route.sessions), session)}
	}
	delay := m.drawDuration(m.maxUpdateDelay)
	if m.random.IntN(8) > 0 {
		delay /= 50
	}
	end.lastArrival = m.now.Add(max(delay, end.lastArrival.Sub(m.now)))
	m.inTransit[route] = struct{}{}
	m.scheduleOn(receiver.router, end.lastArrival.Sub(m.now), func() {
		delete(m.inTransit, route)
		if session.hasFailed {
			return
		}
		end.unconsumedCount--
		receiver.received, receiver.isRetaining = route, false
		if route.usesOldKey() {
			end.unconsumedOldCount--
			if receiver.router.isPinned {
				receiver.router.activityCount++
			}
		}
		m.advertiseRoute(receiver.router)
		m.sendReport(receiver.router, false)
		m.sendReport(end.router, false)
	})
}

// answerProbe follows drain.Tracker.
func (m *fabricModel) answerProbe(router *modelRouter, probe api.Probe) (answer api.ProbeAnswer, isReady bool) {
	answer = api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, RouteCount: router.countOldRoutes()}
	if !router.isPinned {
		router.isPinned = true
		router.activityCount += answer.RouteCount
	}
	if _, isKnown := router.firstCounts[probe.ProbeRound]; !isKnown {
		router.firstCounts[probe.ProbeRound] = -1
	}
	lingerStart := m.now.Add(-modelCycle.SessionLinger())
	hasLostSession, hasUnconsumedOutput, awaitsResigns := router.restartedAt.After(lingerStart), false, false
	for _, end := range router.ends {
		end.hasSentOldKey = end.hasSentOldKey && (end.unconsumedCount > 0 || end.sent.usesOldKey())
		awaitsResigns = awaitsResigns || end.session != nil && end.hasSentOldKey && answer.RouteCount == 0
		hasUnconsumedOutput = hasUnconsumedOutput || end.session != nil && end.unconsumedOldCount > 0
		hasLostSession = hasLostSession || end.endedAt.After(lingerStart)
	}
	if hasUnconsumedOutput || awaitsResigns && probe.PreviousProbeRound == 0 {
		return answer, answer.RouteCount > 0
	}
	if awaitsResigns {
		answer.RouteCount = 1
	}
	switch count, isKnown := router.firstCounts[probe.PreviousProbeRound]; {
	case probe.PreviousProbeRound == 0:
	case isKnown && count >= 0:
		answer.Quiescent = count == router.activityCount
	case answer.RouteCount > 0:
		answer.Quiescent = isKnown
	default:
		answer.Quiescent = router.activityCount == 0 && !hasLostSession
	}
	if router.firstCounts[probe.ProbeRound] < 0 && (answer.RouteCount == 0 || answer.Quiescent) {
		router.firstCounts[probe.ProbeRound] = router.activityCount
	}
	return answer, true
}

func (m *fabricModel) buildReport(router *modelRouter) api.RouterReport {
	details := &api.RouterDetails{}
	report := api.RouterReport{
		ASN: router.id.asn, Router: router.id.name, Incarnation: router.incarnation, Fresh: true, Details: details,
		Position: model.Position{Epoch: testPosition.Epoch, Serial: 1},
	}
	if router.hasNewKey {
		report.Position = testPosition
	}
	for _, probe := range router.probes {
		if answer, isReady := m.answerProbe(router, probe); isReady {
			report.Answers = append(report.Answers, answer)
		}
	}
	for _, end := range router.ends {
		switch id := end.peer.router.getReporterID(); {
		case end.session != nil:
			details.PeerIDs, details.RelayFlags = append(details.PeerIDs, id), append(details.RelayFlags, 1)
		case end.isRetaining:
			details.RetainedPeerIDs = append(details.RetainedPeerIDs, id)
		case m.now.Sub(end.endedAt) < modelCycle.SessionLinger():
			details.FormerPeerIDs = append(details.FormerPeerIDs, id)
			if end.hasTimedOut {
				details.TimedOutPeerIDs = append(details.TimedOutPeerIDs, id)
			}
		}
	}
	return report
}

// listReachable returns the routers that the ends which isLinked accepts connect to the signer.
func (m *fabricModel) listReachable(isLinked func(*modelEnd) bool) []*modelRouter {
	reached := []*modelRouter{m.routers[0]}
	for index := 0; index < len(reached); index++ {
		for _, end := range reached[index].ends {
			if (isLinked(end) || isLinked(end.peer)) && !slices.Contains(reached, end.peer.router) {
				reached = append(reached, end.peer.router)
			}
		}
	}
	return reached
}

func (m *fabricModel) markIsland() {
	for _, router := range m.listReachable(func(end *modelEnd) bool { return end.session != nil || end.isRetaining }) {
		router.wasInIsland = router.wasInIsland || !m.switchedAt.IsZero()
	}
}
