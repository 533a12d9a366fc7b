package rib

import (
	"cmp"
	"encoding/binary"
	"slices"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
)

// PackedResign is a re-sign of packed routes whose keys are all in the view and whose signatures are verified.
type PackedResign struct {
	Set     SetID
	Members packed.Bitmap
	// Hops is the whole path, and Attestations are those of its most recent hops.
	Hops         []bgpsec.Hop
	Attestations []packed.Attestation
	// Excluded holds prefixes that must not change.
	Excluded *Set
}

// groupMove holds the routes of one group to which a re-sign applies if it applies to the group.
type groupMove struct {
	// to has the new attestations. It is from if the group changes in place, and 0 if the re-sign does not apply.
	from, to   GroupID
	state      model.RouteState
	routeCount uint32
	paths      *pathMove
	// hasNewKeys is false if peers need not be sent the new attestations, because the old ones remain valid.
	hasNewKeys bool
}

// pathMoveKey is what routes must share for their keys to be counted together.
type pathMoveKey struct {
	from  PathID
	state model.RouteState
	// hops is the first element of a PackedResign.Hops.
	hops *bgpsec.Hop
}

// pathMove sums the moves of the routes with one pathMoveKey. It holds a reference to each of its paths.
type pathMove struct {
	pathMoveKey
	// to is 0 if from differs from the hops in more than SKIs.
	to           PathID
	rekeyedCount uint8
	routeCount   int32
	lastIndex    Index
	scope        Scope
}

// movedRoute is a route of a groupMove.
type movedRoute struct {
	index Index
	// slot is a position in resigner.moves, and number one among the prefix's candidates.
	number         uint16
	position, slot uint8
	isSelected     bool
}

// resigner is the state of the calls of ResignPacked in one transaction.
type resigner struct {
	source     *Source
	pathMoves  map[pathMoveKey]*pathMove
	lastPaths  *pathMove
	prefetcher resignPrefetcher

	// The remaining fields belong to one call.
	*PackedResign
	attestations []uint32
	routes       [packed.MaxSetSize]movedRoute
	// moves is indexed by packedGroup.resignSlot.
	moves []groupMove
	// largest is the result with the most routes so far, which is the likeliest to equal later ones.
	largest GroupID
	indexes []Index
}

// ResignPacked applies a re-sign to those of its routes that keep their state: the valid ones that it attests, and
// those that the import policy rejected. It runs no selection, and updates key counts once per path.
// It returns the number of valid routes, and the members to which it did nothing.
// After the last call, and before any other change, the caller must call FinishResigns. Until then, no Hops may change.
func (t *Tx) ResignPacked(source *Source, resign *PackedResign) (validCount int, remaining packed.Bitmap) {
	if t.groups.isFull() || t.attestations.words.isFull() || t.isPathStoreFull() {
		return 0, resign.Members
	}
	r := &t.resigner
	r.PackedResign, r.source = resign, source
	r.attestations = r.attestations[:0]
	r.moves = r.moves[:0]
	r.largest = 0
	for index := range resign.Attestations {
		r.attestations = append(r.attestations, t.attestations.add(&resign.Attestations[index]))
	}
	routes, remaining := t.collectRoutes()
	for slot := range r.moves {
		t.moveGroup(&r.moves[slot])
	}
	t.moveRoutes(routes, &remaining)
	t.attestations.releaseAll(r.attestations)
	if t.observer != nil && len(r.indexes) > 0 {
		t.observer.OnPackedResign(t, source, r.indexes)
	}
	return len(r.indexes), remaining
}

// FinishResigns updates the key counts after calls of ResignPacked for one source.
func (t *Tx) FinishResigns() {
	r := &t.resigner
	// All additions come first, so that the counts of a key that stays in use do not touch zero.
	for _, move := range r.pathMoves {
		if move.routeCount > 0 {
			t.countKeys(move.lastIndex, move.to, move.state, move.routeCount)
			t.extendKeyScopes(move.to, &move.scope)
			t.hasChangedRoutes, t.hasResigned = true, true
		}
	}
	for _, move := range r.pathMoves {
		if move.routeCount > 0 {
			t.countKeys(move.lastIndex, move.from, move.state, -move.routeCount)
		}
		if move.to != 0 {
			t.ReleasePath(move.to)
		}
		t.ReleasePath(move.from)
	}
	clear(r.pathMoves)
	r.PackedResign = nil
	r.source = nil
	r.lastPaths = nil
}

