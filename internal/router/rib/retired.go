package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// This file derives model.RouteRetired. The table stores such a route as valid, so a retirement changes neither its rank nor
// a policy's result, and one transaction relabels all routes.

// SetRetiredKeys adds ids to the retired keys under which routes may be stored as valid, or removes them.
func (t *Tx) SetRetiredKeys(ids []model.KeyID, isRetired bool) {
	if t.retiredKeys == nil && len(ids) > 0 {
		t.retiredKeys = KeySet{}
	}
	for _, id := range ids {
		if t.retiredKeys[id] == isRetired {
			continue
		}
		sign := 1
		if t.retiredKeys[id] = true; !isRetired {
			delete(t.retiredKeys, id)
			sign = -1
		}
		if offset, _ := t.keys.find(&id); offset != 0 {
			key := &t.keys.getEntry(offset).value
			key.isRetired = isRetired
			t.retiredHopCount += sign * int(key.UsableCount)
		}
	}
	if len(t.retiredKeys) == 0 {
		t.retiredKeys = nil // An emptied map would keep its memory.
	}
}

// HasRetiredRoutes reports whether a usable route depends on a retired key.
func (t *ReadTx) HasRetiredRoutes() bool { return t.retiredHopCount > 0 }

// HasRetiredHop reports whether a hop of the path is signed with a retired key.
func (t *ReadTx) HasRetiredHop(path PathID) bool {
	return len(t.retiredKeys) > 0 && slices.ContainsFunc(t.getRecord(path).getHops(), func(hop storedHop) bool {
		return t.keys.getEntry(t.sourceKeys.getEntry(hop.getSourceKey()).value.key).value.isRetired
	})
}

// GetLabel returns the state in which route is shown: model.RouteRetired or route.State.
func (t *ReadTx) GetLabel(route Route) model.RouteState {
	if route.State == model.RouteValid && t.HasRetiredHop(route.Path) {
		return model.RouteRetired
	}
	return route.State
}

// RetiredCounts counts the routes with the label model.RouteRetired. The table's other counts include them as valid.
type RetiredCounts struct {
	BySource  map[*Source]int
	BestCount int
}

// CountRetiredRoutes visits the scope of the retired keys in use. After a complete drain there is none.
func (t *ReadTx) CountRetiredRoutes() (counts RetiredCounts) {
	if !t.HasRetiredRoutes() {
		return counts
	}
	var scope Scope
	for id := range t.retiredKeys {
		if t.GetKeyUsage(id).UsableCount > 0 {
			scope.Merge(t.GetKeyScope(id))
		}
	}
	routeCounts := make([]int, len(t.sources))
	countRoutes := func(index Index) {
		for _, stored := range t.getCandidates(index) {
			if stored.getState() == model.RouteValid && t.HasRetiredHop(t.getPath(stored)) {
				routeCounts[stored.source]++
				if stored.isSelected() {
					counts.BestCount++
				}
			}
		}
	}
	for cursor, hasMore := Index(0), true; hasMore; {
		hasMore = t.visitChunk(&scope, &cursor, countRoutes)
	}
	counts.BySource = map[*Source]int{}
	for number, source := range t.sources {
		counts.BySource[source] = routeCounts[number]
	}
	return counts
}
