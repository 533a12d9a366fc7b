package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/router/transition"
)

// minPackedCompactedPageCount, 2 MiB, is minCompactedPageCount for each arena of packed routes.
const minPackedCompactedPageCount = 16

func (t *ReadTx) listPackedArenas() [3]*arena {
	return [...]*arena{&t.groups, &t.sets.words, &t.attestations.words}
}

// startPackedEvacuation starts the evacuation of each fragmented arena of packed routes, and reports whether there is one.
func (t *Tx) startPackedEvacuation() (isStarted bool) {
	for _, arena := range t.listPackedArenas() {
		if arena.countSurplusPages() >= arena.getCompactionThreshold(minPackedCompactedPageCount) {
			arena.startEvacuation()
			isStarted = true
		}
	}
	return isStarted
}

// packedEvacuator moves sets, groups and attestations out of evacuating pages. It moves all that belongs to one set
// at once, because only the routes to the set's members refer to it.
type packedEvacuator struct {
	cursor Index
	routes []*candidate
	// groups and attestations map the old offsets of one set to the new ones.
	groups, attestations map[uint32]uint32
}

// evacuatePacked empties the evacuating pages of packed routes in a series of UpdateBulk transactions.
func (t *Table) evacuatePacked() {
	e := packedEvacuator{groups: map[uint32]uint32{}, attestations: map[uint32]uint32{}}
	for hasMore := true; hasMore; {
		hasMore = false
		t.UpdateBulk(transition.CauseLocal, func(tx *Tx) { hasMore = e.evacuateChunk(tx) })
	}
}

// evacuateChunk advances the cursor until it has visited about chunkSize routes, and reports whether prefixes remain.
func (e *packedEvacuator) evacuateChunk(tx *Tx) (hasMore bool) {
	for size := 0; size < chunkSize && e.cursor < tx.prefixes.limit; e.cursor++ {
		candidates := tx.getCandidates(e.cursor)
		for number := range candidates {
			if stored := candidates[number]; stored.isPacked() && tx.hasEvacuatingPart(GroupID(stored.reference)) {
				if size >= chunkSize {
					return true
				}
				size += e.evacuateSet(tx, tx.getCandidateSet(stored))
			}
		}
		size += 1 + len(candidates)
	}
	return e.cursor < tx.prefixes.limit
}

func (t *ReadTx) hasEvacuatingPart(id GroupID) bool {
	group := t.getGroup(id)
	return t.groups.isEvacuating(uint32(id)) || t.sets.words.isEvacuating(uint32(group.set)) ||
		slices.ContainsFunc(group.getAttestations(), t.attestations.words.isEvacuating)
}

// evacuateSet returns the number of routes that it has visited.
func (e *packedEvacuator) evacuateSet(tx *Tx, set SetID) (visitedCount int) {
	e.routes = e.routes[:0]
	for position, index := range tx.getSet(set).getIndexes() {
		if index >= tx.prefixes.limit {
			continue
		}
		candidates := tx.getCandidates(index)
		visitedCount += 1 + len(candidates)
		for number, stored := range candidates {
			if int(stored.getPosition()) == position && tx.getCandidateSet(stored) == set {
				e.routes = append(e.routes, &candidates[number])
			}
		}
	}
	movedSet := SetID(tx.sets.words.evacuate(uint32(set)))
	if movedSet != set {
		hash := hashSetName(&tx.getSet(movedSet).hash)
		tx.sets.index.remove(hash, uint32(set))
		tx.sets.index.insert(hash, uint32(movedSet))
	}
	clear(e.groups)
	clear(e.attestations)
	for _, route := range e.routes {
		moved, isKnown := e.groups[route.reference]
		if !isKnown {
			moved = tx.groups.evacuate(route.reference)
			e.groups[route.reference] = moved
			group := tx.getGroup(GroupID(moved))
			group.set = movedSet
			e.evacuateAttestations(&tx.attestations, group.getAttestations())
		}
		route.reference = moved
	}
	return visitedCount + len(e.groups) + len(e.attestations)
}

// evacuateAttestations moves one reference at a time, because a peer can repeat an attestation on another set.
func (e *packedEvacuator) evacuateAttestations(store *attestationStore, offsets []uint32) {
	for hop, offset := range offsets {
		if !store.words.isEvacuating(offset) {
			continue
		}
		moved, isKnown := e.attestations[offset]
		if isKnown {
			store.addReferences([]uint32{moved})
		} else {
			moved = store.add(new(store.load(offset)))
			e.attestations[offset] = moved
		}
		store.releaseAll(offsets[hop : hop+1])
		offsets[hop] = moved
	}
}
