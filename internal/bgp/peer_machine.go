package bgp

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
)

// collisionTimeout limits how long an inbound OPEN waits for the result of an outbound connection in OpenConfirm.
const collisionTimeout = time.Second

var errSessionReplaced = errors.New("the peer opened a new connection")

type peerEventKind uint8

const (
	eventDialed peerEventKind = iota
	eventOpenReceived
	eventKeepaliveReceived
	eventServeReturned
	eventShutdown
	eventReset
	eventEnable
	eventBarrier
)

// peerEvent is the result of one blocking step, or a command.
type peerEvent struct {
	kind      peerEventKind
	handshake *handshake
	err       error
}

// peerMachine is the connection state machine of a peer. One goroutine owns it
// and takes every decision; blocking steps run in workers that report events.
type peerMachine struct {
	peer    *Peer
	workers sync.WaitGroup
	// bfd is used by the worker of the current session, and after the last worker has ended.
	bfd bfdMonitor

	// cancelDial is nil unless a dial is in progress.
	cancelDial context.CancelFunc
	// openSent is the outbound connection that awaits an OPEN. openConfirm is
	// the connection that awaits a KEEPALIVE. successor is a confirmed
	// connection that waits for the handler of the previous session to return.
	openSent, openConfirm, successor *handshake
	session                          *Session
	// cancelRelease, unless nil, ends the wait for the peer to read the latest session's NOTIFICATION.
	cancelRelease context.CancelFunc
	// openConfirmEnded is closed after the eventKeepaliveReceived of openConfirm.
	openConfirmEnded chan struct{}
	// isDropPending is true if retained routes are to be dropped when the handler of session returns.
	isDropPending bool

	offerLevel offerLevel
	// remoteOpen is the peer's latest OPEN.
	remoteOpen openMessage

	retryTimer *time.Timer
	// backOff is reset by a session that lasts for ConnectRetry, so it also damps a flapping peer.
	backOff *backoff.ExponentialBackOff
	// shutdownReason is set while the peer is shut down.
	shutdownReason error
}

// sendEvent passes ownership of event.handshake to the state machine.
func (p *Peer) sendEvent(event peerEvent) {
	select {
	case p.events <- event:
	case <-p.ctx.Done():
		if event.handshake != nil {
			event.handshake.closeConnection(nil)
		}
	}
}

func (m *peerMachine) processEvents() {
	config := &m.peer.config
	if config.IsShutDown {
		m.shutdownReason = newAdministrativeCease(CeaseAdministrativeShutdown, config.ShutdownText)
	}
	m.retryTimer = time.NewTimer(0)
	m.backOff = retry.NewBackOff(config.ConnectRetry)
	isRetryScheduled := true
	for {
		select {
		case <-m.retryTimer.C:
			isRetryScheduled = false
			m.startDial()
		case event := <-m.peer.events:
			m.handleEvent(event)
		case <-m.peer.pathFailures:
			m.dropRetainedRoutes()
		case <-m.peer.ctx.Done():
			m.closeConnections(context.Cause(m.peer.ctx))
			m.workers.Wait()
			if !errors.Is(context.Cause(m.peer.ctx), ErrSpeakerClosed) { // Speaker.Close stops BFD after bfd.ShutdownDelay.
				m.bfd.stopBFD()
			}
			m.peer.setState(StateIdle, false)
			return
		}
		state := m.getState()
		m.peer.setState(state, m.shutdownReason != nil)
		if state == StateEstablished {
			m.retryTimer.Stop()
			isRetryScheduled = false
		} else if state == StateActive && !isRetryScheduled {
			m.retryTimer.Reset(m.backOff.NextBackOff())
			isRetryScheduled = true
		}
	}
}

func (m *peerMachine) getState() string {
	switch {
	case m.shutdownReason != nil:
		return StateIdle
	case m.session != nil:
		return StateEstablished
	case m.openConfirm != nil:
		return StateOpenConfirm
	case m.openSent != nil:
		return StateOpenSent
	case m.cancelDial != nil:
		return StateConnect
	default:
		return StateActive
	}
}

