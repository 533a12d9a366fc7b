package router

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// viewApplier owns the view against which routes are validated, and applies each change of it to the table.
type viewApplier struct {
	cycle    model.Cycle
	client   *view.Client
	table    *rib.Table
	ingress  *ingress.Pipeline
	egress   *egress.Pipeline
	recorder *recorder.Recorder
	peers    *peerSet
	signing  *signingController
	logger   *slog.Logger
	signals  signals
	// onApplied gets each new view once the table reflects it.
	onApplied func(*view.View)

	snapshot, appliedSnapshot atomic.Pointer[validationSnapshot]
	retainedKeys              retainedKeys
	revalidations             revalidationQueue
	delayed                   delayedRevalidations
	// isRecordedFresh is what the transition log last said of the view.
	isRecordedFresh atomic.Bool
	// revalidatedOrigins is what the table and the exports reflect, apart from the routes of delayed receivers.
	revalidatedOrigins atomic.Pointer[view.Origins]
	hasStopped         atomic.Bool
}

func (a *viewApplier) initialize() {
	a.retainedKeys = retainedKeys{cycle: a.cycle, deadlines: map[model.KeyID]time.Duration{}}
	a.revalidations.changed = make(chan struct{}, 1)
	a.delayed.queues = map[*ingress.Receiver]*revalidationQueue{}
	a.snapshot.Store(&validationSnapshot{cycle: a.cycle, origins: a.client.GetOrigins(), retainedKeys: &a.retainedKeys})
	a.appliedSnapshot.Store(a.getSnapshot())
	a.revalidatedOrigins.Store(a.getSnapshot().origins)
}

// getSnapshot returns what new routes are validated against. That does not change during a transaction of the caller.
func (a *viewApplier) getSnapshot() *validationSnapshot { return a.snapshot.Load() }

// getAppliedSnapshot follows getSnapshot once no route under a removed key is valid. The API shows its view.
func (a *viewApplier) getAppliedSnapshot() *validationSnapshot { return a.appliedSnapshot.Load() }

func (a *viewApplier) followViews(ctx context.Context) error {
	defer a.hasStopped.Store(true)
	var client sync.WaitGroup
	defer client.Wait()
	client.Go(func() { a.client.Run(ctx) })
	client.Go(func() { a.runRevalidations(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.client.Changed():
		case <-time.After(a.retainedKeys.computeDelay(clock.Now())):
		}
		a.expireRetainedKeys()
		next, origins := a.client.GetState()
		if current := a.getSnapshot(); next != current.view || origins != current.origins {
			a.applyView(ctx, next, origins)
		}
	}
}

// waitForOrigins returns once the table and the exports reflect the client's ROAs, or at deadline.
// An added source that does not answer, or a busy peer, delays it by at most a refresh timeout.
func (a *viewApplier) waitForOrigins(deadline time.Time) {
	const pollInterval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), min(time.Until(deadline), a.cycle.RefreshTimeout()))
	defer cancel()
	for !a.hasStopped.Load() && clock.Sleep(ctx, pollInterval) {
		origins := a.client.GetOrigins()
		if origins == a.revalidatedOrigins.Load() && !origins.AwaitsAddedSource {
			a.delayed.waitUntilFinished(ctx)
			return
		}
	}
}

// applyView switches to the next view. A revocation must not overtake replacement
// routes that have already been received, so those are first processed, under the view's new keys.
// The view's age is not renewed until the revocation has been applied.
func (a *viewApplier) applyView(ctx context.Context, next *view.View, origins *view.Origins) {
	previous := a.getSnapshot()
	current, added, removed := previous.deriveNext(next, origins, a.logger)
	if a.usesAnyKey(removed) {
		if extended := previous.addKeys(current, added); extended != nil {
			a.switchSnapshot(extended, added, nil)
			added = nil
		}
		a.waitForReceivedInput(ctx)
	}
	a.switchSnapshot(current, added, removed)
}

