package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/bgp"
)

// errRenegotiation closes a session without a NOTIFICATION, so that both sides retain their routes.
var errRenegotiation = errors.New("renegotiating BGPsec")

// runSpeaker starts BGP once the router can sign or has waited long enough, and stops it when ctx ends.
func (r *router) runSpeaker(ctx context.Context) error {
	if len(r.config.Caches) > 0 {
		r.waitUntil(ctx, r.config.ViewWait.Duration(), func() bool {
			return r.fresh && (!r.config.BGPsec || r.signer.offersBGPsec && r.signer.key != nil)
		})
		r.monitorSignal.notify()
	}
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
	r.mutex.Lock()
	r.stopping = true
	r.mutex.Unlock()
	if r.speaker != nil {
		r.speaker.Close()
	}
}

// connectPeers hands new peers to the speaker. The caller holds configMutex.
func (r *router) connectPeers() error {
	for _, p := range r.peers {
		if r.speaker == nil || p.connector.Load() != nil {
			continue
		}
		connector, err := r.speaker.AddPeer(bgp.PeerConfig{
			Address: p.config.Address, ASN: p.config.ASN, RouterID: p.config.RouterID, Passive: p.config.Passive,
			MD5Password: p.config.MD5Password, HoldTime: r.config.HoldTime.Duration(),
			SendHoldTime: r.config.SendHoldTime.Duration(), ConnectRetry: r.config.ConnectRetry.Duration(),
		}, p)
		if err != nil {
			return fmt.Errorf("peer %q: %w", p.config.Name, err)
		}
		p.connector.Store(connector)
	}
	return nil
}

// waitUntil waits for condition, which is evaluated with the mutex held whenever a session or the
// signing state has changed. Only the goroutine of runSpeaker may call it.
func (r *router) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		r.mutex.Lock()
		satisfied := condition()
		r.mutex.Unlock()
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
func (p *peer) needsRenegotiation() bool {
	if p.output == nil {
		return false
	}
	session := p.output.session
	peerOffersBGPsec := session.Remote.BGPsecSend != familySet{} || session.Remote.BGPsecReceive != familySet{}
	return peerOffersBGPsec && session.Local.BGPsecSend != selectFamilies(p.router.signer.offersBGPsec)
}

func (p *peer) isSynchronized() bool {
	return p.output != nil && p.output.sentEndOfRIB && p.awaitsEndOfRIB == familySet{} && !p.needsRenegotiation()
}

// renegotiateOneSession restarts one session under graceful restart, and waits for its tables to be exchanged.
func (r *router) renegotiateOneSession(ctx context.Context) {
	var selected *output
	if r.waitUntil(ctx, time.Hour, func() bool {
		if index := slices.IndexFunc(r.peers, (*peer).needsRenegotiation); index >= 0 {
			selected = r.peers[index].output
		}
		return selected != nil
	}) {
		selected.session.Close(errRenegotiation)
		r.waitUntil(ctx, r.config.RestartTime.Duration(), func() bool {
			return selected.peer.output != selected && selected.peer.isSynchronized()
		})
	}
}

// waitForSessions runs a barrier on every BGPsec session at once.
func (r *router) waitForSessions(ctx context.Context, barrier func(*output, context.Context) error) error {
	r.mutex.Lock()
	outputs := slices.Clone(r.outputs)
	r.mutex.Unlock()
	var group errgroup.Group
	for _, output := range outputs {
		if output.sendsBGPsec() || output.session.Encoding.BGPsec != (familySet{}) {
			group.Go(func() error { return barrier(output, ctx) })
		}
	}
	return group.Wait()
}

// waitInputConsumed returns when the input received so far has been committed.
func (o *output) waitInputConsumed(ctx context.Context) error {
	if err := o.session.WaitInputConsumed(ctx); err != nil || o.session.Err() == nil {
		return err
	}
	// The session's barrier ends when it closes, but its last updates may still be in verification.
	select {
	case <-o.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