func (m *peerMachine) startDial() {
	if m.getState() != StateActive {
		return
	}
	ctx, cancel := context.WithCancel(m.peer.ctx)
	m.cancelDial = cancel
	m.workers.Go(func() {
		defer cancel()
		h, err := m.peer.openConnection(ctx)
		m.peer.sendEvent(peerEvent{eventDialed, h, err})
	})
}

func (m *peerMachine) handleEvent(event peerEvent) {
	h, err := event.handshake, event.err
	switch event.kind {
	case eventBarrier:
	case eventShutdown, eventReset, eventEnable:
		m.handleCommand(event)
		return
	case eventDialed:
		m.cancelDial = nil
		if h != nil {
			err = m.sendOpen(h)
		}
	case eventOpenReceived:
		if h == m.openSent {
			m.openSent = nil
		} else if !h.isInbound {
			return // Already closed by establishSession.
		}
		if err == nil {
			err = m.acceptOpen(h)
		}
	case eventKeepaliveReceived:
		if h != m.openConfirm {
			return // Already closed by collision resolution.
		}
		m.openConfirm = nil
		if err == nil {
			err = m.establishSession(h)
		}
	case eventServeReturned:
		m.finishSession()
		h = m.successor
		m.successor = nil
		if h != nil {
			err = m.establishSession(h)
		}
	}
	if err != nil && h != nil {
		h.closeConnection(err)
		m.adjustOffer(h, err)
	}
	if err != nil && m.session == nil && !isCollision(err) && !errors.Is(err, context.Canceled) {
		m.peer.recordError(err)
	}
}

// prepareOpen sets the local OPEN of h.
func (m *peerMachine) prepareOpen(h *handshake) {
	local := m.peer.speaker.config
	capabilities := m.peer.handler.LocalCapabilities()
	capabilities.Role = m.peer.config.Role
	h.offer = offer{level: m.offerLevel, complete: openMessage{
		asn: local.ASN, routerID: local.RouterID, holdTime: m.peer.config.HoldTime,
		fourByteASN: true, capabilities: capabilities,
	}}
	h.local = h.offer.createOpen(&m.remoteOpen)
}

// adjustOffer changes the capabilities of later attempts if the peer has refused those of h.
func (m *peerMachine) adjustOffer(h *handshake, err error) {
	if level, isChanged := h.offer.selectNextLevel(err); isChanged {
		m.offerLevel = level
		// Otherwise the next attempt would repeat the refused one, if the peer's software was replaced.
		m.remoteOpen = h.remote
	}
}

func newCollisionError() error {
	return newNotification(CodeCease, CeaseConnectionCollision, "another connection takes precedence")
}

func (m *peerMachine) sendOpen(h *handshake) error {
	if m.shutdownReason != nil {
		return m.shutdownReason
	}
	if m.session != nil {
		return newCollisionError()
	}
	m.prepareOpen(h)
	m.openSent = h
	m.workers.Go(func() {
		err := h.exchangeOpens()
		if err == nil {
			err = m.peer.waitForAdmission(h)
		}
		m.peer.sendEvent(peerEvent{eventOpenReceived, h, err})
	})
	return nil
}

