package rib

import (
	"net/netip"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/transition"
)

// NextHopTracker is told, within a transaction, when the first accepted route with a next hop comes
// and when the last goes. Without a tracker, every next hop is resolvable.
type NextHopTracker interface {
	OnNextHopAdded(tx *ReadTx, nextHop policy.NextHop) (isResolvable bool)
	OnNextHopRemoved(nextHop policy.NextHop)
	// OnRouteReplaced precedes the selection after a route with the resolvable nextHop has replaced one with another.
	// After a result of false, the tracker must pass nextHop to SetNextHopsResolvable.
	OnRouteReplaced(tx *ReadTx, prefix bgp.Prefix, nextHop policy.NextHop) (isResolvable bool)
}

type nextHopValue struct {
	isResolvable bool
	// needsSelection is true if isResolvable has changed since the last selection in scope.
	needsSelection bool
	scope          Scope
}

// SetNextHopTracker must be called before the table has routes.
func (t *Tx) SetNextHopTracker(tracker NextHopTracker) { t.nextHopTracker = tracker }

func (t *Tx) acquireNextHop(nextHop policy.NextHop) uint32 {
	if nextHop == (policy.NextHop{}) {
		return 0
	}
	offset, isNew := t.nextHops.acquire(&nextHop)
	if isNew {
		t.nextHops.getEntry(offset).value.isResolvable = t.nextHopTracker == nil || t.nextHopTracker.OnNextHopAdded(&t.ReadTx, nextHop)
	}
	return offset
}

func (t *Tx) releaseNextHop(offset uint32) {
	if offset == 0 {
		return
	}
	nextHop := t.nextHops.getEntry(offset).id
	if t.nextHops.release(offset) && t.nextHopTracker != nil {
		t.nextHopTracker.OnNextHopRemoved(nextHop)
	}
}

// recheckNextHop keeps the replacement of a usable route from being selected if its next hop resolved only through that route.
func (t *Tx) recheckNextHop(index Index, previous, replacement candidate) {
	if t.nextHopTracker == nil || !previous.isPresent() || !replacement.isPresent() {
		return
	}
	path := t.getPath(replacement)
	value := t.getNextHop(path)
	if value != nil && value.isResolvable && value != t.getNextHop(t.getPath(previous)) &&
		!t.nextHopTracker.OnRouteReplaced(&t.ReadTx, t.GetPrefix(index), t.GetHeader(path).NextHop) {
		value.isResolvable, value.needsSelection = false, true
	}
}

// getNextHop returns nil for a next hop that needs no resolution.
func (t *ReadTx) getNextHop(path PathID) *nextHopValue {
	if offset := t.headers.getEntry(t.getRecord(path).header).value.nextHop; offset != 0 {
		return &t.nextHops.getEntry(offset).value
	}
	return nil
}

// IsResolvable reports whether the next hop of a path permits its selection (RFC 4271 section 9.1.2).
func (t *ReadTx) IsResolvable(path PathID) bool {
	nextHop := t.getNextHop(path)
	return nextHop == nil || nextHop.isResolvable
}

// GetNextHopScope returns the scope of the routes that have one of the next hops.
func (t *ReadTx) GetNextHopScope(nextHops ...policy.NextHop) (scope Scope) {
	for _, nextHop := range nextHops {
		if offset, _ := t.nextHops.find(&nextHop); offset != 0 {
			scope.Merge(t.nextHops.getEntry(offset).value.scope)
		}
	}
	return scope
}

// FindNextHopPrefixes returns the prefixes that cover the received next hop of a route, even a rejected one.
func (t *Table) FindNextHopPrefixes() *Set {
	covering, seen := &Set{}, map[policy.NextHop]bool{{}: true}
	_ = t.Scan(WholeTable(), func(tx *ReadTx, index Index) { // A closed table has no routes.
		for _, stored := range tx.getCandidates(index) {
			nextHop := tx.getHeaderID(tx.getRecord(tx.getPath(stored))).received.NextHop
			if seen[nextHop] {
				continue
			}
			seen[nextHop] = true
			address := nextHop.GetAddress()
			for length := range address.BitLen() + 1 {
				if found, isFound := tx.FindPrefix(bgp.PrefixFrom(netip.PrefixFrom(address, length).Masked()), 0); isFound {
					covering.Add(found)
				}
			}
		}
	}, nil)
	return covering
}

// SetNextHopsResolvable changes the resolvability of next hops, ignoring those that no route has,
// and returns once the affected prefixes have been selected again.
func (t *Table) SetNextHopsResolvable(resolvability map[policy.NextHop]bool) {
	t.changeSelection(transition.CauseNextHop, func(tx *Tx) (scope Scope) {
		for nextHop, isResolvable := range resolvability {
			if offset, _ := tx.nextHops.find(&nextHop); offset != 0 {
				if value := &tx.nextHops.getEntry(offset).value; value.isResolvable != isResolvable || value.needsSelection {
					value.isResolvable, value.needsSelection = isResolvable, false
					scope.Merge(value.scope)
				}
			}
		}
		return scope
	})
}
