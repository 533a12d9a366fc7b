package router

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// runSpeaker starts BGP once the router can sign or has waited long enough, and stops it when ctx ends.
func (r *router) runSpeaker(ctx context.Context) error {
	r.waitUntil(ctx, r.computeViewWait(), r.isReadyToValidate)
	r.monitorSignal.notify()
	defer r.stopSpeaker()
	if err := r.startSpeaker(); err != nil {
		return err
	}
	r.deferAdvertising(ctx)
	r.daemon.SetReady(true)
	for ctx.Err() == nil {
		r.renegotiateOneSession(ctx)
	}
	return nil
}

func (r *router) startSpeaker() (err error) {
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	r.speaker, err = bgp.NewSpeaker(bgp.SpeakerConfig{ASN: r.config.ASN, RouterID: r.config.RouterID, Listen: r.config.Listen, Logger: r.logger})
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	return r.connectPeers()
}

func (r *router) stopSpeaker() {
	r.configMutex.Lock()
	defer r.configMutex.Unlock()
	r.table.Update(transition.CauseSession, func(*rib.Tx) { r.stopping = true })
	if r.speaker != nil {
		r.speaker.Close()
	}
	for _, p := range r.peers {
		p.receiver.Stop()
	}
}

// connectPeers hands new peers to the speaker. The caller holds configMutex.
func (r *router) connectPeers() error {
	for _, p := range r.peers {
		if r.speaker == nil || p.connector.Load() != nil {
			continue
		}
		connector, err := r.speaker.AddPeer(p.getSpeakerConfig(), p)
		if err != nil {
			return fmt.Errorf("peer %q: %w", p.config.Name, err)
		}
		p.connector.Store(connector)
	}
	return nil
}

// waitUntil waits for condition, which is evaluated within a transaction whenever a session or the
// signing state has changed. Only the goroutine of runSpeaker may call it.
func (r *router) waitUntil(ctx context.Context, timeout time.Duration, condition func(*rib.ReadTx) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		var satisfied bool
		r.table.Read(func(tx *rib.ReadTx) { satisfied = condition(tx) })
		if satisfied {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-r.sessionSignal:
		}
	}
}

// needsRenegotiation reports whether the session was opened with another BGPsec offer than today's.
// A peer that offered no BGPsec has nothing to gain, and restarts the session itself when it does.
// If both lacked a view, neither has seen an offer, and only FeatureBGPsecConfigured tells them from legacy routers.
func (p *peer) needsRenegotiation() bool {
	if p.link == nil {
		return false
	}
	session := p.link.session
	peerOffersBGPsec := session.Remote.BGPsecSend != familySet{} || session.Remote.BGPsecReceive != familySet{}
	send, receive := p.getBGPsecOffer()
	mayPeerAwaitOffer := session.Local.BGPsecSend == familySet{} && session.Features.Has(bgp.FeatureBGPsecConfigured)
	return (peerOffersBGPsec || mayPeerAwaitOffer) && (session.Local.BGPsecSend != send || session.Local.BGPsecReceive != receive)
}

func (p *peer) isSynchronized(tx *rib.ReadTx) bool {
	return p.link != nil && p.link.sender.GetStatus(tx).HasSentEndOfRIB && !p.receiver.AwaitsEndOfRIB() && !p.needsRenegotiation()
}

// renegotiateOneSession restarts one session under graceful restart, and waits for its tables to be exchanged.
func (r *router) renegotiateOneSession(ctx context.Context) {
	var selected *link
	if r.waitUntil(ctx, time.Hour, func(tx *rib.ReadTx) bool {
		// A second restart would drop the routes that either side still retains from the first.
		if index := slices.IndexFunc(r.peers, func(p *peer) bool {
			return p.needsRenegotiation() && p.link.sender.GetStatus(tx).HasSentEndOfRIB && !p.receiver.IsRetaining()
		}); index >= 0 {
			selected = r.peers[index].link
		}
		return selected != nil
	}) {
		barrierContext, cancel := context.WithTimeout(ctx, r.cycle.RefreshTimeout())
		_ = selected.sender.WaitOutputConsumed(barrierContext) // The session is restarted after a timeout too.
		cancel()
		selected.session.Close(ingress.ErrRenegotiation)
		r.waitUntil(ctx, r.config.RestartTime.Duration(), func(tx *rib.ReadTx) bool {
			return selected.peer.link != selected && selected.peer.isSynchronized(tx)
		})
	}
}

func (r *router) listBGPsecLinks() []*link {
	return slices.DeleteFunc(r.listLinks(), func(current *link) bool {
		return !current.sender.SendsBGPsec() && current.session.Encoding.BGPsec == familySet{}
	})
}

func (r *router) listLinks() (links []*link) {
	r.table.Read(func(*rib.ReadTx) {
		for _, p := range r.peers {
			if p.link != nil {
				links = append(links, p.link)
			}
		}
	})
	return links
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
