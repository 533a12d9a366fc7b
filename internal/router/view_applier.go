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
	revalidations             revalidationQueue
	delayed                   delayedRevalidations
	originMigrations          originMigrations
	// isRecordedFresh is what the transition log last said of the view.
	isRecordedFresh atomic.Bool
	// switchMutex is held from a read of the client's state to the switch to it.
	switchMutex sync.Mutex
	// missingKeys belongs to the snapshot, and is guarded by switchMutex.
	missingKeys missingKeyRanking
}

func (a *viewApplier) initialize() {
	a.revalidations.changed = make(chan struct{}, 1)
	a.originMigrations.ended = make(chan struct{}, 1)
	a.delayed.queues = map[*ingress.Receiver]*revalidationQueue{}
	a.snapshot.Store(&validationSnapshot{cycle: a.cycle, origins: a.client.GetOrigins()})
	a.appliedSnapshot.Store(a.getSnapshot())
}

// getSnapshot returns what new routes are validated against. That does not change during a transaction of the caller.
func (a *viewApplier) getSnapshot() *validationSnapshot { return a.snapshot.Load() }

// getAppliedSnapshot follows getSnapshot once no route under a removed key is valid. The API shows its view.
func (a *viewApplier) getAppliedSnapshot() *validationSnapshot { return a.appliedSnapshot.Load() }

func (a *viewApplier) followViews(ctx context.Context) error {
	var client sync.WaitGroup
	defer client.Wait()
	client.Go(func() { a.client.Run(ctx) })
	client.Go(func() { a.runRevalidations(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-a.client.Changed():
		case <-a.originMigrations.ended:
		case <-time.After(a.getSnapshot().computeRetirementDelay(clock.Now())):
		}
		a.switchMutex.Lock()
		a.applyClientState(ctx)
		a.switchMutex.Unlock()
	}
}

func (a *viewApplier) applyClientState(ctx context.Context) {
	next, origins := a.client.GetState()
	current := a.getSnapshot()
	origins = a.originMigrations.selectOrigins(current.origins, origins)
	if next != current.view || origins != current.origins || current.computeRetirementDelay(clock.Now()) <= 0 {
		a.applyView(ctx, next, origins)
	}
}

// switchSources replaces the caches and ROA sources, and switches to their ROAs in the transaction in which it calls switchPolicies.
// prepareSwitch runs when no view is being applied any more.
// It leaves the keys to followViews. The caller must finish the migration, which is nil if the ROAs are the same.
func (a *viewApplier) switchSources(
	caches []view.CacheConfig, roaSources []view.ROASourceConfig, prepareSwitch func(), switchPolicies func(*rib.Tx),
) (migration *ingress.Migration) {
	a.switchMutex.Lock()
	defer a.switchMutex.Unlock()
	a.client.SetCaches(caches, roaSources...)
	previous := a.getSnapshot()
	current := *previous
	current.origins = a.client.GetOrigins()
	prepareSwitch()
	a.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
		a.snapshot.Store(&current)
		switchPolicies(tx)
		migration = a.startOriginMigration(tx, previous.origins, current.origins)
	})
	a.appliedSnapshot.Store(&current)
	notify.Send(a.signals.monitor)
	notify.Send(a.signals.session)
	return migration
}

// applyView switches to the next view. A revocation must not overtake replacement
// routes that have already been received, so those are first processed, under the view's new keys.
// The view's age is not renewed until the revocation has been applied.
func (a *viewApplier) applyView(ctx context.Context, next *view.View, origins *view.Origins) {
	previous := a.getSnapshot()
	current, changes := previous.deriveNext(next, origins, view.ReadClocks(), &a.missingKeys, a.logger)
	if a.usesAnyKey(slices.Concat(changes.removed, changes.retired)) {
		if extended := previous.addKeys(current, changes.added); extended != nil {
			a.switchSnapshot(extended, keyChanges{added: changes.added})
			changes.added = nil
		}
		a.waitForReceivedInput(ctx)
	}
	a.switchSnapshot(current, changes)
}

