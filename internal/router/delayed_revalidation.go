package router

import (
	"context"
	"sync"

	"pathseal.example/pathseal/internal/router/ingress"
)

// delayedRevalidations holds a queue for each receiver whose revalidation has exceeded its timeout, until it has caught up.
// The revalidation of the other receivers' routes does not wait for these.
type delayedRevalidations struct {
	mutex  sync.Mutex
	queues map[*ingress.Receiver]*revalidationQueue
}

// splitReceivers separates the receivers that have a queue from the others.
func (d *delayedRevalidations) splitReceivers(receivers []*ingress.Receiver) (current, delayed []*ingress.Receiver) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, receiver := range receivers {
		if d.queues[receiver] == nil {
			current = append(current, receiver)
		} else {
			delayed = append(delayed, receiver)
		}
	}
	return current, delayed
}

// addRevalidation reports whether it created the receiver's queue, which then needs runDelayedRevalidations.
func (d *delayedRevalidations) addRevalidation(receiver *ingress.Receiver, work revalidation) (isCreated bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isCreated = d.queues[receiver] == nil; isCreated {
		d.queues[receiver] = &revalidationQueue{}
	}
	d.queues[receiver].addRevalidation(&work)
	return isCreated
}

// removeEmptyQueue reports false if the receiver's queue holds a revalidation.
func (d *delayedRevalidations) removeEmptyQueue(receiver *ingress.Receiver) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.queues[receiver].next != nil {
		return false
	}
	delete(d.queues, receiver)
	return true
}

func (d *delayedRevalidations) takeRevalidation(receiver *ingress.Receiver) *revalidation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queues[receiver].takeRevalidation()
}

func (d *delayedRevalidations) waitUntilFinished(ctx context.Context) {
	var channels []chan struct{}
	d.mutex.Lock()
	for _, queue := range d.queues {
		channels = append(channels, queue.lastFinished)
	}
	d.mutex.Unlock()
	for _, finished := range channels {
		select {
		case <-finished:
		case <-ctx.Done():
		}
	}
}

// runDelayedRevalidations returns when the receiver has caught up.
func (a *viewApplier) runDelayedRevalidations(receiver *ingress.Receiver) {
	var work *revalidation
	for !a.delayed.removeEmptyQueue(receiver) {
		receiver.RevalidatePaused(func() []ingress.RevalidationStep {
			work = a.delayed.takeRevalidation(receiver)
			return work.listSteps([]*ingress.Receiver{receiver})
		})
		close(work.finished)
	}
	a.refreshForPendingRoutes(work.current.view)
}
