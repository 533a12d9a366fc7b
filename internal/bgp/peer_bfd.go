package bgp

import (
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp/bfd"
)

// BFDUnavailable is the PeerStatus.BFDState of a peer for which BFD could not run locally.
const BFDUnavailable = "unavailable"

// bfdMonitor closes a peer's BGP session when BFD fails after it was up, so a peer that does not
// run BFD keeps its session. BFD outlives each BGP session: BIRD 2.0 takes AdminDown for a failure,
// which would end a graceful restart or overtake a NOTIFICATION.
type bfdMonitor struct {
	peer    *Peer
	session atomic.Pointer[Session]
	config  bfd.Config
	stop    func()
}

// watchSession starts BFD unless it already runs between the addresses of session.
func (m *bfdMonitor) watchSession(session *Session) {
	config := bfd.Config{
		Local: session.LocalAddress.WithZone(session.Zone), Remote: session.RemoteAddress.WithZone(session.Zone),
		Interval: m.peer.config.BFDInterval, Multiplier: m.peer.config.BFDMultiplier,
	}
	if config.Interval == 0 {
		return
	}
	m.session.Store(session)
	if config == m.config && m.peer.Status().BFDState != BFDUnavailable {
		return
	}
	m.stopBFD()
	m.config = config
	m.handleChange(bfd.Change{State: bfd.StateDown})
	var err error
	if m.stop, err = m.peer.speaker.bfdService.StartSession(config, m.handleChange); err != nil {
		m.handleChange(bfd.Change{LocalError: err})
	}
}

func (m *bfdMonitor) stopBFD() {
	if m.stop != nil {
		m.stop()
	}
}

func (m *bfdMonitor) handleChange(change bfd.Change) {
	state := change.State.String()
	if change.LocalError != nil {
		state = BFDUnavailable
		m.peer.logger.Error("BFD is not running; only the hold timer detects a failure of this peer", "error", change.LocalError)
	}
	if change.Failure != nil {
		m.session.Load().Close(newNotification(CodeCease, CeaseBFDDown, "%v", change.Failure))
	}
	m.peer.mutex.Lock()
	defer m.peer.mutex.Unlock()
	m.peer.status.BFDState = state
}
