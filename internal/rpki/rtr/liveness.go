package rtr

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

// minRelayedTimeout replaces computeTimeout in a relayed session, so that a relay which stalls is soon replaced.
// It doubles with each failure, so that a slow one still succeeds.
const minRelayedTimeout = time.Second

// maxCountedRoundTrip limits how far a slow connection attempt extends model.Cycle.OverdueTimeout.
const maxCountedRoundTrip = 500 * time.Millisecond

// slowWaitHalfLife is the time in which a slow answer loses half of its effect on the watchdog.
const slowWaitHalfLife = 10 * time.Second

// watchdog tells whether a cache is overdue: the client has waited for a connection or for a part of a response
// for model.Cycle.OverdueTimeout and three round trips. A failed session does not end the wait.
//
// After a slow answer it waits twice as long as that took, at most for model.Cycle.RefreshTimeout. The cache or the router is then
// overloaded, and a relayed session would add to the load of both.
type watchdog struct {
	cycle    model.Cycle
	onChange func()

	mutex     sync.Mutex
	roundTrip time.Duration
	// timer is nil unless the client waits. startedAt is the start of that wait, or zero if a session has failed since.
	timer     *time.Timer
	startedAt time.Time
	isOverdue bool
	// dueAt is when timer should fire. hasExcludedPause means that it has been restarted because it fired late.
	dueAt            time.Time
	hasExcludedPause bool
	// socket is that of the latest direct connection, or nil.
	socket syscall.RawConn
	// slowWait is the longest recent wait, which ended at slowWaitEndedAt.
	slowWait        time.Duration
	slowWaitEndedAt time.Time
}

// getSlowWait requires w.mutex.
func (w *watchdog) getSlowWait() time.Duration {
	return w.slowWait >> (time.Since(w.slowWaitEndedAt) / slowWaitHalfLife)
}

// recordFailure keeps an outage from counting as a slow answer.
func (w *watchdog) recordFailure() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startedAt = time.Time{}
}

// computeTimeout requires w.mutex.
func (w *watchdog) computeTimeout() time.Duration {
	return max(w.cycle.OverdueTimeout()+3*w.roundTrip, min(2*w.getSlowWait(), w.cycle.RefreshTimeout()))
}

func (w *watchdog) beginWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil || w.onChange == nil {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(w.computeTimeout(), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.timer == timer {
			w.handleTimeout()
		}
	})
	w.timer, w.startedAt = timer, time.Now()
	w.dueAt, w.hasExcludedPause = w.startedAt.Add(w.computeTimeout()), false
}

// resetTimer requires w.mutex.
func (w *watchdog) resetTimer(timeout time.Duration) {
	w.dueAt = time.Now().Add(max(timeout, 0))
	w.timer.Reset(timeout)
}

// handleTimeout does not blame the cache for the router's own delays: a starved router would add a relayed session to its load.
// It requires w.mutex.
func (w *watchdog) handleTimeout() {
	switch delay := time.Since(w.dueAt); {
	case w.hasUnreadInput():
		w.resetTimer(w.cycle.OverdueTimeout())
	case delay > 0 && !w.hasExcludedPause: // The pause may have delayed the router's request, or its part of the handshake.
		w.hasExcludedPause = true
		w.resetTimer(min(delay, w.cycle.RefreshTimeout()))
	default:
		w.isOverdue = true
		w.onChange()
	}
}

func (w *watchdog) hasUnreadInput() bool {
	var length uint32
	if w.socket != nil { // Either call fails only on a closed socket.
		_ = w.socket.Control(func(descriptor uintptr) { length, _ = host.GetQueueLength(int(descriptor), unix.SIOCINQ) })
	}
	return length > 0
}

func (w *watchdog) endWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		if wait := min(time.Since(w.startedAt), w.cycle.RefreshTimeout()); !w.startedAt.IsZero() && wait > w.getSlowWait() {
			w.slowWait, w.slowWaitEndedAt = wait, time.Now()
		}
	}
	if w.isOverdue {
		w.onChange()
	}
	w.timer, w.isOverdue = nil, false
}

