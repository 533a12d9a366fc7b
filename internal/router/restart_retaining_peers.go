package router

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
)

// A Pathseal peer says in its OPEN whether it retains the router's routes. Such a peer gets routes only when the table is complete.
// A provisional route would replace a retained one, and its withdrawal would then leave the peer with none. It also tells a router with
// an empty data directory that it has restarted. See journal/bugs/joint-restart-withdraws-retained-routes.md.

// retainingPeerGates holds back the sessions for which link.isRetainedByPeer is true.
type retainingPeerGates struct {
	// requested signals the start of such a session.
	requested chan struct{}
	// routes is closed when they may carry routes, and endOfRIB when they may carry End-of-RIB.
	routes, endOfRIB chan struct{}
}

func newRetainingPeerGates() retainingPeerGates {
	return retainingPeerGates{requested: make(chan struct{}, 1), routes: make(chan struct{}), endOfRIB: make(chan struct{})}
}

// promisesRetention is false during the router's own deferral, in which it needs the peer's table.
func (p *peer) promisesRetention() bool {
	var replaced *bgp.Session
	if current := p.servedLink.Load(); current != nil {
		replaced = current.session
	}
	return p.router.endOfRIBGates.isOpenForAll() && p.receiver.PromisesRetention(replaced)
}

// isRetainedByPeer reports whether the peer retains the routes of an earlier process.
func (l *link) isRetainedByPeer() bool {
	return l.session.Remote.Features.Has(bgp.FeatureRetainsRoutes) && l.peer.router.kernel.isForwardingPreserved &&
		l.peer.sessions.Load().sentCount == 0
}

// waitForCompleteTable returns at once unless isRetainedByPeer, and otherwise within restart_time. It is false if the session has ended.
func (l *link) waitForCompleteTable() bool {
	if !l.isRetainedByPeer() {
		return true
	}
	r := l.peer.router
	notify.Send(r.retainingPeerGates.requested)
	timeout := min(r.config.RestartTime.Duration(), l.session.Remote.RestartTime) - time.Since(l.peer.sessions.Load().establishedAt)
	select {
	case <-r.retainingPeerGates.routes:
	case <-time.After(timeout):
	case <-l.session.Done():
		return false
	}
	return true
}

// openRetainingPeerGates follows each step of a deferral. A drain opens the first gate, because the retained routes may need re-signs.
func (r *router) openRetainingPeerGates(isComplete bool) {
	gates := &r.retainingPeerGates
	if !isClosed(gates.routes) && (isComplete || len(r.viewClient.Probes()) > 0) {
		close(gates.routes)
	}
	if isComplete {
		close(gates.endOfRIB)
	}
}

// deferForRetainingPeers is the deferral of a router that knows of no restart, from startedAt on. It delays no other session.
func (r *router) deferForRetainingPeers(ctx context.Context, startedAt time.Duration) {
	select {
	case <-ctx.Done():
		return
	case <-r.retainingPeerGates.requested:
	}
	deferral := newRestartDeferral(r.config.ConnectRetry.Duration(), r.config.RestartTime.Duration(), time.Duration(r.cycle))
	for {
		_, isComplete := deferral.advance(r.readAwaitedTables(), clock.Now()-startedAt)
		if writer := r.kernel.writer; writer != nil && isComplete && !writer.ResolveNextHops(ctx) {
			return
		}
		if r.openRetainingPeerGates(isComplete); isComplete || !clock.Sleep(ctx, deferralPollInterval) {
			return
		}
	}
}
