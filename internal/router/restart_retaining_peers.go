package router

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
)

// A Pathseal peer says in its OPEN whether it retains the router's routes. That tells a router with an empty data directory that it has
// restarted. See journal/bugs/restart-with-empty-data-directory-drops-routes.md.

// retainingPeerGates holds back the sessions for which link.isRetainedByPeer is true.
type retainingPeerGates struct {
	// routes is closed when they may carry routes.
	routes chan struct{}
	// requested signals the start of a session for which link.needsLateDeferral is true, and lateEndOfRIB holds its End-of-RIB back.
	requested    chan struct{}
	lateEndOfRIB endOfRIBGates
}

func newRetainingPeerGates() retainingPeerGates {
	return retainingPeerGates{
		requested: make(chan struct{}, 1), routes: make(chan struct{}), lateEndOfRIB: endOfRIBGates{byLink: map[*link]chan struct{}{}},
	}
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

// waitForLateDeferral returns at once unless isRetainedByPeer, and otherwise when a restarted router would advertise.
// It is false if the session has ended.
func (l *link) waitForLateDeferral() bool {
	r := l.peer.router
	if l.needsLateDeferral() {
		l.announceDeferral()
		notify.Send(r.retainingPeerGates.requested)
	}
	if !l.isRetainedByPeer() {
		return true
	}
	select {
	case <-r.retainingPeerGates.routes:
	case <-l.session.Done():
		return false
	}
	return true
}

// needsLateDeferral reports whether the session shows a router that knows of no restart that it may be in one: the peer
// retains its routes, or has restarted itself and passes End-of-RIB on to routers that retain them.
func (l *link) needsLateDeferral() bool {
	r := l.peer.router
	isJointRestart := l.session.Remote.Features.Has(bgp.FeatureAwaitsTables) && r.kernel.isForwardingPreserved &&
		l.peer.sessions.Load().sentCount == 0
	return !r.restarted && (isJointRestart || l.isRetainedByPeer())
}

// runLateDeferral is the deferral, from startedAt on, for the sessions of needsLateDeferral. It delays no other session.
func (r *router) runLateDeferral(ctx context.Context, startedAt time.Duration) {
	select {
	case <-ctx.Done():
	case <-r.retainingPeerGates.requested:
		r.runDeferral(ctx, startedAt, true, &r.retainingPeerGates.lateEndOfRIB, nil)
	}
}
