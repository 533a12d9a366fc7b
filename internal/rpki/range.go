package rpki

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

// uint128 is a resource value aligned to the most significant bit, so that
// ASNs, IPv4 and IPv6 addresses share one range arithmetic.
type uint128 struct{ high, low uint64 }

// makeSuffixMask returns the value whose bits after the first length are set.
func makeSuffixMask(length int) uint128 {
	const ones = ^uint64(0)
	return uint128{ones >> length, ones >> max(length-64, 0)}
}

func (v uint128) compare(other uint128) int {
	return cmp.Or(cmp.Compare(v.high, other.high), cmp.Compare(v.low, other.low))
}

func (v uint128) setSuffix(length int) uint128 {
	mask := makeSuffixMask(length)
	return uint128{v.high | mask.high, v.low | mask.low}
}

func (v uint128) clearSuffix(length int) uint128 {
	mask := makeSuffixMask(length)
	return uint128{v.high &^ mask.high, v.low &^ mask.low}
}

func (v uint128) invertBits() uint128 { return uint128{^v.high, ^v.low} }

func (v uint128) addOne() uint128 {
	low, carry := bits.Add64(v.low, 1, 0)
	return uint128{v.high + carry, low}
}

// countSignificantBits returns the length of v without its trailing zero bits.
func (v uint128) countSignificantBits() int {
	if v.low != 0 {
		return 128 - bits.TrailingZeros64(v.low)
	}
	return 64 - bits.TrailingZeros64(v.high)
}

// valueRange is an inclusive range. For 32-bit resources the unused bits are
// clear in first and set in last.
type valueRange struct{ first, last uint128 }

func makePrefixRange(value uint128, length int) valueRange {
	return valueRange{value.clearSuffix(length), value.setSuffix(length)}
}

func makeASRange(first, last uint32) valueRange {
	return valueRange{uint128{high: uint64(first) << 32}, uint128{high: uint64(last) << 32}.setSuffix(32)}
}

func (r valueRange) getASBounds() (first, last uint32) {
	return uint32(r.first.high >> 32), uint32(r.last.high >> 32)
}

// isSeparatedFrom reports whether next starts after r with a gap between them.
func (r valueRange) isSeparatedFrom(next valueRange) bool {
	return r.last.compare(next.first) < 0 && r.last.addOne() != next.first
}

// rangeSet holds the resources of one kind in RFC 3779 canonical form: sorted,
// neither overlapping nor adjacent.
type rangeSet struct {
	ranges    []valueRange
	inherited bool
}

// mergeRanges returns the canonical form of ranges, reusing their storage.
func mergeRanges(ranges []valueRange) rangeSet {
	slices.SortFunc(ranges, func(a, b valueRange) int { return a.first.compare(b.first) })
	merged := ranges[:0]
	for _, next := range ranges {
		if len(merged) == 0 || merged[len(merged)-1].isSeparatedFrom(next) {
			merged = append(merged, next)
		} else if previous := &merged[len(merged)-1]; previous.last.compare(next.last) < 0 {
			previous.last = next.last
		}
	}
	return rangeSet{ranges: merged}
}

// appendRange adds next and reports whether the set is still canonical.
func (s *rangeSet) appendRange(next valueRange) bool {
	count := len(s.ranges)
	s.ranges = append(s.ranges, next)
	return next.first.compare(next.last) <= 0 && count < MaxResourceCount &&
		(count == 0 || s.ranges[count-1].isSeparatedFrom(next))
}

func (s rangeSet) isPresent() bool { return s.inherited || len(s.ranges) > 0 }

func (s rangeSet) containsRange(r valueRange) bool {
	index := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].last.compare(r.last) >= 0 })
	return index < len(s.ranges) && s.ranges[index].first.compare(r.first) <= 0
}

func (s rangeSet) overlapsRange(r valueRange) bool {
	// Some range of s ends at or after r.first and starts at or before r.last.
	return s.containsRange(valueRange{first: r.last, last: r.first})
}
