package topology

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	firstASN        = 64500
	firstLongASN    = 4_200_000_000
	continentalName = "continental"
	// The bounds of the continental preset's scale. At maxScale it has about MaxPrefixCount prefixes.
	minScale, maxScale = 0.02, 2.5
	// A generated graph is accepted if minTypicalPathShare of its routes have a typical length.
	minTypicalPathShare = 0.55
	maxAttemptCount     = 100_000
	islandAttemptCount  = 50
)

// preset holds the parameters of a generated topology.
type preset struct {
	// tierSizes lists the network count of each tier. The first tier is a peering clique, and every
	// other network has a provider in the tier above, so all networks reach each other valley-free.
	tierSizes                                    []int
	routerCount, signingRouterCount, prefixCount int
	maxRoutersPerNetwork                         int
	// A typical AS path has minPathLength to minPathLength+2 networks, not counting the receiver.
	minPathLength int
	// Each probability applies repeatedly: to one more provider, peer or parallel session.
	providerProbability, peerProbability, sessionProbability float64
	// transitCustomerCount gives the first network of the second tier one router
	// and exactly this many customers, all single-homed.
	transitCustomerCount int
	// coreIslandShare, unless it is 0, is the share of the signing routers that belong to the transit core's island.
	coreIslandShare float64
	// legacyTransitShare of the providers outside the core never sign. Otherwise a large core island would border on every network.
	legacyTransitShare float64
}

func findPreset(name string) (preset, error) {
	switch name {
	case "small":
		return preset{tierSizes: []int{2, 3, 3, 4}, routerCount: 24, signingRouterCount: 15, prefixCount: 5000, minPathLength: 3,
			maxRoutersPerNetwork: 4, providerProbability: 0.25, peerProbability: 0.1, sessionProbability: 0.2}, nil
	case "storm":
		return preset{tierSizes: []int{2, 3, 6, 3, 2}, routerCount: 24, signingRouterCount: 24, prefixCount: 950_000, minPathLength: 4,
			maxRoutersPerNetwork: 3, providerProbability: 0.15, peerProbability: 0.1, transitCustomerCount: 4}, nil
	case "regional":
		return preset{tierSizes: []int{3, 8, 20, 49}, routerCount: 240, signingRouterCount: 144, prefixCount: 10_000, minPathLength: 4,
			maxRoutersPerNetwork: 8, providerProbability: 0.3, peerProbability: 0.2, sessionProbability: 0.15}, nil
	case "norrland":
		return preset{tierSizes: []int{6, 30, 110, 274}, routerCount: 1700, signingRouterCount: 595, prefixCount: 950_000, minPathLength: 4,
			maxRoutersPerNetwork: 20, providerProbability: 0.3, peerProbability: 0.25, sessionProbability: 0.15}, nil
	case continentalName:
		return scaleContinental(1), nil
	}
	return preset{}, config.InputErrorf("preset %q is unknown: expected small, storm, regional, norrland or continental", name)
}

// scaleContinental returns the continental preset with scale times its networks, routers and prefixes.
// The upper tiers shrink more slowly than the whole, which keeps the path lengths.
func scaleContinental(scale float64) preset {
	multiply := func(count, exponent float64) int { return int(math.Round(count * math.Pow(scale, exponent))) }
	core, transit, regional := multiply(10, 0.33), multiply(90, 0.66), multiply(500, 0.85)
	return preset{
		tierSizes:   []int{core, transit, regional, multiply(2500, 1) - core - transit - regional},
		routerCount: multiply(6000, 1), signingRouterCount: multiply(3600, 1), prefixCount: multiply(1_500_000, 1), minPathLength: 4,
		maxRoutersPerNetwork: 20, providerProbability: 0.3, peerProbability: 0.25, sessionProbability: 0.15,
		coreIslandShare: 0.9, legacyTransitShare: 0.15,
	}
}

