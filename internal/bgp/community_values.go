package bgp

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
)

func getCommunityCode(size int) byte {
	switch size {
	case getCommunitySize(attributeLargeCommunities):
		return attributeLargeCommunities
	case getCommunitySize(attributeExtendedCommunities):
		return attributeExtendedCommunities
	}
	return attributeCommunities
}

// GetCommunities returns each community in transitive as AppendCommunities formats it.
func GetCommunities(transitive []byte) []string {
	text := AppendCommunities(nil, transitive, " ")
	if len(text) == 0 {
		return nil
	}
	return strings.Split(string(text), " ")
}

// AppendCommunities appends the communities in transitive with separator between them: standard
// ones as "A:B", large ones as "A:B:C" and extended ones in hexadecimal.
func AppendCommunities(dst, transitive []byte, separator string) []byte {
	start := len(dst)
	for _, code := range [...]byte{
		attributeCommunities, attributeLargeCommunities, attributeExtendedCommunities, attributeIPv6ExtendedCommunities,
	} {
		size := getCommunitySize(code)
		for values := findAttribute(transitive, code); len(values) >= size; values = values[size:] {
			if len(dst) > start {
				dst = append(dst, separator...)
			}
			dst = appendCommunity(dst, code, values[:size])
		}
	}
	return dst
}

func appendCommunity(dst []byte, code byte, value []byte) []byte {
	order := binary.BigEndian
	switch code {
	case attributeCommunities:
		dst = strconv.AppendUint(dst, uint64(order.Uint16(value)), 10)
		return strconv.AppendUint(append(dst, ':'), uint64(order.Uint16(value[2:])), 10)
	case attributeLargeCommunities:
		dst = strconv.AppendUint(dst, uint64(order.Uint32(value)), 10)
		dst = strconv.AppendUint(append(dst, ':'), uint64(order.Uint32(value[4:])), 10)
		return strconv.AppendUint(append(dst, ':'), uint64(order.Uint32(value[8:])), 10)
	}
	return hex.AppendEncode(append(dst, "0x"...), value)
}

// GetCommunityValues returns the concatenated standard (size 4), extended (size 8) or large (size 12) communities in transitive.
func GetCommunityValues(transitive []byte, size int) []byte {
	return findAttribute(transitive, getCommunityCode(size))
}

// ReplaceCommunityValues returns a copy of transitive in which values are the communities
// of the given size. Empty values remove the attribute. It returns transitive itself and false if values exceed
// the 16-bit length of an attribute, or if transitive is truncated.
func ReplaceCommunityValues(transitive []byte, size int, values []byte) (result []byte, ok bool) {
	if len(values) > math.MaxUint16 {
		return transitive, false
	}
	code := getCommunityCode(size)
	flags := byte(flagsOptionalTransitive)
	// The attribute replaces transitive[start:end]. A new one goes before the first higher type code.
	start, end := len(transitive), len(transitive)
	for rest := transitive; len(rest) > 0; {
		offset := len(transitive) - len(rest)
		if _, rest, ok = splitAttribute(rest); !ok {
			return transitive, false
		}
		if transitive[offset+1] == code {
			start = offset
			end = len(transitive) - len(rest)
			flags = transitive[offset]
			break
		}
		if transitive[offset+1] > code && offset < start {
			start, end = offset, offset
		}
	}
	result = append(make([]byte, 0, len(transitive)-(end-start)+4+len(values)), transitive[:start]...)
	if len(values) > 0 {
		result = appendAttribute(result, flags, code, values)
	}
	return append(result, transitive[end:]...), true
}
