package rib

import (
	"runtime"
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
	group.hopCount = uint8(len(attestations))
	copy(group.getAttestations(), attestations)
	t.attestations.addReferences(attestations)
	t.getRecord(fixed.path).referenceCount++
	t.getSet(fixed.set).referenceCount++
	return id
}

// AddGroup returns a group for Announcement, with a reference that the caller must release in the same
// transaction. It returns 0 when the table is full.
func (t *Tx) AddGroup(path PathID, reason policy.Reason, set SetID, attestations []packed.Attestation) GroupID {
	if t.groups.isFull() || t.attestations.words.isFull() {
		return 0
	}
	offsets := make([]uint32, 0, bgpsec.MaxHops)
	for index := range attestations {
		offsets = append(offsets, t.attestations.intern(&attestations[index]))
	}
	defer t.attestations.releaseAll(offsets)
	fixed := packedGroup{path: path, set: set, referenceCount: 1, changedHopCount: uint8(len(offsets)), reason: reason}
	return t.allocateGroup(fixed, offsets, 0)
}

// ReleaseGroup drops the reference from AddGroup.
func (t *Tx) ReleaseGroup(id GroupID) { t.releaseGroup(id, 1) }

func (t *Tx) releaseGroup(id GroupID, count uint32) {
	group := t.getGroup(id)
	group.referenceCount -= count
	if group.referenceCount == 0 {
		t.attestations.releaseAll(group.getAttestations())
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
	fixed := *group
	attestations := append(make([]uint32, 0, bgpsec.MaxHops), group.getAttestations()...)
	fixed.referenceCount = 1
	return t.allocateGroup(fixed, attestations, pendingTimesWords)
}

// haveEqualAttestations reports whether two groups with the same path have the same set and equal attestations.
func (t *ReadTx) haveEqualAttestations(left, right *packedGroup) bool {
	return left.set == right.set && slices.EqualFunc(left.getAttestations(), right.getAttestations(), func(left, right uint32) bool {
		return left == right || t.attestations.load(left).Equal(t.attestations.load(right))
	})
}

// ShareAttestations reports whether two groups have the same set, and the same stored attestations on their hopCount
// most recent hops. Both must have that many.
func (t *ReadTx) ShareAttestations(left, right GroupID, hopCount int) bool {
	leftGroup, rightGroup := t.getGroup(left), t.getGroup(right)
	return leftGroup.set == rightGroup.set && slices.Equal(leftGroup.getAttestations()[:hopCount], rightGroup.getAttestations()[:hopCount])
}

// GetGroupSet returns the set of a group.
func (t *ReadTx) GetGroupSet(id GroupID) SetID { return t.getGroup(id).set }

// GetGroupChangedHopCount is GetChangedHopCount for the routes of a group.
func (t *ReadTx) GetGroupChangedHopCount(id GroupID) int { return int(t.getGroup(id).changedHopCount) }

// AppendAttestations appends those of a group's hopCount most recent hops, or of all if it has fewer.
func (t *ReadTx) AppendAttestations(dst []packed.Attestation, id GroupID, hopCount int) []packed.Attestation {
	offsets := t.getGroup(id).getAttestations()
	for _, offset := range offsets[:min(hopCount, len(offsets))] {
		dst = append(dst, t.attestations.load(offset))
	}
	return dst
}

// prefetchCandidates loads the candidates of indexes. The loads of each pass are independent, so their cache misses overlap.
func (t *ReadTx) prefetchCandidates(indexes []Index) {
	var sum uint64
	for _, index := range indexes {
		sum += uint64(t.entries.items[index].flags)
	}
	for _, index := range indexes {
		if entry := t.entries.items[index]; entry.flags&flagList != 0 {
			sum += t.words.items[entry.reference]
		}
	}
	runtime.KeepAlive(sum)
}

// AppendSelectedOn appends the members of filter whose selected route is packed on a set, in the order of the set.
func (t *ReadTx) AppendSelectedOn(dst []Index, set SetID, filter *Set) []Index {
	start := len(dst)
	indexes := t.getSet(set).getIndexes()
	for _, index := range indexes {
		if filter.Contains(index) {
			dst = append(dst, index)
		}
	}
	t.prefetchCandidates(dst[start:])
	var groups [packed.MaxSetSize]GroupID
	count := 0
	for _, index := range dst[start:] {
		if best := t.getSelected(index); best.isPacked() {
			dst[start+count] = index
			groups[count] = GroupID(best.reference)
			count++
		}
	}
	selected := dst[:start]
	for number, group := range groups[:count] {
		if t.getGroup(group).set == set {
			selected = append(selected, dst[start+number])
		}
	}
	return selected
}