// getASN returns the ASN of the network with the given index. Before the reserved 65535 it changes to the private 32-bit range.
func getASN(network int) uint32 {
	if firstASN+network < math.MaxUint16 {
		return uint32(firstASN + network)
	}
	return firstLongASN + uint32(network)
}

// Generate returns the named preset. A prefixCount of 0 selects the preset's own.
// Everything but the prefixes depends only on name and seed.
func Generate(name string, seed uint64, prefixCount int) (*Topology, error) {
	parameters, err := findPreset(name)
	if err != nil {
		return nil, err
	}
	return drawTopology(name, parameters, seed, prefixCount)
}

// GenerateScaled is Generate for a preset that can be scaled.
func GenerateScaled(name string, scale float64, seed uint64, prefixCount int) (*Topology, error) {
	if name != continentalName {
		return nil, config.InputErrorf("--scale applies only to --preset %s", continentalName)
	}
	if isValid := scale >= minScale && scale <= maxScale; !isValid {
		return nil, config.InputErrorf("--scale %g is invalid: expected %g to %g", scale, minScale, maxScale)
	}
	return drawTopology(name, scaleContinental(scale), seed, prefixCount)
}

func drawTopology(name string, parameters preset, seed uint64, prefixCount int) (*Topology, error) {
	if prefixCount < 0 || prefixCount > MaxPrefixCount {
		return nil, config.InputErrorf("prefix count %d is not between 1 and %d", prefixCount, MaxPrefixCount)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range maxAttemptCount {
		g := &generator{preset: parameters, random: random}
		g.drawRelationships()
		if !g.hasAlternativePaths() {
			continue
		}
		shares := g.drawPrefixShares()
		if g.computeTypicalPathShare(shares) < minTypicalPathShare {
			continue
		}
		for range islandAttemptCount {
			g.drawRouterCounts()
			if g.drawIslands() {
				g.drawRoutersAndLinks()
				assignPrefixes(random, g.topology.Networks, shares, cmp.Or(prefixCount, parameters.prefixCount))
				return &g.topology, nil
			}
		}
	}
	return nil, fmt.Errorf("seed %d gave no %s topology in %d attempts", seed, name, maxAttemptCount)
}

// generator is one attempt to draw a preset.
type generator struct {
	preset
	*graph
	random   *rand.Rand
	topology Topology
	// routerCounts and signingCounts are indexed by network.
	routerCounts, signingCounts []int
}

func (g *generator) relateNetworks(first, second int, isPeering bool) {
	g.addRelationship(first, second, isPeering)
	g.topology.Relationships = append(g.topology.Relationships,
		inventory.Relationship{A: getASN(first), B: getASN(second), Peering: isPeering})
}

// drawNetwork returns a network with probability proportional to getWeight, or -1.
func (g *generator) drawNetwork(getWeight func(network int) float64) int {
	weights := make([]float64, len(g.topology.Networks))
	for network := range weights {
		weights[network] = getWeight(network)
	}
	return drawIndex(g.random, weights)
}

func (g *generator) isDedicatedTransit(network int) bool {
	return g.transitCustomerCount > 0 && network == g.tierSizes[0]
}

func (g *generator) drawRelationships() {
	var tiers []int
	for tier, size := range g.tierSizes {
		for range size {
			g.topology.Networks = append(g.topology.Networks, Network{ASN: getASN(len(tiers))})
			tiers = append(tiers, tier)
		}
	}
	g.graph = newGraph(len(tiers))
	// Preferential attachment gives the degrees a heavy tail.
	attach := func(network, tier int, isPeering bool) {
		neighbours := g.listNeighbours(network)
		other := g.drawNetwork(func(other int) float64 {
			if tiers[other] != tier || other == network || slices.Contains(neighbours, other) || g.isDedicatedTransit(other) {
				return 0
			}
			return float64(1 + len(g.customers[other]))
		})
		if other >= 0 {
			g.relateNetworks(other, network, isPeering)
		}
	}
	for network, tier := range tiers {
		switch transit := g.tierSizes[0]; {
		case tier == 0:
			for other := range network {
				g.relateNetworks(other, network, true)
			}
		case tier == 2 && len(g.customers[transit]) < g.transitCustomerCount:
			g.relateNetworks(transit, network, false)
		default:
			attach(network, tier-1, false)
			for g.random.Float64() < g.providerProbability {
				attach(network, tier-1, false)
			}
			for g.random.Float64() < g.peerProbability {
				attach(network, tier, true)
			}
		}
	}
}

// hasAlternativePaths reports whether every core network has a customer and a sixth of the networks
// are multihomed. Selecting graphs by path length alone would yield trees.
func (g *generator) hasAlternativePaths() bool {
	multihomedCount := 0
	for network, providers := range g.providers {
		if len(providers) == 0 && len(g.customers[network]) == 0 {
			return false
		}
		if len(providers) > 1 {
			multihomedCount++
		}
	}
	return 6*multihomedCount >= len(g.providers)
}

// drawPrefixShares returns each network's share of the table. The shares follow Zipf's law.
// Remote networks tend to rank higher, because a small graph would otherwise have few long paths.
func (g *generator) drawPrefixShares() []float64 {
	count := len(g.topology.Networks)
	scores := make([]float64, count)
	ranking := g.random.Perm(count)
	total := 0.0
	for network := range count {
		scores[network] = g.computeOriginPathShare(network) + g.random.Float64()/2
		total += 1 / float64(network+1)
	}
	slices.SortFunc(ranking, func(first, second int) int { return cmp.Compare(scores[second], scores[first]) })
	shares := make([]float64, count)
	for rank, network := range ranking {
		shares[network] = 1 / float64(rank+1) / total
	}
	return shares
}

// computeOriginPathShare returns the share of the paths from origin that have a typical length.
func (g *generator) computeOriginPathShare(origin int) (share float64) {
	for _, length := range g.computePathLengths(origin) {
		if length >= g.minPathLength && length <= g.minPathLength+2 {
			share += 1 / float64(len(g.providers)-1)
		}
	}
	return share
}

// computeTypicalPathShare is computeOriginPathShare over all origins, weighted by prefixShares.
func (g *generator) computeTypicalPathShare(prefixShares []float64) (total float64) {
	for origin, share := range prefixShares {
		total += share * g.computeOriginPathShare(origin)
	}
	return total
}

func (g *generator) drawRouterCounts() {
	g.routerCounts = slices.Repeat([]int{1}, len(g.topology.Networks))
	for range g.routerCount - len(g.routerCounts) {
		g.routerCounts[g.drawNetwork(func(network int) float64 {
			if g.routerCounts[network] == g.maxRoutersPerNetwork || g.isDedicatedTransit(network) {
				return 0
			}
			return float64(1 + len(g.providers[network]) + len(g.peers[network]) + len(g.customers[network]))
		})]++
	}
}

func (g *generator) drawRoutersAndLinks() {
	names := map[uint32][]string{}
	for network, count := range g.routerCounts {
		for index := range count {
			router := Router{
				Name: fmt.Sprintf("r%d", len(g.topology.Routers)+1), ASN: getASN(network), Signing: index < g.signingCounts[network],
			}
			g.topology.Routers = append(g.topology.Routers, router)
			names[router.ASN] = append(names[router.ASN], router.Name)
		}
	}
	// A network's sessions go to its routers in rotation.
	sessionCounts := map[uint32]int{}
	takeRouter := func(asn uint32) string {
		sessionCounts[asn]++
		return names[asn][(sessionCounts[asn]-1)%len(names[asn])]
	}
	for _, relationship := range g.topology.Relationships {
		for range max(len(names[relationship.A]), len(names[relationship.B])) {
			g.topology.Links = append(g.topology.Links, inventory.Link{RouterA: takeRouter(relationship.A), RouterB: takeRouter(relationship.B)})
			if g.random.Float64() >= g.sessionProbability {
				break
			}
		}
	}
}
