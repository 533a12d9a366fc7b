package bgp

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/base/host"
)

// handshakeTimeout bounds the exchange of OPEN and KEEPALIVE.
const handshakeTimeout = 30 * time.Second

// handshake is a connection in the OpenSent or OpenConfirm state.
type handshake struct {
	connection    host.Conn
	isInbound     bool
	local, remote openMessage
	// remoteBody is the body of remote as it was received.
	remoteBody []byte
	// offer is what local was created from.
	offer offer
	// interfaceIndex is 0 unless the peer's address is IPv6 link-local.
	interfaceIndex uint32
	// isDeferred is true once peerMachine.deferOpen has delayed the answer to remote.
	isDeferred bool
}

func newHandshake(connection host.Conn, isInbound bool) *handshake {
	// This fails only on a closed connection, which the next operation reports.
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	return &handshake{connection: connection, isInbound: isInbound, interfaceIndex: getInterfaceIndex(connection)}
}

// ReadMessage reads exactly one message from reader into a new buffer.
func ReadMessage(reader io.Reader) (Message, error) {
	data := make([]byte, HeaderLength)
	_, err := io.ReadFull(reader, data)
	if err != nil {
		return Message{}, err
	}
	if _, _, err := SplitMessage(data); err != nil {
		return Message{}, err
	}
	body := make([]byte, binary.BigEndian.Uint16(data[lengthOffset:])-HeaderLength)
	_, err = io.ReadFull(reader, body)
	return Message{Type: MessageType(data[HeaderLength-1]), Body: body}, err
}

// readBody reads a message of expectedType. subcode identifies the state in
// the error for any other type.
func (h *handshake) readBody(expectedType MessageType, subcode uint8) ([]byte, error) {
	message, err := ReadMessage(h.connection)
	switch {
	case err != nil:
		return nil, fmt.Errorf("handshake: %w", err)
	case message.Type == TypeNotification:
		return nil, parseNotification(message.Body)
	case message.Type != expectedType:
		return nil, newNotification(CodeStateMachine, subcode, "message type is %d, expected %d", message.Type, expectedType)
	}
	return message.Body, nil
}

func (h *handshake) readOpen() error {
	body, err := h.readBody(TypeOpen, subcodeUnexpectedInOpenSent)
	if err == nil {
		h.remote, err = parseOpen(body)
		h.remoteBody = body
	}
	return err
}

// exchangeOpens is the first step on an outbound connection.
func (h *handshake) exchangeOpens() error {
	_, err := h.connection.Write(h.local.appendMessage(nil))
	if err != nil {
		return err
	}
	return h.readOpen()
}

// exchangeKeepalives is the last step. On an inbound connection it also sends
// the local OPEN, which had to wait for the remote OPEN to identify the peer.
func (h *handshake) exchangeKeepalives() error {
	var messages []byte
	if h.isInbound {
		messages = h.local.appendMessage(nil)
	}
	_, err := h.connection.Write(AppendMessage(messages, TypeKeepalive, nil))
	if err != nil {
		return err
	}
	_, err = h.readBody(TypeKeepalive, subcodeUnexpectedInOpenConfirm)
	return err
}

// Opening describes how a session began.
type Opening struct {
	LocalAddress           netip.AddrPort
	RemotePort             uint16
	SentOpen, ReceivedOpen []byte
}

func (h *handshake) describeOpening() Opening {
	local, _ := h.connection.LocalAddr().(*net.TCPAddr)
	remote, _ := h.connection.RemoteAddr().(*net.TCPAddr)
	return Opening{
		LocalAddress: netip.AddrPortFrom(getHostAddress(local), local.AddrPort().Port()), RemotePort: remote.AddrPort().Port(),
		SentOpen: h.local.appendMessage(nil), ReceivedOpen: AppendMessage(nil, TypeOpen, h.remoteBody),
	}
}

// closeConnection abandons the handshake. The send buffer is almost empty, so
// writing the NOTIFICATION for reason does not block.
func (h *handshake) closeConnection(reason error) {
	if notification := findOutgoingNotification(reason); notification != nil {
		_, _ = h.connection.Write(notification.AppendMessage(nil))
	}
	_ = h.connection.Close()
}

// winsCollision reports whether the speaker with the higher router ID, or on a
// tie the higher ASN, initiated h (RFC 4271 section 6.8, RFC 6286).
func (h *handshake) winsCollision(local SpeakerConfig) bool {
	order := h.remote.routerID.Compare(local.RouterID)
	return h.isInbound == (order > 0 || order == 0 && h.remote.asn > local.ASN)
}
