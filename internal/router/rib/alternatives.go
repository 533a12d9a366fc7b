package rib

import "slices"

// An alternative is a usable route that is not selected. A route server sends one to a client whose policy refuses the selected route.

// SetReportsAlternatives chooses whether subscribers are told of every change and re-sign of an alternative.
func (t *Tx) SetReportsAlternatives(isEnabled bool) { t.reportsAlternatives = isEnabled }

// EnableEqualRoutes tells subscribers of every change of an alternative for the life of the table, as users of AppendEqualRoutes need.
func (t *Tx) EnableEqualRoutes() { t.reportsEqualRoutes = true }

// AppendEqualRoutes appends, best first, the routes that only the last tie-breakers of selection separate from the selected one,
// and that route. They have the same signedness, and are all internal or all external.
func (t *ReadTx) AppendEqualRoutes(routes []Route, index Index) []Route {
	selected := t.getSelected(index)
	if !selected.isPresent() {
		return routes
	}
	tied := t.appendTiedRoutes(make([]rankedRoute, 0, 4), t.getCandidates(index))
	if len(tied) > 0 && t.yieldsTo(slices.MinFunc(tied, t.breakTie).candidate, selected) {
		tied = t.appendTiedRoutes(tied[:0], t.listContenders(t.getCandidates(index), selected))
	}
	slices.SortFunc(tied, t.breakTie)
	for _, route := range tied {
		if t.sources[route.source].isInternal == t.sources[selected.source].isInternal {
			routes = append(routes, t.describeRoute(route.candidate))
		}
	}
	return routes
}

// MayHaveAlternative reports whether a prefix has more than one route, in any state.
func (t *ReadTx) MayHaveAlternative(index Index) bool {
	return t.entries.items[index].flags&flagList != 0
}

// publishAlternative takes ChangeAlternative or ChangeAlternativeSignatures.
func (t *Tx) publishAlternative(index Index, kind ChangeKind) {
	selected := t.getSelected(index)
	if selected.isPresent() &&
		(t.reportsAlternatives || kind == ChangeAlternative && (t.reportsEqualRoutes || t.sources[selected.source].isInternal)) {
		t.addBestChange(index, nil, 0, kind)
	}
}
