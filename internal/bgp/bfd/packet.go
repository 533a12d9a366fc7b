// Package bfd owns single-hop Bidirectional Forwarding Detection (RFC 5880, RFC 5881) in
// asynchronous mode, without authentication or the Echo function.
//
// The codec and the state machine use no sockets or clocks. A Service runs them in a worker process.
package bfd

import (
	"encoding/binary"
	"time"
)

// State is a session state, with its wire value.
type State uint8

// The states of RFC 5880 section 6.2.
const (
	StateAdminDown State = iota
	StateDown
	StateInit
	StateUp
)

func (s State) String() string { return [...]string{"admin_down", "down", "init", "up"}[s] }

const (
	version      = 1
	packetLength = 24

	flagPoll           = 0x20
	flagFinal          = 0x10
	flagIndependent    = 0x08
	flagAuthentication = 0x04
	flagDemand         = 0x02
	flagMultipoint     = 0x01
	flagsMask          = 0x3f
	diagnosticMask     = 0x1f

	diagnosticNone         = 0
	diagnosticTimeExpired  = 1
	diagnosticNeighborDown = 3
	diagnosticAdminDown    = 7
)

// packet is a control packet (RFC 5880 section 4.1).
type packet struct {
	state                              State
	diagnostic, flags, multiplier      uint8
	myDiscriminator, yourDiscriminator uint32
	transmitInterval, receiveInterval  time.Duration
}

func (p *packet) encode() (data [packetLength]byte) {
	data[0] = version<<5 | p.diagnostic
	data[1] = byte(p.state)<<6 | p.flags
	data[2] = p.multiplier
	data[3] = packetLength
	binary.BigEndian.PutUint32(data[4:], p.myDiscriminator)
	binary.BigEndian.PutUint32(data[8:], p.yourDiscriminator)
	binary.BigEndian.PutUint32(data[12:], uint32(p.transmitInterval.Microseconds()))
	binary.BigEndian.PutUint32(data[16:], uint32(p.receiveInterval.Microseconds()))
	return data
}

// parsePacket returns false for a packet that RFC 5880 section 6.8.6 discards in every state.
func parsePacket(data []byte) (packet, bool) {
	if len(data) < packetLength || data[0]>>5 != version || data[3] < packetLength || int(data[3]) > len(data) {
		return packet{}, false
	}
	p := packet{
		diagnostic: data[0] & diagnosticMask, state: State(data[1] >> 6), flags: data[1] & flagsMask, multiplier: data[2],
		myDiscriminator:   binary.BigEndian.Uint32(data[4:]),
		yourDiscriminator: binary.BigEndian.Uint32(data[8:]),
		transmitInterval:  time.Duration(binary.BigEndian.Uint32(data[12:])) * time.Microsecond,
		receiveInterval:   time.Duration(binary.BigEndian.Uint32(data[16:])) * time.Microsecond,
	}
	return p, p.multiplier != 0 && p.flags&(flagMultipoint|flagAuthentication) == 0 && p.myDiscriminator != 0 &&
		(p.yourDiscriminator != 0 || p.state <= StateDown)
}
