package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// The events of a random scenario are due within randomStartCycles, and have
	// until randomCycleCount to start.
	randomStartCycles = 12
	randomCycleCount  = 400
	// maxDamagedReplicas is the minority whose data a repository may lose.
	maxDamagedReplicas = 2
	churnPrefixCount   = 30
)

// generator draws random scenarios for one lab.
type generator struct {
	lab     *inventory.Inventory
	random  *rand.Rand
	signers []*inventory.Node
	routes  []RouteUpdate
	// damagedReplicaCount counts within one scenario, which ends converged.
	damagedReplicaCount int
}

func newGenerator(lab *inventory.Inventory, seed, stream uint64) (*generator, error) {
	g := &generator{lab: lab, random: rand.New(rand.NewPCG(seed, stream))}
	g.signers = lab.FilterNodes(func(node *inventory.Node) bool { return node.Signing })
	for _, network := range lab.Networks {
		originations, err := lab.ReadPrefixes(network)
		if err != nil {
			return nil, err
		}
		for _, origination := range originations[:min(len(originations), churnPrefixCount)] {
			g.routes = append(g.routes, RouteUpdate{Prefix: origination.Prefix, OriginASN: network.ASN, PrependCount: origination.PrependCount})
		}
	}
	if len(g.signers) == 0 || len(g.routes) == 0 || len(lab.Links) == 0 {
		return nil, config.InputErrorf("%s: a soak requires a signing router, a link and a prefix", lab.Directory)
	}
	return g, nil
}

func drawElement[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }

func (g *generator) drawCycles(limit float64) float64 {
	return math.Round(g.random.Float64()*limit*100) / 100
}

// drawNode gives each role the same probability.
func (g *generator) drawNode() *inventory.Node {
	role := drawElement(g, identity.RoleRepo, identity.RoleCache, identity.RoleCA, identity.RoleRouter)
	return drawElement(g, g.lab.ListNodes(role)...)
}

func (g *generator) drawScenario(rolloverCount, faultCount int) *Scenario {
	g.damagedReplicaCount = 0
	rollovers := g.drawRollovers(rolloverCount)
	events := append(slices.Clone(rollovers), g.drawChurn())
	for index := range faultCount {
		event := g.drawFault(rollovers)
		event.ID = fmt.Sprintf("fault-%d", index)
		events = append(events, event)
	}
	return &Scenario{CycleCount: randomCycleCount, StopWhenIdle: true, NoRecovery: true, Events: events}
}

// drawRollovers chains the rollovers of each router, so that each one replaces a key.
func (g *generator) drawRollovers(count int) []Event {
	events := make([]Event, count)
	previousIDs := map[string]string{}
	for index := range events {
		event := Event{ID: fmt.Sprintf("rollover-%d", index), Type: TypeScheduledRollover, Router: drawElement(g, g.signers...).Name}
		event.At = float64(index*randomStartCycles) / float64(count)
		phase := PhaseFinished
		if g.random.IntN(5) == 0 {
			event.Type = TypeEmergencyRollover
			event.AllKeys = g.random.IntN(3) == 0
			phase = drawElement(g, PhaseSigningSwitched, PhaseRevocationAcknowledged, PhaseFinished)
		}
		if previous := previousIDs[event.Router]; previous != "" {
			event.After = &Dependency{Event: previous, Phase: phase, OrFinished: true}
		}
		previousIDs[event.Router] = event.ID
		events[index] = event
	}
	return events
}

func (g *generator) drawChurn() Event {
	event := Event{ID: "churn", Type: TypeRouteChurn}
	for range churnPrefixCount {
		announcement := drawElement(g, g.routes...)
		withdrawal := announcement
		withdrawal.Time = g.drawCycles(randomStartCycles)
		withdrawal.Withdraw = true
		announcement.Time = withdrawal.Time + g.drawCycles(1)
		event.Updates = append(event.Updates, withdrawal, announcement)
	}
	return event
}

func (g *generator) drawFault(rollovers []Event) Event {
	// Some faults outlast the view's freshness and graceful restart.
	event := Event{At: g.drawCycles(randomStartCycles), Duration: new(g.drawCycles(drawElement(g, 0.5, 2, 6)))}
	node := g.drawNode()
	if len(rollovers) > 0 && g.random.IntN(2) == 0 {
		// Aim at one phase of a rollover, and often at one of its participants.
		rollover := drawElement(g, rollovers...)
		event.At = rollover.At
		phase := drawElement(g, PhasePublicationAcknowledged, PhaseSigningSwitched, PhaseRevocationAcknowledged)
		event.After = &Dependency{Event: rollover.ID, Phase: phase, OrFinished: true}
		router := g.lab.FindNode("router:" + rollover.Router)
		node = drawElement(g, node, node, router, g.lab.FindNode(fmt.Sprintf("ca:%d", router.ASN)))
	}
	event.Type = drawElement(g, TypeCrash, TypeCrash, TypeCrash, TypePause, TypePartition, TypePartition, TypeCacheStaleness, TypeForgedUpdate)
	switch event.Type {
	case TypeCrash:
		event.Node = node.ID
		event.Disk = g.drawDisk(node)
		if event.Disk == DiskRestored {
			event.BackupAt = min(g.drawCycles(event.At), event.At)
		}
	case TypePause:
		event.Node = node.ID
	case TypePartition:
		event.Scope = drawElement(g, ScopeAll, ScopeRepository, ScopeView, ScopeCacheRouter)
		event.Isolated = []string{node.ID}
		if event.Scope != ScopeAll || g.random.IntN(2) == 0 {
			// Either addition has connections of every scope.
			signer := drawElement(g, g.signers...)
			event.Isolated = append(event.Isolated, drawElement(g, []string{fmt.Sprintf("as:%d", signer.ASN)}, signer.Caches)...)
		}
	case TypeCacheStaleness:
		event.MaxAge = 0.5 + g.drawCycles(1)
		for _, id := range drawElement(g, g.signers...).Caches {
			event.Caches = append(event.Caches, CacheName(strings.TrimPrefix(id, "cache:")))
		}
	default:
		g.drawInjection(&event)
	}
	return event
}

func (g *generator) drawDisk(node *inventory.Node) string {
	disk := drawElement(g, DiskIntact, DiskWiped, DiskRestored)
	if node.Role == identity.RoleRepo && disk != DiskIntact {
		g.damagedReplicaCount++
		if g.damagedReplicaCount > maxDamagedReplicas {
			return DiskIntact
		}
	}
	return disk
}

func (g *generator) drawInjection(event *Event) {
	link := drawElement(g, g.lab.Links...)
	event.Sender, event.Receiver = link.RouterA, link.RouterB
	if g.random.IntN(2) == 0 {
		event.Sender, event.Receiver = link.RouterB, link.RouterA
	}
	event.Prefix = drawElement(g, g.routes...).Prefix
	if g.random.IntN(4) == 0 {
		event.Type = TypeReplayedUpdate
		event.CapturedAt = min(g.drawCycles(event.At), event.At)
		return
	}
	event.Mutation = drawElement(g, forge.Mutations...)
	if event.Mutation == forge.StripSignatures {
		// The receiver rejects the route if its own network is the origin.
		event.Expected = ExpectedUnspecified
	}
}