// waitForReceivedInput returns when the signed routes received so far are in the table, or after a timeout.
func (a *viewApplier) waitForReceivedInput(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, a.cycle.InputBarrierTimeout())
	defer cancel()
	a.revalidations.waitUntilFinished(ctx)
	a.delayed.waitUntilFinished(ctx)
	var group sync.WaitGroup
	for _, current := range a.peers.listBGPsecLinks() {
		group.Go(func() { _ = current.waitInputConsumed(ctx) })
	}
	group.Wait()
}

// switchSnapshot queues the revalidation of the routes that the switch affects. From the switch on no route is
// accepted under a removed key; the stored ones are invalidated in the transactions that follow.
func (a *viewApplier) switchSnapshot(current *validationSnapshot, added, removed []model.KeyID) {
	work := &revalidation{current: current, ownASN: a.signing.asn, added: added}
	if len(added) > 0 {
		work.resumeExpiry = a.ingress.SuspendPredecessorExpiry()
	}
	previous := a.getSnapshot()
	expired := a.retainedKeys.takeExpiredKeys(current.view, clock.Now())
	retained := a.retainedKeys.addKeys(previous.view, current.view, removed, view.ReadClocks())
	logKeyChange := func() {}
	a.ingress.WithdrawKeys(slices.Concat(removed, expired), retained, func(tx *rib.Tx) {
		a.recordStaleness(tx)
		a.snapshot.Store(current)
		isFresh := current.getFreshTime() > 0
		a.isRecordedFresh.Store(isFresh)
		if current.view != previous.view || len(added) > 0 {
			a.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(isFresh, added, removed))
		}
		logKeyChange = a.signing.selectKey(tx, current.view)
	})
	logKeyChange()
	work.removed = slices.Concat(removed, expired, listNoLongerRetired(previous.view, current.view))
	a.ingress.DropPredecessors(slices.DeleteFunc(slices.Clone(work.removed), func(id model.KeyID) bool {
		_, isWithdrawn := current.FindKey(id)
		return retained[id] || !isWithdrawn
	}))
	a.appliedSnapshot.Store(current)
	notify.Send(a.signals.monitor)
	notify.Send(a.signals.fallback)

	if absent := slices.DeleteFunc(slices.Clone(removed), func(id model.KeyID) bool { return current.keys[id] != nil }); len(absent) > 0 {
		a.table.Update(transition.CauseKeyRemoved, func(tx *rib.Tx) {
			a.egress.ReleaseResigns(tx, slices.DeleteFunc(slices.Clone(absent), func(id model.KeyID) bool { return retained[id] }))
			a.egress.ForgetKeys(tx, absent)
		})
	}
	a.egress.UpdateOrigins()
	work.hasOriginChanged = previous.origins.NewChangeMatcher(current.origins)
	a.revalidations.addRevalidation(work)
	notify.Send(a.signals.session)
}

// expireRetainedKeys ends the use of the routes under retired keys for which P4 leaves no more time.
func (a *viewApplier) expireRetainedKeys() {
	if expired := a.retainedKeys.takeExpiredKeys(a.getSnapshot().view, clock.Now()); len(expired) > 0 {
		a.ingress.WithdrawKeys(expired, nil, func(*rib.Tx) {})
		a.ingress.DropPredecessors(expired)
		notify.Send(a.signals.fallback)
	}
}

func (a *viewApplier) usesAnyKey(keys []model.KeyID) (isUsed bool) {
	a.table.Read(func(tx *rib.ReadTx) {
		isUsed = slices.ContainsFunc(keys, func(id model.KeyID) bool { return tx.GetKeyUsage(id).UsableCount > 0 })
	})
	return isUsed
}

// recordStaleness records that the view has become stale, if it has.
func (a *viewApplier) recordStaleness(tx *rib.Tx) {
	if current := a.getSnapshot(); a.isRecordedFresh.Load() && current.getFreshTime() <= 0 {
		a.isRecordedFresh.Store(false)
		a.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(false, nil, nil))
		notify.Send(a.signals.report)
	}
}
