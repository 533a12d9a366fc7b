package topology

import (
	"math"
	"reflect"
	"slices"
	"testing"
)

func generateTopology(t *testing.T, name string, seed uint64, prefixCount int) *Topology {
	t.Helper()
	topology, err := Generate(name, seed, prefixCount)
	if err != nil {
		t.Fatal(err)
	}
	return topology
}

// buildLinkedGraph returns the relationships of a preset that have a BGP session.
func buildLinkedGraph(topology *Topology) *graph {
	asns := map[string]uint32{}
	isLinked := map[[2]uint32]bool{}
	for _, router := range topology.Routers {
		asns[router.Name] = router.ASN
	}
	for _, link := range topology.Links {
		isLinked[sortPair(asns[link.RouterA], asns[link.RouterB])] = true
	}
	g := newGraph(len(topology.Networks))
	for _, relationship := range topology.Relationships {
		if isLinked[sortPair(relationship.A, relationship.B)] {
			g.addRelationship(int(relationship.A-firstASN), int(relationship.B-firstASN), relationship.Peering)
		}
	}
	return g
}

func TestPresetsHaveTheirDocumentedShape(t *testing.T) {
	const prefixCount = 8000
	for name, test := range map[string]struct {
		expectedCounts [4]int // networks, routers, signing routers, prefixes
		seedCount      uint64
	}{
		"small":    {[4]int{12, 24, 15, prefixCount}, 30},
		"storm":    {[4]int{16, 24, 24, prefixCount}, 30},
		"norrland": {[4]int{420, 1700, 595, prefixCount}, 3},
	} {
		for seed := range test.seedCount {
			topology := generateTopology(t, name, seed, prefixCount)
			signingRouters := slices.DeleteFunc(slices.Clone(topology.Routers), func(router Router) bool { return !router.Signing })
			actualCounts := [4]int{len(topology.Networks), len(topology.Routers), len(signingRouters), topology.CountPrefixes()}
			if actualCounts != test.expectedCounts {
				t.Errorf("%s seed %d: counts are %v, expected %v", name, seed, actualCounts, test.expectedCounts)
			}
			g := buildLinkedGraph(topology)
			var shares []float64
			var ipv6Count, prependedCount float64
			for origin, network := range topology.Networks {
				if len(network.Prefixes) == 0 || slices.Contains(g.computePathLengths(origin), unreachable) {
					t.Errorf("%s seed %d: AS%d has no prefix or is not reachable from every network", name, seed, network.ASN)
				}
				shares = append(shares, float64(len(network.Prefixes))/prefixCount)
				for _, origination := range network.Prefixes {
					ipv6Count += float64(origination.Prefix.Addr().BitLen() / 128)
					prependedCount += float64(min(origination.PrependCount, 1))
				}
			}
			parameters, _ := findPreset(name)
			pathShare := (&generator{preset: parameters, graph: g}).computeTypicalPathShare(shares)
			if pathShare < 0.5 || math.Abs(ipv6Count/prefixCount-0.2) > 0.03 || math.Abs(prependedCount/prefixCount-0.25) > 0.03 {
				t.Errorf("%s seed %d: typical path share %.2f, %v IPv6 and %v prepended prefixes", name, seed, pathShare, ipv6Count, prependedCount)
			}
		}
	}
}

func TestShapeDependsOnlyOnTheSeed(t *testing.T) {
	first := generateTopology(t, "small", 7, 100)
	if !reflect.DeepEqual(first, generateTopology(t, "small", 7, 100)) {
		t.Error("equal arguments gave different topologies")
	}
	larger := generateTopology(t, "small", 7, 900)
	if !slices.Equal(first.Links, larger.Links) || !slices.Equal(first.Routers, larger.Routers) {
		t.Error("the prefix count changed the routers or links")
	}
	if slices.Equal(first.Links, generateTopology(t, "small", 8, 100).Links) {
		t.Error("different seeds gave equal links")
	}
}

func TestStormHasOneTransitRouterWithFourSingleHomedCustomers(t *testing.T) {
	const transit = 2
	for seed := range uint64(20) {
		topology := generateTopology(t, "storm", seed, 100)
		g := buildLinkedGraph(topology)
		routers := slices.DeleteFunc(topology.Routers, func(router Router) bool { return router.ASN != firstASN+transit })
		isMultihomed := func(customer int) bool { return len(g.providers[customer]) > 1 }
		if len(routers) != 1 || len(g.customers[transit]) != 4 || slices.ContainsFunc(g.customers[transit], isMultihomed) {
			t.Errorf("seed %d: the transit network has routers %v and customers %v", seed, routers, g.customers[transit])
		}
	}
}

func TestContinentalScalesItsCountsAndAvoidsReservedASNs(t *testing.T) {
	for scale, expectedCounts := range map[float64][4]int{0.02: {50, 120, 72, 30_000}, 0.5: {1250, 3000, 1800, 750_000}} {
		topology, err := GenerateScaled("continental", scale, 1, 0)
		if err != nil {
			t.Fatal(err)
		}
		signingRouters := slices.DeleteFunc(slices.Clone(topology.Routers), func(router Router) bool { return !router.Signing })
		actualCounts := [4]int{len(topology.Networks), len(topology.Routers), len(signingRouters), topology.CountPrefixes()}
		if actualCounts != expectedCounts {
			t.Errorf("scale %g: counts are %v, expected %v", scale, actualCounts, expectedCounts)
		}
		if slices.ContainsFunc(topology.Networks, func(network Network) bool { return network.ASN == math.MaxUint16 }) {
			t.Errorf("scale %g: a network has the reserved ASN 65535", scale)
		}
	}
}

func TestInvalidScaleIsRefused(t *testing.T) {
	for _, scale := range []float64{0, -1, 0.01, 3, math.NaN(), math.Inf(1)} {
		if _, err := GenerateScaled("continental", scale, 1, 100); err == nil {
			t.Errorf("scale %g was accepted", scale)
		}
	}
	if _, err := GenerateScaled("small", 1, 1, 100); err == nil {
		t.Error("the preset small accepted a scale")
	}
}
