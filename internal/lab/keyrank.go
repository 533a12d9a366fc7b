package lab

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	rankedPrefixCount = 400
	maxRankQueryCount = 30_000
	rankConcurrency   = 128
)

// KeyRank is the estimated number of routes, in all routers, that depend on one router's key.
type KeyRank struct {
	Router     string    `json:"router"`
	ASN        uint32    `json:"asn"`
	SKI        model.SKI `json:"ski"`
	RouteCount int       `json:"route_count"`
}

// RankKeys returns the signing routers, the one with the most dependent routes first.
// It extrapolates from every router's routes to an evenly spaced sample of the prefixes.
func RankKeys(ctx context.Context, m *inventory.Inventory) ([]KeyRank, error) {
	stride := max(m.PrefixCount/rankedPrefixCount, 1)
	prefixes, err := samplePrefixes(m, stride)
	if err != nil {
		return nil, err
	}
	routers := ListSigningRouters(m)
	// In a large lab, each router is asked about a different part of the sample.
	partCount := 1 + len(routers)*len(prefixes)/maxRankQueryCount
	ranks := make([]KeyRank, len(routers))
	routeCounts := map[model.SKI]int{}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rankConcurrency)
	for index, node := range routers {
		group.Go(func() error {
			for prefixIndex := index % partCount; prefixIndex < len(prefixes); prefixIndex += partCount {
				detail, err := m.FetchRoutes(ctx, node, prefixes[prefixIndex])
				if err != nil {
					return err
				}
				mutex.Lock()
				for _, route := range detail.Routes {
					for _, hop := range route.Hops {
						routeCounts[hop.SKI] += stride * partCount
					}
				}
				mutex.Unlock()
			}
			var status api.RouterStatus
			err := m.Get(ctx, node, api.PathRouterStatus, &status)
			ranks[index] = KeyRank{Router: node.Name, ASN: node.ASN, SKI: status.SigningSKI}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	delete(routeCounts, model.SKI{}) // The hops of unsigned routes.
	for index := range ranks {
		ranks[index].RouteCount = routeCounts[ranks[index].SKI]
	}
	slices.SortStableFunc(ranks, func(first, second KeyRank) int { return cmp.Compare(second.RouteCount, first.RouteCount) })
	return ranks, nil
}

func samplePrefixes(m *inventory.Inventory, stride int) (prefixes []netip.Prefix, err error) {
	index := 0
	for _, network := range m.Networks {
		originations, err := m.ReadPrefixes(network)
		if err != nil {
			return nil, err
		}
		for ; index < len(originations); index += stride {
			prefixes = append(prefixes, originations[index].Prefix)
		}
		index -= len(originations)
	}
	return prefixes, nil
}
