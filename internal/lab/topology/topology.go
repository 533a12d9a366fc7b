// Package topology owns the shape of a lab: networks, relationships, routers, links and prefixes,
// read from the four input files or generated from a preset.
package topology

import (
	"net/netip"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
)

// Topology is a validated lab shape. Every network has a router and every link a relationship.
type Topology struct {
	Networks      []Network
	Relationships []inventory.Relationship
	Routers       []Router
	// Links lists the eBGP sessions. The routers of one network form a full mesh.
	Links []inventory.Link
	// Warnings describes input that is valid but may not be what its author intended.
	Warnings []string
}

// Network is an autonomous system and the prefixes that its routers originate.
type Network struct {
	ASN      uint32
	Prefixes []api.Origination
}

// Router is one BGP speaker.
type Router struct {
	Name    string
	ASN     uint32
	Signing bool
}

// CountPrefixes returns the number of distinct prefixes.
func (t *Topology) CountPrefixes() int {
	prefixes := map[netip.Prefix]struct{}{}
	for _, network := range t.Networks {
		for _, origination := range network.Prefixes {
			prefixes[origination.Prefix] = struct{}{}
		}
	}
	return len(prefixes)
}
