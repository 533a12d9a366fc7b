package report

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

// This file adds routers that hang, and the answers with which a scheduled drain ends behind them, to the fabric model.

// modelDetectionDelay is when a router lists a silent peer as unresponsive.
const modelDetectionDelay = api.UnresponsiveTimeout * 3 / 2

// scheduleOn is schedule for an action that waits while router is paused.
func (m *fabricModel) scheduleOn(router *modelRouter, delay time.Duration, action func()) {
	m.schedule(delay, func() {
		if router.isPaused() {
			router.deferred = append(router.deferred, action)
		} else {
			action()
		}
	})
}

func (r *modelRouter) isPaused() bool { return !r.pausedAt.IsZero() }

// pauseRouter stops the router for duration. Its sessions outlast less than the hold time.
func (m *fabricModel) pauseRouter(router *modelRouter, duration time.Duration) {
	if router.isDown || router.isPaused() {
		return
	}
	pausedAt := m.now
	router.pausedAt = pausedAt
	reportPeers := func() {
		for _, end := range router.ends {
			m.sendReport(end.peer.router, false)
		}
	}
	m.schedule(modelDetectionDelay, reportPeers)
	m.schedule(modelHoldTime, func() {
		for _, end := range router.ends {
			if router.pausedAt.Equal(pausedAt) && end.session != nil {
				m.failLink(end.session.link, func() (bool, time.Duration) { return false, 1 })
			}
		}
	})
	m.schedule(duration, func() {
		if !router.pausedAt.Equal(pausedAt) {
			return
		}
		deferred := router.deferred
		router.pausedAt, router.resumedAt, router.deferred = time.Time{}, m.now, nil
		for _, action := range deferred {
			action()
		}
		m.deliverProbes(router)
		m.sendReport(router, true)
		reportPeers()
		m.reconnectRouter(router)
	})
}

func (m *fabricModel) isUnresponsive(end *modelEnd) bool {
	isOverdue := func(since time.Time) bool { return !since.IsZero() && m.now.Sub(since) >= modelDetectionDelay }
	return m.hasHangs && end.session != nil && (isOverdue(end.session.failedAt) || isOverdue(end.peer.router.pausedAt))
}

// findRemainder follows drain.Tracker.AddRemainders, without its delay.
func (m *fabricModel) findRemainder(router *modelRouter, probe api.Probe) (remainder api.Remainder, isReady bool) {
	remainder = api.Remainder{ASN: probe.Key.ASN, ProbeRound: probe.ProbeRound}
	for _, end := range router.ends {
		id := end.peer.router.getReporterID()
		switch {
		case end.session == nil || !end.hasSentOldKey || end.unconsumedCount == 0:
		case m.isUnresponsive(end):
			remainder.BlockedPeerIDs = append(remainder.BlockedPeerIDs, id)
		default:
			return remainder, false
		}
		if end.received.usesOldKey() && end.isRetaining {
			remainder.IsRetaining = true
		} else if end.received.usesOldKey() {
			remainder.SupplierIDs = append(remainder.SupplierIDs, id)
		}
	}
	if len(remainder.SupplierIDs)+len(remainder.BlockedPeerIDs) == 0 && !remainder.IsRetaining {
		return remainder, false
	}
	current := [2]int{router.activityCount, router.countOldRoutes()}
	if _, isKnown := router.firstRemainders[probe.ProbeRound]; !isKnown {
		router.firstRemainders[probe.ProbeRound] = current
	}
	previous, isKnown := router.firstRemainders[probe.PreviousProbeRound]
	remainder.Quiescent = isKnown && previous == current
	return remainder, true
}

// hasPausedSince reports whether router has been paused at any time since start.
func (r *modelRouter) hasPausedSince(start time.Time) bool {
	return r.isPaused() || r.resumedAt.After(start)
}

// checkRetiredRoutes checks a drain that may have skipped failed routers. Each route under the old key that is left
// has crossed a session that has failed, or a router that has hung during the drain. A router that is only slow has none.
func (m *fabricModel) checkRetiredRoutes() {
	m.completeCount++
	hasLeftRoute := false
	checkRoute := func(route *modelRoute, location string) {
		if route.usesOldKey() {
			hasLeftRoute = true
			hasHung := func(router *modelRouter) bool { return router.hasPausedSince(m.switchedAt) && route.crosses(router) }
			m.check(!route.isIntact() || slices.ContainsFunc(m.routers, hasHung), "no failure explains a route under the old key %s", location)
		}
	}
	for route := range m.inTransit {
		checkRoute(route, "in transit")
	}
	for _, router := range m.routers {
		for _, end := range router.ends {
			checkRoute(end.received, "at "+router.id.name)
		}
	}
	if hasLeftRoute {
		m.strictCount++
	}
}

// measureUnderFailures returns the sorted times of drains on at least 60 routers, of which one fails every 1.4 s on average.
// That is the rate of the continental preset under standing failures.
func measureUnderFailures(t *testing.T, configure func(*fabricModel), failRouter func(*fabricModel, *modelRouter)) (times []time.Duration) {
	forEachSeed(t, func(m *fabricModel) {
		if m.random.IntN(25) > 0 {
			return
		}
		m.maxUpdateDelay, m.partialProbeRoundInterval, m.requestDelay = modelMessageDelay, 2*time.Second, 15*time.Second
		configure(m)
		m.createFabric(max(60, *modelRouterCount), false)
		for _, link := range m.links {
			m.connectLink(link)
		}
		for at := 5 * time.Second; at < 2*time.Minute; at += time.Duration(m.random.ExpFloat64() * float64(1400*time.Millisecond)) {
			router := m.routers[1+m.random.IntN(len(m.routers)-1)]
			m.schedule(at, func() { failRouter(m, router) })
		}
		m.runRollover(3 * time.Minute)
		times = append(times, m.now.Sub(m.switchedAt))
	})
	slices.Sort(times)
	t.Logf("%d drains: median %s, p90 %s, maximum %s", len(times), times[len(times)/2], times[len(times)*9/10], times[len(times)-1])
	return times
}

func TestScheduledDrainEndsWhileRoutersKeepFailingOnModel(t *testing.T) {
	configure := func(m *fabricModel) { m.hasHangs, m.allowsRetiredRoutes = true, true }
	times := measureUnderFailures(t, configure, func(m *fabricModel, router *modelRouter) {
		if duration := 5*time.Second + m.drawDuration(20*time.Second); m.random.IntN(2) == 0 {
			m.pauseRouter(router, duration)
		} else if !router.isDown {
			m.stopRouter(router)
			m.schedule(duration, func() { m.startRouter(router) })
		}
	})
	require.Less(t, times[len(times)/2], modelHoldTime/2)
}

func TestEmergencyEndsWhileBFDKeepsDetectingFailuresOnModel(t *testing.T) {
	configure := func(m *fabricModel) { m.hasBFD, m.failureDelay = true, 900*time.Millisecond }
	times := measureUnderFailures(t, configure, func(m *fabricModel, router *modelRouter) {
		if !router.isDown {
			m.stopRouter(router)
			m.schedule(5*time.Second+m.drawDuration(20*time.Second), func() { m.startRouter(router) })
		}
	})
	require.Less(t, times[len(times)/2], modelHoldTime/2)
}
