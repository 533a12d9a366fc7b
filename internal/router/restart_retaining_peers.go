package router

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
)

// A Pathseal peer says in its OPEN whether it retains the router's routes. Such a peer gets routes only when the table is complete.
// A provisional route would replace a retained one, and its withdrawal would then leave the peer with none. It also tells a router with
// an empty data directory that it has restarted. See journal/bugs/joint-restart-withdraws-retained-routes.md.

// retainingPeerGates holds back the sessions for which link.isRetainedByPeer is true.
type retainingPeerGates struct {
	// routes is closed when they may carry routes.
	routes chan struct{}
	// firstSKI is that of the deferral's first signing key.
	firstSKI model.SKI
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

// waitForCompleteTable returns at once unless isRetainedByPeer, and otherwise within restart_time. It is false if the session has ended.
func (l *link) waitForCompleteTable() bool {
	r := l.peer.router
	if l.needsLateDeferral() {
		notify.Send(r.retainingPeerGates.requested)
	}
	if !l.isRetainedByPeer() {
		return true
	}
	timeout := min(r.config.RestartTime.Duration(), l.session.Remote.RestartTime) - time.Since(l.peer.sessions.Load().establishedAt)
	select {
	case <-r.retainingPeerGates.routes:
	case <-l.refreshRequested:
	case <-time.After(timeout):
	case <-l.session.Done():
		return false
	}
	return true
}

// requestReplacements sends a ROUTE-REFRESH if a retained route becomes invalid while the peer withholds its table.
func (l *link) requestReplacements() {
	for l.session.Local.Features.Has(bgp.FeatureRetainsRoutes) {
		select {
		case <-l.session.Done():
			return
		case <-time.After(deferralPollInterval):
		}
		var counts rib.SourceCounts
		l.peer.router.table.Read(func(tx *rib.ReadTx) { counts = tx.GetCounts(l.peer.receiver.Source()) })
		if counts.RetainedCount == 0 || counts.RetainedCount < counts.PrefixCount {
			return
		}
		if counts.States[model.RouteInvalid] > 0 {
			_ = l.session.Write(bgp.AppendRouteRefresh(nil, bgp.IPv4)) // An error ends the session.
			return
		}
	}
}

// openRetainingPeerGate follows each step of a deferral. An emergency or a change of the router's own key opens the gate early,
// because the retained routes then need replacements. A scheduled drain waits.
func (r *router) openRetainingPeerGate(isComplete bool) {
	gates := &r.retainingPeerGates
	if isClosed(gates.routes) {
		return
	}
	ski := r.signing.getState().getSKI()
	gates.firstSKI = cmp.Or(gates.firstSKI, ski)
	hasEmergency := slices.ContainsFunc(r.viewClient.Probes(), func(probe api.Probe) bool { return probe.Emergency })
	if isComplete || ski != gates.firstSKI || hasEmergency {
		close(gates.routes)
	}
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
