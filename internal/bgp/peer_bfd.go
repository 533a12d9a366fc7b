package bgp

import "pathseal.example/pathseal/internal/bgp/bfd"

// BFDUnavailable is the PeerStatus.BFDState of a session for which BFD could not run locally.
const BFDUnavailable = "unavailable"

// runBFD runs BFD until session ends, and closes session when BFD fails after it was up. A peer
// that does not run BFD keeps its session (RFC 5882 section 4.1).
func (p *Peer) runBFD(session *Session) {
	handleChange := func(change bfd.Change) {
		state := change.State.String()
		if change.LocalError != nil {
			state = BFDUnavailable
			p.logger.Error("BFD is not running; only the hold timer detects a failure of this peer", "error", change.LocalError)
		}
		if change.Failure != nil {
			session.Close(newNotification(CodeCease, CeaseBFDDown, "%v", change.Failure))
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if session.Err() == nil {
			p.status.BFDState = state
		}
	}
	stop, err := p.speaker.bfdService.StartSession(bfd.Config{
		Local: session.LocalAddress.WithZone(session.Zone), Remote: session.RemoteAddress.WithZone(session.Zone),
		Interval: p.config.BFDInterval, Multiplier: p.config.BFDMultiplier,
	}, handleChange)
	if err != nil {
		handleChange(bfd.Change{LocalError: err})
	} else {
		defer stop()
	}
	<-session.Done()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.BFDState = bfd.StateDown.String()
}
