package rtr

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// MaxSessionCount bounds the sessions of one listener. A router can have a direct and a relayed one.
const MaxSessionCount = 2 * 8192

// ServerOptions configures a Server.
type ServerOptions struct {
	Cycle time.Duration
	// SessionID must differ from that of the previous server at the same address.
	SessionID   uint16
	FirstSerial uint32
	// SessionLimit replaces MaxSessionCount unless it is 0.
	SessionLimit int
	// Credentials are required by ServeTLS.
	Credentials *identity.Credentials
	// OnReport receives each authorized report, and OnRefreshRequest each refresh request.
	// Both are optional, are called concurrently and must not block.
	OnReport         func(api.RouterReport)
	OnRefreshRequest func()
	// OnDisconnect, likewise, receives the last report of a router whose process seems to have ended. See disconnect.go.
	OnDisconnect func(api.RouterReport)
	// OnBatch, if set, receives each unverified batch that a router returns. It is called concurrently.
	OnBatch func(revocation.Batch)
	// ForwardRenewal, if set, passes on the verified requests of RenewalProtocol.
	ForwardRenewal func(context.Context, identity.RenewalRequest) (api.RenewalAnswer, error)
	// GetRepositoryTime, if set, returns the time that accompanies revocation records, or zero for none.
	GetRepositoryTime func() time.Time
	Logger            *slog.Logger
}

// Server serves one changing data set. It answers No Data Available until the first Publish.
type Server struct {
	options ServerOptions
	current atomic.Pointer[snapshot]
	// connectionLog limits the lines about failed connections, which any client can cause.
	connectionLog rate.Sometimes
	probes        atomic.Pointer[probeLists]
	// revocations is nil before the first SetRevocations.
	revocations    atomic.Pointer[revocation.Log]
	lastRecordPage atomic.Pointer[recordPage]
	batches        atomic.Pointer[revocation.HeldBatches]
	// heldKeysByAddress maps a netip.Addr to its *addressKeys while the data is stale.
	heldKeysByAddress sync.Map

	mutex    sync.Mutex // also serializes Publish
	sessions map[*serverSession]struct{}
}

// NewServer returns a server without data.
func NewServer(options ServerOptions) *Server {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	server := &Server{options: options, sessions: map[*serverSession]struct{}{}}
	server.connectionLog = rate.Sometimes{First: 10, Interval: 10 * time.Second}
	server.probes.Store(new(probeLists))
	server.batches.Store(new(revocation.HeldBatches))
	return server
}

// Publish replaces the data and notifies the routers. Keys and RetiredKeys may be unsorted and contain
// duplicates, and ROAs may be nil. Keys or ROAs that come from GetData cost nothing.
func (s *Server) Publish(data Data) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := cmp.Or(s.GetData(), &Data{})
	if !sortedset.IsSame(previous.Keys, data.Keys) {
		data.Keys = normalizeKeys(data.Keys)
	}
	data.RetiredKeys = sortedset.New(data.RetiredKeys, compareRetiredKeys)
	s.replaceData(data, slices.Collect(sortedset.Diff(previous.Keys, data.Keys, compareKeys)))
}

// PublishChanges is Publish for the keys being served, but with the result of listKeys for each of asns. It ignores data.Keys.
// asns and data.RetiredKeys must be sorted and distinct. It compares only the keys of asns.
func (s *Server) PublishChanges(data Data, asns []uint32, listKeys func(asn uint32) []Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, getASN := cmp.Or(s.GetData(), &Data{}).Keys, func(key *Key) uint32 { return key.ASN }
	var changes []keyChange
	data.Keys, _ = sortedset.ReplaceGroups(previous, asns, getASN, func(asn uint32) []Key {
		keys := normalizeKeys(listKeys(asn))
		changes = slices.AppendSeq(changes, sortedset.Diff(sortedset.FindGroup(previous, asn, getASN), keys, compareKeys))
		return keys
	}, func(x, y Key) bool { return compareKeys(x, y) == 0 })
	s.replaceData(data, changes)
}

// replaceData requires s.mutex. keyChanges lead from the keys being served to those of data.
func (s *Server) replaceData(data Data, keyChanges []keyChange) {
	data.ROAs = cmp.Or(data.ROAs, &roa.Table{})
	next := &snapshot{Data: data, serial: s.options.FirstSerial}
	changed := true
	if previous := s.current.Load(); previous != nil {
		next = previous.createSuccessor(data, keyChanges)
		changed = !s.isEquivalent(previous, next, true)
	}
	s.current.Store(next)
	if !next.IsStale(clock.Now(), s.options.Cycle) {
		s.heldKeysByAddress.Clear()
	}
	for session := range s.sessions {
		if changed || session.refreshRequestedAt.Load() != 0 {
			notify.Send(session.wakeup)
		}
	}
}

