// Package demo owns "pathseal demo": a temporary small lab that goes through both kinds of
// rollover beside a stopped router and one without caches, under route churn,
// receives a forged path, and is audited.
package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/progress"
)

const (
	seed        = 1
	prefixCount = 2000
	cycle       = 10 * time.Second
	// The churn is churnUpdateCount updates over churnCycleCount cycles.
	churnUpdateCount = 200
	churnCycleCount  = 0.3
	maxCycleCount    = 12
	// faultCycleCount is how long the two faults last.
	faultCycleCount = 0.6
)

// Run returns the audit of the demonstration. Its processes have exited when it returns.
func Run(ctx context.Context, format lab.FormatOptions, reporter *progress.Reporter) (report *audit.Report, err error) {
	options := lab.InitOptions{
		TopologyOptions: lab.TopologyOptions{Preset: "small", Seed: seed, PrefixCount: prefixCount},
		FormatOptions:   format, Cycle: cycle, Push: true,
	}
	err = lab.RunTemporary(ctx, options, lab.UpOptions{}, reporter, func(m *inventory.Inventory) error {
		status := lab.GetStatus(ctx, m, false)
		reporter.Printf("Converged: %d processes, %d networks, %d routers (%d signing), %d prefixes",
			status.ProcessCount, len(m.Networks), status.RouterCount, status.SigningRouterCount, status.PrefixCount)
		events, err := buildScenario(ctx, m)
		if err != nil {
			return err
		}
		if err := scenario.Run(ctx, m, events, reporter); err != nil {
			return err
		}
		report, err = audit.Run(ctx, m, audit.Options{Progress: reporter})
		return err
	})
	return report, err
}

// buildScenario rolls the keys at both ends of the link that carries the forgery. One of them has only the relay.
func buildScenario(ctx context.Context, m *inventory.Inventory) (*scenario.Scenario, error) {
	prefixes := make([][]api.Origination, len(m.Networks))
	for index, network := range m.Networks {
		var err error
		prefixes[index], err = m.ReadPrefixes(network)
		if err != nil {
			return nil, err
		}
	}
	forgery, err := buildForgery(ctx, m, prefixes)
	if err != nil {
		return nil, err
	}
	forgery.After = &scenario.Dependency{Event: "emergency", Phase: scenario.PhaseFinished}
	stopped := findRouterOutsideIsland(m, m.FindNode("router:"+forgery.Sender))
	if stopped == nil {
		return nil, errors.New("the lab has only one island of signing routers")
	}
	return &scenario.Scenario{CycleCount: maxCycleCount, StopWhenIdle: true, Events: []scenario.Event{
		buildChurn(m, prefixes),
		{ID: stopped.Name + " is stopped", Type: scenario.TypeCrash, Node: stopped.ID, Duration: new(faultCycleCount)},
		{ID: forgery.Receiver + " has no caches", Type: scenario.TypePartition, Scope: scenario.ScopeCacheRouter,
			Isolated: []string{"router:" + forgery.Receiver}, Duration: new(faultCycleCount)},
		{ID: "scheduled", At: churnCycleCount / 20, Type: scenario.TypeScheduledRollover, Router: forgery.Sender},
		{ID: "emergency", Type: scenario.TypeEmergencyRollover, Router: forgery.Receiver,
			After: &scenario.Dependency{Event: "scheduled", Phase: scenario.PhaseFinished}},
		forgery,
	}}, nil
}

// findRouterOutsideIsland returns a signing router that no chain of signing routers links to member, or nil.
func findRouterOutsideIsland(m *inventory.Inventory, member *inventory.Node) *inventory.Node {
	island := []*inventory.Node{member}
	for index := 0; index < len(island); index++ {
		for _, neighbour := range m.ListNeighbours(island[index]) {
			if neighbour.Signing && !slices.Contains(island, neighbour) {
				island = append(island, neighbour)
			}
		}
	}
	others := m.FilterNodes(func(node *inventory.Node) bool { return node.Signing && !slices.Contains(island, node) })
	return append(others, nil)[0]
}

// buildForgery alters the longest signed path to the first prefix of any network.
func buildForgery(ctx context.Context, m *inventory.Inventory, prefixes [][]api.Origination) (scenario.Event, error) {
	event := scenario.Event{
		ID: "forgery", Type: scenario.TypeForgedUpdate, Mutation: "flip_origin_signature_bit",
		Expected: scenario.ExpectedRejected, Duration: new(0.05),
	}
	maxHopCount := 0
	for _, link := range m.Links {
		receiver, err := m.GetRouter(link.RouterB)
		if err != nil {
			return event, err
		}
		for _, originations := range prefixes {
			detail, err := m.FetchRoutes(ctx, receiver, originations[0].Prefix)
			if err != nil {
				return event, fmt.Errorf("%s: %w", receiver.ID, err)
			}
			for _, route := range detail.Routes {
				if !link.Internal && route.Peer == link.RouterA && route.State == "valid" && len(route.Hops) > maxHopCount {
					maxHopCount = len(route.Hops)
					event.Sender = link.RouterA
					event.Receiver = link.RouterB
					event.Prefix = detail.Prefix
				}
			}
		}
	}
	if maxHopCount == 0 {
		return event, errors.New("no eBGP session carries a valid route")
	}
	return event, nil
}

// buildChurn withdraws prefixes and announces them again with another prepend count.
// It leaves the first prefix of each network to the forgery.
func buildChurn(m *inventory.Inventory, prefixes [][]api.Origination) scenario.Event {
	const interval = churnCycleCount / churnUpdateCount
	random := rand.New(rand.NewPCG(seed, 0))
	event := scenario.Event{ID: "churn", Type: scenario.TypeRouteChurn}
	for len(event.Updates) < churnUpdateCount {
		network := random.IntN(len(prefixes))
		prefix := prefixes[network][1+random.IntN(len(prefixes[network])-1)].Prefix
		asn := m.Networks[network].ASN
		startTime := float64(len(event.Updates)) * interval
		event.Updates = append(event.Updates,
			scenario.RouteUpdate{Time: startTime, Prefix: prefix, OriginASN: asn, Withdraw: true},
			scenario.RouteUpdate{Time: startTime + interval, Prefix: prefix, OriginASN: asn, PrependCount: uint8(random.IntN(4))})
	}
	return event
}