// collectRoutes sorts the named routes into moves, and returns them and the other members.
func (t *Tx) collectRoutes() (routes []movedRoute, remaining packed.Bitmap) {
	r := &t.resigner
	indexes := t.getSet(r.Set).getIndexes()
	attested := packed.FindAttested(r.Attestations, len(indexes))
	routes = r.routes[:0]
	for position := range r.Members.Positions(len(indexes)) {
		// Field stores avoid a stack temporary, whose copy stalls store forwarding.
		route := &r.routes[len(routes)]
		route.position = position
		route.index = indexes[position]
		var stored candidate
		if index := route.index; index < t.prefixes.limit && !r.Excluded.Contains(index) {
			stored, route.number = t.findOnlyPackedRoute(r.source, index, position)
		}
		if !stored.isPresent() {
			remaining.Add(position)
			continue
		}
		group := t.getGroup(GroupID(stored.reference))
		state := stored.getState()
		if group.reason == 0 && (state != model.RouteValid || !attested.Contains(route.position)) {
			remaining.Add(position)
			continue
		}
		if slot := int(group.resignSlot); slot >= len(r.moves) || r.moves[slot].from != GroupID(stored.reference) {
			group.resignSlot = uint8(len(r.moves)) // There is at most one move for each member.
			r.moves = append(r.moves, groupMove{})
			r.moves[group.resignSlot].from = GroupID(stored.reference)
			r.moves[group.resignSlot].state = state
		}
		r.moves[group.resignSlot].routeCount++
		route.slot = group.resignSlot
		route.isSelected = stored.isSelected()
		routes = routes[:len(routes)+1]
	}
	return routes, remaining
}

// findOnlyPackedRoute returns source's route to a prefix and its number among the candidates, if source has one
// only, which is packed at position and not retained.
func (t *ReadTx) findOnlyPackedRoute(source *Source, index Index, position uint8) (found candidate, foundNumber uint16) {
	for number, stored := range t.getCandidates(index) {
		if stored.source != source.number {
			continue
		}
		if found.isPresent() {
			return candidate{}, 0
		}
		found = stored
		foundNumber = uint16(number)
	}
	if found.flags&(flagPacked|flagGeneration) != flagPacked|source.generation || found.getPosition() != position {
		return candidate{}, 0
	}
	return found, foundNumber
}

func (t *Tx) findPathMove(path PathID, state model.RouteState) *pathMove {
	r := &t.resigner
	key := pathMoveKey{path, state, &r.Hops[0]}
	if r.lastPaths == nil || r.lastPaths.pathMoveKey != key {
		r.lastPaths = r.pathMoves[key]
	}
	if r.lastPaths != nil {
		return r.lastPaths
	}
	r.lastPaths = &pathMove{pathMoveKey: key}
	t.getRecord(path).referenceCount++
	if count := t.CountRekeyedHops(path, r.Hops); count >= 0 {
		r.lastPaths.to = t.rekeyPath(r.source, path, r.Hops[:count])
		r.lastPaths.rekeyedCount = uint8(count)
	}
	if r.pathMoves == nil {
		r.pathMoves = map[pathMoveKey]*pathMove{}
	}
	r.pathMoves[key] = r.lastPaths
	return r.lastPaths
}

