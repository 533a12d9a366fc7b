package rib

import (
	"slices"

	"pathseal.example/pathseal/internal/bgp/packed"
)

// treeStore numbers the trees of stored attestations, because an arena cannot hold pointers.
type treeStore struct {
	slots     []treeSlot
	freeSlots []uint32
	// recentSlots is direct-mapped by tree. A collision costs only another slot for the same tree.
	recentSlots [256]uint32
}

type treeSlot struct {
	tree           *packed.Tree
	referenceCount uint32
}

// acquireSlot returns a slot that holds tree, with a reference.
func (s *treeStore) acquireSlot(tree *packed.Tree) uint32 {
	recent := &s.recentSlots[tree.GetCacheIndex()]
	if int(*recent) >= len(s.slots) || s.slots[*recent].tree != tree {
		if last := len(s.freeSlots) - 1; last >= 0 {
			*recent, s.freeSlots = s.freeSlots[last], s.freeSlots[:last]
		} else {
			*recent, s.slots = uint32(len(s.slots)), append(s.slots, treeSlot{})
		}
		s.slots[*recent].tree = tree
	}
	s.slots[*recent].referenceCount++
	return *recent
}

func (s *treeStore) releaseSlot(number uint32) {
	slot := &s.slots[number]
	slot.referenceCount--
	if slot.referenceCount == 0 {
		slot.tree = nil
		s.freeSlots = append(s.freeSlots, number)
	}
}

// HasTrees reports whether a stored attestation is a leaf of a tree.
func (t *ReadTx) HasTrees() bool {
	return len(t.attestations.trees.slots) > len(t.attestations.trees.freeSlots)
}

// HasLeaf reports whether an attestation of a group is a leaf of a tree.
func (t *ReadTx) HasLeaf(id GroupID) bool {
	return slices.ContainsFunc(t.getGroup(id).getAttestations(), func(offset uint32) bool { return t.attestations.getStored(offset).isLeaf() })
}
