package router

import (
	"slices"

	"github.com/gaissmai/bart"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// scanChunkSize is how many prefixes a scan of the table visits without releasing the mutex.
const scanChunkSize = 4096

// scanTable calls visit, with the mutex held, for every index in use at the start. Between
// chunks it releases the mutex and calls afterChunk, if that is not nil.
func (r *router) scanTable(visit func(rib.Index), afterChunk func() error) error {
	for start, limit := rib.Index(0), rib.Index(1); start < limit; start += scanChunkSize {
		err := r.readTables(func() {
			limit = r.table.Limit()
			for index := start; index < min(start+scanChunkSize, limit); index++ {
				visit(index)
			}
		})
		if err == nil && afterChunk != nil {
			err = afterChunk()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findIndexes returns the prefixes for which matches, called with the mutex held, is true.
func (r *router) findIndexes(matches func(rib.Index) bool) (indexes []rib.Index) {
	_ = r.scanTable(func(index rib.Index) { // A stopping router has no routes left to find.
		if matches(index) {
			indexes = append(indexes, index)
		}
	}, nil)
	return indexes
}

// revalidateForView re-evaluates the stored routes whose state the switch to current can change,
// other than the usable ones that lost a key.
func (r *router) revalidateForView(previous, current *trust, added, removed []model.KeyID) {
	isOriginAffected := r.newOriginMatcher(previous, current)
	r.mutex.Lock()
	senders := r.senders
	r.mutex.Unlock()
	for _, peer := range senders {
		peer.revalidate(transition.CauseKeyRemoved, func() []rib.Index { return peer.findUnusable(removed, model.RoutePending) })
		peer.revalidate(transition.CauseKeyAdded, func() []rib.Index {
			return peer.findUnusable(added, model.RoutePending, model.RouteInvalid)
		})
		peer.revalidate(transition.CauseKeyMissing, func() []rib.Index { return peer.findExpiredPending(current) })
		if isOriginAffected != nil {
			peer.revalidateMatching(transition.CauseOrigin, isOriginAffected)
		}
	}
}

// newOriginMatcher returns a test for prefixes that a changed ROA covers, or nil if no ROA changed.
func (r *router) newOriginMatcher(previous, current *trust) func(rib.Index) bool {
	if !previous.hasROAs() && !current.hasROAs() || previous.view != nil && previous.view.ROAs == current.view.ROAs {
		return nil
	}
	if !previous.hasROAs() || !current.hasROAs() {
		return func(rib.Index) bool { return true }
	}
	var changed bart.Lite
	for _, prefix := range roa.Diff(previous.view.ROAs, current.view.ROAs) {
		changed.Insert(prefix)
	}
	return func(index rib.Index) bool { return changed.LookupPrefix(r.table.GetPrefix(index).Netip()) }
}

func (p *peer) findUnusable(keys []model.KeyID, states ...model.RouteState) (indexes []rib.Index) {
	p.router.mutex.Lock()
	defer p.router.mutex.Unlock()
	if counts := p.source.GetCounts(); !slices.ContainsFunc(states, func(state model.RouteState) bool { return counts[state] > 0 }) {
		return nil
	}
	for index := range p.router.table.FindDependents(p.source, rib.SlotUnusable, keys) {
		if slices.Contains(states, p.source.GetRoute(rib.SlotUnusable, index).State()) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (p *peer) findExpiredPending(current *trust) []rib.Index {
	p.router.mutex.Lock()
	pendingCount := p.source.GetCounts()[model.RoutePending]
	p.router.mutex.Unlock()
	if pendingCount == 0 {
		return nil
	}
	return p.router.findIndexes(func(index rib.Index) bool {
		return p.source.GetRoute(rib.SlotUnusable, index).State() == model.RoutePending &&
			current.provesKeyMissing(p.source.GetArrivalTime(index), p.router.cycle)
	})
}

func (p *peer) revalidateMatching(cause transition.Cause, matches func(rib.Index) bool) {
	p.revalidate(cause, func() []rib.Index {
		return p.router.findIndexes(func(index rib.Index) bool { return p.source.GetLatestRoute(index) != 0 && matches(index) })
	})
}

// revalidate passes the peer's stored routes to the prefixes that find returns through the input
// pipeline again. It first waits for a batch in progress, which may have used an earlier view.
func (p *peer) revalidate(cause transition.Cause, find func() []rib.Index) {
	var indexes []rib.Index
	p.withInputPaused(func() { indexes = find() })
	for chunk := range slices.Chunk(indexes, maxInputBatchSize) {
		p.withInputPaused(func() {
			batch := newInputBatch(p, cause)
			defer batch.free()
			batch.addStoredRoutes(chunk)
			batch.process()
		})
	}
}

// withInputPaused calls work while none of the peer's input batches is in progress, unless the peer has been removed.
func (p *peer) withInputPaused(work func()) {
	p.inputMutex.Lock()
	defer p.inputMutex.Unlock()
	if p.deferred.batches.Wait(); !p.removed {
		work()
	}
}
