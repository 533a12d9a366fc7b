package planner

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/lab/topology"
)

// preference is the class of a route, the most preferred first.
type preference uint8

const (
	preferenceOwn preference = iota
	preferenceCustomer
	preferencePeer
	preferenceProvider
	preferenceUnreachable
)

// bestRoute holds what all routers of a network agree on.
type bestRoute struct {
	preference preference
	length     int
}

// origin is a network that originates a prefix with prependCount extra copies of its ASN.
type origin struct{ network, prependCount int }

// prefixClass is a group of prefixes that have the same origins, and therefore the same routes.
type prefixClass struct {
	origins     []origin
	prefixCount int
}

func classifyPrefixes(networks []topology.Network) (classes []prefixClass) {
	originsByPrefix := map[netip.Prefix][]origin{}
	for index, network := range networks {
		for _, origination := range network.Prefixes {
			originsByPrefix[origination.Prefix] = append(originsByPrefix[origination.Prefix], origin{index, int(origination.PrependCount)})
		}
	}
	classIndexes := map[string]int{}
	var key []byte
	for _, origins := range originsByPrefix {
		if len(origins) == 1 {
			origins[0].prependCount = 0 // It lengthens every path alike.
		}
		key = key[:0]
		for _, o := range origins {
			key = append(binary.AppendUvarint(key, uint64(o.network)), byte(o.prependCount))
		}
		index, found := classIndexes[string(key)]
		if !found {
			index = len(classes)
			classes = append(classes, prefixClass{origins: origins})
			classIndexes[string(key)] = index
		}
		classes[index].prefixCount++
	}
	return classes
}

// extendRoute returns the route that a carries when its sender has route. Export is valley-free.
func (a *adjacency) extendRoute(route bestRoute) bestRoute {
	if route.preference == preferenceUnreachable || route.preference > preferenceCustomer && a.preference != preferenceProvider {
		return bestRoute{preference: preferenceUnreachable}
	}
	return bestRoute{a.preference, route.length + 1}
}

// computeRoutes returns each network's most preferred and then shortest route to origins.
func (m *fabricModel) computeRoutes(origins []origin) []bestRoute {
	routes := slices.Repeat([]bestRoute{{preference: preferenceUnreachable}}, len(m.networks))
	var queue []int
	for _, o := range origins {
		routes[o.network] = bestRoute{preferenceOwn, o.prependCount}
		queue = append(queue, o.network)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, a := range m.networks[queue[0]].adjacencies {
			offered := a.extendRoute(routes[queue[0]])
			current := routes[a.receiver]
			if cmp.Or(cmp.Compare(offered.preference, current.preference), cmp.Compare(offered.length, current.length)) < 0 {
				routes[a.receiver] = offered
				queue = append(queue, a.receiver)
			}
		}
	}
	return routes
}

// addRoutes counts the learned routes of one class, and marks the adjacencies on which a signed route would win.
func (m *fabricModel) addRoutes(classIndex int, isLengthFirst bool) {
	class := m.classes[classIndex]
	routes := m.computeRoutes(class.origins)
	for index, route := range routes {
		network := &m.networks[index]
		switch route.preference {
		case preferenceUnreachable:
			continue
		case preferenceOwn:
			network.signed.add(classIndex)
		default:
			m.learnedRouteCount += class.prefixCount * network.routerCount
		}
		for _, a := range network.adjacencies {
			offered := a.extendRoute(route)
			best := routes[a.receiver]
			if offered.preference != preferenceUnreachable && offered.preference == best.preference &&
				(!isLengthFirst || offered.length == best.length) {
				a.eligible.add(classIndex)
			}
		}
	}
}
