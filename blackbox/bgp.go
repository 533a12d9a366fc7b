//go:build blackbox

package blackbox

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"
)

// Message and attribute types of RFC 4271, RFC 4760 and RFC 8205.
const (
	messageOpen, messageUpdate, messageKeepalive = 1, 2, 4

	attributeOrigin, attributeASPath, attributeNextHop, attributeReach, attributeUnreach, attributeBGPsecPath = 1, 2, 3, 14, 15, 33

	attributeLargeCommunities = 32 // RFC 8092

	flagOptional, flagTransitive, flagExtendedLength = 0x80, 0x40, 0x10

	capabilityMultiprotocol, capabilityBGPsec, capabilityGracefulRestart, capabilityFourByteASN = 1, 7, 64, 65
)

// cursor reads big-endian fields. It panics on a truncated message, which fails the round.
type cursor []byte

func (c *cursor) readBytes(length int) cursor {
	field := (*c)[:length:length]
	*c = (*c)[length:]
	return field
}

func (c *cursor) readInteger(length int) (value int) {
	for _, octet := range c.readBytes(length) {
		value = value<<8 | int(octet)
	}
	return value
}

func (c *cursor) readPrefixes(afi int) (prefixes []netip.Prefix) {
	for len(*c) > 0 {
		bitCount := c.readInteger(1)
		octets := make([]byte, map[int]int{1: 4, 2: 16}[afi])
		copy(octets, c.readBytes((bitCount+7)/8))
		address, _ := netip.AddrFromSlice(octets)
		prefixes = append(prefixes, netip.PrefixFrom(address, bitCount))
	}
	return prefixes
}

func encodeUint16(value int) []byte    { return binary.BigEndian.AppendUint16(nil, uint16(value)) }
func encodeUint32(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value) }

func encodeMessage(messageType byte, fields ...[]byte) []byte {
	body := slices.Concat(fields...)
	return slices.Concat(bytes.Repeat([]byte{0xff}, 16), encodeUint16(19+len(body)), []byte{messageType}, body)
}

func encodeAttribute(flags, attributeType byte, fields ...[]byte) []byte {
	value := slices.Concat(fields...)
	return slices.Concat([]byte{flags | flagExtendedLength, attributeType}, encodeUint16(len(value)), value)
}

func encodePrefix(prefix netip.Prefix) []byte {
	return append([]byte{byte(prefix.Bits())}, prefix.Addr().AsSlice()[:(prefix.Bits()+7)/8]...)
}

func (h hop) encodePathSegment() []byte { return append([]byte{h.Count, 0}, encodeUint32(h.ASN)...) }

func (h hop) encodeSignatureSegment() []byte {
	if h.Signature == nil {
		return nil
	}
	ski, _ := hex.DecodeString(h.SKI)
	return slices.Concat(ski, encodeUint16(len(h.Signature)), h.Signature)
}

// computeDigest returns what hops[0], the most recent hop, signs (RFC 8205, figure 8).
func computeDigest(targetASN uint32, hops []hop, prefix netip.Prefix) []byte {
	input := encodeUint32(targetASN)
	for index, h := range hops {
		if index+1 < len(hops) {
			input = append(input, hops[index+1].encodeSignatureSegment()...)
		}
		input = append(input, h.encodePathSegment()...)
	}
	digest := sha256.Sum256(slices.Concat(input, []byte{1, 0, getAFI(prefix), 1}, encodePrefix(prefix)))
	return digest[:]
}

// encodeAnnouncement returns an UPDATE for an IPv4 prefix. It has an AS_PATH if hops[0] has no signature.
func encodeAnnouncement(prefix netip.Prefix, hops []hop) []byte {
	var segments, signatures, asns []byte
	for _, h := range hops {
		segments = append(segments, h.encodePathSegment()...)
		signatures = append(signatures, h.encodeSignatureSegment()...)
		asns = append(asns, encodeUint32(h.ASN)...)
	}
	path := encodeAttribute(flagOptional, attributeBGPsecPath, encodeUint16(2+len(segments)), segments, encodeUint16(3+len(signatures)),
		[]byte{1}, signatures)
	if hops[0].Signature == nil {
		path = encodeAttribute(flagTransitive, attributeASPath, []byte{2, byte(len(hops))}, asns)
	}
	attributes := slices.Concat(encodeAttribute(flagOptional, attributeReach, []byte{0, 1, 1, 4, 192, 0, 2, 1, 0}, encodePrefix(prefix)),
		encodeAttribute(flagTransitive, attributeOrigin, []byte{0}), path)
	return encodeMessage(messageUpdate, encodeUint16(0), encodeUint16(len(attributes)), attributes)
}

func encodeOpen(asn uint32, isLegacy bool) []byte {
	capabilities := append([]byte{capabilityFourByteASN, 4}, encodeUint32(asn)...)
	for _, afi := range []byte{1, 2} {
		capabilities = append(capabilities, capabilityMultiprotocol, 4, 0, afi, 0, 1)
		if direction, offersBGPsec := map[uint32]byte{signedObserverASN: 0, packedObserverASN: 0, senderASN: 8}[asn]; offersBGPsec &&
			!isLegacy {
			capabilities = append(capabilities, capabilityBGPsec, 3, direction, 0, afi)
		}
	}
	if asn == senderASN {
		// As BIRD's default. A signing peer without it makes stage gates wait for cut-off routers.
		capabilities = append(capabilities, capabilityGracefulRestart, 2, 0, 120)
	}
	if asn == senderASN || asn == packedObserverASN {
		capabilities = append(capabilities, encodePackedCapabilities()...)
	}
	return encodeMessage(messageOpen, []byte{4}, encodeUint16(int(asn)), encodeUint16(90), encodeUint32(10<<24|asn),
		[]byte{byte(len(capabilities) + 2), 2, byte(len(capabilities))}, capabilities)
}

