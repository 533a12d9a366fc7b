package router

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
)

// revalidation is the work that remains after one or more switches of the snapshot. It waits for the peers' queued
// batches, so it runs beside the withdrawal of keys, which must wait for no peer.
type revalidation struct {
	current        *validationSnapshot
	ownASN         uint32
	added, removed []model.KeyID
	// hasOriginChanged is nil if the ROAs are the same.
	hasOriginChanged func(netip.Prefix) bool
	finished         chan struct{}
}

// revalidationQueue merges the revalidations that have not started.
type revalidationQueue struct {
	changed chan struct{}
	mutex   sync.Mutex
	next    *revalidation
	// lastFinished belongs to the goroutine that calls addRevalidation and waitUntilFinished.
	lastFinished chan struct{}
}

func (q *revalidationQueue) addRevalidation(work *revalidation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if earlier := q.next; earlier != nil {
		work.added = sortedset.New(slices.Concat(earlier.added, work.added), model.KeyID.Compare)
		work.removed = sortedset.New(slices.Concat(earlier.removed, work.removed), model.KeyID.Compare)
		if work.hasOriginChanged == nil {
			work.hasOriginChanged = earlier.hasOriginChanged
		} else if earlier.hasOriginChanged != nil {
			work.hasOriginChanged = func(netip.Prefix) bool { return true }
		}
	}
	work.finished = make(chan struct{})
	q.next, q.lastFinished = work, work.finished
	notify.Send(q.changed)
}

func (q *revalidationQueue) takeRevalidation() (work *revalidation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	work, q.next = q.next, nil
	return work
}

func (q *revalidationQueue) waitUntilFinished(ctx context.Context) {
	if q.lastFinished != nil {
		select {
		case <-q.lastFinished:
		case <-ctx.Done():
		}
	}
}

// runRevalidations reports each view once the table reflects it, apart from the routes of delayed receivers.
func (a *viewApplier) runRevalidations(ctx context.Context) {
	reported := &validationSnapshot{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.revalidations.changed:
		}
		work := a.revalidations.takeRevalidation()
		if work == nil {
			continue
		}
		a.revalidateForView(work)
		a.revalidatedOrigins.Store(work.current.origins)
		close(work.finished)
		if next := work.current.view; next != reported.view {
			a.onApplied(next)
			a.refreshForPendingRoutes(next)
		}
		reported = work.current
	}
}
