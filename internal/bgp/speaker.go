package bgp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/bgp/bfd"
)

const (
	// pendingConnectionsPerPeer bounds the accepted connections of one source
	// address that have not yet sent an OPEN.
	pendingConnectionsPerPeer = 4
	acceptRetryDelay          = 100 * time.Millisecond
)

// ErrSpeakerClosed is the close reason of sessions ended by Speaker.Close.
var ErrSpeakerClosed = errors.New("BGP speaker closed")

// SpeakerConfig holds the local identity of a Speaker.
type SpeakerConfig struct {
	ASN      uint32
	RouterID netip.Addr
	// Listen is host:port. A specific host is also the source of outbound
	// connections.
	Listen string
	// Logger is optional.
	Logger *slog.Logger
}

// Speaker owns a listening socket and the peers that share it.
type Speaker struct {
	config     SpeakerConfig
	listener   *net.TCPListener
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	bfdService bfd.Service

	mutex   sync.Mutex
	sources map[netip.Addr]*source
}

// source is the set of peers at one IP address.
type source struct {
	peers        []*Peer
	pendingCount int
	// gtsmHops is constant.
	gtsmHops uint8
}

// NewSpeaker starts listening. Connections from addresses without a peer are
// closed at once.
func NewSpeaker(config SpeakerConfig) (*Speaker, error) {
	if config.ASN == 0 || !config.RouterID.Is4() || config.RouterID.IsUnspecified() {
		return nil, fmt.Errorf("BGP speaker requires a non-zero ASN and IPv4 router ID, not %d and %v", config.ASN, config.RouterID)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	listenConfig := net.ListenConfig{KeepAlive: -1}
	// Multipath TCP, the default for listeners, does not support TCP-MD5.
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("open BGP listener: %w", err)
	}
	s := &Speaker{config: config, listener: listener.(*net.TCPListener), sources: map[netip.Addr]*source{}}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.goroutines.Go(s.acceptConnections)
	return s, nil
}

// Addr returns the listening address.
func (s *Speaker) Addr() net.Addr { return s.listener.Addr() }

// Close closes every connection without a NOTIFICATION, so that peers retain
// routes under graceful restart, and waits for every Handler.Serve to return.
func (s *Speaker) Close() {
	s.mutex.Lock()
	s.cancel(ErrSpeakerClosed)
	s.mutex.Unlock()
	_ = s.listener.Close()
	s.goroutines.Wait()
	s.bfdService.Close()
}

func (s *Speaker) acceptConnections() {
	for s.ctx.Err() == nil {
		connection, err := s.listener.AcceptTCP()
		if err != nil {
			if !errors.Is(err, net.ErrClosed) {
				s.config.Logger.Warn("cannot accept a BGP connection", "error", err)
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		if origin := s.admitConnection(getHostAddress(connection.RemoteAddr())); origin != nil {
			s.goroutines.Go(func() { s.identifyConnection(newHandshake(connection, true), origin) })
			continue
		}
		s.config.Logger.Debug("refused a BGP connection: unknown source or too many pending connections", "source", connection.RemoteAddr())
		_ = connection.Close()
	}
}

// admitConnection counts a pending connection from address, or returns nil.
func (s *Speaker) admitConnection(address netip.Addr) *source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	origin := s.sources[address]
	if origin == nil || origin.pendingCount >= pendingConnectionsPerPeer*len(origin.peers) {
		return nil
	}
	origin.pendingCount++
	return origin
}

// identifyConnection reads the OPEN and passes the connection to its peer.
func (s *Speaker) identifyConnection(h *handshake, origin *source) {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		origin.pendingCount--
	}()
	stop := context.AfterFunc(s.ctx, func() { h.closeConnection(nil) })
	defer stop()
	var peer *Peer
	err := acceptWithGTSM(h.connection, origin.gtsmHops)
	if err == nil {
		err = h.readOpen()
	} else {
		for _, candidate := range s.listCandidates(origin, h) {
			candidate.recordError(err)
		}
	}
	if err == nil {
		peer, err = findPeer(s.listCandidates(origin, h), &h.remote)
	}
	if err != nil {
		s.config.Logger.Debug("refused a BGP connection", "source", h.connection.RemoteAddr(), "error", err)
		h.closeConnection(err)
		return
	}
	peer.sendEvent(peerEvent{kind: eventOpenReceived, handshake: h})
}

// listCandidates returns the peers at origin that may connect through the interface of h.
func (s *Speaker) listCandidates(origin *source, h *handshake) []*Peer {
	s.mutex.Lock()
	peers := slices.Clone(origin.peers)
	s.mutex.Unlock()
	zone := h.connection.RemoteAddr().(*net.TCPAddr).Zone
	return slices.DeleteFunc(peers, func(peer *Peer) bool { return !peer.acceptsZone(zone) })
}

// findPeer selects the candidate that sent open. Among peers with the
// same ASN it prefers the configured router ID, then the router ID of the last
// session, then a peer without a session.
func findPeer(candidates []*Peer, open *openMessage) (*Peer, error) {
	if len(candidates) == 1 {
		// The peer checks open itself, and shows a mismatch in its status.
		return candidates[0], nil
	}
	var best *Peer
	bestRank := 0
	for _, peer := range candidates {
		if rank := peer.rankOpen(open); rank > bestRank {
			best, bestRank = peer, rank
		}
	}
	if best == nil {
		return nil, newNotification(CodeOpen, subcodeBadPeerAS, "no peer has ASN %d and router ID %v", open.asn, open.routerID)
	}
	return best, nil
}

// setPeerAddresses replaces the addresses from which peer may connect, and
// their TCP-MD5 keys on the listener.
func (s *Speaker) setPeerAddresses(peer *Peer, addresses []netip.Addr) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var errs []error
	for address, origin := range s.sources {
		if !slices.Contains(addresses, address) {
			origin.peers = slices.DeleteFunc(origin.peers, func(other *Peer) bool { return other == peer })
		}
		if len(origin.peers) == 0 {
			delete(s.sources, address)
			if peer.config.MD5Password != "" {
				errs = append(errs, s.setListenerPassword(address, ""))
			}
		}
	}
	for _, address := range addresses {
		errs = append(errs, s.addPeerAddress(peer, address))
	}
	return errors.Join(errs...)
}

func (s *Speaker) addPeerAddress(peer *Peer, address netip.Addr) error {
	password := peer.config.MD5Password
	switch origin := s.sources[address]; {
	case origin == nil:
		if peer.config.GTSMHops != 0 {
			if err := prepareListenerForGTSM(s.listener, address); err != nil {
				return err
			}
		}
		if password != "" {
			if err := s.setListenerPassword(address, password); err != nil {
				return err
			}
		}
		s.sources[address] = &source{peers: []*Peer{peer}, gtsmHops: peer.config.GTSMHops}
	case origin.peers[0].config.MD5Password != password:
		return fmt.Errorf("peers at %v have different TCP-MD5 passwords, but a listener has one per address", address)
	case origin.gtsmHops != peer.config.GTSMHops:
		return fmt.Errorf("peers at %v have different GTSM settings, but a listener has one per address", address)
	case !slices.Contains(origin.peers, peer):
		origin.peers = append(origin.peers, peer)
	}
	return nil
}

func (s *Speaker) setListenerPassword(address netip.Addr, password string) error {
	socket, err := s.listener.SyscallConn()
	if err != nil {
		return err
	}
	return setMD5Password(socket, address, password)
}
