package bgp

import "encoding/binary"

// AppendSequenceASNs is AppendASNs, except that it appends setASN once in place of each AS_SET.
func AppendSequenceASNs(dst []uint32, path []byte, setASN uint32) []uint32 {
	for len(path) > 0 {
		asns, rest := splitSegment(path)
		if path[0] == segmentSet {
			dst, asns = append(dst, setASN), nil
		}
		for path = rest; len(asns) >= 4; asns = asns[4:] {
			dst = append(dst, binary.BigEndian.Uint32(asns))
		}
	}
	return dst
}
