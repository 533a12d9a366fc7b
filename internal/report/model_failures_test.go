package report

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This file adds routers that hang to the fabric model.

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

// hasOutlastedSessions reports whether the router has been paused for the hold time.
func (m *fabricModel) hasOutlastedSessions(router *modelRouter) bool {
	return router.isPaused() && m.now.Sub(router.pausedAt) >= modelHoldTime
}

// pauseRouter stops the router for duration. Its sessions outlast less than the hold time.
func (m *fabricModel) pauseRouter(router *modelRouter, duration time.Duration) {
	if router.isDown || router.isPaused() {
		return
	}
	pausedAt := m.now
	router.pausedAt = pausedAt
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
		router.pausedAt, router.deferred = time.Time{}, nil
		for _, action := range deferred {
			action()
		}
		m.deliverProbes(router)
		m.sendReport(router, true)
		m.reconnectRouter(router)
	})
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
