package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bfd"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
)

// runSpeaker starts BGP once the router can sign, has waited long enough or needs the relay, and stops it when ctx ends.
func (r *router) runSpeaker(ctx context.Context) error {
	startedAt := time.Now()
	r.waitUntil(ctx, r.computeViewWait(), func() bool { return r.isReadyToValidate() || r.needsRelayToStart() })
	if r.restarted && r.peers.findPeer(func(p *peer) bool { return p.config.BFD }) != nil {
		// The BFD worker of a killed process may still run, and its AdminDown would end a new session.
		clock.Sleep(ctx, bfd.ShutdownDelay*3/2-time.Since(startedAt))
	}
	deadline := startedAt.Add(r.computeViewWait())
	endViewWait := sync.OnceFunc(func() {
		close(r.viewWaitEnded)
		notify.Send(r.signals.monitor) // It must find the wait ended, or the view's alarms are one poll interval late.
	})
	if r.isReadyToValidate() || time.Until(deadline) <= 0 {
		endViewWait()
	}
	defer r.stopSpeaker()
	if err := r.startSpeaker(); err != nil {
		return err
	}
	r.waitUntil(ctx, time.Until(deadline), r.isReadyToValidate)
	endViewWait()
	var deferral sync.WaitGroup
	defer deferral.Wait()
	if deferredAt := clock.Now(); !r.restarted {
		deferral.Go(func() { r.runLateDeferral(ctx, deferredAt) })
	}
	r.deferAdvertising(ctx)
	for ctx.Err() == nil {
		r.renegotiateSessions(ctx)
	}
	return nil
}

// isReadyToValidate reports whether a starting router has what it waits for: its ROAs, its view and its key.
func (r *router) isReadyToValidate() bool {
	current := r.views.getSnapshot()
	signing := r.signing.getState()
	hasView := current.getFreshTime() > 0 || !current.origins.ExpectsView
	return current.origins.IsSynchronized && hasView && (!r.config.BGPsec || signing.offersBGPsec && signing.Key != nil)
}

func (r *router) startSpeaker() error {
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	config := bgp.SpeakerConfig{ASN: r.config.ASN, RouterID: r.config.RouterID, Listen: r.config.Listen, Logger: r.logger}
	return r.peers.startSpeaker(config)
}

func (r *router) stopSpeaker() {
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	r.ingress.BeginStop()
	r.peers.stopSpeaker()
}

// waitUntil waits for condition, which is evaluated whenever a session or the signing state has changed.
// Only the goroutine of runSpeaker may call it.
func (r *router) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !condition() {
		select {
		case <-ctx.Done():
			return false
		case <-r.signals.session:
		}
	}
	return true
}

// needsRenegotiation reports whether the session was opened with another offer of BGPsec, the relay or retired keys than today's.
// A peer that offered no BGPsec has nothing to gain, and restarts the session itself when it does.
// If both lacked a view, neither has seen an offer, and only FeatureBGPsecConfigured tells them from legacy routers.
func (l *link) needsRenegotiation() bool {
	session := l.session
	hasChanged := func(feature bgp.Features, isOffered bool) bool {
		return session.Remote.Features.Has(feature) && session.Features.Has(feature) != isOffered
	}
	if hasChanged(bgp.FeatureRelay, l.peer.offersRelay()) || hasChanged(bgp.FeatureRetiredKeys, l.peer.router.recognizesRetiredKeys()) {
		return true
	}
	peerOffersBGPsec := session.Remote.BGPsecSend != familySet{} || session.Remote.BGPsecReceive != familySet{}
	send, receive := l.peer.getBGPsecOffer()
	mayPeerAwaitOffer := session.Local.BGPsecSend == familySet{} && session.Features.Has(bgp.FeatureBGPsecConfigured)
	return (peerOffersBGPsec || mayPeerAwaitOffer) && (session.Local.BGPsecSend != send || session.Local.BGPsecReceive != receive)
}

