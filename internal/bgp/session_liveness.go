package bgp

import "pathseal.example/pathseal/internal/base/notify"

// This file tells a peer that is busy from one that has hung or is partitioned, long before the hold timer does.

// LivenessMonitor counts checks instead of elapsed time, so a pause of this process does not count against the peer.
// Both ends of its session must have FeatureRelay. One goroutine owns it. The zero value is ready for use.
type LivenessMonitor struct {
	// inputEnd is the result of Session.getInputEnd at the previous check.
	inputEnd   uint64
	hasChecked bool
	// SilentCheckCount counts the consecutive checks at which the peer has owed an acknowledgement and sent nothing.
	SilentCheckCount int
}

// CheckPeer updates SilentCheckCount, and sends a marker on an idle session. While the peer's marker may be waiting
// behind other input, it sends a heartbeat. It does not block.
func (m *LivenessMonitor) CheckPeer(s *Session) {
	hasBacklog := s.input.consumedBytes.GetValue() < m.inputEnd
	previous := *m
	m.inputEnd, m.hasChecked = s.getInputEnd(), true
	switch {
	case hasBacklog: // A full receive buffer would also stop the peer's input.
		m.SilentCheckCount = 0
		s.TryWrite(appendMarkerMessage(nil, safiHeartbeat))
	case !previous.hasChecked:
		s.requestAcknowledgement()
	case m.inputEnd != previous.inputEnd:
		m.SilentCheckCount = 0
	case s.requestAcknowledgement():
		m.SilentCheckCount++
	}
}

// requestAcknowledgement reports whether the peer already owed one.
func (s *Session) requestAcknowledgement() (wasOwed bool) {
	out := &s.output
	out.stateMutex.Lock()
	defer out.stateMutex.Unlock()
	if out.acknowledgedMarkers.GetValue() < out.sentMarkers {
		return true
	}
	if s.hasMarkers {
		out.requestedMarkers = out.sentMarkers + 1
		notify.Send(out.controlRequested)
	}
	return false
}
