package rib

import (
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
)

// MergeIntoGroup moves source's other valid routes with the set and path of a group to that group, which frees the
// attestations that earlier changes have left. attested holds the members that every attestation of the group selects.
// Nothing moves unless the group has a valid route, because only that shows that its signatures are correct.
// The caller must hold the reference from AddGroup. It returns the number of members that it has visited.
//
// No subscriber is told: an attestation covers no other, so those that peers have remain valid.
func (t *Tx) MergeIntoGroup(source *Source, id GroupID, attested *packed.Bitmap) (visitedCount int) {
	group := t.getGroup(id)
	if routeCount := int(group.referenceCount) - 1; routeCount == 0 || routeCount >= attested.Count() {
		return 0
	}
	indexes := t.getSet(group.set).getIndexes()
	others := make([]*candidate, 0, packed.MaxSetSize)
	hasValidRoute := false
	lastDiffering := GroupID(0)
	for position := range attested.Positions(len(indexes)) {
		visitedCount++
		index := indexes[position]
		if index >= t.prefixes.limit {
			continue
		}
		stored, number := t.findOnlyPackedRoute(source, index, position)
		if stored.getState() != model.RouteValid {
			continue
		}
		switch otherID := GroupID(stored.reference); {
		case otherID == id:
			hasValidRoute = true
		case otherID == lastDiffering:
		case t.haveSameSetAndPath(group, t.getGroup(otherID)):
			others = append(others, &t.getCandidates(index)[number])
		default:
			lastDiffering = otherID
		}
	}
	if hasValidRoute {
		group.referenceCount += uint32(len(others))
		for _, stored := range others {
			t.releaseGroup(GroupID(stored.reference), 1)
			stored.reference = uint32(id)
		}
	}
	return visitedCount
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

func (t *ReadTx) haveSameSetAndPath(left, right *packedGroup) bool {
	return left.set == right.set && left.reason == right.reason && t.isSamePath(left.path, right.path)
}

// CountGroupRoutes returns the number of routes of a group.
func (t *ReadTx) CountGroupRoutes(id GroupID) int { return int(t.getGroup(id).referenceCount) }

// FindSelectedInGroup returns the members whose selected route is valid and in a group, and for which their bit is
// set in the result of filter. It calls filter with one word of a Set at a time.
func (t *ReadTx) FindSelectedInGroup(id GroupID, filter func(wordIndex int) uint64) (members packed.Bitmap) {
	wordIndex, mask := -1, uint64(0)
	for position, index := range t.getSet(t.getGroup(id).set).getIndexes() {
		if index >= t.prefixes.limit {
			continue
		}
		if best := t.getSelected(index); best.getMember() != (Member{id, uint8(position)}) || best.getState() != model.RouteValid {
			continue
		}
		if wordIndex != int(index/64) {
			wordIndex = int(index / 64)
			mask = filter(wordIndex)
		}
		if mask>>(index%64)&1 != 0 {
			members.Add(uint8(position))
		}
	}
	return members
}

// GetGroupPath returns the path of a group.
func (t *ReadTx) GetGroupPath(id GroupID) PathID { return t.getGroup(id).path }
