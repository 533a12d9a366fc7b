package ingress

import (
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// This file implements the receiving side of graceful restart (RFC 4724 section 4.2).

type familySet = [bgp.FamilyCount]bool

var allFamilies = familySet{true, true}

// selectDroppedFamilies returns the families whose routes do not outlast a session that has ended.
func selectDroppedFamilies(session *bgp.Session) (dropped familySet) {
	isGraceful := session.Remote.GracefulRestart && bgp.AllowsGracefulRestart(session.Err())
	for family := range dropped {
		dropped[family] = !isGraceful || !session.Remote.RestartFamilies[family]
	}
	return dropped
}

// AllowsRetention reports whether EndSession retains routes of a session that has ended.
func AllowsRetention(session *bgp.Session) bool { return selectDroppedFamilies(session) != allFamilies }

// IsRetaining reports whether graceful restart keeps routes of an earlier session.
func (r *Receiver) IsRetaining() bool { return r.isRetaining.Load() }

// AwaitsEndOfRIB reports whether a peer that offers graceful restart has yet to finish its table.
func (r *Receiver) AwaitsEndOfRIB() bool {
	return r.awaitsEndOfRIB[bgp.IPv4].Load() || r.awaitsEndOfRIB[bgp.IPv6].Load()
}

// ExpectTable makes AwaitsEndOfRIB refer to a new session. It precedes StartSession, and does not block.
func (r *Receiver) ExpectTable(session *bgp.Session) {
	for family := range r.awaitsEndOfRIB {
		r.awaitsEndOfRIB[family].Store(session.Remote.GracefulRestart && session.Remote.Families[family] && session.Local.Families[family])
	}
}

// StartSession precedes a session's first message. Retained routes stay until its End-of-RIB, if the peer still forwards them.
func (r *Receiver) StartSession(session *bgp.Session) {
	r.runPaused(func() {
		r.session, r.sessionStartTime = session, clock.Now()
		var dropped familySet
		for family := range dropped {
			dropped[family] = !r.awaitsEndOfRIB[family].Load() || !session.Remote.ForwardingPreserved[family]
		}
		if r.dropRetained(transition.CauseSession, dropped) {
			r.setRetentionTimer(r.pipeline.options.RestartTime)
		}
		r.table.SetRouterID(r.source, session.RemoteID)
	})
}

// EndSession retains or withdraws the routes of the session, which has ended.
// Routes that are still retained from an earlier session are withdrawn.
func (r *Receiver) EndSession() {
	r.runPaused(func() {
		r.dropRetained(transition.CauseSession, allFamilies)
		r.table.UpdateBulk(transition.CauseSession, func(tx *rib.Tx) { tx.RetainRoutes(r.source) })
		if r.dropRetained(transition.CauseSession, selectDroppedFamilies(r.session)) {
			r.setRetentionTimer(min(r.session.Remote.RestartTime, r.pipeline.options.RestartTime))
		}
		r.session = nil
	})
}

func (r *Receiver) receiveEndOfRIB(family bgp.Family) {
	var dropped familySet
	dropped[family] = true
	r.deferred.wait()
	r.dropRetained(transition.CauseSession, dropped)
	r.awaitsEndOfRIB[family].Store(false)
	r.pipeline.options.OnEndOfRIB()
}

func (r *Receiver) hasRetainedRoutes() (hasRoutes bool) {
	r.table.Read(func(tx *rib.ReadTx) { hasRoutes = tx.GetCounts(r.source).RetainedCount > 0 })
	return hasRoutes
}

// dropRetained withdraws the retained routes of families, and reports whether others remain.
func (r *Receiver) dropRetained(cause transition.Cause, families familySet) (hasRemainder bool) {
	if families != (familySet{}) && r.hasRetainedRoutes() {
		r.table.SweepSource(cause, r.source, func(tx *rib.Tx, index rib.Index) {
			if tx.GetLatest(r.source, index).IsRetained && families[tx.GetPrefix(index).Family] {
				tx.Withdraw(r.source, index)
			}
		})
	}
	if hasRemainder = r.hasRetainedRoutes(); !hasRemainder {
		r.stopRetentionTimer()
	}
	return hasRemainder
}

func (r *Receiver) stopRetentionTimer() {
	if r.retentionTimer != nil {
		r.retentionTimer.Stop()
		r.retentionTimer = nil
	}
	r.isRetaining.Store(false)
}

func (r *Receiver) setRetentionTimer(timeout time.Duration) {
	r.stopRetentionTimer()
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		r.runPaused(func() {
			if r.retentionTimer == timer {
				r.dropRetained(transition.CauseSession, allFamilies)
			}
		})
	})
	r.retentionTimer = timer
	r.isRetaining.Store(true)
}
