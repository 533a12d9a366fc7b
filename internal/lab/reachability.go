package lab

import (
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/lab/topology"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router"
)

// checkReachability returns an error if a router of a converged lab lacks a prefix that it can reach.
// It compares the counts in status and sends no request. If every router has a full table, it reads no file.
func checkReachability(m *inventory.Inventory, status supervisor.Status) error {
	if slices.ContainsFunc(m.Nodes, func(node *inventory.Node) bool { return node.Lightweight }) {
		return nil // A lightweight router has no BGP.
	}
	if summary := summarizeStatus(m, status); summary.FullTableRouterCount == summary.RouterCount {
		return nil
	}
	expectedCounts, err := computeExpectedCounts(m, status)
	if err != nil {
		return err
	}
	conditions := status.ListConditions(func(node supervisor.NodeStatus) string {
		expectedCount := expectedCounts[m.FindNode(node.ID).ASN]
		if node.Router == nil || node.Router.Routes.Best.Sum() >= expectedCount {
			return ""
		}
		return fmt.Sprintf("%d of %d reachable prefixes have a route", node.Router.Routes.Best.Sum(), expectedCount)
	})
	if len(conditions) > 0 {
		return fmt.Errorf("routes are missing; 'lab up --keep' and 'peer rejected' show why%s", supervisor.FormatConditions(conditions))
	}
	return nil
}

// computeExpectedCounts returns a lower bound of the best routes of each network's routers, by ASN.
// The bound is exact for an unedited lab in which every network reaches every origin.
func computeExpectedCounts(m *inventory.Inventory, status supervisor.Status) (map[uint32]int, error) {
	relationships, err := readUnfilteredRelationships(m)
	if err != nil {
		return nil, err
	}
	originatedCounts := map[uint32]int{}
	// excludedCount covers the repetitions of prefixes with several origins, and the invalid routes.
	excludedCount := -m.PrefixCount
	for index, node := range status {
		if node.Router != nil {
			asn := m.Nodes[index].ASN
			originatedCounts[asn] = max(originatedCounts[asn], node.Router.Routes.Best.Local)
			excludedCount += node.Router.Routes.Received.Invalid
		}
	}
	for _, network := range m.Networks {
		originatedCounts[network.ASN] = min(originatedCounts[network.ASN], network.PrefixCount)
		excludedCount += network.PrefixCount
	}
	expectedCounts := topology.SumReachablePrefixes(originatedCounts, relationships)
	for asn := range expectedCounts {
		expectedCounts[asn] -= excludedCount
	}
	return expectedCounts, nil
}

// readUnfilteredRelationships returns the relationships in the routers' configuration files, which
// may have been edited, without those of a network that filters routes.
func readUnfilteredRelationships(m *inventory.Inventory) (relationships []inventory.Relationship, err error) {
	isFiltering := map[uint32]bool{}
	for _, node := range m.ListNodes(identity.RoleRouter) {
		settings, err := router.LoadConfig(m.ResolvePath(node.ConfigFile))
		if err != nil {
			return nil, err
		}
		for _, peer := range settings.Peers {
			isFiltering[node.ASN] = isFiltering[node.ASN] || filtersRoutes(&peer)
			if m.FindNode("router:"+peer.Name) == nil {
				continue // A peer outside the lab need not send the prefixes of its network.
			}
			if isPeering := peer.Role == router.RolePeer; isPeering || peer.Role == router.RoleCustomer {
				relationships = append(relationships, inventory.Relationship{A: node.ASN, B: peer.ASN, Peering: isPeering})
			}
		}
	}
	return slices.DeleteFunc(relationships, func(r inventory.Relationship) bool { return isFiltering[r.A] || isFiltering[r.B] }), nil
}

func filtersRoutes(peer *router.PeerConfig) bool {
	return peer.RequireBGPsec || peer.ImportAllow != nil || peer.ExportAllow != nil || peer.ImportPrefixList+peer.ExportPrefixList != "" ||
		len(slices.Concat(peer.Families, peer.ImportDeny, peer.ExportDeny, peer.ImportPolicies, peer.ExportPolicies)) > 0
}