// moveGroup gives the routes of a move the new attestations: by merging them into an equal group, by changing their
// group if they are all of its routes, or else in a new group.
func (t *Tx) moveGroup(move *groupMove) {
	r := &t.resigner
	group := t.getGroup(move.from)
	if group.set != r.Set {
		return
	}
	paths := t.findPathMove(group.path, move.state)
	changedCount := len(r.attestations)
	if paths.to == 0 || int(paths.rekeyedCount) > changedCount {
		return
	}
	paths.routeCount += int32(move.routeCount)
	move.paths = paths
	move.hasNewKeys = paths.rekeyedCount > 0
	changedHopCount := cmp.Or(paths.rekeyedCount, group.changedHopCount)
	unchanged := group.getAttestations()[changedCount:]
	if r.largest != 0 {
		largest := t.getGroup(r.largest)
		if largest.path == paths.to && largest.reason == group.reason && slices.Equal(largest.getAttestations()[changedCount:], unchanged) {
			largest.referenceCount += move.routeCount
			largest.changedHopCount = max(largest.changedHopCount, changedHopCount)
			move.to = r.largest
			t.releaseGroup(move.from, move.routeCount)
			return
		}
	}
	if move.routeCount == group.referenceCount {
		t.attestations.addReferences(r.attestations)
		t.attestations.releaseAll(group.getAttestations()[:changedCount])
		copy(group.getAttestations(), r.attestations)
		t.getRecord(paths.to).referenceCount++
		t.ReleasePath(group.path)
		group.path = paths.to
		group.changedHopCount = changedHopCount
		move.to = move.from
	} else {
		group.referenceCount -= move.routeCount
		fixed := packedGroup{path: paths.to, set: r.Set, referenceCount: move.routeCount, changedHopCount: changedHopCount, reason: group.reason}
		move.to = t.allocateGroup(fixed, append(append(make([]uint32, 0, bgpsec.MaxHops), r.attestations...), unchanged...), 0)
	}
	if r.largest == 0 || t.getGroup(r.largest).referenceCount < move.routeCount {
		r.largest = move.to
	}
}

// moveRoutes makes the routes refer to their new groups, tells the subscribers, and lists the valid ones in indexes.
func (t *Tx) moveRoutes(routes []movedRoute, remaining *packed.Bitmap) {
	r := &t.resigner
	r.indexes = r.indexes[:0]
	selected := BestChange{Source: r.source, Kind: ChangeSignatures}
	for number := range routes {
		route := &routes[number]
		move := &r.moves[route.slot]
		if move.to == 0 {
			remaining.Add(route.position)
			continue
		}
		if move.to != move.from {
			t.getCandidates(route.index)[route.number].reference = uint32(move.to)
		}
		move.paths.scope.add(route.index)
		move.paths.lastIndex = route.index
		if move.state == model.RouteValid {
			r.indexes = append(r.indexes, route.index)
			if !route.isSelected && move.hasNewKeys {
				t.publishAlternative(route.index, ChangeAlternativeSignatures)
			}
		}
		if !route.isSelected || !move.hasNewKeys {
			continue
		}
		if selected.Mask != 0 && selected.WordIndex != int(route.index/64) {
			t.bestChanges = append(t.bestChanges, selected)
			selected.Mask = 0
		}
		selected.WordIndex = int(route.index / 64)
		selected.Mask |= 1 << (route.index % 64)
	}
	if selected.Mask != 0 {
		t.bestChanges = append(t.bestChanges, selected)
	}
}

// CountRekeyedHops returns the number of most recent hops that include all in which the SKIs of a stored path and
// of hops differ. It returns -1 if the two differ in anything else.
func (t *ReadTx) CountRekeyedHops(path PathID, hops []bgpsec.Hop) (count int) {
	storedHops := t.getRecord(path).getHops()
	if len(storedHops) != len(hops) {
		return -1
	}
	for number, stored := range storedHops {
		hop := &hops[number]
		key := t.getHopKey(stored)
		if key.ASN != hop.ASN || stored.pCount != hop.PCount || stored.flags != hop.Flags {
			return -1
		}
		if key.SKI != hop.SKI {
			count = number + 1
		}
	}
	return count
}

// rekeyPath returns, with a reference, the path that has the SKIs of hops on its most recent hops.
func (t *Tx) rekeyPath(source *Source, path PathID, hops []bgpsec.Hop) PathID {
	encoded := t.copyToScratch(path)
	storedHops := encoded.getHops()
	for number := range hops {
		if stored, hop := &storedHops[number], &hops[number]; t.getHopKey(*stored).SKI != hop.SKI {
			t.releaseSourceKey(stored.getSourceKey())
			binary.NativeEndian.PutUint32(stored.sourceKey[:], t.acquireSourceKey(source, model.KeyID{ASN: hop.ASN, SKI: hop.SKI}))
		}
	}
	return t.internScratch(encoded)
}
