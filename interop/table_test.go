//go:build interop

package interop

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"

	"pathseal.example/pathseal/internal/bgp"
)

const fullTableSize = 950_000

// routeGroup is the prefixes of one UPDATE. Its path lacks the sender's ASN.
type routeGroup struct {
	prefixes   []bgp.Prefix
	path       []uint32
	attributes bgp.Attributes
}

// generateTable returns routeCount distinct prefixes in random order, a fifth of them IPv6, in groups of 1 to 9.
func generateTable(random *rand.Rand, routeCount int, drawPrefix func(*rand.Rand, bgp.Family) bgp.Prefix) (groups []routeGroup) {
	for isUsed := map[bgp.Prefix]bool{}; len(isUsed) < routeCount; {
		group := routeGroup{}
		family := bgp.Family(random.IntN(5) / 4)
		for size := 1 + random.IntN(9); len(group.prefixes) < size && len(isUsed) < routeCount; {
			if prefix := drawPrefix(random, family); !isUsed[prefix] {
				isUsed[prefix] = true
				group.prefixes = append(group.prefixes, prefix)
			}
		}
		for range 2 + random.IntN(4) {
			group.path = append(group.path, 200_000+random.Uint32N(70_000))
		}
		groups = append(groups, group)
	}
	return groups
}

// drawUsualPrefix returns a prefix in 11.0.0.0 to 99.255.255.255 or in 2400::/8, mostly a /24 or a /48.
func drawUsualPrefix(random *rand.Rand, family bgp.Family) bgp.Prefix {
	shortening := uint8(max(random.IntN(12)-7, 0))
	if family == bgp.IPv4 {
		return newPrefix(11<<56+random.Uint64N(89<<56), 24-shortening, family)
	}
	return newPrefix(0x24<<56+random.Uint64N(1<<56), 48-4*shortening, family)
}

func newPrefix(high uint64, length uint8, family bgp.Family) bgp.Prefix {
	return bgp.Prefix{High: high &^ (1<<(64-length) - 1), Bits: length, Family: family}
}

func (g *routeGroup) addCommunity(fields ...uint32) {
	var value []byte
	for _, field := range fields {
		value = binary.BigEndian.AppendUint32(value, field)
	}
	transitive := g.attributes.Transitive
	g.attributes.Transitive, _ = bgp.ReplaceCommunityValues(transitive, 4*len(fields),
		append(value, bgp.GetCommunityValues(transitive, len(value))...))
}

func encodeTable(groups []routeGroup, senderPath []uint32, nextHopIPv4, nextHopIPv6 string) (messages []byte) {
	nextHops := [...]netip.Addr{netip.MustParseAddr(nextHopIPv4), netip.MustParseAddr(nextHopIPv6)}
	for _, group := range groups {
		group.attributes.ASPath = encodePath(append(senderPath[:len(senderPath):len(senderPath)], group.path...)...)
		messages, _ = bgp.AppendAnnouncements(messages, bgp.Encoding{FourByteASN: true}, &group.attributes,
			nextHops[group.prefixes[0].Family], group.prefixes)
	}
	return bgp.AppendEndOfRIB(bgp.AppendEndOfRIB(messages, bgp.IPv4), bgp.IPv6)
}
