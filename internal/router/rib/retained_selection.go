package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/router/policy"
)

// A restarted peer may no longer have the route that is retained from it, and may use the router's route instead. Selecting the
// retained one would then loop its traffic, and withdraw its only route. So a retained route does not displace the selected
// peer's route unless it differs in preference, signedness or export class. It competes again once it has been announced again.

const exportFlags = policy.FlagNoExport | policy.FlagNoAdvertise | policy.FlagCustomersOnly | policy.FlagBlackhole

func (t *ReadTx) isRetained(stored candidate) bool {
	return stored.flags&flagGeneration != t.sources[stored.source].generation
}

// yieldsTo reports whether challenger must not displace incumbent. Either may be absent.
func (t *ReadTx) yieldsTo(challenger, incumbent candidate) bool {
	if !challenger.isPresent() || !t.isRetained(challenger) || challenger.source == incumbent.source ||
		challenger.getState() != incumbent.getState() || !t.isSelectable(incumbent) {
		return false
	}
	left, right := t.GetHeader(t.getPath(challenger)), t.GetHeader(t.getPath(incumbent))
	return left.LocalPref == right.LocalPref && (left.Flags^right.Flags)&exportFlags == 0
}

// listContenders returns a copy of candidates without those that yield to incumbent.
func (t *ReadTx) listContenders(candidates []candidate, incumbent candidate) []candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(stored candidate) bool { return t.yieldsTo(stored, incumbent) })
}

// selectSuccessor is selectBest for a prefix whose selected peer has the route incumbent.
func (t *Tx) selectSuccessor(candidates []candidate, incumbent candidate) candidate {
	best := t.selectBest(candidates)
	if !t.yieldsTo(best, incumbent) {
		return best
	}
	for _, stored := range candidates {
		if t.yieldsTo(stored, incumbent) {
			t.sources[stored.source].hasYielded = true
		}
	}
	return t.selectBest(t.listContenders(candidates, incumbent))
}

// selectAfterRetention runs the selection for a prefix whose retained route source has announced again. That route may be unchanged
// or only re-signed, so if the selection changes, the observer is first told of the end of the retention as a change of the route.
func (t *Tx) selectAfterRetention(source *Source, index Index) {
	usable, _ := t.findCandidates(source, index)
	if !usable.isPresent() {
		return
	}
	if selected := t.getSelected(index); t.observer != nil && t.selectSuccessor(t.getCandidates(index), selected) != selected {
		route := t.describeRoute(usable)
		t.observer.OnRouteChange(t, Change{Source: source, Index: index, Previous: route, Current: route, WasUsable: true, Usable: true})
	}
	t.Reselect(index)
}
