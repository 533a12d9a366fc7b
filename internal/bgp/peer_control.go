package bgp

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// MaxShutdownTextLength is the limit in bytes on a shutdown communication (RFC 9003).
const MaxShutdownTextLength = 255

// CheckShutdownText returns an error if text cannot be sent as a shutdown communication.
func CheckShutdownText(text string) error {
	if len(text) > MaxShutdownTextLength {
		return fmt.Errorf("the message has %d bytes; the limit is %d", len(text), MaxShutdownTextLength)
	}
	if !utf8.ValidString(text) {
		return errors.New("the message is not valid UTF-8")
	}
	return nil
}

func newAdministrativeCease(subcode uint8, text string) *Notification {
	notification := &Notification{Code: CodeCease, Subcode: subcode}
	if text != "" {
		notification.Data = append([]byte{byte(len(text))}, text...)
	}
	return notification
}

// Shutdown ends the session with an Administrative Shutdown that carries text, which may be empty.
// Until Enable, the peer is not dialed and its connections are refused with the same message.
func (p *Peer) Shutdown(text string) error {
	return p.sendCease(eventShutdown, CeaseAdministrativeShutdown, text)
}

// Reset ends the session with an Administrative Reset that carries text, and reconnects. It does
// not undo Shutdown.
func (p *Peer) Reset(text string) error {
	return p.sendCease(eventReset, CeaseAdministrativeReset, text)
}

// Enable undoes Shutdown, and dials at once.
func (p *Peer) Enable() { p.runCommand(peerEvent{kind: eventEnable}) }

func (p *Peer) sendCease(kind peerEventKind, subcode uint8, text string) error {
	if err := CheckShutdownText(text); err != nil {
		return err
	}
	p.runCommand(peerEvent{kind: kind, err: newAdministrativeCease(subcode, text)})
	return nil
}

// runCommand returns once Status reflects event. The channel is unbuffered, so the state machine
// receives the barrier only after it has handled event.
func (p *Peer) runCommand(event peerEvent) {
	p.sendEvent(event)
	p.sendEvent(peerEvent{kind: eventBarrier})
}

// handleCommand applies an operator's command.
func (m *peerMachine) handleCommand(event peerEvent) {
	if event.kind != eventReset {
		m.shutdownReason = event.err
	}
	if event.kind != eventEnable {
		m.closeConnections(event.err)
		m.dropRetainedRoutes()
	}
	m.backOff.Reset()
	m.retryTimer.Reset(0)
}
