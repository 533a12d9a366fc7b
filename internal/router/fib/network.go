package fib

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
)

// maxRecursionSteps limits the BGP routes that the resolution of one next hop visits.
const maxRecursionSteps = 16

type link struct {
	isEnabled, isUp bool
	generation      uint32
}

// network is a copy of the kernel's links and of the routes that are not Pathseal's. It does no I/O.
type network struct {
	links map[uint32]link
	// Each value of routes is sorted by metric.
	routes bart.Table[[]path]
	// hasSilentRoutes is true once there has been an IPv4 route with several paths or a nexthop
	// object. A link's flap changes such a route without an event.
	hasSilentRoutes bool
}

func (n *network) editPaths(prefix netip.Prefix, isRemoved func(path) bool, added []path) {
	paths, _ := n.routes.Get(prefix)
	if paths = append(slices.DeleteFunc(paths, isRemoved), added...); len(paths) == 0 {
		n.routes.Delete(prefix)
		return
	}
	slices.SortStableFunc(paths, func(left, right path) int { return cmp.Compare(left.metric, right.metric) })
	n.routes.Insert(prefix, paths)
}

// listIPv4Prefixes returns the IPv4 prefixes that have a matching path.
func (n *network) listIPv4Prefixes(matches func(path) bool) (prefixes []netip.Prefix) {
	for prefix, paths := range n.routes.All4() {
		if slices.ContainsFunc(paths, matches) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func (n *network) removeIPv4Paths(isRemoved func(path) bool) {
	for _, prefix := range n.listIPv4Prefixes(isRemoved) {
		n.editPaths(prefix, isRemoved, nil)
	}
}

// listNextHopsFunc returns the next hops of the usable BGP routes to exactly prefix, the selected one first.
type listNextHopsFunc func(prefix bgp.Prefix) []policy.NextHop

// resolution is the result of resolving a next hop.
type resolution struct {
	gateway Gateway
	// isIndirect is true if a change to a BGP route that covers the next hop can change gateway.
	isIndirect bool
	// usesAlternative is true if gateway depends on a BGP route that is not selected.
	usesAlternative bool
}

// resolver holds the state of one call to resolve.
type resolver struct {
	*network
	listNextHops listNextHopsFunc
	visited      []policy.NextHop
}

// resolve applies RFC 4271 section 9.1.2.1: the longest match among the kernel's routes and the BGP
// routes decides. With a nil listNextHops only the kernel's routes count.
func (n *network) resolve(nextHop policy.NextHop, listNextHops listNextHopsFunc) resolution {
	return (&resolver{network: n, listNextHops: listNextHops}).resolveNextHop(nextHop)
}

func (n *network) newGateway(address netip.Addr, via path) Gateway {
	if link := n.links[via.interfaceIndex]; link.isUp {
		return Gateway{Address: cmp.Or(via.gateway, address), Interface: via.interfaceIndex, isOnLink: via.isOnLink, generation: link.generation}
	}
	return Gateway{}
}

func (r *resolver) resolveNextHop(nextHop policy.NextHop) resolution {
	address := nextHop.GetAddress()
	switch {
	case address.Is4In6():
		return resolution{}
	case address.Is6() && address.IsLinkLocalUnicast():
		return resolution{gateway: r.newGateway(address, path{interfaceIndex: nextHop.Interface})}
	}
	result, minLength := r.lookUpKernelRoute(nextHop)
	if !result.isIndirect || r.listNextHops == nil {
		return result
	}
	r.visited = append(r.visited, nextHop)
	for length := address.BitLen(); length >= minLength; length-- {
		// A route that depends on the next hop itself is passed over for another to the same prefix.
		// Otherwise selecting it would make it unresolvable, and selection would oscillate.
		for rank, covering := range r.listNextHops(bgp.PrefixFrom(netip.PrefixFrom(address, length))) {
			if covering == (policy.NextHop{}) || len(r.visited) > maxRecursionSteps || slices.Contains(r.visited, covering) {
				continue
			}
			if through := r.resolveNextHop(covering); through.gateway != (Gateway{}) {
				return resolution{through.gateway, true, through.usesAlternative || rank > 0}
			}
		}
	}
	return result
}

// lookUpKernelRoute also returns the shortest prefix length at which a BGP route takes precedence.
func (n *network) lookUpKernelRoute(nextHop policy.NextHop) (result resolution, minLength int) {
	address, isConfined := nextHop.GetAddress(), nextHop.Interface != 0
	if !nextHop.UsesDefaultRoute {
		minLength = 1
	}
	for prefix, paths := range n.routes.Supernets(netip.PrefixFrom(address, address.BitLen())) {
		for _, via := range paths {
			gateway := n.newGateway(address, via)
			switch {
			case via.routeType == unix.RTN_LOCAL, via.routeType == unix.RTN_BROADCAST, via.routeType == unix.RTN_ANYCAST:
				return resolution{}, 0
			case prefix.Bits() < minLength:
			case isConfined && (via.interfaceIndex != nextHop.Interface || via.gateway.IsValid()):
			case via.routeType != unix.RTN_UNICAST:
				return resolution{isIndirect: true}, getPrecedingLength(prefix, via)
			case gateway != Gateway{}:
				return resolution{gateway: gateway, isIndirect: via.gateway.IsValid()}, getPrecedingLength(prefix, via)
			}
		}
	}
	return resolution{isIndirect: !isConfined}, minLength
}

func getPrecedingLength(prefix netip.Prefix, via path) int {
	if via.metric > Metric {
		return prefix.Bits()
	}
	return prefix.Bits() + 1
}
