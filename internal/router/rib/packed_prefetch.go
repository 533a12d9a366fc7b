package rib

import (
	"runtime"

	"pathseal.example/pathseal/internal/bgp/packed"
)

const cacheLineWords = 64 / wordSize

// resignPrefetcher is scratch memory of FindSets and PrefetchResigns.
type resignPrefetcher struct {
	indexes         []Index
	groups, offsets []uint32
}

// prefetchWords loads words of an arena. The loop is so short that many of its cache misses overlap.
func (a *arena) prefetchWords(offsets []uint32) {
	words := a.items
	var sum uint64
	for _, offset := range offsets {
		sum += words[offset]
	}
	runtime.KeepAlive(sum)
}

// prefetchGroups loads groups, their sets, and the attestations that their last re-sign changed.
func (t *ReadTx) prefetchGroups(groups []uint32) {
	t.groups.prefetchWords(groups)
	offsets := make([]uint32, 0, 8*PrefetchLength)
	for _, id := range groups {
		set := uint32(t.getGroup(GroupID(id)).set)
		offsets = append(offsets, set, set+uint32(storedSetSize/wordSize))
	}
	t.sets.words.prefetchWords(offsets)
	offsets = offsets[:0]
	lastWord := uint32(len(t.attestations.words.items) - 1) // The block of a leaf is shorter, and can end the arena.
	for _, id := range groups {
		group := t.getGroup(GroupID(id))
		for _, offset := range group.getAttestations()[:group.changedHopCount] {
			offsets = append(offsets, offset, min(offset+uint32(attestationWords-bitmapWords-1), lastWord))
		}
	}
	t.attestations.words.prefetchWords(offsets)
}

// FindSets sets the Set of each re-sign to FindSet of the hash that getHash returns for its position.
func (t *Tx) FindSets(resigns []PackedResign, getHash func(position int) *packed.SetHash) {
	p := &t.resigner.prefetcher
	p.offsets = p.offsets[:0]
	for position := range resigns {
		p.offsets = append(p.offsets, hashSetName(getHash(position)))
	}
	t.sets.index.guessOffsets(p.offsets)
	if t.sets.index.count > 0 {
		t.sets.words.prefetchWords(p.offsets)
	}
	for position := range resigns {
		id := SetID(p.offsets[position])
		if hash := getHash(position); id != 0 && t.getSet(id).hash != *hash {
			id = t.FindSet(hash)
		}
		resigns[position].Set = id
	}
}

// guessOffsets replaces each hash by the first offset that has it, or by 0.
func (x *offsetIndex) guessOffsets(hashes []uint32) {
	slots := x.slots.items
	var sum uint64
	for position := 0; position < len(hashes) && len(slots) > 0; position++ {
		sum += slots[hashes[position]&uint32(len(slots)-1)]
	}
	runtime.KeepAlive(sum)
	for position, hash := range hashes {
		hashes[position] = x.find(hash, func(uint32) bool { return true })
	}
}

// PrefetchResigns speeds up the calls of ResignPacked for resigns. Their old attestations are five dependent loads away, which
// it follows through the first member of each. Each step is taken for all re-signs at once, so that the cache misses overlap.
func (t *Tx) PrefetchResigns(source *Source, resigns []PackedResign) {
	p := &t.resigner.prefetcher
	p.offsets = p.offsets[:0]
	for number := range resigns {
		if set := resigns[number].Set; set != 0 && (number == 0 || set != resigns[number-1].Set) {
			for word := (storedSetSize + int(t.getSet(set).size)*offsetSize - 1) / wordSize; word > 0; word -= cacheLineWords {
				p.offsets = append(p.offsets, uint32(set)+uint32(word))
			}
		}
	}
	t.sets.words.prefetchWords(p.offsets)
	p.indexes = p.indexes[:0]
	for number := range resigns {
		if resign := &resigns[number]; resign.Set != 0 {
			indexes := t.getSet(resign.Set).getIndexes()
			if position := resign.Members.FindFirst(); position < len(indexes) && indexes[position] < t.prefixes.limit {
				p.indexes = append(p.indexes, indexes[position])
			}
		}
	}
	t.prefetchCandidates(p.indexes)
	p.groups = p.groups[:0]
	for _, index := range p.indexes {
		for _, stored := range t.getCandidates(index) {
			if stored.source == source.number && stored.isPacked() {
				p.groups = append(p.groups, stored.reference)
			}
		}
	}
	t.groups.prefetchWords(p.groups)
	p.offsets = p.offsets[:0]
	for _, group := range p.groups {
		offsets := t.getGroup(GroupID(group)).getAttestations()
		p.offsets = append(p.offsets, offsets[:min(len(offsets), len(resigns[0].Attestations))]...)
	}
	t.attestations.words.prefetchWords(p.offsets)
}
