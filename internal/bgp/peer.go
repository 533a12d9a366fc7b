package bgp

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp/bfd"
)

// Values of PeerStatus.State (RFC 4271 section 8).
const (
	StateIdle        = "idle"
	StateConnect     = "connect"
	StateActive      = "active"
	StateOpenSent    = "open_sent"
	StateOpenConfirm = "open_confirm"
	StateEstablished = "established"
)

// Handler is the routing side of a peer.
type Handler interface {
	// LocalCapabilities is called for each OPEN, possibly while Serve runs.
	LocalCapabilities() Capabilities
	// Serve runs once per established session, never twice at once for a peer,
	// and must return when the session ends. Returning closes the session; a
	// *Notification error is sent.
	Serve(*Session) error
}

// CapabilityChecker is a Handler that can refuse an OPEN, with a *Notification, before a session is established.
type CapabilityChecker interface {
	CheckCapabilities(remote *Capabilities) error
}

// RouteRetainer is a Handler that keeps routes after a session has ended (RFC 4724).
type RouteRetainer interface {
	// DropRetainedRoutes is called after a path failure, Peer.Shutdown or Peer.Reset, once Serve has
	// returned for the session that was open then. A later session may have started.
	DropRetainedRoutes()
}

// PeerStatus is a snapshot of a peer's connection state.
type PeerStatus struct {
	State, LastError string
	// LastSessionError is why the last established session ended. Failed attempts do not replace it.
	LastSessionError string
	// BFDState is empty without BFD, and otherwise "down", "init", "up" or BFDUnavailable.
	BFDState string
	// IsBFDOverdue is true if BFD has not been up for too long, although the session is established.
	IsBFDOverdue bool
	// IsShutDown is true between Peer.Shutdown and Peer.Enable.
	IsShutDown bool
}

// Peer maintains a session with one neighbour.
type Peer struct {
	speaker *Speaker
	config  PeerConfig
	handler Handler
	logger  *slog.Logger
	host    string
	ctx     context.Context
	cancel  context.CancelCauseFunc
	events  chan peerEvent
	stopped chan struct{}
	// pathFailures signals ReportPathFailure to the state machine.
	pathFailures chan struct{}
	// hasDialledOtherSpeaker is true once an outbound connection has received an OPEN with another ASN or router ID.
	hasDialledOtherSpeaker atomic.Bool

	mutex           sync.Mutex
	status          PeerStatus
	lastRemoteID    netip.Addr
	lastLoggedError string
	// session is nil once its handler has returned. previousEndedAt is when the last such session was closed.
	session         *Session
	previousEndedAt time.Time
	// bfdLastUpAt is when BFD last left the state "up".
	bfdLastUpAt time.Time
}

