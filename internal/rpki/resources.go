package rpki

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// resourceKind indexes Resources.sets. The IP kinds equal their address family identifiers.
type resourceKind uint8

const (
	kindASN resourceKind = iota
	kindIPv4
	kindIPv6
	kindCount
)

func (k resourceKind) getBitLength() int {
	if k == kindIPv6 {
		return 128
	}
	return 32
}

// Resources is an immutable set of AS numbers and IP addresses (RFC 3779).
// The zero value is empty.
type Resources struct{ sets [kindCount]rangeSet }

// NewResources returns the union of asns and prefixes, which may overlap and
// be in any order. Invalid prefixes are ignored.
func NewResources(asns []uint32, prefixes []netip.Prefix) Resources {
	var ranges [kindCount][]valueRange
	for _, asn := range asns {
		ranges[kindASN] = append(ranges[kindASN], makeASRange(asn, asn))
	}
	for _, prefix := range prefixes {
		if prefix.IsValid() {
			kind, addresses := convertPrefix(prefix)
			ranges[kind] = append(ranges[kind], addresses)
		}
	}
	var resources Resources
	for kind := range kindCount {
		resources.sets[kind] = mergeRanges(ranges[kind])
	}
	return resources
}

// NewAllResources returns every ASN and address, as a trust anchor holds them.
func NewAllResources() Resources {
	all := rangeSet{ranges: []valueRange{makePrefixRange(uint128{}, 0)}}
	return Resources{[kindCount]rangeSet{all, all, all}}
}

func newInheritedResources() Resources {
	inherited := rangeSet{inherited: true}
	return Resources{[kindCount]rangeSet{inherited, inherited, inherited}}
}

// ContainsASN reports whether r lists asn.
func (r Resources) ContainsASN(asn uint32) bool {
	return r.sets[kindASN].containsRange(makeASRange(asn, asn))
}

// ContainsPrefix reports whether r lists every address of prefix.
func (r Resources) ContainsPrefix(prefix netip.Prefix) bool {
	if !prefix.IsValid() {
		return false
	}
	kind, addresses := convertPrefix(prefix)
	return r.sets[kind].containsRange(addresses)
}

// Contains reports whether r lists everything that other lists.
func (r Resources) Contains(other Resources) bool {
	for kind, set := range other.sets {
		for _, values := range set.ranges {
			if !r.sets[kind].containsRange(values) {
				return false
			}
		}
	}
	return true
}

// OverlapsPrefix reports whether r lists any address of prefix.
func (r Resources) OverlapsPrefix(prefix netip.Prefix) bool {
	kind, addresses := convertPrefix(prefix)
	return r.sets[kind].overlapsRange(addresses)
}

// OverlapsAddresses reports whether r and other list a common address. Its time is linear in the size of other.
func (r Resources) OverlapsAddresses(other Resources) bool {
	return slices.ContainsFunc(other.sets[kindIPv4].ranges, r.sets[kindIPv4].overlapsRange) ||
		slices.ContainsFunc(other.sets[kindIPv6].ranges, r.sets[kindIPv6].overlapsRange)
}

// Equal reports whether r and other are the same set.
func (r Resources) Equal(other Resources) bool {
	return slices.EqualFunc(r.sets[:], other.sets[:], func(a, b rangeSet) bool {
		return a.inherited == b.inherited && slices.Equal(a.ranges, b.ranges)
	})
}

// ListASNs returns the lowest ASNs of r, at most limit of them.
func (r Resources) ListASNs(limit int) []uint32 {
	var asns []uint32
	for _, values := range r.sets[kindASN].ranges {
		first, last := values.getASBounds()
		for asn := uint64(first); asn <= uint64(last) && len(asns) < limit; asn++ {
			asns = append(asns, uint32(asn))
		}
	}
	return asns
}

func (r Resources) hasAddresses() bool {
	return r.sets[kindIPv4].isPresent() || r.sets[kindIPv6].isPresent()
}

func (r Resources) hasInheritance() bool {
	return r.sets[kindASN].inherited || r.sets[kindIPv4].inherited || r.sets[kindIPv6].inherited
}

// resolveInheritance replaces each inherited kind with the issuer's resources.
func (r Resources) resolveInheritance(issuer Resources) Resources {
	for kind, set := range r.sets {
		if set.inherited {
			r.sets[kind] = issuer.sets[kind]
		}
	}
	return r
}

func convertPrefix(prefix netip.Prefix) (resourceKind, valueRange) {
	kind := kindIPv6
	octets := prefix.Addr().As16()
	if prefix.Addr().Is4() {
		kind = kindIPv4
		octets = [16]byte{octets[12], octets[13], octets[14], octets[15]}
	}
	return kind, makePrefixRange(decodeOctets(octets), prefix.Bits())
}

func decodeOctets(octets [16]byte) uint128 {
	return uint128{binary.BigEndian.Uint64(octets[:8]), binary.BigEndian.Uint64(octets[8:])}
}

func encodeOctets(value uint128) (octets [16]byte) {
	binary.BigEndian.PutUint64(octets[:8], value.high)
	binary.BigEndian.PutUint64(octets[8:], value.low)
	return octets
}
