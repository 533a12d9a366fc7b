package inventory

import "slices"

// HasCustomer reports whether network asn is a provider.
func (m *Inventory) HasCustomer(asn uint32) bool {
	return slices.ContainsFunc(m.Relationships, func(r Relationship) bool { return r.A == asn && !r.Peering })
}

// ListNeighbours returns the routers with which router has a BGP session.
func (m *Inventory) ListNeighbours(router *Node) (neighbours []*Node) {
	for _, link := range m.Links {
		if link.RouterA == router.Name {
			neighbours = append(neighbours, m.FindNode("router:"+link.RouterB))
		} else if link.RouterB == router.Name {
			neighbours = append(neighbours, m.FindNode("router:"+link.RouterA))
		}
	}
	return neighbours
}

// ListCustomerRouters returns the neighbours of router that belong to its network's customers.
func (m *Inventory) ListCustomerRouters(router *Node) []*Node {
	return slices.DeleteFunc(m.ListNeighbours(router), func(neighbour *Node) bool {
		return !slices.Contains(m.Relationships, Relationship{A: router.ASN, B: neighbour.ASN})
	})
}