// AddPeer starts connecting to a neighbour and accepting its connections.
func (s *Speaker) AddPeer(config PeerConfig, handler Handler) (*Peer, error) {
	host, _, err := net.SplitHostPort(config.Address)
	err = cmp.Or(err, config.Check())
	if err != nil {
		return nil, fmt.Errorf("peer %s: %w", config.Address, err)
	}
	config.applyDefaults(s.config.ASN)
	p := &Peer{
		logger:  s.config.Logger.With("peer", cmp.Or(config.Name, config.Address), "asn", config.ASN),
		speaker: s, config: config, handler: handler, host: host,
		events: make(chan peerEvent), stopped: make(chan struct{}), status: PeerStatus{State: StateActive},
		pathFailures: make(chan struct{}, 1),
	}
	if config.IsShutDown {
		p.status = PeerStatus{State: StateIdle, IsShutDown: true}
	}
	if config.BFDInterval != 0 {
		p.status.BFDState = bfd.StateDown.String()
	}
	// An incoming connection can use p as soon as it has an address.
	p.ctx, p.cancel = context.WithCancelCause(s.ctx)
	if address, err := netip.ParseAddr(host); err == nil {
		err := s.setPeerAddresses(p, []netip.Addr{canonicalizeAddress(address)})
		if err != nil {
			p.cancel(err)
			return nil, fmt.Errorf("peer %s: %w", config.Address, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, ErrSpeakerClosed
	}
	s.goroutines.Go(func() {
		defer close(p.stopped)
		(&peerMachine{peer: p, bfd: bfdMonitor{peer: p}}).processEvents()
		// Removing a TCP-MD5 key fails only if the listener is closed.
		_ = s.setPeerAddresses(p, nil)
	})
	return p, nil
}

// Close ends the session with a Cease, waits for Handler.Serve to return and
// removes the peer. It must not be called from Serve.
func (p *Peer) Close() {
	p.cancel(newNotification(CodeCease, CeasePeerDeconfigured, "peer removed"))
	<-p.stopped
}

// Status returns the connection state and the most recent error.
func (p *Peer) Status() PeerStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.status
	status.IsBFDOverdue = p.isBFDOverdue()
	return status
}

func (p *Peer) setState(state string, isShutDown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.State = state
	p.status.IsShutDown = isShutDown
}

// ReportPathFailure closes the session, if there is one, with reason, and ends a graceful restart. It does not block.
func (p *Peer) ReportPathFailure(reason *Notification) {
	p.mutex.Lock()
	session := p.session
	p.mutex.Unlock()
	if session != nil {
		session.CloseWithoutRestart(reason)
	}
	notify.Send(p.pathFailures)
}

// setSession records a new session or, with nil, that the handler of the current one has returned.
func (p *Peer) setSession(session *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if session == nil {
		p.previousEndedAt = p.session.closedAt
	} else {
		p.lastRemoteID = session.RemoteID
	}
	p.session = session
}

// getSessionTimes returns when the open session started, if there is one, and when a session last ended.
func (p *Peer) getSessionTimes() (startedAt, endedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.session == nil:
		return time.Time{}, p.previousEndedAt
	case p.session.Err() != nil:
		return time.Time{}, p.session.closedAt
	case isClosedByPeer(p.session.socket): // The reader is busy, or has been paused.
		return time.Time{}, time.Now()
	}
	return p.session.startedAt, p.previousEndedAt
}

// checkOpen returns a *Notification unless open identifies this peer.
func (p *Peer) checkOpen(open *openMessage) error {
	switch local := p.speaker.config; {
	case open.asn != p.config.ASN:
		return newNotification(CodeOpen, subcodeBadPeerAS, "peer ASN is %d, expected %d", open.asn, p.config.ASN)
	case p.config.RouterID.IsValid() && open.routerID != p.config.RouterID:
		return newNotification(CodeOpen, subcodeBadIdentifier, "peer router ID is %v, expected %v", open.routerID, p.config.RouterID)
	case open.holdTime == 0 && p.config.RequiresKeepalives:
		return newNotification(CodeOpen, subcodeUnacceptableHoldTime,
			"peer offers hold time 0, expected at least %v: it would keep revoked routes after a failure of this router", minHoldTime)
	case open.asn == local.ASN && open.routerID == local.RouterID:
		return newNotification(CodeOpen, subcodeBadIdentifier, "internal peer uses the local router ID %v", open.routerID)
	}
	if checker, ok := p.handler.(CapabilityChecker); ok {
		if err := checker.CheckCapabilities(&open.capabilities); err != nil {
			return err
		}
	}
	return p.config.checkRole(open.capabilities.Role)
}

// rankOpen returns the preference that findPeer describes, or 0 if
// open cannot be from this peer.
func (p *Peer) rankOpen(open *openMessage) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case open.asn != p.config.ASN || p.checkOpen(open) != nil:
		return 0
	case p.config.RouterID.IsValid():
		return 4
	case p.lastRemoteID == open.routerID:
		return 3
	case p.status.State != StateEstablished && p.status.State != StateOpenConfirm:
		return 2
	default:
		return 1
	}
}
