// Package packed owns the packed signature format between Pathseal routers: prefix sets, the octets that an
// attestation signs, and the messages. docs/packed-format.md specifies them. The package holds no keys.
package packed

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	// MaxSetSize is the largest number of prefixes in a set.
	MaxSetSize = 256

	setHeaderLength = 3
	safiUnicast     = 1
)

// SetHash names a prefix set. It is the SHA-256 of the set's encoding.
type SetHash [sha256.Size]byte

// HashSet returns the name of an encoded set.
func HashSet(encoding []byte) SetHash { return sha256.Sum256(encoding) }

// ComparePrefixes is the order of the members of a set: by address, and then by length.
func ComparePrefixes(left, right bgp.Prefix) int {
	if left.High != right.High {
		return cmp.Compare(left.High, right.High)
	}
	return cmp.Or(cmp.Compare(left.Low, right.Low), cmp.Compare(left.Bits, right.Bits))
}

// AppendSet appends the encoding of between 1 and MaxSetSize prefixes of one family, in the given order.
func AppendSet(dst []byte, prefixes []bgp.Prefix) []byte {
	dst = append(dst, 0, prefixes[0].Family.AFI(), safiUnicast)
	for _, prefix := range prefixes {
		dst = prefix.AppendNLRI(dst)
	}
	return dst
}

// AppendMembers appends the prefixes of an encoded set to dst. It returns false unless there are between 1 and MaxSetSize.
func AppendMembers(dst []bgp.Prefix, encoding []byte) ([]bgp.Prefix, bool) {
	if len(encoding) <= setHeaderLength || encoding[0] != 0 || encoding[1]-1 >= bgp.FamilyCount || encoding[2] != safiUnicast {
		return dst, false
	}
	members, isValid := bgp.ParseNLRI(dst, encoding[setHeaderLength:], bgp.Family(encoding[1]-1))
	if !isValid || len(members)-len(dst) > MaxSetSize {
		return dst, false
	}
	return members, true
}

// IsCanonical reports whether an encoded set, whose members are given, is strictly ascending and has no host bits.
func IsCanonical(encoding []byte, members []bgp.Prefix) bool {
	encoding = encoding[setHeaderLength:]
	for position, prefix := range members {
		var buffer [32]byte
		var isEqual bool
		encoding, isEqual = bytes.CutPrefix(encoding, prefix.AppendNLRI(buffer[:0]))
		if !isEqual || position > 0 && ComparePrefixes(members[position-1], prefix) >= 0 {
			return false
		}
	}
	return true
}