// ForgetSlowAnswers restores the shortest timeout after which the cache is overdue, also for a wait in progress.
func (c *Client) ForgetSlowAnswers() {
	w := &c.watchdog
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.slowWait = 0
	if w.timer != nil && !w.isOverdue {
		w.resetTimer(w.computeTimeout() - min(time.Since(w.startedAt), w.cycle.RefreshTimeout()))
	}
}

// IsOverdue reports whether the cache has failed, or is silent although it owes an answer. It requires ClientOptions.OnOverdueChange.
func (c *Client) IsOverdue() bool {
	c.watchdog.mutex.Lock()
	defer c.watchdog.mutex.Unlock()
	return c.watchdog.isOverdue
}

func (c *Client) dialCache(ctx context.Context) (net.Conn, error) {
	c.watchdog.beginWait()
	if c.options.DialRelay != nil {
		return c.options.DialRelay()
	}
	startedAt := time.Now()
	socket, err := host.Dial(ctx, &net.Dialer{Timeout: c.timeout}, c.options.Address)
	if err != nil {
		return nil, err
	}
	c.watchdog.mutex.Lock()
	defer c.watchdog.mutex.Unlock()
	c.watchdog.roundTrip = min(time.Since(startedAt), maxCountedRoundTrip)
	c.watchdog.socket, _ = socket.SyscallConn() // It fails only on a closed socket.
	return socket, nil
}

// adjustTimeout sets the timeout of the session after one that lasted for duration.
func (c *Client) adjustTimeout(duration time.Duration) {
	limit := computeTimeout(c.options.Cycle)
	switch {
	case c.options.DialRelay == nil:
		c.timeout = limit
	case c.timeout == 0 || duration > 2*limit:
		c.timeout = minRelayedTimeout
	case duration >= c.timeout:
		c.timeout = min(2*c.timeout, limit)
	}
}

// SetDirectTimeout sets whether a relayed session has the timeout of a direct one, from its next read or write.
func (c *Client) SetDirectTimeout(isEnabled bool) {
	var timeout time.Duration
	if isEnabled {
		timeout = computeTimeout(c.options.Cycle)
	}
	c.minTimeout.Store(int64(timeout))
}

// acceptServer reports whether server may be the client's cache.
func (c *Client) acceptServer(server identity.Identity) bool {
	expected := c.options.Identity
	return server.Role == identity.RoleCache && (server.IsFederation() || server.ASN == c.options.Credentials.Identity().ASN) &&
		(expected == identity.Identity{} || server == expected)
}

// GetServer returns the identity of the cache of the latest TLS handshake, or the zero value.
func (c *Client) GetServer() (server identity.Identity) {
	if stored := c.server.Load(); stored != nil {
		server = *stored
	}
	return server
}

// OfferBase lets the next session start with a Serial Query from update, which another session of the same cache has delivered.
// Nil withdraws the offer.
func (c *Client) OfferBase(update *Update) { c.offeredBase.Store(update) }

// pingRequest interrupts a session's wait for a Serial Notify.
type pingRequest struct {
	mutex     sync.Mutex
	isPending bool
	// idleConnection is nil unless the session waits.
	idleConnection net.Conn
}

// Ping makes the client query its cache now, unless it is doing so. That reveals a dead connection. It does not block.
func (c *Client) Ping() {
	c.ping.mutex.Lock()
	defer c.ping.mutex.Unlock()
	if c.ping.idleConnection != nil {
		c.ping.isPending = true
		_ = c.ping.idleConnection.SetReadDeadline(time.Now()) // The read reports a closed connection.
	}
}

// setIdleConnection returns whether Ping has been called since the previous call.
func (p *pingRequest) setIdleConnection(connection net.Conn) (wasPending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wasPending = p.isPending
	p.idleConnection, p.isPending = connection, false
	return wasPending
}

// waitForInput returns os.ErrDeadlineExceeded at deadline. After Client.Ping it also sets s.notified.
func (s *clientSession) waitForInput(deadline time.Time) error {
	if err := s.connection.SetReadDeadline(deadline); err != nil {
		return err
	}
	s.isIdle = true
	s.client.ping.setIdleConnection(s.connection)
	_, err := s.input.Peek(1)
	s.isIdle, s.notified = false, s.client.ping.setIdleConnection(nil)
	return err
}
