package rib

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
)

// Announce makes route the source's latest route to a prefix. It has one signature per hop, which
// must not alias the table's memory. The previous route is dropped, unless it is usable and route is
// pending and differs from it only in signatures. arrivalTime is kept with a pending route.
// Announce reports whether only signatures changed.
func (t *Table) Announce(source *Source, index Index, route Route, signatures []p256.Signature, arrivalTime time.Duration) bool {
	usable, latest := source.GetRoute(SlotUsable, index), source.GetLatestRoute(index)
	if route == latest && slices.Equal(signatures, t.GetSignatures(source, route.Slot(), index)) {
		return false
	}
	signaturesOnly := usable != 0 && len(signatures) > 0 && t.IsEqualExceptKeys(usable.Attributes(), route.Attributes()) &&
		(usable.Attributes() != route.Attributes() || !slices.Equal(signatures, t.GetSignatures(source, SlotUsable, index)))
	isPending := route.State() == model.RoutePending
	if isPending {
		source.arrivalTimes.items[index] = arrivalTime
	}
	t.storeRoute(source, route.Slot(), index, route, signatures)
	if !isPending || !signaturesOnly {
		t.storeRoute(source, SlotUnusable-route.Slot(), index, 0, nil)
	}
	t.finishChange(Change{Source: source, Index: index, Previous: latest, Current: route, SignaturesOnly: signaturesOnly}, usable)
	return signaturesOnly
}

// Withdraw removes the source's routes to a prefix.
func (t *Table) Withdraw(source *Source, index Index) {
	usable, latest := source.GetRoute(SlotUsable, index), source.GetLatestRoute(index)
	if latest == 0 {
		return
	}
	t.getRecord(latest.Attributes()).referenceCount++ // The observer may read the removed path.
	for slot := range SlotCount {
		t.storeRoute(source, slot, index, 0, nil)
	}
	t.finishChange(Change{Source: source, Index: index, Previous: latest}, usable)
	t.Release(latest.Attributes())
}

// Invalidate stops the use of the source's usable route to a prefix. The route is kept as invalid,
// unless a pending successor has superseded it.
func (t *Table) Invalidate(source *Source, index Index) {
	usable, latest := source.GetRoute(SlotUsable, index), source.GetLatestRoute(index)
	if latest == usable {
		var buffer [16]p256.Signature
		signatures := append(buffer[:0], t.GetSignatures(source, SlotUsable, index)...)
		t.storeRoute(source, SlotUnusable, index, NewRoute(usable.Attributes(), model.RouteInvalid), signatures)
	}
	t.storeRoute(source, SlotUsable, index, 0, nil)
	t.finishChange(Change{Source: source, Index: index, Previous: latest, Current: source.GetLatestRoute(index)}, usable)
}

// storeRoute replaces the content of one slot and keeps all counts and references in step.
func (t *Table) storeRoute(source *Source, slot Slot, index Index, route Route, signatures []p256.Signature) {
	arrays, previous := &source.slots[slot], source.GetRoute(slot, index)
	if previous == 0 && route == 0 {
		return
	}
	arrays.routes.items[index] = route
	source.counts[previous.State()]--
	source.counts[route.State()]++
	previousHopCount := 0
	if route != 0 {
		stored := t.getRecord(route.Attributes())
		stored.referenceCount++
		arrays.count++
		t.countKeys(index, route, stored.getHops(), 1)
	}
	if previous != 0 {
		hops := t.getRecord(previous.Attributes()).getHops()
		previousHopCount = len(hops)
		arrays.count--
		t.countKeys(index, previous, hops, -1)
		t.Release(previous.Attributes())
	}
	if previousHopCount > 0 {
		t.signatures.release(arrays.signatureOffsets.items[index], previousHopCount)
	}
	if len(signatures) > 0 {
		offset := t.signatures.allocate(len(signatures))
		arrays.signatureOffsets.items[index] = offset
		copy(t.signatures.items[offset:], signatures)
	}
}

// finishChange notifies the observer and runs selection if the source's usable route changed.
func (t *Table) finishChange(change Change, previousUsable Route) {
	source, index := change.Source, change.Index
	usable := source.GetRoute(SlotUsable, index)
	change.WasUsable, change.Usable = previousUsable != 0, usable != 0
	if change.Previous == 0 {
		source.prefixCount++
	} else if change.Current == 0 {
		source.prefixCount--
	}
	t.observer.OnRouteChange(change)
	switch {
	case change.SignaturesOnly && change.Current == usable:
		if t.best.items[index] == source.number {
			t.observer.OnBestResign(index)
		}
	case usable != previousUsable:
		t.reselect(source, index, previousUsable)
	}
}
