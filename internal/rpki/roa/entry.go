package roa

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"sort"

	"pathseal.example/pathseal/internal/base/sortedset"
)

type (
	ipv4Words = [1]uint32
	ipv6Words = [4]uint32
	// addressWords is an address as big-endian 32-bit words.
	addressWords interface{ ipv4Words | ipv6Words }
)

// entry is a payload in 12 bytes (IPv4) or 24 bytes (IPv6). Entries are sorted by address and then
// by length, so the entries that a prefix covers follow it without a gap.
type entry[A addressWords] struct {
	address   A
	asn       uint32
	length    uint8
	maxLength uint8
	// parentDistance is the distance back to the nearest covering entry, or 0 if there is none.
	// A saturated distance leads to another descendant of that entry, from which a search continues.
	parentDistance uint16
}

func newEntry[A addressWords](payload Payload) entry[A] {
	result := entry[A]{asn: payload.ASN, length: uint8(payload.Prefix.Bits()), maxLength: payload.MaxLength}
	address := payload.Prefix.Masked().Addr().As16()
	for index := range len(result.address) {
		result.address[index] = binary.BigEndian.Uint32(address[16-4*(len(result.address)-index):])
	}
	return result
}

func (e entry[A]) toPayload() Payload {
	var encoded [16]byte
	for index := range len(e.address) {
		binary.BigEndian.PutUint32(encoded[4*index:], e.address[index])
	}
	address, _ := netip.AddrFromSlice(encoded[:4*len(e.address)])
	return Payload{Prefix: netip.PrefixFrom(address, int(e.length)), MaxLength: e.maxLength, ASN: e.asn}
}

func comparePrefixes[A addressWords](x, y *entry[A]) int {
	for index := range len(x.address) {
		if x.address[index] != y.address[index] {
			return cmp.Compare(x.address[index], y.address[index])
		}
	}
	return int(x.length) - int(y.length)
}

func compareEntries[A addressWords](x, y entry[A]) int {
	if order := comparePrefixes(&x, &y); order != 0 {
		return order
	}
	return cmp.Compare(uint64(x.asn)<<8|uint64(x.maxLength), uint64(y.asn)<<8|uint64(y.maxLength))
}

func (e *entry[A]) coversPrefix(other *entry[A]) bool {
	if e.length > other.length {
		return false
	}
	for index := range len(e.address) {
		if difference := e.address[index] ^ other.address[index]; difference != 0 {
			return 32*index+bits.LeadingZeros32(difference) >= int(e.length)
		}
	}
	return true
}

// findCovering returns the last index up to start whose entry covers target, or -1.
// entries[start] must not sort after the prefix of target.
func findCovering[A addressWords](entries []entry[A], start int, target *entry[A]) int {
	for index := start; index >= 0; index -= int(entries[index].parentDistance) {
		if entries[index].coversPrefix(target) {
			return index
		}
		if entries[index].parentDistance == 0 {
			break
		}
	}
	return -1
}

// blockLength is the number of entries per element of family.blockStarts.
const blockLength = 32

// family holds the sorted entries of one address family.
type family[A addressWords] struct {
	entries []entry[A]
	// blockStarts holds the leading 64 address bits of the first entry of each block. It fits in the
	// processor's cache, so a search reads few blocks of entries.
	blockStarts []uint64
}

func (e *entry[A]) getLeadingBits() (leadingBits uint64) {
	for index := range min(len(e.address), 2) {
		leadingBits = leadingBits<<32 | uint64(e.address[index])
	}
	return leadingBits
}

// newFamily takes ownership of entries, which are sorted.
func newFamily[A addressWords](entries []entry[A]) family[A] {
	result := family[A]{entries, make([]uint64, 0, len(entries)/blockLength+1)}
	for index := range entries {
		if index%blockLength == 0 {
			result.blockStarts = append(result.blockStarts, entries[index].getLeadingBits())
		}
		entries[index].parentDistance = 0
		if parent := findCovering(entries, index-1, &entries[index]); parent >= 0 {
			entries[index].parentDistance = uint16(min(index-parent, math.MaxUint16))
		}
	}
	return result
}

func (f *family[A]) applyChanges(changes []sortedset.Change[entry[A]]) (family[A], error) {
	entries, err := sortedset.Apply(f.entries, changes, compareEntries)
	if err != nil || sortedset.IsSame(entries, f.entries) {
		return *f, err
	}
	return newFamily(entries), nil
}

// findPredecessor returns the last index whose prefix does not sort after that of route, or -1.
func (f *family[A]) findPredecessor(route *entry[A]) int {
	block, isTied := slices.BinarySearch(f.blockStarts, route.getLeadingBits())
	endBlock := block
	if isTied {
		endBlock++
		if endBlock < len(f.blockStarts) && f.blockStarts[endBlock] == f.blockStarts[block] {
			endBlock = len(f.blockStarts)
		}
	}
	start, end := max(block-1, 0)*blockLength, min(endBlock*blockLength, len(f.entries))
	return start - 1 + sort.Search(end-start, func(offset int) bool { return comparePrefixes(&f.entries[start+offset], route) > 0 })
}

func (f *family[A]) validateOrigin(route entry[A]) State {
	state := NotFound
	entries := f.entries
	index := f.findPredecessor(&route)
	for {
		index = findCovering(entries, index, &route)
		if index < 0 {
			return state
		}
		covering := &entries[index]
		if covering.asn == route.asn && route.asn != 0 && route.length <= covering.maxLength {
			return Valid
		}
		if covering.parentDistance == 0 {
			return Invalid
		}
		state = Invalid
		index -= int(covering.parentDistance)
	}
}
