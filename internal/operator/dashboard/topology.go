package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/node/api"
)

// topology is the graph of networks. The signing routers of one network count as one island.
type topology struct {
	Networks []uint32 `json:"networks"`
	Links    []link   `json:"links"`
	// Islands lists the groups of networks that BGPsec sessions connect, largest first.
	Islands [][]uint32 `json:"islands"`
}

type link struct {
	ASNs [2]uint32 `json:"asns"`
	// Signed means that at least one established session of the pair negotiated BGPsec.
	Signed bool `json:"signed,omitempty"`
}

func isEstablished(peer api.Peer) bool { return strings.EqualFold(peer.State, "established") }

func buildTopology(nodes []Node) topology {
	signingNetworks := map[uint32]bool{}
	signedPairs := map[[2]uint32]bool{}
	for _, node := range nodes {
		if node.Router == nil {
			continue
		}
		asn := node.Router.ASN // node.ASN is that of the member, which may hold several.
		signingNetworks[asn] = signingNetworks[asn] || node.Router.BGPsec
		for _, peer := range node.Peers {
			if peer.ASN == asn {
				continue
			}
			signed := peer.BGPsec && isEstablished(peer)
			pair := [2]uint32{min(asn, peer.ASN), max(asn, peer.ASN)}
			signedPairs[pair] = signedPairs[pair] || signed
			signingNetworks[peer.ASN] = signingNetworks[peer.ASN] || signed
		}
	}
	graph := topology{Networks: slices.AppendSeq([]uint32{}, maps.Keys(signingNetworks)), Links: []link{}}
	slices.Sort(graph.Networks)
	for pair, signed := range signedPairs {
		graph.Links = append(graph.Links, link{ASNs: pair, Signed: signed})
	}
	slices.SortFunc(graph.Links, func(left, right link) int { return slices.Compare(left.ASNs[:], right.ASNs[:]) })
	graph.Islands = findIslands(graph, signingNetworks)
	return graph
}

// findIslands returns the connected components of the signed links.
func findIslands(graph topology, signingNetworks map[uint32]bool) [][]uint32 {
	neighbours := map[uint32][]uint32{}
	for _, edge := range graph.Links {
		if low, high := edge.ASNs[0], edge.ASNs[1]; edge.Signed {
			neighbours[low], neighbours[high] = append(neighbours[low], high), append(neighbours[high], low)
		}
	}
	islands := [][]uint32{}
	visited := map[uint32]bool{}
	for _, asn := range graph.Networks {
		if visited[asn] || !signingNetworks[asn] {
			continue
		}
		visited[asn] = true
		island := []uint32{asn}
		for index := 0; index < len(island); index++ {
			for _, neighbour := range neighbours[island[index]] {
				if !visited[neighbour] {
					visited[neighbour] = true
					island = append(island, neighbour)
				}
			}
		}
		slices.Sort(island)
		islands = append(islands, island)
	}
	slices.SortStableFunc(islands, func(left, right []uint32) int { return cmp.Compare(len(right), len(left)) })
	return islands
}
