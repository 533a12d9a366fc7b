package scenario

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// maxOriginationsPerRequest keeps a request below httpapi.MaxRequestBytes.
const maxOriginationsPerRequest = 10_000

// originState remembers the route changes sent to one router, which forgets
// them when it restarts.
type originState struct {
	mutex  sync.Mutex
	latest map[netip.Prefix]api.Origination
}

// listRelativeUpdates returns the updates of e in order, with times counted
// from the start of e. Times in a file count from convergence, unless one of
// them precedes e.At.
func (e *Event) listRelativeUpdates() []RouteUpdate {
	updates := slices.Clone(e.Updates)
	slices.SortStableFunc(updates, func(a, b RouteUpdate) int { return cmp.Compare(a.Time, b.Time) })
	if len(updates) > 0 && updates[0].Time >= e.At {
		for index := range updates {
			updates[index].Time -= e.At
		}
	}
	return updates
}

func (r *runner) planChurn(e *eventRun) error {
	updatesByASN := map[uint32][]RouteUpdate{}
	for _, update := range e.listRelativeUpdates() {
		if r.lab.FindNetwork(update.OriginASN) == nil {
			return fmt.Errorf("the lab has no AS%d to originate %v", update.OriginASN, update.Prefix)
		}
		updatesByASN[update.OriginASN] = append(updatesByASN[update.OriginASN], update)
	}
	routers := r.lab.FilterNodes(func(node *inventory.Node) bool {
		return node.Role == identity.RoleRouter && updatesByASN[node.ASN] != nil
	})
	for _, router := range routers {
		r.origins[router] = &originState{latest: map[netip.Prefix]api.Origination{}}
	}
	e.execute = func(ctx context.Context) error {
		start := time.Now()
		r.markPhase(e, PhaseStarted)
		return forEachNode(routers, func(router *inventory.Node) error { return r.runChurn(ctx, router, start, updatesByASN[router.ASN]) })
	}
	return nil
}

// runChurn sends each update at its time, or when router is next available.
// Updates that remain at the end of the run are sent at once.
func (r *runner) runChurn(ctx context.Context, router *inventory.Node, start time.Time, updates []RouteUpdate) error {
	for len(updates) > 0 {
		hasEnded := sleepUntil(ctx, start.Add(r.convertCycles(updates[0].Time))) != nil
		var batch []api.Origination
		for ; len(updates) > 0 && (hasEnded || r.convertCycles(updates[0].Time) <= time.Since(start)); updates = updates[1:] {
			batch = append(batch, api.Origination{Prefix: updates[0].Prefix, Withdraw: updates[0].Withdraw, PrependCount: updates[0].PrependCount})
		}
		if err := r.changeOriginations(router, batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) changeOriginations(router *inventory.Node, originations []api.Origination) error {
	state := r.origins[router]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, origination := range originations {
		state.latest[origination.Prefix] = origination
	}
	return r.postOriginations(router, originations)
}

// repeatOriginations sends a restarted node the route changes made so far.
func (r *runner) repeatOriginations(node *inventory.Node) error {
	state := r.origins[node]
	if state == nil {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return r.postOriginations(node, slices.Collect(maps.Values(state.latest)))
}

func (r *runner) postOriginations(router *inventory.Node, originations []api.Origination) error {
	for batch := range slices.Chunk(originations, maxOriginationsPerRequest) {
		err := r.retryRequest(r.completion, func(ctx context.Context) error { return r.lab.Post(ctx, router, api.PathOriginate, batch, nil) })
		if err != nil {
			return fmt.Errorf("change the routes of %s: %w", router.Name, err)
		}
	}
	return nil
}