// waitForReceivedInput returns when the signed routes received so far are in the table, or after a timeout.
func (a *viewApplier) waitForReceivedInput(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, a.cycle.InputBarrierTimeout())
	defer cancel()
	a.peers.waitForExpiredSessions(ctx.Done())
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
func (a *viewApplier) switchSnapshot(current *validationSnapshot, changes keyChanges) {
	work := &revalidation{current: current, added: changes.added, removed: changes.removed}
	previous := a.getSnapshot()
	leftView := slices.Concat(slices.DeleteFunc(slices.Clone(changes.removed), previous.isRetired), changes.retired)
	retirements := current.retired.ListChangedIDs(previous.retired)
	endedRetirements := slices.DeleteFunc(slices.Clone(retirements), current.isRetired)
	logKeyChange := func() {}
	a.ingress.WithdrawKeys(changes.removed, func(tx *rib.Tx) {
		a.recordStaleness(tx)
		a.snapshot.Store(current)
		if migration := a.startOriginMigration(tx, previous.origins, current.origins); migration != nil {
			work.migrations = append(work.migrations, a.originMigrations.startFinish(migration.Finish))
		}
		// A removed key keeps its label until its routes are invalid.
		tx.SetRetiredKeys(retirements, true)
		isFresh := current.getFreshTime() > 0
		a.isRecordedFresh.Store(isFresh)
		if current.view != previous.view || len(changes.added) > 0 {
			a.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(isFresh, changes.added, leftView))
		}
		logKeyChange = a.signing.selectKey(tx, current.view)
	})
	logKeyChange()
	if len(endedRetirements) > 0 {
		a.table.Update(transition.CauseKeyRemoved, func(tx *rib.Tx) { tx.SetRetiredKeys(endedRetirements, false) })
	}
	a.ingress.DropPredecessors(slices.DeleteFunc(slices.Clone(changes.removed), func(id model.KeyID) bool {
		_, isWithdrawn := current.FindKey(id)
		return !isWithdrawn
	}))
	a.publishLabelChanges(transition.CauseKeyRemoved, changes.retired, model.RouteValid)
	restored := slices.DeleteFunc(slices.Clone(changes.added), func(id model.KeyID) bool { return !previous.isRetired(id) })
	a.publishLabelChanges(transition.CauseKeyAdded, restored, model.RouteRetired)
	a.appliedSnapshot.Store(current)
	notify.Send(a.signals.monitor)
	notify.Send(a.signals.fallback)

	absent := slices.DeleteFunc(slices.Clone(changes.removed), current.keys.HasID)
	if len(absent)+len(changes.retired) > 0 {
		a.table.Update(transition.CauseKeyRemoved, func(tx *rib.Tx) {
			a.egress.ReleaseResigns(tx, absent)
			a.egress.ExpectRollovers(tx, slices.DeleteFunc(slices.Clone(absent), previous.isRetired))
			a.egress.ForgetKeys(tx, slices.Concat(absent, changes.retired))
		})
	}
	a.revalidations.addRevalidation(work)
	notify.Send(a.signals.session)
}

// publishLabelChanges tells the transition log and the peers of the routes under ids, whose label was previous.
func (a *viewApplier) publishLabelChanges(cause transition.Cause, ids []model.KeyID, previous model.RouteState) {
	if len(ids) == 0 {
		return
	}
	var scope rib.Scope
	a.table.Read(func(tx *rib.ReadTx) { scope = tx.GetKeyScope(ids...) })
	keys := rib.NewKeySet(ids)
	a.table.Sweep(cause, scope, func(tx *rib.Tx, index rib.Index) { a.recorder.RecordLabelChanges(tx, index, keys, previous) })
	a.egress.QueueRelabeledRoutes(ids)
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
