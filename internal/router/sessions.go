package router

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
)

// runSpeaker starts BGP once the router can sign or has waited long enough, and stops it when ctx ends.
func (r *router) runSpeaker(ctx context.Context) error {
	r.waitUntil(ctx, r.computeViewWait(), r.isReadyToValidate)
	r.egress.UpdateOrigins()
	notify.Send(r.signals.monitor)
	defer r.stopSpeaker()
	if err := r.startSpeaker(); err != nil {
		return err
	}
	r.deferAdvertising(ctx)
	for ctx.Err() == nil {
		r.renegotiateOneSession(ctx)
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

// needsRenegotiation reports whether the session was opened with another BGPsec offer than today's.
// A peer that offered no BGPsec has nothing to gain, and restarts the session itself when it does.
// If both lacked a view, neither has seen an offer, and only FeatureBGPsecConfigured tells them from legacy routers.
func (l *link) needsRenegotiation() bool {
	session := l.session
	peerOffersBGPsec := session.Remote.BGPsecSend != familySet{} || session.Remote.BGPsecReceive != familySet{}
	send, receive := l.peer.getBGPsecOffer()
	mayPeerAwaitOffer := session.Local.BGPsecSend == familySet{} && session.Features.Has(bgp.FeatureBGPsecConfigured)
	return (peerOffersBGPsec || mayPeerAwaitOffer) && (session.Local.BGPsecSend != send || session.Local.BGPsecReceive != receive)
}

func (p *peer) isSynchronized(tx *rib.ReadTx) bool {
	current := p.getLink()
	return current != nil && current.sender.GetStatus(tx).HasSentEndOfRIB && !p.receiver.AwaitsEndOfRIB() && !current.needsRenegotiation()
}

// findLinkToRenegotiate returns nil if there is none.
func (r *router) findLinkToRenegotiate() (selected *link) {
	r.table.Read(func(tx *rib.ReadTx) {
		for _, current := range r.peers.listLinks() {
			// A second restart would drop the routes that either side still retains from the first.
			if current.needsRenegotiation() && current.sender.GetStatus(tx).HasSentEndOfRIB && !current.peer.receiver.IsRetaining() {
				selected = current
				return
			}
		}
	})
	return selected
}

// renegotiateOneSession restarts one session under graceful restart, and waits for its tables to be exchanged.
func (r *router) renegotiateOneSession(ctx context.Context) {
	var selected *link
	r.waitUntil(ctx, time.Hour, func() bool {
		selected = r.findLinkToRenegotiate()
		return selected != nil
	})
	if selected == nil {
		return
	}
	barrierContext, cancel := context.WithTimeout(ctx, r.cycle.RefreshTimeout())
	_ = selected.sender.WaitOutputConsumed(barrierContext) // The session is restarted after a timeout too.
	cancel()
	selected.session.Close(ingress.ErrRenegotiation)
	r.waitUntil(ctx, r.config.RestartTime.Duration(), func() (isDone bool) {
		r.table.Read(func(tx *rib.ReadTx) { isDone = selected.peer.getLink() != selected && selected.peer.isSynchronized(tx) })
		return isDone
	})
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
