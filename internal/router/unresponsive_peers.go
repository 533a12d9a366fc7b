package router

import (
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	livenessCheckInterval = api.UnresponsiveTimeout / 2
	// livenessCheckDuration is how long the checks continue after a change of the probes, for a purge gate.
	livenessCheckDuration = 10 * time.Second
)

// monitorPeers finds the relay peers that do not respond, while a gate may be waiting for them.
// It takes no lock of the table, because its heartbeats must show that a busy router runs.
func (r *router) monitorPeers(ctx context.Context) error {
	monitors := map[*link]*bgp.LivenessMonitor{}
	var nextCheck <-chan time.Time
	var endsAt time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.signals.liveness:
			if endsAt = clock.Now() + livenessCheckDuration; nextCheck != nil {
				continue
			}
		case <-nextCheck:
		}
		needsCheck := clock.Now() < endsAt
		if slices.ContainsFunc(r.viewClient.Probes(), func(probe api.Probe) bool { return probe.AllowsRetiredRoutes }) {
			needsCheck = true
			notify.Send(r.signals.drain) // A remainder becomes due by time alone.
		}
		monitors = r.checkPeers(monitors)
		for _, monitor := range monitors {
			needsCheck = needsCheck || monitor.SilentCheckCount > 0
		}
		if nextCheck = time.After(livenessCheckInterval); !needsCheck {
			monitors, nextCheck = nil, nil
		}
	}
}

// checkPeers returns the monitors of the current sessions.
func (r *router) checkPeers(previous map[*link]*bgp.LivenessMonitor) map[*link]*bgp.LivenessMonitor {
	monitors := make(map[*link]*bgp.LivenessMonitor, len(previous))
	for _, current := range r.peers.listBGPsecLinks() {
		if !r.allowsRetiredRoutes(current.session) {
			continue
		}
		monitor := previous[current]
		if monitor == nil {
			monitor = &bgp.LivenessMonitor{}
		}
		monitors[current] = monitor
		monitor.CheckPeer(current.session)
		silence := time.Duration(monitor.SilentCheckCount) * livenessCheckInterval
		isUnresponsive := silence >= api.UnresponsiveTimeout && silence >= 2*current.session.GetRoundTripTime()
		if current.isUnresponsive.Swap(isUnresponsive) != isUnresponsive {
			notify.Send(r.signals.report)
			notify.Send(r.signals.drain)
		}
	}
	return monitors
}

// allowsRetiredRoutes reports whether a route under a retired key crosses session unchanged, and would end
// in time if the peer failed.
func (r *router) allowsRetiredRoutes(session *bgp.Session) bool {
	return session.Features.Has(bgp.FeatureRelay|bgp.FeatureRetiredKeys) &&
		r.cycle.AllowsRetiredRoutes(session.HoldTime, r.config.RestartTime.Duration())
}
