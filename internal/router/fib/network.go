package fib

import (
	"cmp"
	"iter"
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

// network is a copy of the kernel's links and nexthop objects, and of the routes that are not Pathseal's.
// It does no I/O.
type network struct {
	links map[uint32]link
	// Each value of routes is sorted by metric.
	routes  bart.Table[[]path]
	objects map[uint32]object
	// hasSilentRoutes is true once there has been a route with several paths or
	// with a nexthop object. A link's flap changes such a route without an event.
	hasSilentRoutes bool
}

func (n *network) editPaths(prefix netip.Prefix, isRemoved func(path) bool, added []path) {
	paths, _ := n.routes.Get(prefix)
	paths = append(slices.DeleteFunc(paths, isRemoved), added...)
	if len(paths) == 0 {
		n.routes.Delete(prefix)
		return
	}
	slices.SortStableFunc(paths, func(left, right path) int { return cmp.Compare(left.metric, right.metric) })
	n.routes.Insert(prefix, paths)
}

// listPrefixes returns the prefixes among routes that have a matching path.
func listPrefixes(routes iter.Seq2[netip.Prefix, []path], matches func(path) bool) (prefixes []netip.Prefix) {
	for prefix, paths := range routes {
		if slices.ContainsFunc(paths, matches) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func (n *network) lacksIPv6PathOf(other *network) bool {
	for prefix, expected := range other.routes.All6() {
		actual, _ := n.routes.Get(prefix)
		if slices.ContainsFunc(expected, func(via path) bool { return !via.isDeleted() && !containsPath(actual, via) }) {
			return true
		}
	}
	return false
}

// removePaths edits the prefixes among routes, which is a part of n.routes.
func (n *network) removePaths(routes iter.Seq2[netip.Prefix, []path], isRemoved func(path) bool) {
	for _, prefix := range listPrefixes(routes, isRemoved) {
		n.editPaths(prefix, isRemoved, nil)
	}
}

// expandObjects replaces each path that refers to a nexthop object with one path per gateway of that object.
func (n *network) expandObjects(paths []path) (expanded []path) {
	if !slices.ContainsFunc(paths, func(via path) bool { return via.objectID != 0 }) {
		return paths
	}
	for _, route := range paths {
		if route.objectID == 0 {
			expanded = append(expanded, route)
		}
		for _, single := range n.listSingleObjects(route.objectID) {
			via := single.via
			via.metric, via.expiresAt = route.metric, route.expiresAt
			via.table, via.routeType = route.table, route.routeType
			if single.isBlackhole {
				via.routeType = unix.RTN_BLACKHOLE
			}
			expanded = append(expanded, via)
		}
	}
	return expanded
}

// listSingleObjects returns the members of the group with id, or else the object with id if there is one.
func (n *network) listSingleObjects(id uint32) (objects []object) {
	found, exists := n.objects[id]
	if exists && found.members == nil {
		return []object{found}
	}
	for _, entry := range found.members {
		if single, exists := n.objects[entry.id]; exists {
			objects = append(objects, single)
		}
	}
	return objects
}

// parseRoute gives a route the type that it has of itself, where the kernel reports that of its blackhole object.
func (n *network) parseRoute(body []byte) (netip.Prefix, []path) {
	prefix, paths := parseRoute(body)
	isBlackhole := func(single object) bool { return single.isBlackhole }
	if len(paths) > 0 && slices.ContainsFunc(n.listSingleObjects(paths[0].objectID), isBlackhole) {
		paths[0].routeType = unix.RTN_UNICAST
	}
	return prefix, paths
}

// listNextHopsFunc returns the next hops of the usable BGP routes to exactly prefix, the selected one first.
type listNextHopsFunc func(prefix bgp.Prefix) []policy.NextHop

// resolution is the result of resolving a next hop.
type resolution struct {
	gateway Gateway
	// isIndirect is true if a change to a BGP route that covers the next hop can change gateway.
	isIndirect bool
	// usesAlternative is true if gateway depends on a BGP route that is not selected, and usesDeletedRoute if on a path that expires.
	usesAlternative, usesDeletedRoute bool
}

// resolver holds the state of one call to resolve.
type resolver struct {
	*network
	listNextHops listNextHopsFunc
	visited      []policy.NextHop
}

// resolveNextHop applies RFC 4271 section 9.1.2.1: the longest match among the kernel's routes and the BGP
// routes decides. With a nil listNextHops only the kernel's routes count.
func (n *network) resolveNextHop(nextHop policy.NextHop, listNextHops listNextHopsFunc) resolution {
	return (&resolver{network: n, listNextHops: listNextHops}).resolveNextHop(nextHop)
}

func (n *network) newGateway(address netip.Addr, via path) Gateway {
	if link := n.links[via.interfaceIndex]; link.isUp && !via.isDead {
		return Gateway{Address: cmp.Or(via.gateway, address), Interface: via.interfaceIndex, generation: link.generation}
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
		candidates := r.listNextHops(bgp.PrefixFrom(netip.PrefixFrom(address, length)))
		for rank, covering := range candidates {
			if covering == (policy.NextHop{}) && rank == 0 {
				break
			}
			if covering == (policy.NextHop{}) || len(r.visited) > maxRecursionSteps || slices.Contains(r.visited, covering) {
				continue
			}
			if through := r.resolveNextHop(covering); through.gateway != (Gateway{}) {
				return resolution{through.gateway, true, through.usesAlternative || rank > 0, through.usesDeletedRoute}
			}
		}
		// Originated and blackhole routes have no next hop. No shorter BGP route leads into their prefixes.
		if slices.Contains(candidates, policy.NextHop{}) {
			return result
		}
	}
	return result
}

// lookUpKernelRoute also returns the shortest prefix length at which a BGP route takes precedence.
func (n *network) lookUpKernelRoute(nextHop policy.NextHop) (result resolution, minLength int) {
	address := nextHop.GetAddress()
	isConfined := nextHop.Interface != 0
	if !nextHop.UsesDefaultRoute {
		minLength = 1
	}
	// A throw route hides the remaining routes of its table, and the BGP routes shorter than throwLength.
	var skippedTables []uint32
	throwLength := 0
	for prefix, paths := range n.routes.Supernets(netip.PrefixFrom(address, address.BitLen())) {
		for _, via := range n.expandObjects(paths) {
			gateway := n.newGateway(address, via)
			switch {
			case via.routeType == unix.RTN_LOCAL, via.routeType == unix.RTN_BROADCAST, via.routeType == unix.RTN_ANYCAST:
				return resolution{}, 0
			case prefix.Bits() < minLength, via.isExpired(), slices.Contains(skippedTables, via.table):
			case isConfined && (via.interfaceIndex != nextHop.Interface || via.gateway.IsValid()):
			case via.routeType == unix.RTN_THROW:
				skippedTables = append(skippedTables, via.table)
				throwLength = max(throwLength, getPrecedingLength(prefix, via))
			case via.routeType != unix.RTN_UNICAST:
				return resolution{isIndirect: true}, max(throwLength, getPrecedingLength(prefix, via))
			case gateway != Gateway{}:
				result = resolution{gateway: gateway, isIndirect: via.gateway.IsValid(), usesDeletedRoute: via.isDeleted()}
				return result, max(throwLength, getPrecedingLength(prefix, via))
			}
		}
	}
	return resolution{isIndirect: !isConfined}, max(throwLength, minLength)
}

func getPrecedingLength(prefix netip.Prefix, via path) int {
	if via.metric > Metric {
		return prefix.Bits()
	}
	return prefix.Bits() + 1
}
