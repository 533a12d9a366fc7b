package router

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// revalidateForView re-evaluates the stored routes whose state the switch to current can change,
// other than the usable ones that lost a key.
func (r *router) revalidateForView(previous, current *validationSnapshot, added, removed []model.KeyID) {
	r.revalidateDependents(transition.CauseKeyRemoved, removed, model.RoutePending)
	r.revalidateDependents(transition.CauseKeyAdded, added, model.RoutePending, model.RouteInvalid)
	r.ingress.Revalidate(transition.CauseKeyMissing, r.getPendingScope, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.State == model.RoutePending && current.ProvesKeyMissing(model.KeyID{}, tx.GetArrivalTime(route))
	})
	if matches := previous.origins.NewChangeMatcher(current.origins); matches != nil {
		isAffected := func(prefix bgp.Prefix) bool { return matches(prefix.Netip()) }
		r.ingress.Revalidate(transition.CauseOrigin, func(*rib.ReadTx) rib.Scope { return rib.WholeTable() },
			func(tx *rib.ReadTx, index rib.Index, _ rib.Route) bool { return isAffected(tx.GetPrefix(index)) })
		r.egress.QueueOriginChanges(isAffected)
	}
}

// revalidateDependents re-evaluates the unusable routes in one of states that depend on one of ids.
func (r *router) revalidateDependents(cause transition.Cause, ids []model.KeyID, states ...model.RouteState) {
	if len(ids) == 0 {
		return
	}
	keys := rib.NewKeySet(ids)
	r.ingress.Revalidate(cause, func(tx *rib.ReadTx) (scope rib.Scope) {
		for _, id := range ids {
			if usage := tx.GetKeyUsage(id); usage.RouteCount > usage.UsableCount {
				scope.Merge(tx.GetKeyScope(id))
			}
		}
		return scope
	}, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return slices.Contains(states, route.State) && tx.DependsOn(route.Path, keys)
	})
}

func (r *router) getPendingScope(tx *rib.ReadTx) (scope rib.Scope) {
	for _, p := range r.peers {
		if source := p.receiver.Source(); tx.GetCounts(source).States[model.RoutePending] > 0 {
			scope.Merge(tx.GetSourceScope(source))
		}
	}
	return scope
}
