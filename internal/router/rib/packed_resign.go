package rib

import (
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

// groupMove is the move of some routes of a group to the group that has the new attestations.
type groupMove struct {
	// to is 0 if the re-sign does not apply to the routes of from.
	from, to GroupID
	// state is that of the routes which move.
	state      model.RouteState
	routeCount uint32
	lastIndex  Index
	// hasNewKeys is false if peers need not be sent the new attestations, because the old ones remain valid.
	hasNewKeys bool
}

// resigner is the state of one call of ResignPacked.
type resigner struct {
	*PackedResign
	source       *Source
	attestations []uint32
	// moves is indexed by packedGroup.resignSlot.
	moves []groupMove
	// indexes lists the valid routes that have moved, and scope covers all that have.
	indexes []Index
	scope   Scope
}

// maxMergeAttemptCount bounds the search for an equal group, which is normally the first.
const maxMergeAttemptCount = 8

// ResignPacked applies a re-sign to those of its routes that keep their state: the valid ones that it attests, and
// those that the import policy rejected. It runs no selection, and updates key counts once per group.
// It returns the number of valid routes, and the members to which it did nothing.
func (t *Tx) ResignPacked(source *Source, resign *PackedResign) (validCount int, remaining packed.Bitmap) {
	if t.groups.isFull() || t.attestations.words.isFull() || t.isPathStoreFull() {
		return 0, resign.Members
	}
	r := &t.resigner
	*r = resigner{
		PackedResign: resign, source: source, attestations: t.internAttestations(r.attestations[:0], resign.Attestations),
		moves: r.moves[:0], indexes: r.indexes[:0],
	}
	indexes := t.getSet(resign.Set).getIndexes()
	attested := packed.FindAttested(resign.Attestations, len(indexes))
	var selected BestChange
	for position := range resign.Members.Positions(len(indexes)) {
		index := indexes[position]
		stored := t.findOnlyPackedRoute(source, index, position)
		if stored == nil || resign.Excluded.Contains(index) {
			remaining.Add(position)
			continue
		}
		move := t.findMove(GroupID(stored.reference))
		if move == nil { // Planning allocates, which may move the candidates.
			move = t.planMove(GroupID(stored.reference), stored.getState())
			stored = t.findOnlyPackedRoute(source, index, position)
		}
		isValid := move.state == model.RouteValid
		if move.to == 0 || stored.getState() != move.state || isValid && !attested.Contains(position) {
			remaining.Add(position)
			continue
		}
		stored.reference = uint32(move.to)
		move.routeCount++
		move.lastIndex = index
		r.scope.add(index)
		if isValid {
			r.indexes = append(r.indexes, index)
		}
		if stored.isSelected() && move.hasNewKeys {
			t.addResignedBest(&selected, index)
		}
	}
	t.addResignedBest(&selected, NoIndex)
	t.finishMoves()
	return len(r.indexes), remaining
}

// findOnlyPackedRoute returns source's route to a prefix, if it has one only, which is packed at position and not retained.
func (t *ReadTx) findOnlyPackedRoute(source *Source, index Index, position uint8) (found *candidate) {
	if index >= t.prefixes.limit {
		return nil
	}
	candidates := t.getCandidates(index)
	for number := range candidates {
		if candidates[number].source != source.number {
			continue
		}
		if found != nil {
			return nil
		}
		found = &candidates[number]
	}
	if found == nil || found.flags&(flagPacked|flagGeneration) != flagPacked|source.generation || found.getPosition() != position {
		return nil
	}
	return found
}

func (t *Tx) findMove(from GroupID) *groupMove {
	if slot, moves := int(t.getGroup(from).resignSlot), t.resigner.moves; slot < len(moves) && moves[slot].from == from {
		return &moves[slot]
	}
	return nil
}

// planMove is called at most once for each member of a set, so a slot fits in a byte.
func (t *Tx) planMove(from GroupID, state model.RouteState) *groupMove {
	r, group := &t.resigner, t.getGroup(from)
	group.resignSlot = uint8(len(r.moves))
	r.moves = append(r.moves, groupMove{from: from, state: state})
	move, fixed := &r.moves[group.resignSlot], *group
	if fixed.reason == 0 {
		move.state = model.RouteValid
	}
	rekeyedCount := t.CountRekeyedHops(fixed.path, r.Hops)
	if fixed.set != r.Set || rekeyedCount < 0 || rekeyedCount > len(r.attestations) {
		return move
	}
	attestations := append(append(make([]uint32, 0, bgpsec.MaxHops), r.attestations...), group.getAttestations()[len(r.attestations):]...)
	fixed.path = t.rekeyPath(r.source, fixed.path, r.Hops[:rekeyedCount])
	defer t.ReleasePath(fixed.path)
	move.hasNewKeys = rekeyedCount > 0
	if move.hasNewKeys {
		fixed.changedHopCount = uint8(rekeyedCount)
	}
	for _, earlier := range r.moves[:min(len(r.moves)-1, maxMergeAttemptCount)] {
		if earlier.to == 0 {
			continue
		}
		if equal := t.getGroup(earlier.to); equal.path == fixed.path && equal.reason == fixed.reason &&
			slices.Equal(equal.getAttestations(), attestations) {
			equal.referenceCount++
			equal.changedHopCount = max(equal.changedHopCount, fixed.changedHopCount)
			move.to = earlier.to
			return move
		}
	}
	fixed.referenceCount = 1
	move.to = t.allocateGroup(fixed, attestations, 0)
	return move
}

// addResignedBest collects prefixes in word, which it publishes when index is in another.
func (t *Tx) addResignedBest(word *BestChange, index Index) {
	if word.Mask != 0 && word.WordIndex != int(index/64) {
		word.Source, word.Kind = t.resigner.source, ChangeSignatures
		t.bestChanges = append(t.bestChanges, *word)
		word.Mask = 0
	}
	word.WordIndex = int(index / 64)
	word.Mask |= 1 << (index % 64)
}

func (t *Tx) finishMoves() {
	r := &t.resigner
	for _, move := range r.moves {
		if move.routeCount > 0 {
			t.getGroup(move.to).referenceCount += move.routeCount
			t.countKeys(move.lastIndex, t.getGroup(move.to).path, move.state, int32(move.routeCount))
			t.extendKeyScopes(t.getGroup(move.to).path, &r.scope)
			t.countKeys(move.lastIndex, t.getGroup(move.from).path, move.state, -int32(move.routeCount))
			t.releaseGroup(move.from, move.routeCount)
			t.hasChangedRoutes, t.hasResigned = true, true
		}
	}
	for _, move := range r.moves {
		if move.to != 0 {
			t.releaseGroup(move.to, 1)
		}
	}
	t.releaseAttestations(r.attestations)
	if t.observer != nil && len(r.indexes) > 0 {
		t.observer.OnPackedResign(t, r.source, r.indexes)
	}
	r.PackedResign, r.source = nil, nil
}

// CountRekeyedHops returns the number of most recent hops that include all in which the SKIs of a stored path and
// of hops differ. It returns -1 if the two differ in anything else.
func (t *ReadTx) CountRekeyedHops(path PathID, hops []bgpsec.Hop) (count int) {
	storedHops := t.getRecord(path).getHops()
	if len(storedHops) != len(hops) {
		return -1
	}
	for number, stored := range storedHops {
		hop, key := &hops[number], t.getHopKey(stored)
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
