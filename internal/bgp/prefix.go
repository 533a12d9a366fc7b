package bgp

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// Family is a unicast address family, usable as an array index.
type Family uint8

// The supported address families.
const (
	IPv4 Family = iota
	IPv6
)

// FamilyCount is the number of supported address families.
const FamilyCount = 2

const maxNLRILength = 17

// AFI returns the low octet of the IANA address family identifier. The high
// octet is zero.
func (f Family) AFI() byte { return byte(f) + 1 }

func (f Family) String() string {
	if f == IPv4 {
		return "ipv4"
	}
	return "ipv6"
}

// parseFamily maps the AFI in afi[:2] and safi to a supported family.
func parseFamily(afi []byte, safi byte) (Family, bool) {
	index := binary.BigEndian.Uint16(afi) - 1
	if index >= FamilyCount || safi != safiUnicast {
		return 0, false
	}
	return Family(index), true
}

// Prefix is a comparable, pointer-free IP prefix. The address is left-aligned
// in High and continues in Low. Host bits are zero.
type Prefix struct {
	High, Low uint64
	Bits      uint8
	Family    Family
}

// PrefixFrom converts a valid prefix and clears its host bits.
func PrefixFrom(prefix netip.Prefix) Prefix {
	address := prefix.Masked().Addr()
	octets := address.As16()
	high, low := binary.BigEndian.Uint64(octets[:]), binary.BigEndian.Uint64(octets[8:])
	if address.Is4() {
		return Prefix{High: low << 32, Bits: uint8(prefix.Bits())}
	}
	return Prefix{High: high, Low: low, Bits: uint8(prefix.Bits()), Family: IPv6}
}

// Netip converts p to the standard library's type.
func (p Prefix) Netip() netip.Prefix {
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:], p.High)
	binary.BigEndian.PutUint64(octets[8:], p.Low)
	if p.Family == IPv4 {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte(octets[:])), int(p.Bits))
	}
	return netip.PrefixFrom(netip.AddrFrom16(octets), int(p.Bits))
}

func (p Prefix) String() string { return p.Netip().String() }

// AppendNLRI appends the length octet and the significant address octets. It
// may overwrite up to 17 bytes of the spare capacity of dst.
func (p Prefix) AppendNLRI(dst []byte) []byte {
	dst = slices.Grow(dst, maxNLRILength)
	encoded := dst[len(dst) : len(dst)+maxNLRILength]
	encoded[0] = p.Bits
	binary.BigEndian.PutUint64(encoded[1:], p.High)
	binary.BigEndian.PutUint64(encoded[9:], p.Low)
	return dst[:len(dst)+getNLRILength(p.Bits)]
}

func getNLRILength(bits uint8) int { return int((uint(bits) + 15) / 8) }

// ParseNLRI appends the prefixes encoded in data to dst. It returns false if
// data is syntactically incorrect (RFC 7606 section 5.3).
func ParseNLRI(dst []Prefix, data []byte, family Family) ([]Prefix, bool) {
	const allOnes = ^uint64(0)
	maxBits := uint8(32) << (2 * family)
	for len(data) > 0 {
		bits := data[0]
		length := getNLRILength(bits)
		if bits > maxBits || length > len(data) {
			return dst, false
		}
		// Field stores avoid a stack temporary, whose copy stalls store forwarding.
		dst = append(dst, Prefix{})
		prefix := &dst[len(dst)-1]
		prefix.High = loadLeftAligned(data[1:]) &^ (allOnes >> bits)
		prefix.Bits = bits
		prefix.Family = family
		if bits > 64 {
			prefix.Low = loadLeftAligned(data[9:]) &^ (allOnes >> (bits - 64))
		}
		data = data[length:]
	}
	return dst, true
}

// loadLeftAligned returns the first eight bytes of data, padded with zeros.
func loadLeftAligned(data []byte) uint64 {
	if len(data) >= 8 {
		return binary.BigEndian.Uint64(data)
	}
	var value uint64
	for index, octet := range data {
		value |= uint64(octet) << ((56 - 8*index) & 63)
	}
	return value
}
