package router

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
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
		}
		if next := r.viewClient.Current(); next != r.trust.Load().view {
			r.applyView(ctx, next)
		}
	}
}

// applyView switches to the next view and reports it. A revocation must not overtake replacement
// routes that have already been received, so those are first processed, under the view's new keys.
// The view's age is not renewed until the revocation has been applied.
func (r *router) applyView(ctx context.Context, next *view.View) {
	previous := r.trust.Load()
	current, added, removed := previous.deriveNext(next, r.cycle, r.logger)
	if r.usesAnyKey(removed) {
		if extended := previous.addKeys(current, added); extended != nil {
			r.switchTrust(extended, added, nil)
			added = nil
		}
		barrierContext, cancel := context.WithTimeout(ctx, r.cycle/10)
		_ = r.waitForSessions(barrierContext, (*link).waitInputConsumed) // It applies after a timeout too.
		cancel()
	}
	r.switchTrust(current, added, removed)
	r.table.Update(transition.CausePolicy, func(*rib.Tx) { r.report.Position, r.report.DegradedASNs = next.Position, next.DegradedASNs })
	r.reportSignal.notify()
	if r.getStatus().Routes.Received.Pending > 0 {
		r.viewClient.RequestRefresh()
	}
}

// switchTrust revalidates the routes that the switch affects. From the switch on no route is
// accepted under a removed key; the stored ones are invalidated in the transactions that follow.
func (r *router) switchTrust(current *trust, added, removed []model.KeyID) {
	previous := r.trust.Load()
	r.ingress.WithdrawKeys(removed, func(tx *rib.Tx) {
		r.updateFreshness(tx)
		r.trust.Store(current)
		r.fresh = current.getFreshTime(r.cycle) > 0
		r.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(r.fresh, added, removed))
		r.selectSigningKey(tx)
	})
	r.monitorSignal.notify()

	r.revalidateForView(previous, current, added, removed)
	r.sessionSignal.notify()
}

func (r *router) usesAnyKey(keys []model.KeyID) (isUsed bool) {
	r.table.Read(func(tx *rib.ReadTx) {
		isUsed = slices.ContainsFunc(keys, func(id model.KeyID) bool { return tx.GetKeyUsage(id).UsableCount > 0 })
	})
	return isUsed
}

// updateFreshness records that the view has become stale, if it has.
func (r *router) updateFreshness(tx *rib.Tx) {
	if current := r.trust.Load(); r.fresh && current.getFreshTime(r.cycle) <= 0 {
		r.fresh = false
		r.recorder.RecordEvent(tx, transition.KindView, current.getViewEvent(false, nil, nil))
		r.reportSignal.notify()
	}
}

// monitorView acts on the passing of time: staleness and the approaching expiry of keys.
func (r *router) monitorView(ctx context.Context) error {
	for alarms := r.daemon.Alarms; ; {
		interval := r.cycle / 10
		if freshTime := r.trust.Load().getFreshTime(r.cycle); freshTime > 0 {
			interval = min(interval, freshTime)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.monitorSignal:
		case <-time.After(interval):
		}
		var fresh bool
		var signer signer
		r.table.Update(transition.CausePolicy, func(tx *rib.Tx) {
			r.updateFreshness(tx)
			r.selectSigningKey(tx)
			r.updateBGPsecOffer(tx)
			fresh, signer = r.fresh, r.signer
		})
		if signer.isAwaitingView() {
			r.viewClient.RequestRefresh()
		}
		err := r.keyStore.discardSuperseded(signer.getSKI())
		alarms.Set(err != nil, "key_store_failed", daemon.SeverityWarning, fmt.Sprint("the previous signing key is still on disk: ", err))
		alarms.Set(!fresh, "view_stale", daemon.SeverityCritical, "no cache has provided a view younger than two cycles")
		alarms.Set(r.config.BGPsec && signer.key == nil, "not_signing", daemon.SeverityCritical,
			"no signing key of this router is in its view and far from expiry: routes are advertised unsigned")
		alarms.Set(r.config.BGPsec && !signer.offersBGPsec, "bgpsec_disabled", daemon.SeverityCritical,
			"the view is missing or about to expire: sessions run without BGPsec")
	}
}
