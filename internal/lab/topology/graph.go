package topology

import (
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// unreachable is the path length of a network that has no route.
const unreachable = -1

// graph holds the relationships of networks that are numbered from 0.
type graph struct {
	providers, customers, peers [][]int
}

func newGraph(networkCount int) *graph {
	return &graph{make([][]int, networkCount), make([][]int, networkCount), make([][]int, networkCount)}
}

// addRelationship makes first a provider of second, or its peer.
func (g *graph) addRelationship(first, second int, isPeering bool) {
	if isPeering {
		g.peers[first], g.peers[second] = append(g.peers[first], second), append(g.peers[second], first)
	} else {
		g.customers[first] = append(g.customers[first], second)
		g.providers[second] = append(g.providers[second], first)
	}
}

func (g *graph) listNeighbours(network int) []int {
	return slices.Concat(g.providers[network], g.peers[network], g.customers[network])
}

// computePathLengths returns, for each network, the number of networks on its valley-free path
// from origin. Customer routes are preferred to peer routes, and those to provider routes.
func (g *graph) computePathLengths(origin int) []int {
	lengths := g.computeCustomerPathLengths(origin)
	propagateRoutes(lengths, g.peers, false)
	propagateRoutes(lengths, g.customers, true)
	return lengths
}

// computeCustomerPathLengths is computePathLengths for the direct and indirect providers of origin.
func (g *graph) computeCustomerPathLengths(origin int) []int {
	lengths := slices.Repeat([]int{unreachable}, len(g.providers))
	lengths[origin] = 0
	propagateRoutes(lengths, g.providers, true)
	return lengths
}

// propagateRoutes gives each network without a route the shortest one along edges.
// A receiver passes the route on only if isTransitive is true.
func propagateRoutes(lengths []int, edges [][]int, isTransitive bool) {
	preferred := slices.Clone(lengths)
	var queue []int
	for network, length := range lengths {
		if length != unreachable {
			queue = append(queue, network)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		length := lengths[queue[0]] + 1
		for _, receiver := range edges[queue[0]] {
			if preferred[receiver] == unreachable && (lengths[receiver] == unreachable || length < lengths[receiver]) {
				lengths[receiver] = length
				if isTransitive {
					queue = append(queue, receiver)
				}
			}
		}
	}
}

// SumReachablePrefixes returns, for each ASN in prefixCounts, the sum of the counts of the networks to
// which it has a valley-free path. It ignores the relationships of other ASNs.
func SumReachablePrefixes(prefixCounts map[uint32]int, relationships []inventory.Relationship) map[uint32]int {
	asns := slices.Sorted(maps.Keys(prefixCounts))
	g := newGraph(len(asns))
	for _, relationship := range relationships {
		first, hasFirst := slices.BinarySearch(asns, relationship.A)
		second, hasSecond := slices.BinarySearch(asns, relationship.B)
		if hasFirst && hasSecond {
			g.addRelationship(first, second, relationship.Peering)
		}
	}
	sums := map[uint32]int{}
	for origin, asn := range asns {
		for index, length := range g.computePathLengths(origin) {
			if length != unreachable {
				sums[asns[index]] += prefixCounts[asn]
			}
		}
	}
	return sums
}
