package rib

import "pathseal.example/pathseal/internal/model"

// DropPredecessors drops each usable route to a prefix whose pending successor depends on one of keys, and makes that successor invalid.
func (t *Tx) DropPredecessors(index Index, keys KeySet) {
	sources := make([]*Source, 0, 8)
	for _, stored := range t.getCandidates(index) {
		if stored.getState() == model.RoutePending && t.DependsOn(t.getPath(stored), keys) {
			sources = append(sources, t.sources[stored.source])
		}
	}
	for _, source := range sources {
		if usable, latest := t.findCandidates(source, index); usable.isPresent() {
			next := routePair{latest: t.copyCandidate(source, index, latest, model.RouteInvalid)}
			t.replaceRoutes(source, index, routePair{usable, latest}, next, false)
		}
	}
}
