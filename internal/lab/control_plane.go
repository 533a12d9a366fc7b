package lab

import (
	"slices"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/topology"
)

// sampledNetworkCount networks of a lightweight lab run ordinary processes, which show the cost to a single cache, CA or router.
const sampledNetworkCount = 2

// reduceToControlPlane removes from shape what never reaches the repository, and returns which networks are lightweight, by ASN.
// The sampled networks are the last ones, which have no customers. They lose their links, because their peers have no BGP.
func reduceToControlPlane(shape *topology.Topology) map[uint32]bool {
	shape.Routers = slices.DeleteFunc(shape.Routers, func(r topology.Router) bool { return !r.Signing })
	isLightweight, routerASNs := map[uint32]bool{}, map[string]uint32{}
	for _, r := range shape.Routers {
		isLightweight[r.ASN], routerASNs[r.Name] = true, r.ASN
	}
	shape.Networks = slices.DeleteFunc(shape.Networks, func(network topology.Network) bool { return !isLightweight[network.ASN] })
	for _, network := range shape.Networks[max(len(shape.Networks)-sampledNetworkCount, 0):] {
		delete(isLightweight, network.ASN)
	}
	shape.Relationships = slices.DeleteFunc(shape.Relationships, func(r inventory.Relationship) bool {
		return !isLightweight[r.A] || !isLightweight[r.B]
	})
	shape.Links = slices.DeleteFunc(shape.Links, func(link inventory.Link) bool {
		return !isLightweight[routerASNs[link.RouterA]] || !isLightweight[routerASNs[link.RouterB]]
	})
	return isLightweight
}
