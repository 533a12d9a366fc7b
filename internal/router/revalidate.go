package router

import (
	"slices"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// revalidateForView re-evaluates the stored routes whose state the switch to work.current can change,
// other than the valid ones that lost a key.
func (a *viewApplier) revalidateForView(work *revalidation) {
	receivers := a.ingress.ListReceivers()
	a.dropRejectedPredecessors(work.current, receivers)
	current, delayed := a.delayed.splitReceivers(receivers)
	a.delayRevalidation(delayed, work)
	a.delayRevalidation(a.ingress.Revalidate(current, work.listSteps(current)), work)
}

func (a *viewApplier) delayRevalidation(receivers []*ingress.Receiver, work *revalidation) {
	for _, receiver := range receivers {
		if a.delayed.addRevalidation(receiver, revalidation{current: work.current, added: work.added, removed: work.removed}) {
			go a.runDelayedRevalidations(receiver)
		}
	}
}

func (w *revalidation) listSteps(receivers []*ingress.Receiver) (steps []ingress.RevalidationStep) {
	steps = appendKeyStep(steps, transition.CauseKeyRemoved, w.removed, func(_ *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.State == model.RoutePending
	})
	steps = appendKeyStep(steps, transition.CauseKeyAdded, addAbbreviations(w.added), func(_ *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.State == model.RoutePending || route.State == model.RouteInvalid
	})
	steps = append(steps, ingress.RevalidationStep{
		Cause: transition.CauseKeyMissing, GetScope: func(tx *rib.ReadTx) rib.Scope { return getPendingScope(tx, receivers) },
		Matches: func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
			return route.State == model.RoutePending && w.current.ProvesKeyMissing(model.KeyID{}, tx.GetArrivalTime(route))
		},
	})
	return append(steps, w.current.newPathKeyStep())
}

// listRejectedPathKeys returns at least the path keys of stored routes that s rejects.
func (s *validationSnapshot) listRejectedPathKeys(tx *rib.ReadTx) []model.KeyID {
	if !tx.HasPathKeyRoutes() {
		return nil
	}
	now := clock.Now()
	return slices.DeleteFunc(tx.ListKeysInUse(), func(id model.KeyID) bool { return !s.RejectsPathKey(id, now) })
}

// dropRejectedPredecessors ends the use of the unsigned predecessors of pending routes that have a path key which current rejects.
// A revalidation step covers only a peer's latest route.
func (a *viewApplier) dropRejectedPredecessors(current *validationSnapshot, receivers []*ingress.Receiver) {
	var keys rib.KeySet
	var scope rib.Scope
	a.table.Read(func(tx *rib.ReadTx) {
		if keys = rib.NewKeySet(current.listRejectedPathKeys(tx)); len(keys) > 0 {
			scope = getPendingScope(tx, receivers)
		}
	})
	a.table.Sweep(transition.CauseKeyRemoved, scope, func(tx *rib.Tx, index rib.Index) {
		var sources []*rib.Source
		for route := range tx.Routes(index) {
			if route.State == model.RouteUnsigned && tx.DependsOn(route.Path, keys) {
				sources = append(sources, route.Source)
			}
		}
		for _, source := range sources {
			if tx.GetPredecessor(source, index).State != model.RouteAbsent {
				tx.ReplacePredecessor(source, index, &rib.Announcement{State: model.RouteInvalid})
			}
		}
	})
}

// newPathKeyStep returns the step for the unsigned routes with a path key that s rejects.
func (s *validationSnapshot) newPathKeyStep() ingress.RevalidationStep {
	var keys rib.KeySet
	return ingress.RevalidationStep{
		Cause: transition.CauseKeyRemoved,
		GetScope: func(tx *rib.ReadTx) rib.Scope {
			ids := s.listRejectedPathKeys(tx)
			keys = rib.NewKeySet(ids)
			return tx.GetKeyScope(ids...)
		},
		Matches: func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
			return route.State == model.RouteUnsigned && tx.DependsOn(route.Path, keys)
		},
	}
}

// appendKeyStep appends a step for the routes that match and depend on one of ids.
func appendKeyStep(
	steps []ingress.RevalidationStep, cause transition.Cause, ids []model.KeyID, matches ingress.RouteFilter,
) []ingress.RevalidationStep {
	if len(ids) == 0 {
		return steps
	}
	keys := rib.NewKeySet(ids)
	return append(steps, ingress.RevalidationStep{
		Cause: cause, GetScope: func(tx *rib.ReadTx) rib.Scope { return tx.GetKeyScope(ids...) },
		Matches: func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
			return matches(tx, index, route) && tx.DependsOn(route.Path, keys)
		},
	})
}

func getPendingScope(tx *rib.ReadTx, receivers []*ingress.Receiver) (scope rib.Scope) {
	for _, receiver := range receivers {
		if source := receiver.Source(); tx.GetCounts(source).States[model.RoutePending] > 0 {
			scope.Merge(tx.GetSourceScope(source))
		}
	}
	return scope
}

// refreshForPendingRoutes requests a view after applied if routes are still pending, other than those of delayed receivers.
func (a *viewApplier) refreshForPendingRoutes(applied *view.View) {
	// Routes can stay pending through any number of degraded reads.
	if applied == nil || len(applied.DegradedASNs) > 0 {
		return
	}
	current, _ := a.delayed.splitReceivers(a.ingress.ListReceivers())
	var scope rib.Scope
	a.table.Read(func(tx *rib.ReadTx) { scope = getPendingScope(tx, current) })
	if scope != (rib.Scope{}) {
		a.client.RequestRefresh()
	}
}
