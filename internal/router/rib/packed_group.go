package rib

import (
	"slices"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/policy"
)

// GroupID names what packed routes of one source share: a path, a set, and one attestation per hop.
// Like a PathID, it is valid within one transaction. Zero stands for none.
type GroupID uint32

// packedGroup is followed in memory by the offset in ReadTx.attestations of each hop's attestation. A pending route
// has a group of its own, which ends with pendingTimes. A group holds one reference to each of its parts.
type packedGroup struct {
	path PathID
	set  SetID
	// referenceCount counts the routes, and the caller of AddGroup.
	referenceCount uint32
	hopCount       uint8
	// changedHopCount is the number of most recent hops that include all whose key the last re-sign changed.
	changedHopCount uint8
	reason          policy.Reason
	// resignSlot is scratch memory of ResignPacked.
	resignSlot uint8
}

const (
	packedGroupSize = int(unsafe.Sizeof(packedGroup{}))
	offsetSize      = int(unsafe.Sizeof(uint32(0)))
)

func (t *ReadTx) getGroup(id GroupID) *packedGroup {
	return (*packedGroup)(unsafe.Pointer(&t.groups.items[id]))
}

func (g *packedGroup) getAttestations() []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Add(unsafe.Pointer(g), packedGroupSize)), g.hopCount)
}

// getCandidateSet returns 0 for a route that is not packed.
func (t *ReadTx) getCandidateSet(stored candidate) SetID {
	if stored.isPacked() {
		return t.getGroup(GroupID(stored.reference)).set
	}
	return 0
}

// allocateGroup acquires the parts of a new group. attestations must not be in the arena of groups.
func (t *Tx) allocateGroup(fixed packedGroup, attestations []uint32, extraWords int) GroupID {
	id := GroupID(t.groups.allocate((packedGroupSize+len(attestations)*offsetSize+wordSize-1)/wordSize + extraWords))
	group := t.getGroup(id)
	*group = fixed
	group.hopCount, group.resignSlot = uint8(len(attestations)), 0
	copy(group.getAttestations(), attestations)
	for _, offset := range attestations {
		t.attestations.getEntry(offset).referenceCount++
	}
	t.getRecord(fixed.path).referenceCount++
	t.getSet(fixed.set).referenceCount++
	return id
}

func (t *Tx) internAttestations(offsets []uint32, attestations []packed.Attestation) []uint32 {
	for index := range attestations {
		offset, _ := t.attestations.acquire(&attestations[index])
		offsets = append(offsets, offset)
	}
	return offsets
}

func (t *Tx) releaseAttestations(offsets []uint32) {
	for _, offset := range offsets {
		t.attestations.release(offset)
	}
}

// AddGroup returns a group for Announcement, with a reference that the caller must release in the same
// transaction. It returns 0 when the table is full.
func (t *Tx) AddGroup(path PathID, reason policy.Reason, set SetID, attestations []packed.Attestation) GroupID {
	if t.groups.isFull() || t.attestations.words.isFull() {
		return 0
	}
	offsets := t.internAttestations(make([]uint32, 0, bgpsec.MaxHops), attestations)
	defer t.releaseAttestations(offsets)
	return t.allocateGroup(packedGroup{path: path, set: set, referenceCount: 1, changedHopCount: uint8(len(offsets)), reason: reason}, offsets, 0)
}

// ReleaseGroup drops the reference from AddGroup.
func (t *Tx) ReleaseGroup(id GroupID) { t.releaseGroup(id, 1) }

func (t *Tx) releaseGroup(id GroupID, count uint32) {
	group := t.getGroup(id)
	group.referenceCount -= count
	if group.referenceCount == 0 {
		t.releaseAttestations(group.getAttestations())
		t.ReleaseSet(group.set)
		t.ReleasePath(group.path)
		t.groups.release(uint32(id))
	}
}

// acquireGroup returns the group in which to store a route, with a reference for it.
func (t *Tx) acquireGroup(index Index, route *Announcement, isPending bool) GroupID {
	group := t.getGroup(route.Group)
	t.getSet(group.set).getIndexes()[route.Position] = index
	if !isPending {
		group.referenceCount++
		return route.Group
	}
	fixed, attestations := *group, append(make([]uint32, 0, bgpsec.MaxHops), group.getAttestations()...)
	fixed.referenceCount = 1
	return t.allocateGroup(fixed, attestations, pendingTimesWords)
}

// HaveSameAttestations reports whether two groups have the same set, and equal attestations on their hopCount most
// recent hops. Both must have that many.
func (t *ReadTx) HaveSameAttestations(left, right GroupID, hopCount int) bool {
	leftGroup, rightGroup := t.getGroup(left), t.getGroup(right)
	return leftGroup.set == rightGroup.set && slices.Equal(leftGroup.getAttestations()[:hopCount], rightGroup.getAttestations()[:hopCount])
}

// GetGroupSet returns the set of a group.
func (t *ReadTx) GetGroupSet(id GroupID) SetID { return t.getGroup(id).set }

// AppendAttestations appends those of a group's hopCount most recent hops, or of all if it has fewer.
func (t *ReadTx) AppendAttestations(dst []packed.Attestation, id GroupID, hopCount int) []packed.Attestation {
	offsets := t.getGroup(id).getAttestations()
	for _, offset := range offsets[:min(hopCount, len(offsets))] {
		dst = append(dst, t.attestations.getEntry(offset).id)
	}
	return dst
}

// AppendSelectedOn appends the members of filter whose selected route is packed on a set, in the order of the set.
func (t *ReadTx) AppendSelectedOn(dst []Index, set SetID, filter *Set) []Index {
	var known GroupID
	for position, index := range t.getSet(set).getIndexes() {
		if !filter.Contains(index) {
			continue
		}
		best := t.getSelected(index)
		if !best.isPacked() || int(best.getPosition()) != position {
			continue
		}
		if GroupID(best.reference) == known || t.getGroup(GroupID(best.reference)).set == set {
			dst, known = append(dst, index), GroupID(best.reference)
		}
	}
	return dst
}