// acceptOpen resolves collisions and moves h to OpenConfirm.
func (m *peerMachine) acceptOpen(h *handshake) error {
	expectedID := cmp.Or(m.peer.config.RouterID, h.remote.routerID)
	err := cmp.Or(m.peer.checkOpen(&h.remote), m.shutdownReason)
	if m.peer.config.Passive && !h.isInbound && (h.remote.asn != m.peer.config.ASN || h.remote.routerID != expectedID) {
		m.peer.hasDialledOtherSpeaker.Store(true)
		// That speaker may be another peer, which would drop its retained routes after a NOTIFICATION.
		h.closeConnection(nil)
	}
	if err != nil {
		return err
	}
	// RFC 4724 section 5: only a peer that can restart replaces an open session.
	if m.session != nil && m.session.Err() == nil && (!h.isInbound || h.isDeferred || !m.session.Remote.GracefulRestart) {
		return newCollisionError()
	}
	m.remoteOpen = h.remote
	if !h.isInbound && h.offer.createOpen(&h.remote) != h.local {
		return errOfferChanged
	}
	if other := m.openConfirm; other != nil {
		if other.isInbound != h.isInbound && !h.winsCollision(m.peer.speaker.config) {
			return newCollisionError()
		}
		if !other.isInbound && h.isInbound && !h.isDeferred {
			m.deferOpen(h)
			return nil
		}
		other.closeConnection(newCollisionError())
	}
	if m.cancelDial != nil { // The peer would take a connection after its session's start for another restart.
		m.cancelDial()
	}
	if h.isInbound {
		m.prepareOpen(h)
	}
	ended := make(chan struct{})
	m.openConfirm, m.openConfirmEnded = h, ended
	m.workers.Go(func() {
		defer close(ended)
		m.peer.sendEvent(peerEvent{eventKeepaliveReceived, h, h.exchangeKeepalives()})
	})
	return nil
}

// deferOpen repeats the eventOpenReceived of h after the result of openConfirm, or after collisionTimeout. The peer has
// no OPEN on h, so it may have seen no collision and established openConfirm. A Cease there would drop the routes that it retains.
func (m *peerMachine) deferOpen(h *handshake) {
	h.isDeferred = true
	ended := m.openConfirmEnded
	m.workers.Go(func() {
		select {
		case <-ended:
		case <-time.After(collisionTimeout):
		}
		m.peer.sendEvent(peerEvent{eventOpenReceived, h, nil})
	})
}

// establishSession starts a session on h. An existing session is replaced only
// now, not at the OPEN, so the losing connection of a collision cannot end it.
func (m *peerMachine) establishSession(h *handshake) error {
	for _, other := range []*handshake{m.openSent, m.successor} {
		if other != nil {
			other.closeConnection(newCollisionError())
		}
	}
	m.openSent, m.successor = nil, nil
	if m.session != nil {
		m.session.Close(errSessionReplaced)
		m.successor = h
		return nil
	}
	session, err := startSession(h, m.peer.config.SendHoldTime)
	if err != nil {
		return err
	}
	m.session = session
	m.peer.setSession(session)
	m.peer.setState(StateEstablished, false)
	m.peer.logger.Info("BGP session established", "router_id", session.RemoteID)
	if m.cancelRelease != nil {
		m.cancelRelease()
	}
	releaseContext, cancelRelease := context.WithCancel(m.peer.speaker.ctx)
	m.cancelRelease = cancelRelease
	m.workers.Go(func() {
		m.bfd.watchSession(session)
		session.Close(m.peer.handler.Serve(session))
		m.peer.sendEvent(peerEvent{kind: eventServeReturned})
		m.peer.speaker.goroutines.Go(func() { // It can outlast the peer.
			defer cancelRelease()
			session.releaseConnection(releaseContext)
		})
		clock.Sleep(releaseContext, notificationTimeout)
	})
	return nil
}

func (m *peerMachine) finishSession() {
	duration := time.Since(m.session.startedAt)
	m.peer.recordSessionEnd(m.session.Err(), duration)
	m.session = nil
	m.peer.setSession(nil)
	if duration >= m.peer.config.ConnectRetry {
		m.backOff.Reset()
	}
	if m.isDropPending {
		m.dropRetainedRoutes()
	}
}

// dropRetainedRoutes waits for the handler of a closed session, which may be about to retain its routes.
func (m *peerMachine) dropRetainedRoutes() {
	m.isDropPending = m.session != nil && m.session.Err() != nil
	if retainer, ok := m.peer.handler.(RouteRetainer); ok && !m.isDropPending {
		m.workers.Go(retainer.DropRetainedRoutes)
	}
}

func (m *peerMachine) closeConnections(reason error) {
	for _, h := range []*handshake{m.openSent, m.openConfirm, m.successor} {
		if h != nil {
			h.closeConnection(reason)
		}
	}
	if m.session != nil {
		m.session.Close(reason)
	}
	m.openSent, m.openConfirm, m.successor = nil, nil, nil
}