// encodeEndOfRIBs returns the markers of RFC 4724 section 2 for IPv4 and IPv6.
func encodeEndOfRIBs() []byte {
	unreach := encodeAttribute(flagOptional, attributeUnreach, []byte{0, 2, 1})
	return slices.Concat(encodeMessage(messageUpdate, encodeUint16(0), encodeUint16(0)),
		encodeMessage(messageUpdate, encodeUint16(0), encodeUint16(len(unreach)), unreach))
}

func hasBGPsecCapability(open cursor) bool {
	for open.readBytes(10); len(open) > 0; {
		open.readBytes(1)
		for parameter := open.readBytes(open.readInteger(1)); len(parameter) > 0; parameter.readBytes(parameter.readInteger(1)) {
			if parameter.readInteger(1) == capabilityBGPsec {
				return true
			}
		}
	}
	return false
}

// decodeUpdate returns a copy of template for each withdrawn or announced prefix.
func decodeUpdate(body cursor, template update) (updates []update) {
	withdrawnField := body.readBytes(body.readInteger(2))
	attributes := body.readBytes(body.readInteger(2))
	withdrawn := withdrawnField.readPrefixes(1)
	announced := body.readPrefixes(1)
	announcement := template
	for len(attributes) > 0 {
		flags, attributeType := attributes.readInteger(1), attributes.readInteger(1)
		value := attributes.readBytes(attributes.readInteger(1 + flags&flagExtendedLength/flagExtendedLength))
		switch attributeType {
		case attributeASPath:
			for len(value) > 0 {
				for range value.readInteger(2) & 0xff {
					announcement.ASPath = append(announcement.ASPath, uint32(value.readInteger(4)))
				}
			}
		case attributeLargeCommunities:
			announcement.LargeCommunities = hex.EncodeToString(value)
		case attributeReach:
			afi := value.readInteger(3) >> 8
			value.readBytes(value.readInteger(1) + 1)
			announced = append(announced, value.readPrefixes(afi)...)
		case attributeUnreach:
			withdrawn = append(withdrawn, value.readPrefixes(value.readInteger(3)>>8)...)
		case attributeBGPsecPath:
			segments := value.readBytes(value.readInteger(2) - 2)
			for value.readBytes(3); len(segments) > 0; {
				h := hop{Count: uint8(segments.readInteger(2) >> 8), ASN: uint32(segments.readInteger(4))}
				h.SKI, h.Signature = hex.EncodeToString(value.readBytes(20)), value.readBytes(value.readInteger(2))
				announcement.Hops = append(announcement.Hops, h)
				announcement.ASPath = append(announcement.ASPath, slices.Repeat([]uint32{h.ASN}, int(h.Count))...)
			}
		}
	}
	for _, template.Prefix = range withdrawn {
		updates = append(updates, template)
	}
	for _, announcement.Prefix = range announced {
		updates = append(updates, announcement)
	}
	return updates
}

// runBGPSession records one session as a customer of the router. A session of senderASN
// sends the injected routes instead.
func (l *lab) runBGPSession(ctx context.Context, connection net.Conn, self observer) {
	// Here and below, a failed write also fails the next read.
	_, _ = connection.Write(encodeOpen(self.ASN, l.Topology.HasOnlyLegacyObservers))
	reader := bufio.NewReader(connection)
	established := false
	offersBGPsec := false
	receiver := newPackedReceiver()
	for {
		header := make([]byte, 19)
		if _, err := io.ReadFull(reader, header); err != nil {
			break
		}
		body := make(cursor, binary.BigEndian.Uint16(header[16:])-19)
		if _, err := io.ReadFull(reader, body); err != nil {
			break
		}
		switch messageType := header[18]; {
		case messageType == messageOpen:
			offersBGPsec = hasBGPsecCapability(body)
			_, _ = connection.Write(encodeMessage(messageKeepalive))
			l.startLoop(ctx, time.Second, func() { _, _ = connection.Write(encodeMessage(messageKeepalive)) })
		case messageType == messageKeepalive && !established:
			established = true
			if self.ASN == senderASN {
				_, _ = connection.Write(encodeEndOfRIBs())
			}
			if self.ASN == senderASN && offersBGPsec {
				l.startInjector(ctx, connection, self.Router)
			}
		case messageType == messageUpdate && self.ASN != senderASN:
			updates := decodeUpdate(body, update{Time: time.Now(), Observer: self})
			receiver.storeRoutes(updates...)
			appendEntry(&l.recorder, &l.Updates, updates...)
		case messageType == messageRouteRefresh && body[2] == subtypePackedRoutes && body[3] == safiFeatureMessage:
			requireFormat(self.ASN == packedObserverASN, "%v has not negotiated packed routes", self)
			updates, requests := receiver.decodeRoutes(body[4:], update{Time: time.Now(), Observer: self})
			appendEntry(&l.recorder, &l.Updates, updates...)
			if requests != nil {
				l.requestCount.Add(1)
				_, _ = connection.Write(encodeFeatureMessage(subtypePackedRequest, requests))
			}
		}
	}
	if established && ctx.Err() == nil {
		appendEntry(&l.recorder, &l.Updates, update{Time: time.Now(), Observer: self})
	}
}
