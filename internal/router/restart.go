package router

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file implements graceful restart (RFC 4724). The peer methods other than receiveEndOfRIB
// are called with the peer's inputMutex and the router's lock held.

// detectRestart reports whether a router has used dataDirectory since the machine booted, in which
// case its forwarding state has survived. Without that knowledge the start counts as a first one.
func detectRestart(dataDirectory string) bool {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return false
	}
	path := filepath.Join(dataDirectory, "boot-id.v1")
	if previous, err := os.ReadFile(path); err == nil && bytes.Equal(previous, bootID) {
		return true
	}
	_ = os.WriteFile(path, bootID, 0o600) // A full disk must not keep the router from routing.
	return false
}

func (r *router) isAdvertising() bool {
	select {
	case <-r.advertising:
		return true
	default:
		return false
	}
}

// deferAdvertising makes a restarted router learn its peers' routes before it sends any, since
// its End-of-RIB makes them drop what it has not advertised again. Its first view can be older than
// the one that it had, so it also waits for pending routes.
func (r *router) deferAdvertising(ctx context.Context) {
	if r.restarted {
		r.waitUntil(ctx, r.config.RestartTime.Duration()/2, func() bool {
			return !slices.ContainsFunc(r.peers, func(p *peer) bool {
				return p.output == nil || p.awaitsEndOfRIB != familySet{} && !p.output.session.Remote.Restarting ||
					p.source.GetCounts()[model.RoutePending] > 0
			})
		})
	}
	close(r.advertising)
}

func (p *peer) markRetained() {
	for index := range p.router.table.Limit() {
		if p.source.GetLatestRoute(index) != 0 {
			p.retained.Add(index)
		}
	}
}

// startRetention marks the routes of an ended session, and returns the families that must be dropped at once.
func (p *peer) startRetention(session *bgp.Session) (dropped familySet) {
	p.markRetained()
	isGraceful := session.Remote.GracefulRestart && bgp.AllowsGracefulRestart(session.Err())
	for family := range dropped {
		dropped[family] = !isGraceful || !session.Remote.RestartFamilies[family]
	}
	// A timer that still runs is not extended, or a flapping peer's routes would stay for ever.
	if dropped == selectFamilies(true) {
		p.stopRetentionTimer()
	} else if p.retentionTimer == nil {
		p.setRetentionTimer(min(session.Remote.RestartTime, p.router.config.RestartTime.Duration()))
		p.retentionExtended = false
	}
	return dropped
}

// resumeRetention keeps retained routes until the new session's End-of-RIB, if the peer still forwards them.
func (p *peer) resumeRetention(session *bgp.Session) {
	var dropped familySet
	for family := range dropped {
		p.awaitsEndOfRIB[family] = session.Remote.GracefulRestart && session.Remote.Families[family]
		dropped[family] = !p.awaitsEndOfRIB[family] || !session.Remote.ForwardingPreserved[family]
	}
	if p.dropRetained(dropped); p.retained.Len() > 0 && !p.retentionExtended {
		p.setRetentionTimer(p.router.config.RestartTime.Duration())
		p.retentionExtended = true
	}
}

// receiveEndOfRIB is called with the peer's inputMutex held.
func (p *peer) receiveEndOfRIB(family bgp.Family) {
	p.router.lock(transition.CauseSession)
	defer p.router.unlock()
	var dropped familySet
	dropped[family], p.awaitsEndOfRIB[family] = true, false
	p.dropRetained(dropped)
	p.router.sessionSignal.notify()
}

func (p *peer) dropRetained(families familySet) {
	table := p.router.table
	for index := rib.Index(0); families != (familySet{}) && p.retained.Len() > 0 && index < table.Limit(); index++ {
		if p.retained.Contains(index) && families[table.GetPrefix(index).Family] {
			table.Withdraw(p.source, index)
			p.retained.Remove(index)
		}
	}
	if p.retained.Len() == 0 {
		p.stopRetentionTimer()
	}
}

func (p *peer) stopRetentionTimer() {
	if p.retentionTimer != nil {
		p.retentionTimer.Stop()
		p.retentionTimer = nil
	}
}

func (p *peer) setRetentionTimer(timeout time.Duration) {
	p.stopRetentionTimer()
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		p.withInputPaused(func() {
			p.router.lock(transition.CauseSession)
			defer p.router.unlock()
			if p.retentionTimer == timer && !p.router.stopping {
				p.dropRetained(selectFamilies(true))
			}
		})
	})
	p.retentionTimer = timer
}
