package router

import (
	"cmp"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
)

// nextHops holds one address for each family.
type nextHops [bgp.FamilyCount]netip.Addr

// selectDefaultNextHops prefers a session's local address. For the other family it uses a global
// address among interfaceAddresses. The last resorts are routerID, and the IPv4-mapped local
// address, which some peers reject.
func selectDefaultNextHops(localAddress, routerID netip.Addr, interfaceAddresses []netip.Addr) nextHops {
	defaults := nextHops{routerID, netip.AddrFrom16(localAddress.As16())}
	index := slices.IndexFunc(interfaceAddresses, func(address netip.Addr) bool { return address.Is4() && !address.IsLoopback() })
	if index >= 0 {
		defaults[bgp.IPv4] = interfaceAddresses[index]
	}
	if localAddress.Is4() {
		defaults[bgp.IPv4] = localAddress
	} else if !localAddress.IsLinkLocalUnicast() {
		return defaults
	}
	var global, uniqueLocal netip.Addr
	for _, address := range slices.SortedFunc(slices.Values(interfaceAddresses), netip.Addr.Compare) {
		switch {
		case !address.Is6() || !address.IsGlobalUnicast():
		case address.IsPrivate():
			uniqueLocal = cmp.Or(uniqueLocal, address)
		default:
			global = cmp.Or(global, address)
		}
	}
	defaults[bgp.IPv6] = cmp.Or(global, uniqueLocal, defaults[bgp.IPv6])
	return defaults
}
