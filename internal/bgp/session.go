package bgp

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/host"
)

// notificationTimeout is how long anything waits for the delivery of a NOTIFICATION to a peer that does not read.
const notificationTimeout = time.Second

var errSessionClosed = errors.New("session closed locally")

// Session is an established BGP session. One goroutine calls ReadMessages;
// every other method may be called from any goroutine. The fields are constant.
type Session struct {
	Local, Remote          Capabilities
	Encoding               Encoding
	RemoteID, LocalAddress netip.Addr
	RemoteAddress          netip.Addr
	// InterfaceIndex is the interface of a session on IPv6 link-local addresses, and otherwise 0.
	// The addresses above have no zone.
	InterfaceIndex uint32
	// Features holds the features that both sides offered.
	Features Features
	// AcceptsRefresh means that the peer has offered route refresh (RFC 2918).
	AcceptsRefresh bool
	// HoldTime is the negotiated value. Zero disables keepalives.
	HoldTime time.Duration
	Opening  Opening

	connection   host.Conn
	socket       syscall.RawConn
	sendHoldTime time.Duration
	hasMarkers   bool
	startedAt    time.Time
	// activeAt is the time of the last recordActivity, relative to startedAt.
	activeAt atomic.Int64

	input  sessionInput
	output sessionOutput

	closeOnce      sync.Once
	err            atomic.Pointer[error]
	closedAt       time.Time
	done           chan struct{}
	controlStopped chan struct{}
}

// startSession takes ownership of a connection that has completed the handshake.
func startSession(h *handshake, sendHoldTime time.Duration) (*Session, error) {
	socket, err := h.connection.SyscallConn()
	if err == nil {
		err = h.connection.SetDeadline(time.Time{})
	}
	if err != nil {
		return nil, err
	}
	s := &Session{
		Local:          h.local.capabilities,
		Remote:         h.remote.capabilities,
		Encoding:       Encoding{FourByteASN: h.remote.fourByteASN, Internal: h.local.asn == h.remote.asn},
		RemoteID:       h.remote.routerID,
		LocalAddress:   getHostAddress(h.connection.LocalAddr()),
		RemoteAddress:  getHostAddress(h.connection.RemoteAddr()),
		InterfaceIndex: h.interfaceIndex,
		Features:       h.local.capabilities.Features & h.remote.capabilities.Features,
		AcceptsRefresh: h.remote.hasRouteRefresh,
		HoldTime:       min(h.local.holdTime, h.remote.holdTime),
		Opening:        h.describeOpening(),
		connection:     h.connection,
		socket:         socket,
		sendHoldTime:   sendHoldTime,
		hasMarkers:     h.local.capabilities.Markers && h.remote.capabilities.Markers,
		startedAt:      time.Now(),
		done:           make(chan struct{}),
		controlStopped: make(chan struct{}),
	}
	for family := range FamilyCount {
		s.Encoding.BGPsec[family] = s.Local.BGPsecReceive[family] && s.Remote.BGPsecSend[family]
	}
	s.Encoding.ExtendedMessages = s.Local.ExtendedMessage && s.Remote.ExtendedMessage
	s.Encoding.PathKeys, s.Encoding.KeyCommunities = s.Features.Has(FeaturePathKeys), true
	limitUnsentBytes(socket)
	if s.HoldTime == 0 {
		// Without BGP keepalives, only TCP can detect a host that has failed.
		_ = h.connection.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
	}
	s.input.lastMessageAt = time.Now()
	s.setHoldDeadline()
	s.output.controlRequested = make(chan struct{}, 1)
	s.output.acknowledged = make(chan struct{}, 1)
	s.output.keepaliveRequests = make(chan chan struct{})
	targetDelay := targetQueueDelay
	if s.Features.Has(FeatureCompactResign) {
		targetDelay = targetPeerDelay
	}
	s.output.window = newDeliveryWindow(s.GetRoundTripTime(), targetDelay)
	go s.runControlWriter()
	return s, nil
}

// Close ends the session without blocking. A NOTIFICATION is sent only if
// reason is a *Notification. Only the first call has an effect.
func (s *Session) Close(reason error) {
	s.closeOnce.Do(func() {
		reason = cmp.Or(s.findStall(time.Since(s.startedAt)), reason, errSessionClosed)
		s.err.Store(new(reason))
		s.closedAt = time.Now()
		// A running write returns now, and leaves its remainder to sendFinalOutput, whose deadline must be set later than this one.
		_ = s.connection.SetWriteDeadline(time.Now())
		close(s.done)
		if findOutgoingNotification(reason) == nil {
			_ = s.connection.Close()
		} else {
			_ = s.connection.SetReadDeadline(time.Now())
		}
	})
}

// CloseWithoutRestart is Close, except that reason also replaces an earlier one that allows graceful restart.
// It is for a failure that can be detected after the connection has ended, and must have the same effect then.
func (s *Session) CloseWithoutRestart(reason *Notification) {
	s.Close(reason)
	if current := s.err.Load(); AllowsGracefulRestart(*current) {
		s.err.CompareAndSwap(current, new(error(reason)))
	}
}

// closeWithError closes the session and returns the close reason.
func (s *Session) closeWithError(reason error) error {
	s.Close(reason)
	return s.Err()
}

// Done returns a channel that is closed when the session ends.
func (s *Session) Done() <-chan struct{} { return s.done }

// Err returns the close reason, or nil while the session is open. Only CloseWithoutRestart changes it.
func (s *Session) Err() error {
	select {
	case <-s.done:
		return *s.err.Load()
	default:
		return nil
	}
}

// releaseConnection closes the socket after Close, once the handler has returned. It discards input until the peer closes its side,
// because closing with unread input would reset the connection, which can lose the NOTIFICATION. A peer that misses a Cease retains
// the routes, so until ctx ends a Cease gets the send hold time, like other output.
func (s *Session) releaseConnection(ctx context.Context) {
	closeConnection := func() { _ = s.connection.Close() }
	defer closeConnection()
	deadline := time.Now().Add(notificationTimeout)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Until(deadline), closeConnection) })
	if notification := findOutgoingNotification(s.Err()); notification != nil && notification.Code == CodeCease {
		defer host.WatchOutputProgress(s.socket, s.sendHoldTime, cancel)()
	} else {
		cancel()
	}
	s.input.uncountBuffer()
	if s.connection.SetReadDeadline(time.Time{}) == nil {
		_, _ = io.Copy(io.Discard, s.connection)
	}
	cancel()
	<-s.controlStopped
	s.stopSendHoldTimer()
}
