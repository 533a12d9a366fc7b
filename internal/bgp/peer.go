package bgp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultConnectRetry    = 30 * time.Second
	minDefaultSendHoldTime = 8 * time.Minute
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

// PeerConfig describes one neighbour.
type PeerConfig struct {
	// Name identifies the peer in the log. The default is Address.
	Name string
	// Address is host:port. A host name is resolved again at each retry.
	Address string
	ASN     uint32
	// RouterID, if set, must match the peer's OPEN. It distinguishes peers that
	// share an IP address and ASN.
	RouterID netip.Addr
	// Passive disables outbound connections.
	Passive bool
	// HoldTime is at least 3 s, or zero to disable keepalives.
	HoldTime time.Duration
	// SendHoldTime defaults to the larger of 8 minutes and twice HoldTime.
	SendHoldTime time.Duration
	// ConnectRetry limits the backoff between attempts. The default is 30 s.
	ConnectRetry time.Duration
	// MD5Password enables TCP-MD5 (RFC 2385).
	MD5Password string
	// Role is the local speaker's role towards an external peer. A peer that announces a role that
	// does not match is refused, and so is one that announces none if RequireRole is set.
	Role        Role
	RequireRole bool
	// GTSMHops, unless zero, sends with TTL 255 and drops packets from more than this many hops
	// away (RFC 5082). A directly connected peer is 1 hop away.
	GTSMHops uint8
	// BFDInterval, unless zero, enables single-hop BFD (RFC 5881) with this packet interval. The
	// peer detects a failure after BFDMultiplier intervals; the default is 3.
	BFDInterval   time.Duration
	BFDMultiplier uint8
	// IsShutDown starts the peer as after Peer.Shutdown(ShutdownText).
	IsShutDown   bool
	ShutdownText string
}

// Handler is the routing side of a peer.
type Handler interface {
	// LocalCapabilities is called for each OPEN, possibly while Serve runs.
	LocalCapabilities() Capabilities
	// Serve runs once per established session, never twice at once for a peer,
	// and must return when the session ends. Returning closes the session; a
	// *Notification error is sent.
	Serve(*Session) error
}

// PeerStatus is a snapshot of a peer's connection state.
type PeerStatus struct {
	State, LastError string
	// LastSessionError is why the last established session ended. Failed attempts do not replace it.
	LastSessionError string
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

	mutex           sync.Mutex
	status          PeerStatus
	lastRemoteID    netip.Addr
	lastLoggedError string
}

// Check returns an error for settings that AddPeer would refuse, apart from the address.
func (c *PeerConfig) Check() error {
	switch {
	case c.ASN == 0:
		return errors.New("ASN must not be 0")
	case c.HoldTime != 0 && (c.HoldTime < minHoldTime || c.HoldTime > maxHoldTime):
		return fmt.Errorf("hold time %v must be 0 or between %v and %v", c.HoldTime, minHoldTime, maxHoldTime)
	case c.SendHoldTime < 0 || c.ConnectRetry < 0:
		return fmt.Errorf("send hold time %v and connect retry %v must not be negative", c.SendHoldTime, c.ConnectRetry)
	case len(c.MD5Password) > unix.TCP_MD5SIG_MAXKEYLEN:
		return fmt.Errorf("TCP-MD5 password is longer than %d bytes", unix.TCP_MD5SIG_MAXKEYLEN)
	}
	return CheckShutdownText(c.ShutdownText)
}

func (c *PeerConfig) applyDefaults(localASN uint32) {
	if c.ASN == localASN {
		c.Role = RoleNone
	}
	c.HoldTime = time.Duration(roundUpToSeconds(c.HoldTime)) * time.Second
	c.SendHoldTime = cmp.Or(c.SendHoldTime, max(minDefaultSendHoldTime, 2*c.HoldTime))
	c.ConnectRetry = cmp.Or(c.ConnectRetry, defaultConnectRetry)
}

// AddPeer starts connecting to a neighbour and accepting its connections.
func (s *Speaker) AddPeer(config PeerConfig, handler Handler) (*Peer, error) {
	host, _, err := net.SplitHostPort(config.Address)
	if err = cmp.Or(err, config.Check()); err != nil {
		return nil, fmt.Errorf("peer %s: %w", config.Address, err)
	}
	config.applyDefaults(s.config.ASN)
	p := &Peer{
		logger:  s.config.Logger.With("peer", cmp.Or(config.Name, config.Address), "asn", config.ASN),
		speaker: s, config: config, handler: handler, host: host,
		events: make(chan peerEvent), stopped: make(chan struct{}), status: PeerStatus{State: StateActive},
	}
	if config.IsShutDown {
		p.status = PeerStatus{State: StateIdle, IsShutDown: true}
	}
	// An incoming connection can use p as soon as it has an address.
	p.ctx, p.cancel = context.WithCancelCause(s.ctx)
	if address, err := netip.ParseAddr(host); err == nil {
		if err := s.setPeerAddresses(p, []netip.Addr{canonicalizeAddress(address)}); err != nil {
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
		(&peerMachine{peer: p}).processEvents()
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
	return p.status
}

func (p *Peer) setState(state string, isShutDown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.State, p.status.IsShutDown = state, isShutDown
}

func (p *Peer) setRemoteID(routerID netip.Addr) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastRemoteID = routerID
}

// checkOpen returns a *Notification unless open identifies this peer.
func (p *Peer) checkOpen(open *openMessage) error {
	switch local := p.speaker.config; {
	case open.asn != p.config.ASN:
		return newNotification(CodeOpen, subcodeBadPeerAS, "peer ASN is %d, expected %d", open.asn, p.config.ASN)
	case p.config.RouterID.IsValid() && open.routerID != p.config.RouterID:
		return newNotification(CodeOpen, subcodeBadIdentifier, "peer router ID is %v, expected %v", open.routerID, p.config.RouterID)
	case open.asn == local.ASN && open.routerID == local.RouterID:
		return newNotification(CodeOpen, subcodeBadIdentifier, "internal peer uses the local router ID %v", open.routerID)
	}
	return p.config.checkRole(open.capabilities.Role)
}

// rankOpen returns the preference that Speaker.findPeer describes, or 0 if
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

// resolveHost updates the addresses from which the peer may connect.
func (p *Peer) resolveHost() error {
	addresses, err := net.DefaultResolver.LookupNetIP(p.ctx, "ip", p.host)
	if err != nil {
		return err
	}
	for index, address := range addresses {
		addresses[index] = canonicalizeAddress(address)
	}
	return p.speaker.setPeerAddresses(p, addresses)
}

// openConnection resolves the host and, unless the peer is passive, dials it.
func (p *Peer) openConnection() (*handshake, error) {
	if err := p.resolveHost(); err != nil || p.config.Passive {
		return nil, err
	}
	dialer := net.Dialer{Timeout: max(p.config.ConnectRetry, minHoldTime), KeepAlive: -1, Control: p.configureSocket}
	dialer.SetMultipathTCP(false)
	if local, _ := p.speaker.Addr().(*net.TCPAddr); !local.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	connection, err := dialer.DialContext(p.ctx, "tcp", p.config.Address)
	if err != nil {
		return nil, err
	}
	return newHandshake(connection.(*net.TCPConn), false), nil
}

func (p *Peer) configureSocket(_, address string, socket syscall.RawConn) error {
	deferPortSelection(socket)
	if p.config.MD5Password == "" {
		return nil
	}
	endpoint, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	return setMD5Password(socket, canonicalizeAddress(endpoint.Addr()), p.config.MD5Password)
}
