package bfd

import (
	"errors"
	"time"
)

// slowInterval is the lowest transmit interval of a session that is not up.
const slowInterval = time.Second

// The failures of a session that was up. The peer's AdminDown is none (RFC 5882 section 3.2).
var (
	errDetectionTimeExpired = errors.New("no BFD packet within the detection time")
	errPeerSignaledDown     = errors.New("the peer reported the BFD session down")
)

// unknownRemote holds the initial values of section 6.8.1.
var unknownRemote = packet{state: StateDown, receiveInterval: time.Microsecond}

// machine is the state machine of RFC 5880 section 6.8, in the active role.
type machine struct {
	interval      time.Duration
	multiplier    uint8
	discriminator uint32

	state      State
	diagnostic uint8
	// remote is the last accepted packet. It is unknownRemote after the detection time.
	remote packet

	lastReceivedAt, lastSentAt time.Time
	// lastUpAt is when a packet last left the session up, and isRemoteIndependent is Change.IsControlPlaneIndependent.
	lastUpAt            time.Time
	isRemoteIndependent bool
	// intervalFraction is the jitter of the current transmit interval.
	intervalFraction                     float64
	isPolling, isFinalDue, isStateUnsent bool
}

func newMachine(interval time.Duration, multiplier uint8, discriminator uint32) *machine {
	return &machine{
		interval: interval, multiplier: multiplier, discriminator: discriminator,
		state: StateDown, isStateUnsent: true, remote: unknownRemote,
	}
}

// setState starts a Poll Sequence on entering StateUp, where the transmit interval falls.
func (m *machine) setState(state State, diagnostic uint8) {
	m.state, m.diagnostic = state, diagnostic
	m.isStateUnsent = true
	m.isPolling = state == StateUp && m.interval < slowInterval
}

// handlePacket applies section 6.8.6, and returns the failure that received signals, if any.
func (m *machine) handlePacket(received packet, now time.Time) (failure error) {
	if received.yourDiscriminator != 0 && received.yourDiscriminator != m.discriminator || m.state == StateAdminDown {
		return nil
	}
	m.remote, m.lastReceivedAt = received, now
	m.isPolling = m.isPolling && received.flags&flagFinal == 0
	m.isFinalDue = m.isFinalDue || received.flags&flagPoll != 0
	switch local, remote := m.state, received.state; {
	case remote == StateAdminDown && local != StateDown:
		m.setState(StateDown, diagnosticNeighborDown)
	case local == StateDown && remote == StateDown:
		m.setState(StateInit, m.diagnostic)
	case local == StateDown && remote == StateInit, local == StateInit && remote >= StateInit:
		m.setState(StateUp, diagnosticNone)
	case local == StateUp && remote == StateDown:
		m.setState(StateDown, diagnosticNeighborDown)
		// A peer that reports an expired detection time is running, so its control plane has not caused the failure.
		m.isRemoteIndependent = m.isRemoteIndependent || received.diagnostic == diagnosticTimeExpired
		return errPeerSignaledDown
	}
	if m.state == StateUp {
		m.lastUpAt = now
		m.isRemoteIndependent = received.flags&flagIndependent != 0
	}
	return nil
}

func (m *machine) getDetectionDeadline() time.Time {
	return m.lastReceivedAt.Add(time.Duration(m.remote.multiplier) * max(m.interval, m.remote.transmitInterval))
}

// excludePause keeps a delay of the process that ended at now out of the detection time. A pause of the host also stops the delivery
// of packets, and a peer on the same host. The first tenth of an interval counts, so that the detection time ends under any delays.
func (m *machine) excludePause(delay time.Duration, now time.Time) {
	pause := delay - m.interval/10
	m.lastReceivedAt = m.lastReceivedAt.Add(max(min(pause, now.Sub(m.lastReceivedAt)), 0))
}

// checkDetectionTime applies section 6.8.4, and returns the failure of a session that was up.
func (m *machine) checkDetectionTime(now time.Time) (failure error) {
	if m.remote.myDiscriminator == 0 || now.Before(m.getDetectionDeadline()) {
		return nil
	}
	m.remote = unknownRemote // Section 6.8.18: a silent peer's receive interval no longer applies.
	if m.state == StateUp {
		failure = errDetectionTimeExpired
	}
	if m.state >= StateInit {
		m.setState(StateDown, diagnosticTimeExpired)
	}
	return failure
}

func (m *machine) getDesiredInterval() time.Duration {
	if m.state == StateUp {
		return m.interval
	}
	return max(m.interval, slowInterval)
}

// getPeriodicDeadline returns when the next periodic packet is due, or false if the peer asks for none.
func (m *machine) getPeriodicDeadline() (time.Time, bool) {
	isDemandMode := m.remote.flags&flagDemand != 0 && m.state == StateUp && m.remote.state == StateUp && !m.isPolling
	interval := max(m.getDesiredInterval(), m.remote.receiveInterval)
	return m.lastSentAt.Add(time.Duration(float64(interval) * m.intervalFraction)), m.remote.receiveInterval != 0 && !isDemandMode
}

// takePacket returns the packet that is due at now, if any (section 6.8.7). random is in [0, 1).
func (m *machine) takePacket(now time.Time, random float64) (packet, bool) {
	next := packet{
		state: m.state, diagnostic: m.diagnostic, multiplier: m.multiplier,
		myDiscriminator: m.discriminator, yourDiscriminator: m.remote.myDiscriminator,
		transmitInterval: m.getDesiredInterval(), receiveInterval: m.interval,
	}
	if m.isFinalDue {
		m.isFinalDue = false
		next.flags = flagFinal
		return next, true
	}
	if deadline, isPeriodic := m.getPeriodicDeadline(); !m.isStateUnsent && (!isPeriodic || now.Before(deadline)) {
		return packet{}, false
	}
	if m.isPolling {
		next.flags = flagPoll
	}
	// 75% to 90% of the interval is valid for every multiplier.
	m.intervalFraction = 0.75 + 0.15*random
	m.isStateUnsent = false
	m.lastSentAt = now
	return next, true
}

// getNextDeadline returns the earliest of limit and the running timers.
func (m *machine) getNextDeadline(limit time.Time) time.Time {
	if deadline, isPeriodic := m.getPeriodicDeadline(); isPeriodic && deadline.Before(limit) {
		limit = deadline
	}
	if deadline := m.getDetectionDeadline(); m.remote.myDiscriminator != 0 && deadline.Before(limit) {
		limit = deadline
	}
	return limit
}
