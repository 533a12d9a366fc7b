package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
)

const peakPollInterval = 2 * time.Millisecond

// peakFault kills or cuts off one router once it has half of the re-signs that the worst key's router sends it.
type peakFault struct {
	router *inventory.Node
	// thresholdCount is the value of the router's ResignsReceived at the peak.
	thresholdCount uint64
	startTime      time.Time
}

// chooseFaultRouter returns the signing customer of worst that has the most sessions. It depends only on the topology.
func chooseFaultRouter(m *inventory.Inventory, worst *inventory.Node) (*inventory.Node, error) {
	isUnsuitable := func(node *inventory.Node) bool { return !node.Signing || node.ASN == worst.ASN }
	candidates := slices.DeleteFunc(m.ListCustomerRouters(worst), isUnsuitable)
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(m.ListNeighbours(worst), isUnsuitable)
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("%s has no signing neighbour in another network", worst.ID)
	}
	return slices.MaxFunc(candidates, func(left, right *inventory.Node) int {
		return len(m.ListNeighbours(left)) - len(m.ListNeighbours(right))
	}), nil
}

func (b *benchmark) planFault(ctx context.Context, worstName string) (*peakFault, error) {
	m := b.inventory
	router, err := chooseFaultRouter(m, m.FindNode("router:"+worstName))
	if err != nil {
		return nil, err
	}
	var status api.RouterStatus
	var peers []api.Peer
	if err := errors.Join(m.Get(ctx, router, api.PathRouterStatus, &status), m.Get(ctx, router, api.PathPeers, &peers)); err != nil {
		return nil, err
	}
	fault := &peakFault{router: router, thresholdCount: status.Counters.ResignsReceived}
	for _, peer := range peers {
		if peer.Name == worstName {
			fault.thresholdCount += uint64(peer.Received.Valid / 2)
		}
	}
	return fault, nil
}

// applyFault returns once the fault has ended.
func (b *benchmark) applyFault(ctx context.Context, fault *peakFault, meter *meter) error {
	m := b.inventory
	var status api.RouterStatus
	for status.Counters.ResignsReceived < fault.thresholdCount {
		if err := errors.Join(sleepFor(ctx, peakPollInterval), m.Get(ctx, fault.router, api.PathRouterStatus, &status)); err != nil {
			return err
		}
	}
	record := inventory.FaultRecord{ID: fmt.Sprint("peak-", time.Now().UnixNano()), Phase: inventory.FaultStart}
	var start, end func(context.Context) error
	if b.options.KillRouter {
		b.result.KilledRouter = fault.router.Name
		record.Type = scenario.TypeCrash
		record.Nodes = []string{fault.router.ID}
		record.Disk = "intact"
		start = func(ctx context.Context) error { return b.client.KillNodes(ctx, fault.router) }
		end = func(ctx context.Context) error {
			meter.carryCounters(slices.Index(m.Nodes, fault.router), status.Counters)
			return b.client.StartNodes(ctx, fault.router)
		}
	} else {
		nodes := listSiteNodes(m, fault.router)
		for _, node := range nodes {
			record.Nodes = append(record.Nodes, node.ID)
		}
		record.Type = scenario.TypePartition
		record.Scope = scenario.ScopeAll
		b.result.CutOffNodes = record.Nodes
		connections := scenario.ListCutConnections(m, scenario.ScopeAll, nodes...)
		start = func(ctx context.Context) error { return b.client.BlockConnections(ctx, record.ID, connections) }
		end = func(ctx context.Context) error { return b.client.UnblockConnections(ctx, record.ID, connections) }
	}
	if err := m.AppendFault(record); err != nil {
		return err
	}
	startErr := start(ctx)
	fault.startTime = time.Now()
	// An interrupted benchmark must not leave the fault in effect.
	err := errors.Join(startErr, sleepFor(ctx, b.options.FaultDuration), end(context.WithoutCancel(ctx)))
	record.Phase = inventory.FaultEnd
	return errors.Join(err, m.AppendFault(record))
}

// listSiteNodes returns the nodes on the host of router, or those of its network if the lab has one host.
func listSiteNodes(m *inventory.Inventory, router *inventory.Node) []*inventory.Node {
	hasHosts := len(m.ListHosts()) > 1
	return m.FilterNodes(func(node *inventory.Node) bool { return node.ASN == router.ASN || hasHosts && node.Host == router.Host })
}
