package bgp

import (
	"encoding/binary"
	"math"
)

// The exported functions in this file take a well-formed AS_PATH value with
// 4-byte ASNs, such as Attributes.ASPath.

const (
	segmentSet                   = 1
	segmentSequence              = 2
	segmentConfederationSequence = 3
	segmentConfederationSet      = 4
	maxSegmentASNs               = 255
	// asTrans replaces an ASN that does not fit in two bytes (RFC 6793).
	asTrans = 23456
)

// splitSegment returns the ASN bytes of the first segment, and the later segments.
func splitSegment(path []byte) (asns, rest []byte) {
	end := 2 + 4*int(path[1])
	return path[2:end], path[end:]
}

// ASPathLength returns the length for route selection. An AS_SET counts as one.
func ASPathLength(path []byte) int {
	length := 0
	for ; len(path) > 0; _, path = splitSegment(path) {
		if path[0] == segmentSet {
			length++
		} else {
			length += int(path[1])
		}
	}
	return length
}

// ASPathContains reports whether asn occurs in any segment of path.
func ASPathContains(path []byte, asn uint32) bool {
	for len(path) > 0 {
		var asns []byte
		for asns, path = splitSegment(path); len(asns) >= 4; asns = asns[4:] {
			if binary.BigEndian.Uint32(asns) == asn {
				return true
			}
		}
	}
	return false
}

// GetFirstASN returns the neighbour AS, or false if path is empty or starts with
// an AS_SET.
func GetFirstASN(path []byte) (uint32, bool) {
	if len(path) == 0 || path[0] != segmentSequence {
		return 0, false
	}
	return binary.BigEndian.Uint32(path[2:]), true
}

// GetOriginASN returns the origin AS, or false if path is empty or ends with an
// AS_SET.
func GetOriginASN(path []byte) (uint32, bool) {
	for len(path) > 0 {
		asns, rest := splitSegment(path)
		if len(rest) == 0 && path[0] == segmentSequence {
			return binary.BigEndian.Uint32(asns[len(asns)-4:]), true
		}
		path = rest
	}
	return 0, false
}

// AppendASNs appends every ASN of path to dst, neighbour first.
func AppendASNs(dst []uint32, path []byte) []uint32 {
	for len(path) > 0 {
		var asns []byte
		for asns, path = splitSegment(path); len(asns) >= 4; asns = asns[4:] {
			dst = append(dst, binary.BigEndian.Uint32(asns))
		}
	}
	return dst
}

// AppendPrepended appends to dst the AS_PATH made of count copies of asn
// followed by path, which must not overlap the spare capacity of dst.
func AppendPrepended(dst, path []byte, asn uint32, count int) []byte {
	var sequence SequenceEncoder
	dst = sequence.AppendASN(dst, asn, count)
	if count > 0 && len(path) > 0 && path[0] == segmentSequence && int(dst[sequence.countOffset])+int(path[1]) <= maxSegmentASNs {
		dst[sequence.countOffset] += path[1]
		path = path[2:]
	}
	return append(dst, path...)
}

// SequenceEncoder builds AS_SEQUENCE segments at the end of one buffer. The
// zero value starts a new segment.
type SequenceEncoder struct {
	countOffset int
}

// AppendASN appends count copies of asn to dst, the previous call's result.
func (e *SequenceEncoder) AppendASN(dst []byte, asn uint32, count int) []byte {
	for range count {
		if e.countOffset == 0 || dst[e.countOffset] == maxSegmentASNs {
			dst = append(dst, segmentSequence, 0)
			e.countOffset = len(dst) - 1
		}
		dst[e.countOffset]++
		dst = binary.BigEndian.AppendUint32(dst, asn)
	}
	return dst
}

// isValidASPath applies RFC 7606 section 7.2 and RFC 7607 (no AS 0).
// Confederation segments are invalid, because no peer is a confederation
// member (RFC 5065 section 5).
func isValidASPath(path []byte) bool {
	for rest := path; len(rest) > 0; _, rest = splitSegment(rest) {
		if !hasWholeSegment(rest, segmentSequence) {
			return false
		}
	}
	return !ASPathContains(path, 0)
}

// hasWholeSegment reports whether path starts with a non-empty segment of a type up to maxType.
func hasWholeSegment(path []byte, maxType byte) bool {
	return len(path) >= 2 && path[0] != 0 && path[0] <= maxType && path[1] != 0 && len(path) >= 2+4*int(path[1])
}

// appendWidenedPath converts path from 2-byte to 4-byte ASNs. It returns false
// if a segment is truncated.
func appendWidenedPath(dst, path []byte) ([]byte, bool) {
	for len(path) > 0 {
		if len(path) < 2 || len(path) < 2+2*int(path[1]) {
			return dst, false
		}
		end := 2 + 2*int(path[1])
		dst = append(dst, path[0], path[1])
		for offset := 2; offset < end; offset += 2 {
			dst = append(dst, 0, 0, path[offset], path[offset+1])
		}
		path = path[end:]
	}
	return dst, true
}

// appendNarrowedPath converts path from 4-byte to 2-byte ASNs, and reports
// whether it substituted AS_TRANS.
func appendNarrowedPath(dst, path []byte) (result []byte, substituted bool) {
	for len(path) > 0 {
		dst = append(dst, path[0], path[1])
		var asns []byte
		for asns, path = splitSegment(path); len(asns) >= 4; asns = asns[4:] {
			asn := binary.BigEndian.Uint32(asns)
			substituted = substituted || asn > math.MaxUint16
			dst = binary.BigEndian.AppendUint16(dst, narrowASN(asn))
		}
	}
	return dst, substituted
}

func narrowASN(asn uint32) uint16 {
	if asn > math.MaxUint16 {
		return asTrans
	}
	return uint16(asn)
}

// appendAS4Path appends as4Path without its confederation segments, and reports whether it is
// well-formed (RFC 6793 section 6, RFC 7607).
func appendAS4Path(dst, as4Path []byte) ([]byte, bool) {
	for rest := as4Path; len(rest) > 0; _, rest = splitSegment(rest) {
		if !hasWholeSegment(rest, segmentConfederationSet) {
			return dst, false
		}
		if rest[0] < segmentConfederationSequence {
			dst = append(dst, rest[:2+4*int(rest[1])]...)
		}
	}
	return dst, !ASPathContains(as4Path, 0)
}

// mergeAS4Path replaces the tail of path with as4Path, in place (RFC 6793
// section 4.2.3).
func mergeAS4Path(path, as4Path []byte) []byte {
	leadingCount := ASPathLength(path) - ASPathLength(as4Path)
	if leadingCount < 0 {
		return path
	}
	end := 0
	for ; leadingCount > 0; end += 2 + 4*int(path[end+1]) {
		if path[end] == segmentSet {
			leadingCount--
		} else {
			path[end+1] = byte(min(leadingCount, int(path[end+1])))
			leadingCount -= int(path[end+1])
		}
	}
	return append(path[:end], as4Path...)
}
