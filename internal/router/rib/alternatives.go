package rib

// An alternative is a usable route that is not selected. A route server sends one to a client whose policy refuses the selected route.

// SetReportsAlternatives chooses whether subscribers are told of every change and re-sign of an alternative.
func (t *Tx) SetReportsAlternatives(isEnabled bool) { t.reportsAlternatives = isEnabled }

// MayHaveAlternative reports whether a prefix has more than one route, in any state.
func (t *ReadTx) MayHaveAlternative(index Index) bool {
	return t.entries.items[index].flags&flagList != 0
}

// publishAlternative takes ChangeAlternative or ChangeAlternativeSignatures.
func (t *Tx) publishAlternative(index Index, kind ChangeKind) {
	if t.reportsAlternatives && t.getSelected(index).isPresent() {
		t.addBestChange(index, nil, 0, kind)
	}
}
