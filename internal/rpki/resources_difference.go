package rpki

import (
	"net/netip"
	"slices"
)

// SubtractAddresses returns the fewest prefixes that cover exactly the addresses that r lists and other does not.
func (r Resources) SubtractAddresses(other Resources) (prefixes []netip.Prefix) {
	for _, kind := range []resourceKind{kindIPv4, kindIPv6} {
		kept := other.sets[kind]
		changed := rangeSet{ranges: slices.DeleteFunc(slices.Clone(r.sets[kind].ranges), kept.containsRange)}
		var visitPrefix func(value uint128, length int)
		visitPrefix = func(value uint128, length int) {
			switch addresses := makePrefixRange(value, length); {
			case !changed.overlapsRange(addresses) || kept.containsRange(addresses):
			case changed.containsRange(addresses) && !kept.overlapsRange(addresses):
				octets := encodeOctets(addresses.first)
				address, _ := netip.AddrFromSlice(octets[:kind.getBitLength()/8])
				prefixes = append(prefixes, netip.PrefixFrom(address, length))
			default:
				visitPrefix(addresses.first, length+1)
				visitPrefix(addresses.last, length+1)
			}
		}
		visitPrefix(uint128{}, 0)
	}
	return prefixes
}
