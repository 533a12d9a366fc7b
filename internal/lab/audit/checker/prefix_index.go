package checker

import (
	"encoding/binary"
	"net/netip"
)

// prefixIndexes maps prefixes to indexes. Most records need a lookup, so nearly all prefixes get a key of 8 bytes instead of 32.
type prefixIndexes struct {
	packed map[uint64]int32
	others map[netip.Prefix]int32
}

func newPrefixIndexes(capacity int) prefixIndexes {
	return prefixIndexes{make(map[uint64]int32, capacity), map[netip.Prefix]int32{}}
}

// packPrefix puts the family and the length into the lowest byte. It fails if the address has a bit set beyond its first 56.
func packPrefix(prefix netip.Prefix) (key uint64, isPacked bool) {
	octets := prefix.Addr().As16()
	high, low := binary.BigEndian.Uint64(octets[:]), binary.BigEndian.Uint64(octets[8:])
	if prefix.Addr().Is4() {
		return low<<32 | 0xc0 | uint64(prefix.Bits()), prefix.IsValid()
	}
	return high | uint64(prefix.Bits()), prefix.IsValid() && high&0xff == 0 && low == 0
}

func (p prefixIndexes) setIndex(prefix netip.Prefix, index int32) {
	if key, isPacked := packPrefix(prefix); isPacked {
		p.packed[key] = index
	} else {
		p.others[prefix] = index
	}
}

func (p prefixIndexes) findIndex(prefix netip.Prefix) (index int32, exists bool) {
	if key, isPacked := packPrefix(prefix); isPacked {
		index, exists = p.packed[key]
	} else {
		index, exists = p.others[prefix]
	}
	return index, exists
}