// isEquivalent reports whether a router that has received known needs no notification of current.
func (s *Server) isEquivalent(known, current *snapshot, extended bool) bool {
	return known.serial == current.serial && (!extended || current.ReadAt-known.ReadAt < s.options.Cycle &&
		known.Attestation.Position == current.Attestation.Position && slices.Equal(known.DegradedASNs, current.DegradedASNs) &&
		bytes.Equal(known.TrustUpdate, current.TrustUpdate) && known.Revocations == current.Revocations)
}

// GetData returns the data being served, with sorted and distinct keys, or nil before the first Publish.
func (s *Server) GetData() *Data {
	if current := s.current.Load(); current != nil {
		return &current.Data
	}
	return nil
}

// CountSessions returns the number of connected routers.
func (s *Server) CountSessions() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

// ListStandardClients returns the source address of each standard session that follows the router keys.
func (s *Server) ListStandardClients() (addresses []netip.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		remote, isTCP := session.connection.RemoteAddr().(*net.TCPAddr)
		if isTCP && !session.extended && session.isFollowingKeys() {
			addresses = append(addresses, remote.AddrPort().Addr().Unmap().WithZone(""))
		}
	}
	return addresses
}

// ServeTCP serves standard RTR until ctx ends. It closes listener and waits for its sessions.
func (s *Server) ServeTCP(ctx context.Context, listener net.Listener) error {
	return s.acceptConnections(ctx, listener, nil)
}

// ServeTLS is ServeTCP with mutual TLS, and with the extensions for clients that negotiate them.
func (s *Server) ServeTLS(ctx context.Context, listener net.Listener) error {
	tlsConfig := s.options.Credentials.NewServerConfig(true)
	tlsConfig.NextProtos = []string{ExtensionProtocol, previousProtocol}
	s.acceptRenewals(tlsConfig)
	return s.acceptConnections(ctx, listener, tlsConfig)
}

func (s *Server) acceptConnections(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	var group errgroup.Group
	group.SetLimit(cmp.Or(s.options.SessionLimit, MaxSessionCount))
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return group.Wait()
		case err != nil:
			s.options.Logger.Warn("accepting an RTR connection failed", "error", err)
			clock.Sleep(ctx, time.Second)
		case !group.TryGo(func() error { s.serveConnection(ctx, socket, tlsConfig); return nil }):
			s.logFailure(slog.LevelWarn, "RTR connection refused", socket, errors.New("the listener has its maximum of sessions"))
			_ = socket.Close()
		}
	}
}

func (s *Server) logFailure(level slog.Level, message string, socket net.Conn, err error) {
	s.connectionLog.Do(func() {
		s.options.Logger.Log(context.Background(), level, message, "address", socket.RemoteAddr().String(), "error", err)
	})
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn, tlsConfig *tls.Config) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if tlsConfig != nil {
		connection = tls.Server(socket, tlsConfig)
	}
	transport, err := openStream(ctx, connection, s.options.Credentials, computeTimeout(s.options.Cycle))
	if err != nil {
		if !errors.Is(err, io.EOF) { // A load balancer's check only connects.
			s.logFailure(slog.LevelInfo, "RTR handshake failed", socket, err)
		}
		return
	}
	if transport.tlsState.NegotiatedProtocol == RenewalProtocol {
		if err := s.relayRenewal(ctx, connection); err != nil {
			s.logFailure(slog.LevelInfo, "a renewal request is not passed on", socket, err)
		}
		return
	}
	transport.isServer = true
	session := &serverSession{server: s, stream: transport, version: latestVersion, wakeup: make(chan struct{}, 1)}
	session.getPeer = sync.OnceValues(func() (identity.Identity, error) { return identity.FromConnection(transport.tlsState) })
	s.mutex.Lock()
	s.sessions[session] = struct{}{}
	s.mutex.Unlock()
	group.Go(func() {
		if !isClosedByPeer(session.runNotifier(ctx)) { // Otherwise handleRequests reads the router's last PDUs.
			cancel()
		}
	})
	err = session.handleRequests()
	session.shareHeldKeysAtClose(err)
	s.mutex.Lock()
	delete(s.sessions, session)
	if isClosedByPeer(err) {
		s.notifyDisconnect(session)
	}
	s.mutex.Unlock()
	if _, ok := errors.AsType[*Error](err); ok {
		_ = session.sendErrorReport(session.version, err) // The session ends in either case.
		s.logFailure(slog.LevelWarn, "RTR session failed", socket, err)
	}
}
