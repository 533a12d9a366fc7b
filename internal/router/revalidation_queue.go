package router

import (
	"context"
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
	added, removed []model.KeyID
	// migrations has a channel for each change of the ROAs, which is closed once the table and the exports reflect it.
	migrations []<-chan struct{}
	finished   chan struct{}
}

// revalidationQueue merges the revalidations that have not started.
type revalidationQueue struct {
	changed chan struct{}
	mutex   sync.Mutex
	next    *revalidation
	// lastFinished belongs to the caller of addRevalidation and waitUntilFinished, whose calls must not overlap.
	lastFinished chan struct{}
}

func (q *revalidationQueue) addRevalidation(work *revalidation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if earlier := q.next; earlier != nil {
		work.added = sortedset.New(slices.Concat(earlier.added, work.added), model.KeyID.Compare)
		work.removed = sortedset.New(slices.Concat(earlier.removed, work.removed), model.KeyID.Compare)
		work.migrations = slices.Concat(earlier.migrations, work.migrations)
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
		for _, finished := range work.migrations {
			<-finished
		}
		close(work.finished)
		if next := work.current.view; next != reported.view {
			a.onApplied(next)
			a.refreshForPendingRoutes(next)
		}
		reported = work.current
	}
}
