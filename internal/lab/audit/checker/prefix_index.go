package checker

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
)

const (
	// searchWindowSize is how many keys findIndexFrom compares before it uses the map, whose lookups miss the processor's caches.
	searchWindowSize = 64
	// unpackedKey is no result of packPrefix.
	unpackedKey = math.MaxUint64
)

// prefixIndexes maps prefixes to indexes. Most records need a lookup, so nearly all prefixes get a key of 8 bytes instead of 32.
type prefixIndexes struct {
	packed map[uint64]int32
	others map[netip.Prefix]int32
	// keys holds the key of each index.
	keys []uint64
}

func newPrefixIndexes(capacity int) prefixIndexes {
	return prefixIndexes{make(map[uint64]int32, capacity), map[netip.Prefix]int32{}, make([]uint64, 0, capacity)}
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

// appendPrefix gives prefix the next index.
func (p *prefixIndexes) appendPrefix(prefix netip.Prefix) {
	key, isPacked := packPrefix(prefix)
	if index := int32(len(p.keys)); isPacked {
		p.packed[key] = index
	} else {
		p.others[prefix], key = index, unpackedKey
	}
	p.keys = append(p.keys, key)
}

// findIndexFrom is findIndex, and is faster for an index at or shortly after start. Logs and dumps mostly follow the order of the
// prefix files, with gaps.
func (p *prefixIndexes) findIndexFrom(prefix netip.Prefix, start int32) (index int32, exists bool) {
	if key, isPacked := packPrefix(prefix); isPacked && int(start) < len(p.keys) {
		if offset := slices.Index(p.keys[start:min(int(start)+searchWindowSize, len(p.keys))], key); offset >= 0 {
			return start + int32(offset), true
		}
	}
	return p.findIndex(prefix)
}

func (p *prefixIndexes) findIndex(prefix netip.Prefix) (index int32, exists bool) {
	if key, isPacked := packPrefix(prefix); isPacked {
		index, exists = p.packed[key]
	} else {
		index, exists = p.others[prefix]
	}
	return index, exists
}
