package router

import (
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// revalidateForView re-evaluates the stored routes whose state the switch to work.current can change,
// other than the usable ones that lost a key.
func (a *viewApplier) revalidateForView(work *revalidation) {
	current := work.current
	a.ingress.WaitForBatches()
	a.revalidateDependents(transition.CauseKeyRemoved, work.removed, func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
		return route.State == model.RoutePending || route.State == model.RouteInvalid && tx.HasPredecessor(route.Source, index)
	})
	a.revalidateDependents(transition.CauseKeyAdded, work.added, func(_ *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.State == model.RoutePending || route.State == model.RouteInvalid || route.State == model.RouteUnsigned
	})
	a.ingress.Revalidate(transition.CauseKeyMissing, a.getPendingScope, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.State == model.RoutePending && current.ProvesKeyMissing(model.KeyID{}, tx.GetArrivalTime(route))
	})
	if matches := work.hasOriginChanged; matches != nil {
		isAffected := func(prefix bgp.Prefix) bool { return matches(prefix.Netip()) }
		a.ingress.Revalidate(transition.CauseOrigin, func(*rib.ReadTx) rib.Scope { return rib.WholeTable() },
			func(tx *rib.ReadTx, index rib.Index, _ rib.Route) bool { return isAffected(tx.GetPrefix(index)) })
	}
}

// revalidateDependents re-evaluates the routes that match and depend on one of ids.
func (a *viewApplier) revalidateDependents(cause transition.Cause, ids []model.KeyID, matches ingress.RouteFilter) {
	if len(ids) == 0 {
		return
	}
	keys := rib.NewKeySet(ids)
	getScope := func(tx *rib.ReadTx) rib.Scope { return tx.GetKeyScope(ids...) }
	a.ingress.Revalidate(cause, getScope, func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
		return matches(tx, index, route) && tx.DependsOn(route.Path, keys)
	})
}

func (a *viewApplier) getPendingScope(tx *rib.ReadTx) (scope rib.Scope) {
	for _, p := range a.peers.listPeers() {
		if source := p.receiver.Source(); tx.GetCounts(source).States[model.RoutePending] > 0 {
			scope.Merge(tx.GetSourceScope(source))
		}
	}
	return scope
}
