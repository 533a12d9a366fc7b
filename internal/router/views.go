package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

func (r *router) followViews(ctx context.Context) error {
	var client sync.WaitGroup
	defer client.Wait()
	client.Go(func() { r.viewClient.Run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.viewClient.Changed():
		case <-time.After(r.retainedKeys.computeDelay(clock.Now())):
		}
		r.expireRetainedKeys()
		next, origins := r.viewClient.GetState()
		if current := r.snapshot.Load(); next != current.view || origins != current.origins {
			r.applyView(ctx, next, origins)
		}
	}
}

// applyView switches to the next view and reports it. A revocation must not overtake replacement
// routes that have already been received, so those are first processed, under the view's new keys.
// The view's age is not renewed until the revocation has been applied.
func (r *router) applyView(ctx context.Context, next *view.View, origins *view.Origins) {
	previous := r.snapshot.Load()
	current, added, removed := previous.deriveNext(next, origins, r.logger)
	if r.usesAnyKey(removed) {
		if extended := previous.addKeys(current, added); extended != nil {
			r.switchSnapshot(extended, added, nil)
			added = nil
		}
		r.waitForReceivedInput(ctx)
	}
	r.switchSnapshot(current, added, removed)
	if next == previous.view {
		return
	}
	r.updateReport(func(report *api.RouterReport) {
		report.Position, report.DegradedASNs = next.Position, next.DegradedASNs
	})
	// Routes can stay pending through any number of degraded reads.
	if len(next.DegradedASNs) == 0 && r.getStatus().Routes.Received.Pending > 0 {
		r.viewClient.RequestRefresh()
	}
}

// waitForReceivedInput returns when the signed routes received so far are in the table, or after a timeout.
func (r *router) waitForReceivedInput(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.cycle.InputBarrierTimeout())
	defer cancel()
	var group sync.WaitGroup
	for _, current := range r.listBGPsecLinks() {
		group.Go(func() { _ = current.waitInputConsumed(ctx) })
	}
	group.Wait()
}

// switchSnapshot revalidates the routes that the switch affects. From the switch on no route is
// accepted under a removed key; the stored ones are invalidated in the transactions that follow.
func (r *router) switchSnapshot(current *validationSnapshot, added, removed []model.KeyID) {
	if len(added) > 0 {
		resumeExpiry := r.ingress.SuspendPredecessorExpiry()
		defer resumeExpiry()
	}
	previous := r.snapshot.Load()
	expired := r.retainedKeys.takeExpiredKeys(current.view, clock.Now())
	retained := r.retainedKeys.addKeys(previous.view, current.view, removed, view.ReadClocks())
	r.ingress.WithdrawKeys(slices.Concat(removed, expired), retained, func(tx *rib.Tx) {
		r.updateFreshness(tx)
		r.snapshot.Store(current)
		r.fresh = current.getFreshTime() > 0
		if current.view != previous.view || len(added) > 0 {
			r.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(r.fresh, added, removed))
		}
		r.selectSigningKey(tx)
	})
	r.appliedSnapshot.Store(current)
	r.monitorSignal.notify()
	r.fallbackSignal.notify()

	if len(removed) > 0 {
		r.table.Update(transition.CauseKeyRemoved, func(tx *rib.Tx) { r.egress.ForgetKeys(tx, removed) })
	}
	r.revalidateForView(previous, current, added, removed)
	r.sessionSignal.notify()
}

// expireRetainedKeys ends the use of the routes under retired keys for which P4 leaves no more time.
func (r *router) expireRetainedKeys() {
	if expired := r.retainedKeys.takeExpiredKeys(r.snapshot.Load().view, clock.Now()); len(expired) > 0 {
		r.ingress.WithdrawKeys(expired, nil, func(*rib.Tx) {})
	}
}

func (r *router) usesAnyKey(keys []model.KeyID) (isUsed bool) {
	r.table.Read(func(tx *rib.ReadTx) {
		isUsed = slices.ContainsFunc(keys, func(id model.KeyID) bool { return tx.GetKeyUsage(id).UsableCount > 0 })
	})
	return isUsed
}

// updateFreshness records that the view has become stale, if it has.
func (r *router) updateFreshness(tx *rib.Tx) {
	if current := r.snapshot.Load(); r.fresh && current.getFreshTime() <= 0 {
		r.fresh = false
		r.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(false, nil, nil))
		r.reportSignal.notify()
	}
}

// isReadyToValidate reports whether a starting router has what it waits for: its ROAs, its view and its key.
func (r *router) isReadyToValidate(*rib.ReadTx) bool {
	origins := r.snapshot.Load().origins
	return origins.IsSynchronized && (r.fresh || !origins.ExpectsView) && (!r.config.BGPsec || r.signing.offersBGPsec && r.signing.Key != nil)
}

func (r *router) describeView() api.ViewStatus {
	status := r.getViewStatus()
	status.Caches, status.ROASources, status.Fallbacks = r.viewClient.CacheStatuses(), r.viewClient.ROASourceStatuses(), r.listFallbacks()
	return status
}
