package bgp

import (
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp/bfd"
)

// BFDUnavailable is the PeerStatus.BFDState of a peer for which BFD could not run locally.
const BFDUnavailable = "unavailable"

// bfdStartDelay is how long a peer may take to start BFD after the BGP session.
const bfdStartDelay = 5 * time.Second

// maxBFDShutdownLag is how long a peer's BFD may outlast its BGP session when one restart ends both.
const maxBFDShutdownLag = 500 * time.Millisecond

// bfdMonitor reports a path failure when BFD fails after it was up, so a peer that does not run BFD
// keeps its session. BFD outlives each BGP session: BIRD 2.0 takes AdminDown for a failure, which
// would end a graceful restart or overtake a NOTIFICATION.
type bfdMonitor struct {
	peer *Peer
	stop func()

	// mutex guards config.
	mutex  sync.Mutex
	config bfd.Config
}

// watchSession starts BFD unless it already runs between the addresses of session.
func (m *bfdMonitor) watchSession(session *Session) {
	config := bfd.Config{
		Local:    withInterface(session.LocalAddress, session.InterfaceIndex),
		Remote:   withInterface(session.RemoteAddress, session.InterfaceIndex),
		Interval: m.peer.config.BFDInterval, Multiplier: m.peer.config.BFDMultiplier,
	}
	if config.Interval == 0 {
		return
	}
	m.mutex.Lock()
	isRunning := config == m.config && m.peer.Status().BFDState != BFDUnavailable
	m.config = config
	m.mutex.Unlock()
	if isRunning {
		return
	}
	m.stopBFD()
	handleChange := func(change bfd.Change) { m.handleChange(config, change) }
	handleChange(bfd.Change{State: bfd.StateDown})
	var err error
	m.stop, err = m.peer.speaker.bfdService.StartSession(config, handleChange)
	if err != nil {
		handleChange(bfd.Change{LocalError: err})
	}
}

func (m *bfdMonitor) stopBFD() {
	if m.stop != nil {
		m.stop()
	}
}

// handleChange ignores a late change of a BFD session whose config has been replaced.
func (m *bfdMonitor) handleChange(config bfd.Config, change bfd.Change) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if config != m.config {
		return
	}
	state := change.State.String()
	if change.LocalError != nil {
		state = BFDUnavailable
		m.peer.logger.Error("BFD is not running; only the hold timer detects a failure of this peer", "error", change.LocalError)
	}
	if change.Failure != nil && !m.isCausedByRestart(change) {
		m.peer.ReportPathFailure(newNotification(CodeCease, CeaseBFDDown, "%v", change.Failure))
	}
	m.peer.mutex.Lock()
	defer m.peer.mutex.Unlock()
	if m.peer.status.BFDState == bfd.StateUp.String() {
		m.peer.bfdLastUpAt = time.Now()
	}
	m.peer.status.BFDState = state
}

// isBFDOverdue is called with the peer's mutex held.
func (p *Peer) isBFDOverdue() bool {
	if p.config.BFDInterval == 0 || p.status.BFDState == bfd.StateUp.String() || p.session == nil {
		return false
	}
	// The handshake takes three packets.
	timeout := bfdStartDelay + 3*p.config.BFDInterval
	return min(time.Since(p.session.startedAt), time.Since(p.bfdLastUpAt)) > timeout
}

// isCausedByRestart reports whether the peer's BFD shares fate with its control plane and stopped
// together with an earlier BGP session. That says nothing about forwarding (RFC 5882 section 4.3.2).
func (m *bfdMonitor) isCausedByRestart(change bfd.Change) bool {
	lastUpAt := time.Now().Add(change.LastUpAt - clock.Now())
	startedAt, endedAt := m.peer.getSessionTimes()
	wasUpInOpenSession := !startedAt.IsZero() && lastUpAt.After(startedAt)
	return !change.IsControlPlaneIndependent && !wasUpInOpenSession && lastUpAt.Before(endedAt.Add(maxBFDShutdownLag))
}
