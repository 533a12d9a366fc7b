package bgp

import (
	"bytes"
	"errors"
	"fmt"
)

// NOTIFICATION error codes of RFC 4271 and RFC 9687.
const (
	CodeHeader               = 1
	CodeOpen                 = 2
	CodeUpdate               = 3
	CodeHoldTimerExpired     = 4
	CodeStateMachine         = 5
	CodeCease                = 6
	CodeSendHoldTimerExpired = 8
)

// Subcodes of CodeCease (RFC 4486).
const (
	CeaseMaximumPrefixes        = 1
	CeaseAdministrativeShutdown = 2
	CeasePeerDeconfigured       = 3
	CeaseAdministrativeReset    = 4
	CeaseConnectionRejected     = 5
	CeaseConfigurationChange    = 6
	CeaseConnectionCollision    = 7
)

// OpenUnsupportedCapability is the subcode of CodeOpen for a peer that lacks a
// required capability (RFC 5492).
const OpenUnsupportedCapability = 7

const (
	subcodeNotSynchronized = 1
	subcodeBadLength       = 2
	subcodeBadType         = 3

	subcodeUnsupportedVersion   = 1
	subcodeBadPeerAS            = 2
	subcodeBadIdentifier        = 3
	subcodeUnsupportedParameter = 4
	subcodeUnacceptableHoldTime = 6

	subcodeMalformedAttributeList = 1
	subcodeUnrecognizedWellKnown  = 2
	subcodeOptionalAttribute      = 9
	subcodeInvalidNetworkField    = 10

	subcodeUnexpectedInOpenSent    = 1
	subcodeUnexpectedInOpenConfirm = 2
	subcodeUnexpectedInEstablished = 3
)

var codeNames = [...]string{
	CodeHeader:               "message header error",
	CodeOpen:                 "OPEN message error",
	CodeUpdate:               "UPDATE message error",
	CodeHoldTimerExpired:     "hold timer expired",
	CodeStateMachine:         "finite state machine error",
	CodeCease:                "cease",
	CodeSendHoldTimerExpired: "send hold timer expired",
}

// Notification is an error that ends a session with a NOTIFICATION message.
type Notification struct {
	Code, Subcode uint8
	Data          []byte
	// Reason is for local logs and is not transmitted.
	Reason string
	// Received is true if the peer sent the message.
	Received bool
}

func newNotification(code, subcode uint8, format string, arguments ...any) *Notification {
	return &Notification{Code: code, Subcode: subcode, Reason: fmt.Sprintf(format, arguments...)}
}

func (n *Notification) withData(data ...byte) *Notification {
	n.Data = bytes.Clone(data)
	return n
}

// parseNotification decodes a body that SplitMessage has accepted.
func parseNotification(body []byte) *Notification {
	return &Notification{Code: body[0], Subcode: body[1], Data: bytes.Clone(body[2:]), Received: true}
}

func (n *Notification) appendMessage(dst []byte) []byte {
	data := n.Data[:min(len(n.Data), maxBodyLength-2)]
	return AppendMessage(dst, TypeNotification, append([]byte{n.Code, n.Subcode}, data...))
}

func (n *Notification) Error() string {
	direction := "sent"
	if n.Received {
		direction = "received"
	}
	text := fmt.Sprintf("%s NOTIFICATION %d/%d", direction, n.Code, n.Subcode)
	if int(n.Code) < len(codeNames) && codeNames[n.Code] != "" {
		text += " (" + codeNames[n.Code] + ")"
	}
	if n.Reason != "" {
		text += ": " + n.Reason
	}
	return text
}

// findOutgoingNotification returns the NOTIFICATION to send for err, or nil.
func findOutgoingNotification(err error) *Notification {
	if notification, ok := errors.AsType[*Notification](err); ok && !notification.Received {
		return notification
	}
	return nil
}

// AllowsGracefulRestart reports whether routes may be retained (RFC 4724)
// after a session ended with err: no NOTIFICATION was sent or received.
// Collision resolution is exempt, because it only selects another connection.
func AllowsGracefulRestart(err error) bool {
	_, isNotification := errors.AsType[*Notification](err)
	return !isNotification || isCollision(err)
}

func isCollision(err error) bool {
	notification, ok := errors.AsType[*Notification](err)
	return ok && notification.Code == CodeCease && notification.Subcode == CeaseConnectionCollision
}
