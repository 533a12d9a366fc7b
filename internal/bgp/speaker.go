package bgp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/bgp/bfd"
)

// pendingConnectionsPerPeer bounds the accepted connections of one source address that have not yet sent an OPEN.
const pendingConnectionsPerPeer = 4

// ErrSpeakerClosed is the close reason of sessions ended by Speaker.Close.
var ErrSpeakerClosed = errors.New("BGP speaker closed")

// SpeakerConfig holds the local identity of a Speaker.
type SpeakerConfig struct {
	ASN      uint32
	RouterID netip.Addr
	// Listen is host:port. A specific host is also the default source of outbound connections.
	Listen string
	// Logger is optional.
	Logger *slog.Logger
}

// Speaker owns a listening socket and the peers that share it.
type Speaker struct {
	config SpeakerConfig
	// listenAddress has the zone of config.Listen.
	listenAddress netip.Addr
	ctx           context.Context
	cancel        context.CancelCauseFunc
	goroutines    sync.WaitGroup
	bfdService    bfd.Service

	mutex    sync.Mutex
	listener host.Listener
	sources  map[netip.Addr]*source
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
	reserveDescriptors()
	if config.ASN == 0 || !config.RouterID.Is4() || config.RouterID.IsUnspecified() {
		return nil, fmt.Errorf("BGP speaker requires a non-zero ASN and IPv4 router ID, not %d and %v", config.ASN, config.RouterID)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	listener, err := openListener(config.Listen)
	if err != nil {
		return nil, err
	}
	s := &Speaker{config: config, listener: listener, listenAddress: getHostAddress(listener.Addr()), sources: map[netip.Addr]*source{}}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	if endpoint, _ := netip.ParseAddrPort(config.Listen); endpoint.Addr().Zone() != "" {
		s.listenAddress = endpoint.Addr()
		boundIndex, _ := resolveZone(s.listenAddress.Zone()) // After an error, the next interface with that name is new.
		s.goroutines.Go(func() { s.followListenerZone(boundIndex) })
	}
	s.goroutines.Go(func() { s.acceptConnections(listener) })
	return s, nil
}

// Close closes every connection without a NOTIFICATION, so that peers retain
// routes under graceful restart, and waits for every Handler.Serve to return.
func (s *Speaker) Close() {
	s.mutex.Lock()
	s.cancel(ErrSpeakerClosed)
	_ = s.listener.Close()
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.bfdService.Close()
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
	peer, err := s.identifyPeer(h, origin)
	if err != nil {
		s.config.Logger.Debug("refused a BGP connection", "source", h.connection.RemoteAddr(), "error", err)
		h.closeConnection(err)
		return
	}
	peer.sendEvent(peerEvent{eventOpenReceived, h, peer.waitForAdmission(h)})
}

// identifyPeer reads the OPEN of h and returns its peer. A fault that precedes the OPEN is recorded
// at the peers that it may concern.
func (s *Speaker) identifyPeer(h *handshake, origin *source) (*Peer, error) {
	s.mutex.Lock()
	peers := slices.Clone(origin.peers)
	s.mutex.Unlock()
	var candidates []*Peer
	var endpointErr error
	for _, peer := range peers {
		endpointErr = peer.checkEndpoint(getHostAddress(h.connection.LocalAddr()), h.interfaceIndex)
		if endpointErr == nil {
			candidates = append(candidates, peer)
		}
	}
	if len(peers) == 1 && endpointErr != nil {
		peers[0].recordError(endpointErr)
		return nil, endpointErr
	}
	err := acceptWithGTSM(h.connection, origin.gtsmHops)
	if err != nil {
		for _, candidate := range candidates {
			candidate.recordError(err)
		}
		return nil, err
	}
	err = h.readOpen()
	if err != nil {
		return nil, err
	}
	return findPeer(candidates, &h.remote)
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
			best = peer
			bestRank = rank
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
				errs = append(errs, setListenerPassword(s.listener, address, ""))
			}
		}
	}
	for _, address := range addresses {
		errs = append(errs, s.addPeerAddress(peer, address))
	}
	return errors.Join(errs...)
}

func (s *Speaker) addPeerAddress(peer *Peer, address netip.Addr) error {
	origin := s.sources[address]
	if origin == nil {
		err := protectListener(s.listener, address, &peer.config)
		if err != nil {
			return err
		}
		s.sources[address] = &source{peers: []*Peer{peer}, gtsmHops: peer.config.GTSMHops}
		return nil
	}
	err := peer.config.CheckSharedAddress(&origin.peers[0].config, address)
	if err == nil && !slices.Contains(origin.peers, peer) {
		origin.peers = append(origin.peers, peer)
	}
	return err
}

// CheckConflicts returns an error if AddPeer would refuse config because of the present addresses of a peer for which isKept is true.
func (s *Speaker) CheckConflicts(config *PeerConfig, isKept func(*Peer) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	address := config.GetLiteralAddress()
	if origin := s.sources[address]; origin != nil && slices.ContainsFunc(origin.peers, isKept) {
		return config.CheckSharedAddress(&origin.peers[0].config, address)
	}
	return nil
}
