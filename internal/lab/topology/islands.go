package topology

import (
	"cmp"
	"slices"
)

const (
	defaultCoreIslandShare = 0.6
	// mixedNetworkProbability is the probability that half of a signing network's routers stay legacy.
	mixedNetworkProbability = 0.2
)

// drawIslands distributes the signing routers: first over an island around the transit core, then
// over islands that legacy networks separate from it. Unless every router signs, it returns
// false if the result lacks a second island of several networks or a mixed network.
func (g *generator) drawIslands() bool {
	if g.signingRouterCount == g.routerCount {
		g.signingCounts = g.routerCounts
		return true
	}
	g.signingCounts = make([]int, len(g.routerCounts))
	islands := make([]int, len(g.routerCounts)) // the island number of each network, or 0
	island := 1
	remainingCount := g.signingRouterCount
	hasMixedNetwork := false

	isLegacy := make([]bool, len(g.routerCounts))
	for network := g.tierSizes[0]; network < len(isLegacy) && g.legacyTransitShare > 0; network++ {
		isLegacy[network] = len(g.customers[network]) > 0 && g.random.Float64() < g.legacyTransitShare
	}

	addNetwork := func(network int) {
		count := g.routerCounts[network]
		if network >= g.tierSizes[0] && g.random.Float64() < mixedNetworkProbability {
			count = (count + 1) / 2
		}
		count = min(count, remainingCount)
		islands[network], g.signingCounts[network] = island, count
		remainingCount -= count
		hasMixedNetwork = hasMixedNetwork || count < g.routerCounts[network]
	}
	// drawCandidate returns an eligible legacy network that has no neighbour in an earlier island.
	drawCandidate := func(isEligible func(network int) bool) int {
		isInEarlierIsland := func(network int) bool { return islands[network] != 0 && islands[network] != island }
		return g.drawNetwork(func(network int) float64 {
			if islands[network] != 0 || isLegacy[network] || !isEligible(network) ||
				slices.ContainsFunc(g.listNeighbours(network), isInEarlierIsland) {
				return 0
			}
			return float64(1 + len(g.customers[network]))
		})
	}
	isCustomerOfIsland := func(network int) bool {
		return slices.ContainsFunc(g.providers[network], func(provider int) bool { return islands[provider] == island })
	}
	growIsland := func(reservedCount int) (hasGrown bool) {
		for ; remainingCount > reservedCount; hasGrown = true {
			network := drawCandidate(isCustomerOfIsland)
			if network < 0 {
				break
			}
			addNetwork(network)
		}
		return hasGrown
	}

	for network := range g.tierSizes[0] {
		addNetwork(network)
	}
	hasCoreCustomer := growIsland(int((1 - cmp.Or(g.coreIslandShare, defaultCoreIslandShare)) * float64(g.signingRouterCount)))
	hasSecondIsland := false
	for island++; remainingCount > 0; island++ {
		network := drawCandidate(func(int) bool { return true })
		if network < 0 {
			return false
		}
		addNetwork(network)
		hasSecondIsland = growIsland(0) || hasSecondIsland
	}
	return hasCoreCustomer && hasSecondIsland && hasMixedNetwork
}
