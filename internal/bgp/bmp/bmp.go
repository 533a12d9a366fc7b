// Package bmp encodes the messages of the BGP Monitoring Protocol (RFC 7854).
package bmp

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	version = 3

	typeRouteMonitoring, typePeerDown, typePeerUp, typeInitiation, typeTermination = 0, 2, 3, 4, 5
	informationString, informationDescription, informationName, terminationReason  = 0, 1, 2, 1

	reasonLocalNotification, reasonLocalClose, reasonRemoteNotification, reasonRemoteClose = 1, 2, 3, 4

	flagIPv6, flagPostPolicy      = 0x80, 0x40
	peerTypeGlobal, peerTypeLocal = 0, 2
	// bgpLengthOffset is that of the length in a BGP message.
	bgpLengthOffset = 16
)

// Peer is the content of a per-peer header.
type Peer struct {
	Address, RouterID netip.Addr
	ASN               uint32
	// Distinguisher, unless zero, tells a Local Instance Peer from other sessions with its Address.
	Distinguisher uint64
}

// appendMessage calls appendBody between the common header and the correction of its length.
func appendMessage(dst []byte, messageType byte, appendBody func([]byte) []byte) []byte {
	start := len(dst)
	dst = appendBody(append(dst, version, 0, 0, 0, 0, messageType))
	binary.BigEndian.PutUint32(dst[start+1:], uint32(len(dst)-start))
	return dst
}

// appendInformation truncates a value that exceeds the 16-bit length.
func appendInformation(dst []byte, informationType uint16, value string) []byte {
	value = value[:min(len(value), math.MaxUint16)]
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, informationType), uint16(len(value))), value...)
}

// appendAddress pads an IPv4 address with zeros.
func appendAddress(dst []byte, address netip.Addr) []byte {
	return append(append(dst, make([]byte, 16-address.BitLen()/8)...), address.AsSlice()...)
}

// appendHeader takes the zero time for one that is unknown.
func (p *Peer) appendHeader(dst []byte, flags byte, eventTime time.Time) []byte {
	if p.Address.Is6() {
		flags |= flagIPv6
	}
	peerType := byte(peerTypeGlobal)
	if p.Distinguisher != 0 {
		peerType = peerTypeLocal
	}
	dst = appendAddress(binary.BigEndian.AppendUint64(append(dst, peerType, flags), p.Distinguisher), p.Address)
	dst = append(binary.BigEndian.AppendUint32(dst, p.ASN), p.RouterID.AsSlice()...)
	dst = binary.BigEndian.AppendUint32(dst, uint32(max(eventTime.Unix(), 0)))
	return binary.BigEndian.AppendUint32(dst, uint32(eventTime.Nanosecond()/1000))
}

// AppendInitiation appends the first message of a connection.
func AppendInitiation(dst []byte, description, name string) []byte {
	return appendMessage(dst, typeInitiation, func(dst []byte) []byte {
		return appendInformation(appendInformation(dst, informationDescription, description), informationName, name)
	})
}

// AppendTermination appends the last message of a connection that is closed administratively.
func AppendTermination(dst []byte) []byte {
	return appendMessage(dst, typeTermination, func(dst []byte) []byte { return appendInformation(dst, terminationReason, "\x00\x00") })
}

// AppendUp appends a Peer Up Notification with the peer's name as its information.
func (p *Peer) AppendUp(dst []byte, eventTime time.Time, opening *bgp.Opening, name string) []byte {
	return appendMessage(dst, typePeerUp, func(dst []byte) []byte {
		dst = appendAddress(p.appendHeader(dst, 0, eventTime), opening.LocalAddress.Addr())
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, opening.LocalAddress.Port()), opening.RemotePort)
		return appendInformation(append(append(dst, opening.SentOpen...), opening.ReceivedOpen...), informationString, name)
	})
}

// AppendDown appends the Peer Down Notification for a session that ended with cause.
func (p *Peer) AppendDown(dst []byte, eventTime time.Time, cause error) []byte {
	return appendMessage(dst, typePeerDown, func(dst []byte) []byte {
		dst = p.appendHeader(dst, 0, eventTime)
		notification, isNotification := errors.AsType[*bgp.Notification](cause)
		switch {
		case isNotification && notification.Received:
			return notification.AppendMessage(append(dst, reasonRemoteNotification))
		case isNotification:
			return notification.AppendMessage(append(dst, reasonLocalNotification))
		case bgp.IsConnectionLoss(cause):
			return append(dst, reasonRemoteClose)
		}
		return append(dst, reasonLocalClose, 0, 0)
	})
}

// AppendRoutes appends a Route Monitoring message for each UPDATE in updates, which has four-octet ASNs.
func (p *Peer) AppendRoutes(dst []byte, eventTime time.Time, isPostPolicy bool, updates []byte) []byte {
	flags := byte(0)
	if isPostPolicy {
		flags = flagPostPolicy
	}
	for len(updates) > 0 {
		length := binary.BigEndian.Uint16(updates[bgpLengthOffset:])
		dst = appendMessage(dst, typeRouteMonitoring, func(dst []byte) []byte {
			return append(p.appendHeader(dst, flags, eventTime), updates[:length]...)
		})
		updates = updates[length:]
	}
	return dst
}
