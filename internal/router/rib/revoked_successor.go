package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// DropPredecessors drops each usable route to a prefix whose successor depends on one of keys, and makes that
// successor invalid. The hop of an external source does not count, because that source may send the route unsigned.
func (t *Tx) DropPredecessors(index Index, keys KeySet) {
	sources := make([]*Source, 0, 8)
	for _, stored := range t.getCandidates(index) {
		if !stored.isSigned() || stored.getState().IsUsable() {
			continue
		}
		source, hops := t.sources[stored.source], t.getRecord(t.getPath(stored)).getHops()
		if !source.isInternal && len(hops) > 0 {
			hops = hops[1:]
		}
		if slices.ContainsFunc(hops, func(hop storedHop) bool { return keys[*t.getHopKey(hop)] }) {
			sources = append(sources, source)
		}
	}
	for _, source := range sources {
		usable, latest := t.findCandidates(source, index)
		if !usable.isPresent() {
			continue
		}
		next := routePair{latest: latest}
		if latest.getState() == model.RoutePending {
			next.latest = t.copyCandidate(source, index, latest, model.RouteInvalid)
		}
		t.replaceRoutes(source, index, routePair{usable, latest}, next, false)
	}
}
