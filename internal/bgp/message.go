// Package bgp owns the BGP-4 wire format and the sessions that carry it.
//
// The codec (RFC 4271, 4760, 6793, 7606, 2918, 4724, 4456, 8654, 9234 and the framing of RFC
// 8205) uses no sockets or clocks, and does not allocate on the UPDATE path.
// Every decoder refuses a message longer than MaxExtendedMessageLength.
//
// A Speaker accepts and dials TCP connections, negotiates a Session with each
// Peer and passes it to a Handler. Routes and policy belong to the Handler.
package bgp

import "encoding/binary"

// MessageType is the type field of the message header.
type MessageType uint8

// Message types of RFC 4271 and RFC 2918.
const (
	TypeOpen MessageType = iota + 1
	TypeUpdate
	TypeNotification
	TypeKeepalive
	TypeRouteRefresh
)

const (
	// HeaderLength is the length of the header that precedes every body.
	HeaderLength = 19
	// MaxMessageLength is the limit on a message, header included.
	MaxMessageLength = 4096
	// MaxExtendedMessageLength replaces it, except for OPEN, under RFC 8654.
	MaxExtendedMessageLength = 65535

	maxBodyLength         = MaxMessageLength - HeaderLength
	maxExtendedBodyLength = MaxExtendedMessageLength - HeaderLength
	lengthOffset          = 16
	headerPrefix          = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

	safiUnicast = 1
	// Markers and extension messages use private-use SAFIs (RFC 4760 section 9).
	safiMarker          = 241
	safiAcknowledgement = 242
	safiExtension       = 243
)

// Message is one BGP message without its header.
type Message struct {
	Type MessageType
	// Subtype is set only for TypeExtension.
	Subtype ExtensionSubtype
	Body    []byte
}

// SplitMessage returns the first message of stream and its length, header
// included. The length is 0 while the message is incomplete. An error is a
// *Notification. It accepts extended messages.
func SplitMessage(stream []byte) (Message, int, error) {
	return splitLimitedMessage(stream, MaxExtendedMessageLength)
}

func splitLimitedMessage(stream []byte, maxLength int) (Message, int, error) {
	if len(stream) < HeaderLength {
		return Message{}, 0, nil
	}
	if string(stream[:lengthOffset]) != headerPrefix {
		return Message{}, 0, newNotification(CodeHeader, subcodeNotSynchronized, "header marker is not all ones")
	}
	length := int(binary.BigEndian.Uint16(stream[lengthOffset:]))
	messageType := MessageType(stream[HeaderLength-1])
	minimum := 0
	maximum := maxLength - HeaderLength
	switch messageType {
	case TypeUpdate, TypeRouteRefresh:
		minimum = 4
	case TypeOpen:
		minimum, maximum = openFixedLength, maxBodyLength
	case TypeNotification:
		minimum = 2
	case TypeKeepalive:
		maximum = 0
	default:
		return Message{}, 0, newNotification(CodeHeader, subcodeBadType, "unknown message type %d", messageType).withData(byte(messageType))
	}
	if length < HeaderLength+minimum || length > HeaderLength+maximum {
		return Message{}, 0, newNotification(CodeHeader, subcodeBadLength, "message of type %d has length %d", messageType, length).
			withData(byte(length>>8), byte(length))
	}
	if len(stream) < length {
		return Message{}, 0, nil
	}
	return Message{Type: messageType, Body: stream[HeaderLength:length:length]}, length, nil
}

// AppendMessage appends a header and body to dst.
func AppendMessage(dst []byte, messageType MessageType, body []byte) []byte {
	return finishMessage(append(appendHeader(dst, messageType), body...), len(dst))
}

// appendHeader appends a header whose length finishMessage sets later.
func appendHeader(dst []byte, messageType MessageType) []byte {
	return append(append(dst, headerPrefix...), 0, 0, byte(messageType))
}

// finishMessage sets the length of the message that occupies dst[start:].
func finishMessage(dst []byte, start int) []byte {
	binary.BigEndian.PutUint16(dst[start+lengthOffset:], uint16(len(dst)-start))
	return dst
}

// finishLength stores at dst[offset:] the number of bytes after that field.
func finishLength(dst []byte, offset int) {
	binary.BigEndian.PutUint16(dst[offset:], uint16(len(dst)-offset-2))
}

// ParseRouteRefresh returns the family that a ROUTE-REFRESH body requests. It
// returns false for a message that must be ignored.
func ParseRouteRefresh(body []byte) (Family, bool) {
	if len(body) != 4 || body[2] != 0 {
		return 0, false
	}
	return parseFamily(body, body[3])
}

// AppendRouteRefresh appends a ROUTE-REFRESH message for family.
func AppendRouteRefresh(dst []byte, family Family) []byte {
	return AppendMessage(dst, TypeRouteRefresh, []byte{0, family.AFI(), 0, safiUnicast})
}

// appendMarkerMessage appends a marker or an acknowledgement, selected by safi.
func appendMarkerMessage(dst []byte, safi byte) []byte {
	return AppendMessage(dst, TypeRouteRefresh, []byte{0, IPv4.AFI(), 0, safi})
}
