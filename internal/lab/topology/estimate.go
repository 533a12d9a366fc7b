package topology

// EstimateSignedRoutes returns, by name, about how many signed routes each signing router receives.
// It assumes one copy of the island's prefixes from each signing provider, and one from each
// iBGP peer that has such a provider.
func (t *Topology) EstimateSignedRoutes() map[string]int {
	signerASNs := map[string]uint32{}
	isProviderOf := map[[2]uint32]bool{}
	for _, router := range t.Routers {
		if router.Signing {
			signerASNs[router.Name] = router.ASN
		}
	}
	for _, relationship := range t.Relationships {
		isProviderOf[[2]uint32{relationship.A, relationship.B}] = !relationship.Peering
	}
	neighbours := map[uint32][]uint32{}
	providerCounts := map[string]int{}
	for _, link := range t.Links {
		for _, ends := range [][2]string{{link.RouterA, link.RouterB}, {link.RouterB, link.RouterA}} {
			if sender, receiver := signerASNs[ends[0]], signerASNs[ends[1]]; sender != 0 && receiver != 0 {
				neighbours[sender] = append(neighbours[sender], receiver)
				if isProviderOf[[2]uint32{sender, receiver}] {
					providerCounts[ends[1]]++
				}
			}
		}
	}
	upstreamRouterCounts := map[uint32]int{}
	for name := range providerCounts {
		upstreamRouterCounts[signerASNs[name]]++
	}
	prefixCounts := t.countIslandPrefixes(neighbours)
	routeCounts := map[string]int{}
	for name, asn := range signerASNs {
		copyCount := providerCounts[name] + upstreamRouterCounts[asn] - min(providerCounts[name], 1)
		routeCounts[name] = max(copyCount, 1) * prefixCounts[asn]
	}
	return routeCounts
}

// countIslandPrefixes returns, by ASN, how many prefixes the other networks of the same connected
// component of neighbours originate.
func (t *Topology) countIslandPrefixes(neighbours map[uint32][]uint32) map[uint32]int {
	islands, totals := map[uint32]uint32{}, map[uint32]int{} // An island is identified by its first ASN.
	for _, network := range t.Networks {
		for queue := []uint32{network.ASN}; len(queue) > 0; queue = queue[1:] {
			if asn := queue[0]; islands[asn] == 0 {
				islands[asn] = network.ASN
				queue = append(queue, neighbours[asn]...)
			}
		}
		totals[islands[network.ASN]] += len(network.Prefixes)
	}
	prefixCounts := map[uint32]int{}
	for _, network := range t.Networks {
		prefixCounts[network.ASN] = totals[islands[network.ASN]] - len(network.Prefixes)
	}
	return prefixCounts
}
