package enrolment

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/rpki"
)

const (
	// The regional registries receive IPv4 in /8 and IPv6 in /12 blocks, so no network holds a shorter prefix.
	minIPv4Length = 8
	minIPv6Length = 12
)

// ReviewResources returns a warning for each likely mistake in the resources of member asn. None is
// an error, because a customer may hold part of its provider's prefix, and a transfer overlaps.
func (f *Federation) ReviewResources(asn uint32, prefixes []netip.Prefix, additionalASNs []uint32) (warnings []string) {
	addWarning := func(consequence string, matches func(netip.Prefix) bool) {
		first := slices.IndexFunc(prefixes, matches)
		if first < 0 {
			return
		}
		subject := prefixes[first].String()
		if others := slices.DeleteFunc(slices.Clone(prefixes[first+1:]),
			func(prefix netip.Prefix) bool { return !matches(prefix) }); len(others) > 0 {
			subject += fmt.Sprintf(" (and %d more)", len(others))
		}
		warnings = append(warnings, subject+" "+consequence)
	}
	addWarning(fmt.Sprintf("is larger than any allocation: AS%d can publish ROAs for all of it", asn), func(prefix netip.Prefix) bool {
		return prefix.Bits() < minIPv4Length || prefix.Addr().Is6() && prefix.Bits() < minIPv6Length
	})
	projection, _ := f.anchor.ProjectState() // The trust anchor raises an alarm for an unreadable file.
	members := map[uint32]rpki.Resources{}
	for holder, member := range projection.Members {
		if holder != asn {
			members[holder] = rpki.NewResources(member.Enrolment.ASNs.Value, member.Enrolment.Prefixes.Value)
		}
	}
	requested := rpki.NewResources(nil, prefixes)
	for _, holder := range slices.Sorted(maps.Keys(members)) {
		if requested.OverlapsAddresses(members[holder]) {
			addWarning(fmt.Sprintf("overlaps the addresses of AS%d: both can publish ROAs for them", holder),
				members[holder].OverlapsPrefix)
		}
		for _, held := range append([]uint32{asn}, additionalASNs...) {
			if members[holder].ContainsASN(held) {
				warnings = append(warnings, fmt.Sprintf("AS%d is also held by the member AS%d: both can sign paths for it", held, holder))
			}
		}
	}
	return warnings
}
