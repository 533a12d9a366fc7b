package scenario

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
)

// reportWindowCycles is how long a stale cache stays connected after a refresh:
// two report intervals, for its routers' reports to reach the repository.
const reportWindowCycles = 0.2

// selectNodes resolves a list of selectors. It skips the cache or CA of an
// existing network that has none, unless that leaves no node.
func (r *runner) selectNodes(selectors []string) ([]*inventory.Node, error) {
	var nodes []*inventory.Node
	var skipped error
	for _, selector := range selectors {
		selected, err := r.lab.SelectNodes(selector)
		role, name, _ := strings.Cut(selector, ":")
		asn, _ := strconv.ParseUint(name, 10, 32)
		if err != nil && (role != "cache" && role != "ca" || r.lab.FindNetwork(uint32(asn)) == nil) {
			return nil, err
		}
		skipped = cmp.Or(skipped, err)
		for _, node := range selected {
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	if len(nodes) == 0 {
		return nil, skipped
	}
	return nodes, nil
}

func isInScope(kind inventory.ConnectionKind, scope string) bool {
	switch kind {
	case inventory.KindRRDP, inventory.KindPublication, inventory.KindRaft:
		return scope == ScopeAll || scope == ScopeRepository
	case inventory.KindRTR:
		return scope != ScopeRepository
	case inventory.KindRelay:
		return scope == ScopeView
	default:
		return scope == ScopeAll
	}
}

// ListCutConnections returns the connections of scope with exactly one end in isolated.
func ListCutConnections(lab *inventory.Inventory, scope string, isolated ...*inventory.Node) []inventory.Connection {
	isIsolated := map[string]bool{}
	for _, node := range isolated {
		isIsolated[node.ID] = true
	}
	var connections []inventory.Connection
	for _, connection := range lab.ListBlockableConnections() {
		if isIsolated[connection.Source] != isIsolated[connection.Destination] && isInScope(connection.Kind, scope) {
			connections = append(connections, connection)
		}
	}
	return connections
}

// newBlockFault returns the fault that cuts nodes off within scope. Its
// requests ignore cancellation, so that they take effect in order.
func (r *runner) newBlockFault(e *eventRun, scope string, nodes ...*inventory.Node) fault {
	connections := ListCutConnections(r.lab, scope, nodes...)
	if len(connections) == 0 {
		r.reporter.Printf("warning: event %q cuts no connection of scope %s", e.ID, scope)
	}
	return fault{
		nodes: nodes,
		apply: func(ctx context.Context) error {
			return r.supervisor.BlockConnections(context.WithoutCancel(ctx), r.getUniqueID(e), connections)
		},
		undo: func(ctx context.Context) error {
			return r.supervisor.UnblockConnections(context.WithoutCancel(ctx), r.getUniqueID(e), connections)
		},
	}
}

func (r *runner) planPartition(e *eventRun) error {
	nodes, err := r.selectNodes(e.Isolated)
	e.execute = func(ctx context.Context) error { return r.runFault(ctx, e, r.newBlockFault(e, e.Scope, nodes...)) }
	return err
}

func (r *runner) planStaleness(e *eventRun) error {
	var selectors []string
	for _, name := range e.Caches {
		selectors = append(selectors, "cache:"+strings.TrimPrefix(string(name), "cache:"))
	}
	caches, err := r.selectNodes(selectors)
	e.execute = func(ctx context.Context) error {
		f := r.newBlockFault(e, ScopeRepository, caches...)
		f.maintain = func(ctx context.Context) error {
			return forEachNode(caches, func(cache *inventory.Node) error { return r.limitRefreshes(ctx, e, cache) })
		}
		return r.runFault(ctx, e, f)
	}
	return err
}

// limitRefreshes lets a blocked cache refresh only when its data is e.MaxAge
// old, until ctx ends.
func (r *runner) limitRefreshes(ctx context.Context, e *eventRun, cache *inventory.Node) error {
	block := r.newBlockFault(e, ScopeRepository, cache)
	for sleepUntil(ctx, r.fetchReadTime(ctx, cache).Add(r.convertCycles(e.MaxAge))) == nil {
		// A read that was held by the block may have started before it ended.
		previousRead := time.Now().Add(-r.convertCycles(e.MaxAge / 2))
		if err := block.undo(ctx); err != nil {
			return err
		}
		for ctx.Err() == nil && r.fetchReadTime(ctx, cache).Before(previousRead) {
			time.Sleep(r.getPollInterval())
		}
		if r.sleepCycles(ctx, reportWindowCycles) != nil {
			break
		}
		if err := block.apply(ctx); err != nil {
			return err
		}
	}
	return nil
}

// fetchReadTime returns when cache last read the repository, or the zero time
// if it has no data or ctx ends.
func (r *runner) fetchReadTime(ctx context.Context, cache *inventory.Node) time.Time {
	var status api.ValidationStatus
	err := r.retryRequest(ctx, func(ctx context.Context) error { return r.lab.Get(ctx, cache, api.PathCacheStatus, &status) })
	if err != nil || status.Serial == 0 {
		return time.Time{}
	}
	return time.Now().Add(-time.Duration(status.AgeSeconds * float64(time.Second)))
}
