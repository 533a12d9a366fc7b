package ingress

import (
	"context"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// RouteFilter selects stored routes.
type RouteFilter func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool

// RevalidationStep passes the stored routes that match through import policy and validation again.
type RevalidationStep struct {
	Cause    transition.Cause
	GetScope func(*rib.ReadTx) rib.Scope
	Matches  RouteFilter
}

// ListReceivers returns the receivers in no particular order.
func (p *Pipeline) ListReceivers() (receivers []*Receiver) {
	p.options.Table.Read(func(*rib.ReadTx) { receivers = slices.Collect(maps.Values(p.receivers)) })
	return receivers
}

// Revalidate applies steps to the routes of receivers, after their batches in progress, which may have used an earlier Validator
// or policy. It returns the receivers that took Options.RevalidationTimeout in total. Those still need RevalidatePaused.
func (p *Pipeline) Revalidate(receivers []*Receiver, steps []RevalidationStep) (delayed []*Receiver) {
	p.migrator.waitForChunk()
	timeout := p.options.RevalidationTimeout
	delayed = runWithTimeout(receivers, timeout, (*Receiver).WaitForBatches)
	active := map[*rib.Source]*Receiver{}
	for _, receiver := range receivers {
		if !slices.Contains(delayed, receiver) {
			active[receiver.source] = receiver
		}
	}
	elapsedTimes := map[*Receiver]time.Duration{}
	for _, step := range steps {
		p.scanRoutes(step, active, func(receiver *Receiver, indexes []rib.Index) {
			startTime := time.Now()
			unfinished := runWithTimeout([]*Receiver{receiver}, timeout-elapsedTimes[receiver], func(r *Receiver) {
				r.runPaused(func() { r.revalidateRoutes(step.Cause, indexes) })
			})
			elapsedTimes[receiver] += time.Since(startTime)
			if len(unfinished) > 0 {
				delayed = append(delayed, receiver)
				delete(active, receiver.source)
			}
		})
	}
	return delayed
}

// RevalidatePaused applies the result of listSteps to the peer's routes. It calls listSteps after a wait for the peer's
// queued batches. The peer's input proceeds between chunks of routes as far as inputThrottle allows.
func (r *Receiver) RevalidatePaused(listSteps func() []RevalidationStep) {
	throttle := inputThrottle{receiver: r, waitBudget: r.pipeline.options.RevalidationTimeout}
	defer throttle.resumeInput()
	var steps []RevalidationStep
	throttle.runPaused(func() { steps = listSteps() })
	r.pipeline.migrator.waitForChunk()
	active := map[*rib.Source]*Receiver{r.source: r}
	for _, step := range steps {
		matches := step.Matches
		step.Matches = func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
			return route.Source == r.source && matches(tx, index, route)
		}
		r.pipeline.scanRoutes(step, active, func(_ *Receiver, indexes []rib.Index) {
			throttle.runPaused(func() {
				if !r.isClosed && !r.pipeline.isStopping.Load() {
					r.revalidateRoutes(step.Cause, indexes)
				}
			})
		})
	}
}

// inputThrottle shares a receiver between a revalidation and the peer's input, so that neither starves the other.
type inputThrottle struct {
	receiver *Receiver
	// waitBudget grows by the duration of the revalidation's work, and shrinks by its waits for the peer's batches.
	waitBudget time.Duration
	// isPaused is true while the throttle holds receiver.mutex.
	isPaused bool
}

// runPaused calls work while none of the peer's batches is in progress. The input stays paused unless waitBudget is positive.
func (t *inputThrottle) runPaused(work func()) {
	if !t.isPaused {
		waitStartTime := time.Now()
		t.receiver.mutex.Lock()
		t.isPaused = true
		t.receiver.deferred.wait()
		t.waitBudget -= time.Since(waitStartTime)
	}
	workStartTime := time.Now()
	work()
	t.waitBudget += time.Since(workStartTime)
	if t.waitBudget > 0 {
		t.resumeInput()
	}
}

func (t *inputThrottle) resumeInput() {
	if t.isPaused {
		t.isPaused = false
		t.receiver.mutex.Unlock()
	}
}

// revalidateMatching returns once the peer's routes that match are revalidated.
func (r *Receiver) revalidateMatching(cause transition.Cause, matches RouteFilter) {
	steps := []RevalidationStep{{cause, func(tx *rib.ReadTx) rib.Scope { return tx.GetSourceScope(r.source) }, matches}}
	if delayed := r.pipeline.Revalidate([]*Receiver{r}, steps); len(delayed) > 0 {
		r.RevalidatePaused(func() []RevalidationStep { return steps })
	}
}

// runWithTimeout calls work for all receivers at once. It returns those whose call is still running after timeout.
func runWithTimeout(receivers []*Receiver, timeout time.Duration, work func(*Receiver)) (unfinished []*Receiver) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	running := make(map[*Receiver]bool, len(receivers))
	finished := make(chan *Receiver, len(receivers))
	for _, receiver := range receivers {
		running[receiver] = true
		go func() {
			work(receiver)
			finished <- receiver
		}()
	}
	for len(running) > 0 && (ctx.Err() == nil || len(finished) > 0) {
		select {
		case receiver := <-finished:
			delete(running, receiver)
		case <-ctx.Done():
		}
	}
	return slices.Collect(maps.Keys(running))
}

// scanRoutes calls visit, outside transactions, with the matching routes of one of receivers, at most maxBatchSize at a time.
// visit may delete from receivers.
func (p *Pipeline) scanRoutes(step RevalidationStep, receivers map[*rib.Source]*Receiver, visit func(*Receiver, []rib.Index)) {
	var scope rib.Scope
	p.options.Table.Read(func(tx *rib.ReadTx) { scope = step.GetScope(tx) })
	found := map[*Receiver][]rib.Index{}
	visitFound := func(minCount int) {
		for receiver, indexes := range found {
			if len(indexes) < minCount {
				continue
			}
			for chunk := range slices.Chunk(slices.Compact(indexes), maxBatchSize) {
				if receivers[receiver.source] != nil {
					visit(receiver, chunk)
				}
			}
			delete(found, receiver)
		}
	}
	_ = p.options.Table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // A closed table has no routes to revalidate.
		for route := range tx.Routes(index) {
			if route.State != model.RouteLocal && step.Matches(tx, index, route) {
				if receiver := receivers[route.Source]; receiver != nil {
					found[receiver] = append(found[receiver], index)
				}
			}
		}
	}, func() error {
		visitFound(maxBatchSize)
		return nil
	})
	visitFound(1)
}

// revalidateRoutes is called with r.mutex held, and no batch in progress.
func (r *Receiver) revalidateRoutes(cause transition.Cause, indexes []rib.Index) {
	stored := r.newBatch(cause, &largeBatches)
	r.table.Read(func(tx *rib.ReadTx) {
		for _, index := range indexes {
			stored.addStoredRoute(tx, index, tx.GetLatest(r.source, index))
		}
	})
	stored.processUpdates()
}
