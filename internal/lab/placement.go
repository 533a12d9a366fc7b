package lab

import (
	"cmp"
	"maps"
	"slices"
)

// assignHosts returns the host index of each network. The networks with the most signed routes
// are assigned first, each to the host with the lowest memory estimate. That balances signed
// routes too, and the host with the most of them determines the re-sign time.
// The result is the same for each signature format, so that they can be compared.
func (p *plan) assignHosts() map[uint32]int {
	networkBytes := map[uint32]int64{}
	signedRouteCounts := map[uint32]int{}
	hasCache := map[uint32]bool{}
	for _, r := range p.topology.Routers {
		if r.Signing && !hasCache[r.ASN] {
			hasCache[r.ASN] = true
			networkBytes[r.ASN] += int64(len(p.signedRouteCounts)) * repositoryBytesPerSigner
		}
		routerBytes := estimateRouterBytes(r.Signing, p.inventory.PrefixCount, p.signedRouteCounts[r.Name], bytesPerSignedRoute)
		networkBytes[r.ASN] += processBytes + routerBytes
		signedRouteCounts[r.ASN] += p.signedRouteCounts[r.Name]
	}
	asns := slices.SortedFunc(maps.Keys(networkBytes), func(first, second uint32) int {
		return cmp.Or(cmp.Compare(signedRouteCounts[second], signedRouteCounts[first]), cmp.Compare(first, second))
	})
	hostBytes := make([]int64, len(p.hosts))
	hostIndexes := map[uint32]int{}
	for _, asn := range asns {
		hostIndexes[asn] = slices.Index(hostBytes, slices.Min(hostBytes))
		hostBytes[hostIndexes[asn]] += networkBytes[asn]
	}
	return hostIndexes
}
