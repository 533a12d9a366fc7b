// Package mrt owns the table dumps of RFC 6396, for IPv4 and IPv6 unicast. It reads every table
// format and writes TABLE_DUMP_V2.
package mrt

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	headerSize         = 12
	typeTableDumpV2    = 13
	subtypePeerIndex   = 1
	subtypeIPv4Unicast = 2
	subtypeIPv6Unicast = 4
	peerTypeIPv6       = 1
	peerTypeFourByteAS = 2

	attributeMPReach   = 14
	flagOptional       = 0x80
	flagExtendedLength = 0x10
)

// Peer is one entry of the peer index. RouterID is an IPv4 address.
type Peer struct {
	RouterID, Address netip.Addr
	ASN               uint32
}

// Encoder appends a dump to Buffer, which the caller may empty between prefixes.
type Encoder struct {
	Buffer []byte
	// Time stands in every record, and as the time at which each route was originated.
	Time time.Time

	sequence                 uint32
	recordStart, countOffset int
	family                   bgp.Family
}

func (e *Encoder) appendUint16(value int) {
	e.Buffer = binary.BigEndian.AppendUint16(e.Buffer, uint16(value))
}

func (e *Encoder) appendUint32(value uint32) {
	e.Buffer = binary.BigEndian.AppendUint32(e.Buffer, value)
}

func (e *Encoder) beginRecord(subtype int) {
	e.appendUint32(uint32(e.Time.Unix()))
	e.appendUint16(typeTableDumpV2)
	e.appendUint16(subtype)
	e.appendUint32(0)
	e.recordStart = len(e.Buffer)
}

func (e *Encoder) updateRecordLength() {
	binary.BigEndian.PutUint32(e.Buffer[e.recordStart-4:], uint32(len(e.Buffer)-e.recordStart))
}

// AppendPeerIndex appends the record with which a dump starts.
func (e *Encoder) AppendPeerIndex(collectorID netip.Addr, peers []Peer) {
	e.beginRecord(subtypePeerIndex)
	e.Buffer = append(e.Buffer, collectorID.AsSlice()...)
	e.appendUint16(0) // The view has no name.
	e.appendUint16(len(peers))
	for _, peer := range peers {
		peerType := byte(peerTypeFourByteAS)
		if peer.Address.Is6() {
			peerType |= peerTypeIPv6
		}
		e.Buffer = append(append(append(e.Buffer, peerType), peer.RouterID.AsSlice()...), peer.Address.AsSlice()...)
		e.appendUint32(peer.ASN)
	}
	e.updateRecordLength()
}

// BeginPrefix starts the record of a prefix. At least one AppendRoute must follow.
func (e *Encoder) BeginPrefix(prefix bgp.Prefix) {
	e.beginRecord([bgp.FamilyCount]int{subtypeIPv4Unicast, subtypeIPv6Unicast}[prefix.Family])
	e.appendUint32(e.sequence)
	e.Buffer = prefix.AppendNLRI(e.Buffer)
	e.sequence++
	e.family = prefix.Family
	e.countOffset = len(e.Buffer)
	e.appendUint16(0)
}

// AppendRoute adds the route of the peer at peerIndex to the current prefix. It omits a route whose
// attributes exceed the format's 65,535 bytes.
func (e *Encoder) AppendRoute(peerIndex int, attributes *bgp.Attributes, nextHop [16]byte) {
	entryStart := len(e.Buffer)
	e.appendUint16(peerIndex)
	e.appendUint32(uint32(e.Time.Unix()))
	e.appendUint16(0)
	start := len(e.Buffer)
	encoding := bgp.Encoding{FourByteASN: true, Internal: true}
	if e.family == bgp.IPv4 {
		e.Buffer = bgp.AppendAttributes(e.Buffer, encoding, attributes, netip.AddrFrom16(nextHop).Unmap())
	} else {
		// Section 4.3.4 reduces MP_REACH_NLRI to the next hop.
		e.Buffer = bgp.AppendAttributes(e.Buffer, encoding, attributes, netip.Addr{})
		e.Buffer = append(append(e.Buffer, flagOptional, attributeMPReach, 17, 16), nextHop[:]...)
	}
	if length := len(e.Buffer) - start; length > math.MaxUint16 {
		e.Buffer = e.Buffer[:entryStart]
	} else {
		binary.BigEndian.PutUint16(e.Buffer[start-2:], uint16(length))
		binary.BigEndian.PutUint16(e.Buffer[e.countOffset:], binary.BigEndian.Uint16(e.Buffer[e.countOffset:])+1)
	}
	e.updateRecordLength()
}
