package bgp

import (
	"errors"
	"time"
)

// SessionDelayer is a Handler that can delay a session after the peer's OPEN.
type SessionDelayer interface {
	// GetAdmission returns a channel that is closed when a peer with the capabilities remote may have a session, or nil for at once.
	GetAdmission(remote *Capabilities) <-chan struct{}
}

// errOfferOutdated sends no NOTIFICATION, after which the peer would drop the routes that it retains.
var errOfferOutdated = errors.New("the BGPsec offer has changed since the OPEN")

// waitForAdmission follows the peer's OPEN, and precedes the answer to it.
func (p *Peer) waitForAdmission(h *handshake) error {
	delayer, isDelayer := p.handler.(SessionDelayer)
	if !isDelayer {
		return nil
	}
	if admission := delayer.GetAdmission(&h.remote.capabilities); admission != nil {
		select {
		case <-admission:
		case <-p.ctx.Done():
		}
		// This fails only on a closed connection, which the next operation reports.
		_ = h.connection.SetDeadline(time.Now().Add(handshakeTimeout))
	}
	sent := &h.offer.complete.capabilities // It is zero on an inbound connection.
	isRelay := (sent.Features & h.remote.capabilities.Features).Has(FeatureRelay)
	if sent.Features.Has(FeatureAwaitsView) && !isRelay && sent.BGPsecSend != p.handler.LocalCapabilities().BGPsecSend {
		return errOfferOutdated
	}
	return nil
}
