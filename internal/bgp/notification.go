package bgp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"syscall"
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
	// CeaseBFDDown is from RFC 9384.
	CeaseBFDDown = 10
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
	subcodeRoleMismatch         = 11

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

// subcodeNames is indexed by code and subcode.
var subcodeNames = map[uint8][]string{
	CodeHeader: {1: "connection not synchronized", "bad message length", "bad message type"},
	CodeOpen: {
		1: "unsupported version", "bad peer AS", "bad BGP identifier", "unsupported optional parameter",
		6: "unacceptable hold time", "unsupported capability", 11: "role mismatch",
	},
	CodeUpdate: {
		1: "malformed attribute list", "unrecognized well-known attribute", "missing well-known attribute",
		"attribute flags error", "attribute length error", "invalid ORIGIN",
		8: "invalid NEXT_HOP", "optional attribute error", "invalid network field", "malformed AS_PATH",
	},
	CodeCease: {
		1: "maximum number of prefixes reached", "administrative shutdown", "peer de-configured", "administrative reset",
		"connection rejected", "configuration change", "connection collision", "out of resources", "hard reset", "BFD down",
	},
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

// AppendMessage appends the NOTIFICATION with its header.
func (n *Notification) AppendMessage(dst []byte) []byte {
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
		text += " (" + codeNames[n.Code]
		if names := subcodeNames[n.Code]; int(n.Subcode) < len(names) && names[n.Subcode] != "" {
			text += ", " + names[n.Subcode]
		}
		text += ")"
	}
	if shutdownText := n.getShutdownText(); shutdownText != "" {
		// Quoting escapes control characters and invalid UTF-8 in the peer's text.
		text += ": " + strconv.Quote(shutdownText)
	}
	if n.Reason != "" {
		text += ": " + n.Reason
	}
	return text
}

// getShutdownText returns the shutdown communication of RFC 9003, which is untrusted input.
func (n *Notification) getShutdownText() string {
	if n.Code != CodeCease || n.Subcode != CeaseAdministrativeShutdown && n.Subcode != CeaseAdministrativeReset {
		return ""
	}
	text, _, _ := splitShortField(n.Data)
	return string(text)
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

// IsConnectionLoss reports whether a session ended with err because its peer or the network ended the connection.
func IsConnectionLoss(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func isCollision(err error) bool {
	notification, ok := errors.AsType[*Notification](err)
	return ok && notification.Code == CodeCease && notification.Subcode == CeaseConnectionCollision
}
