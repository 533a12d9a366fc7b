package ageing

import (
	"math/rand/v2"
	"net/netip"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
)

// The shares of the table that ageing changes.
const (
	ChangedPathShare  = 0.2
	SingleOriginShare = 0.05
)

const (
	// VariantCount is the number of paths to which the members of a set change.
	VariantCount = 4
	// roundCount exceeds the members of a full set that change to one variant, which are 13 on average.
	roundCount = 16
)

// networkPlan holds the changes to the prefixes of one network.
type networkPlan struct {
	singleOrigins []api.Origination
	// pathChanges is indexed by variant and round. Prefixes that can share a set are in different rounds,
	// so each change needs its own attestation, as if it had been the only one.
	pathChanges [VariantCount][roundCount][]netip.Prefix
}

// drawPlans returns the plan of each network, by ASN. Only prefixes of networks that have a provider change their paths.
func drawPlans(m *inventory.Inventory, seed uint64) (map[uint32]*networkPlan, error) {
	hasProvider := map[uint32]bool{}
	for _, relationship := range m.Relationships {
		hasProvider[relationship.B] = hasProvider[relationship.B] || !relationship.Peering
	}
	eligibleCount := 0
	for _, network := range m.Networks {
		if hasProvider[network.ASN] {
			eligibleCount += network.PrefixCount
		}
	}
	plans := map[uint32]*networkPlan{}
	for _, network := range m.Networks {
		originations, err := m.ReadPrefixes(network)
		if err != nil {
			return nil, err
		}
		changedShare := 0.0
		if hasProvider[network.ASN] {
			changedShare = ChangedPathShare * float64(m.PrefixCount) / float64(max(eligibleCount, 1))
		}
		plans[network.ASN] = drawPlan(rand.New(rand.NewPCG(seed, uint64(network.ASN))), originations, changedShare)
	}
	return plans, nil
}

func drawPlan(random *rand.Rand, originations []api.Origination, changedShare float64) *networkPlan {
	type changeClass struct {
		isIPv4       bool
		prependCount uint8
		variant      int
	}
	plan := &networkPlan{}
	changeCounts := map[changeClass]int{}
	for _, origination := range originations {
		if random.Float64() < SingleOriginShare {
			plan.singleOrigins = append(plan.singleOrigins, origination)
		}
		if random.Float64() < changedShare {
			class := changeClass{origination.Prefix.Addr().Is4(), origination.PrependCount, random.IntN(VariantCount)}
			changes := &plan.pathChanges[class.variant][changeCounts[class]%roundCount]
			*changes = append(*changes, origination.Prefix)
			changeCounts[class]++
		}
	}
	random.Shuffle(len(plan.singleOrigins), func(first, second int) {
		plan.singleOrigins[first], plan.singleOrigins[second] = plan.singleOrigins[second], plan.singleOrigins[first]
	})
	return plan
}
