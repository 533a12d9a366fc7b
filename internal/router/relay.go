package router

import (
	"context"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/relay/tunnel"
)

// This file connects the relay with the BGP sessions, and lets a starting router get its first view through it.
//
// A router that has no view and needs the relay starts BGP before its wait for the view has ended. Until then it offers
// BGPsec and bgp.FeatureAwaitsView, its relay sessions carry no route in either direction, and its other peers get no session.
// After that wait it runs as a legacy router, and a session for which either end requires BGPsec carries only the relay.

// offerChecksPerTimeout is how often such a session checks for a view within one refresh timeout.
const offerChecksPerTimeout = 16

// linkRelay is the relay's part of a session.
type linkRelay struct {
	// tunnel is nil unless both sides have offered the relay.
	tunnel *tunnel.Link
	// peerReady is closed once the peer has ended its wait for a view, by the session's reader.
	peerReady chan struct{}
}

func (p *peer) newLinkRelay(session *bgp.Session) linkRelay {
	state := linkRelay{peerReady: make(chan struct{})}
	if session.Features.Has(bgp.FeatureRelay) {
		state.tunnel = p.router.relay.AddLink(p.config.Name, p.config.Role == RoleInternal, p.logger)
	}
	if state.tunnel == nil || !session.Remote.Features.Has(bgp.FeatureAwaitsView) {
		close(state.peerReady)
	}
	return state
}

// offersRelay is false for a signing router that has only standard caches. No relay can give it a key.
func (p *peer) offersRelay() bool {
	return !p.config.isRelayDisabled && p.router.recognizesRetiredKeys()
}

// recognizesRetiredKeys is false for a signing router that has only standard caches, to which every revocation is an emergency.
func (r *router) recognizesRetiredKeys() bool {
	return !r.config.BGPsec || r.viewClient.HasPathsealCache()
}

// awaitsView is true from the start until the router is ready to validate, or has waited long enough.
func (r *router) awaitsView() bool { return !isClosed(r.viewWaitEnded) }

// needsRelayToStart reports whether the router should start BGP while it awaits its view.
func (r *router) needsRelayToStart() bool {
	return r.viewClient.GetRelayStatus().IsNeeded && r.peers.findPeer((*peer).offersRelay) != nil
}

// GetAdmission implements bgp.SessionDelayer. A peer that is not a relay would send its routes at once.
func (p *peer) GetAdmission(remote *bgp.Capabilities) <-chan struct{} {
	if !p.router.awaitsView() || p.offersRelay() && remote.Features.Has(bgp.FeatureRelay) {
		return nil
	}
	return p.router.viewWaitEnded
}

// runRelay returns when the session has ended.
func (l *link) runRelay() {
	if l.relay.tunnel == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { l.relay.tunnel.Run(ctx, l.session.Write) })
	<-l.session.Done()
	cancel()
	group.Wait()
}

// takeRelayMessages handles the relay's messages, and returns the others. So a revocation passes the routes of the same read.
func (l *link) takeRelayMessages(messages []bgp.Message) []bgp.Message {
	others := messages[:0]
	for _, message := range messages {
		switch {
		case l.relay.tunnel == nil:
			return messages
		case message.Type == bgp.TypeExtension && message.IsRelayExtension():
			l.relay.tunnel.ReceiveMessage(message)
		case message.Type == bgp.TypeRouteRefresh && !isClosed(l.relay.peerReady):
			close(l.relay.peerReady)
		default:
			others = append(others, message)
		}
	}
	return others
}

// waitUntilAdvertising returns true once the session may carry routes, and false if it ends first.
func (l *link) waitUntilAdvertising() bool {
	r := l.peer.router
	waitFor := func(channel <-chan struct{}) bool {
		select {
		case <-channel:
			return true
		case <-l.session.Done():
			return false
		}
	}
	if isRelayOnly(l.session) {
		l.waitForNewOffer()
		l.session.Close(ingress.ErrRenegotiation)
		return false
	}
	if l.relay.tunnel != nil && l.session.Local.Features.Has(bgp.FeatureAwaitsView) && waitFor(r.viewWaitEnded) {
		if l.needsRenegotiation() {
			// No view has come. The session has carried no UPDATE, so the peer goes on retaining the router's routes.
			l.session.Close(ingress.ErrRenegotiation)
			return false
		}
		_ = l.session.Write(bgp.AppendRouteRefresh(nil, bgp.IPv4)) // An error ends the session.
	}
	return waitFor(l.relay.peerReady) && waitFor(r.advertising) && l.waitForLateDeferral()
}

// waitForNewOffer returns when the router's view allows BGPsec on a new session, or the session has ended.
func (l *link) waitForNewOffer() {
	ticker := time.NewTicker(l.peer.router.cycle.RefreshTimeout() / offerChecksPerTimeout)
	defer ticker.Stop()
	for !l.needsRenegotiation() {
		select {
		case <-l.session.Done():
			return
		case <-ticker.C:
		}
	}
}

// applyRelayStatus follows each change of the view client's RelayStatus.
func (r *router) applyRelayStatus() {
	status := r.viewClient.GetRelayStatus()
	r.daemon.Alarms.Set(status.IsInUse, alarmCachesUnreachable, daemon.SeverityWarning,
		`no cache keeps the view current directly, so the router reaches its caches through its BGP peers; "view show" names them`)
	r.daemon.Alarms.Set(status.LacksFederationCache && r.config.BGPsec, alarmFederationCacheMissing, daemon.SeverityWarning,
		"no [[cache]] of this router is the federation's, so no peer in another network can relay its view; add both federation caches")
	notify.Send(r.signals.session)
}