func (l *link) hasExchangedTables(tx *rib.ReadTx) bool {
	return l.sender.GetStatus(tx).HasSentEndOfRIB && !l.peer.receiver.AwaitsEndOfRIB()
}

func (p *peer) isSynchronized(tx *rib.ReadTx) bool {
	current := p.getLink()
	return current != nil && current.hasExchangedTables(tx) && !current.needsRenegotiation()
}

// selectLinksToRenegotiate returns at most one link, unless isUrgent. That means that BGPsec must end before the view's keys do,
// and that the peers of links retain the router's routes, so their sessions can restart together.
func (r *router) selectLinksToRenegotiate() (links []*link, isUrgent bool) {
	r.table.Read(func(tx *rib.ReadTx) {
		links = slices.DeleteFunc(r.peers.listLinks(), func(current *link) bool {
			// A second restart would drop the routes that either side still retains from the first.
			return current.session.Err() != nil || !current.needsRenegotiation() || !current.sender.GetStatus(tx).HasSentEndOfRIB ||
				current.peer.receiver.IsRetaining()
		})
	})
	graceful := slices.DeleteFunc(slices.Clone(links), func(current *link) bool { return !current.session.Remote.GracefulRestart })
	if !r.signing.getState().offersBGPsec && len(graceful) > 0 {
		return graceful, true
	}
	return links[:min(len(links), 1)], false
}

// renegotiateSessions restarts the next sessions under graceful restart. Unless they are urgent, it waits for their tables.
func (r *router) renegotiateSessions(ctx context.Context) {
	var links []*link
	var isUrgent bool
	if !r.waitUntil(ctx, time.Hour, func() bool {
		links, isUrgent = r.selectLinksToRenegotiate()
		return len(links) > 0
	}) {
		return
	}
	offeredBGPsec := r.signing.getState().offersBGPsec
	timeout := r.config.RestartTime.Duration()
	if !offeredBGPsec {
		timeout = min(timeout, r.computeDowngradeTimeout())
	}
	r.restartSessions(ctx, links)
	selected := links[0]
	r.waitUntil(ctx, timeout, func() (isDone bool) {
		// The offer may have changed again meanwhile. The next call restarts that session.
		r.table.Read(func(tx *rib.ReadTx) {
			current := selected.peer.getLink()
			isDone = current != nil && current != selected && current.hasExchangedTables(tx)
		})
		return isDone || isUrgent || offeredBGPsec && !r.signing.getState().offersBGPsec
	})
}

func (r *router) restartSessions(ctx context.Context, links []*link) {
	barrierContext, cancel := context.WithTimeout(ctx, r.cycle.RefreshTimeout())
	defer cancel()
	var restarts sync.WaitGroup
	for _, selected := range links {
		restarts.Go(func() {
			_ = selected.sender.WaitOutputConsumed(barrierContext) // The session is restarted after a timeout too.
			selected.session.Close(ingress.ErrRenegotiation)
		})
	}
	restarts.Wait()
}

// computeDowngradeTimeout divides a quarter of a cycle, half of a removed cache's notice, among the BGPsec peers
// without graceful restart. They restart one at a time, because each drops the router's routes.
func (r *router) computeDowngradeTimeout() time.Duration {
	links := slices.DeleteFunc(r.peers.listLinks(), func(current *link) bool {
		remote := &current.session.Remote
		return remote.GracefulRestart || remote.BGPsecSend == familySet{} && remote.BGPsecReceive == familySet{}
	})
	return time.Duration(r.cycle) / time.Duration(4*max(len(links), 1))
}

// waitInputConsumed returns when the input received so far has been committed.
func (l *link) waitInputConsumed(ctx context.Context) error {
	if err := l.session.WaitInputConsumed(ctx); err != nil || l.session.Err() == nil {
		return err
	}
	// The session's barrier ends when it closes, but its last updates may still be in verification.
	select {
	case <-l.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
