package bgp

import (
	"errors"
	"net/netip"

	"pathseal.example/pathseal/internal/bgp/bfd"
)

// BFDUnavailable is the PeerStatus.BFDState of a session for which BFD could not be started.
const BFDUnavailable = "unavailable"

// startBFD runs BFD beside session, and closes session when BFD fails after it was up. A peer that
// does not run BFD keeps its session (RFC 5882 section 4.1). stop must be called after session ends.
func (p *Peer) startBFD(session *Session) (stop func()) {
	if p.config.BFDInterval == 0 {
		return func() {}
	}
	pair := [2]netip.Addr{session.LocalAddress.WithZone(session.Zone), session.RemoteAddress.WithZone(session.Zone)}
	detector, err := p.openBFDSession(pair)
	if p.setBFD(detector, err); err != nil {
		p.logger.Error("cannot start BFD; only the hold timer detects a failure of this peer", "error", err)
		return func() { p.setBFD(nil, nil) }
	}
	go func() {
		select {
		case failure := <-detector.Failures():
			session.Close(newNotification(CodeCease, CeaseBFDDown, "%v", failure))
		case <-session.Done():
		}
	}()
	return func() {
		p.setBFD(nil, nil)
		detector.Close()
		p.speaker.bfdAddressPairs.Delete(pair)
	}
}

func (p *Peer) openBFDSession(pair [2]netip.Addr) (*bfd.Session, error) {
	if _, isInUse := p.speaker.bfdAddressPairs.LoadOrStore(pair, nil); isInUse {
		return nil, errors.New("another peer runs BFD between the same addresses")
	}
	detector, err := bfd.StartSession(bfd.Config{Local: pair[0], Remote: pair[1], Interval: p.config.BFDInterval, Multiplier: p.config.BFDMultiplier})
	if err != nil {
		p.speaker.bfdAddressPairs.Delete(pair)
	}
	return detector, err
}

func (p *Peer) setBFD(detector *bfd.Session, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bfdSession, p.bfdErr = detector, err
}

// getBFDState requires mutex.
func (p *Peer) getBFDState() string {
	switch {
	case p.config.BFDInterval == 0:
		return ""
	case p.bfdErr != nil:
		return BFDUnavailable
	case p.bfdSession == nil:
		return bfd.StateDown.String()
	default:
		return p.bfdSession.GetState().String()
	}
}
