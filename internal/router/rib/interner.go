package rib

import (
	"hash/maphash"
	"iter"
	"unsafe"
)

const minSlotCount = 512

// offsetIndex is an open-addressing hash table of arena offsets. A slot holds hash<<32 | offset.
type offsetIndex struct {
	slots array[uint64]
	count int
}

// find returns the offset with the given hash for which matches is true, or 0.
func (x *offsetIndex) find(hash uint32, matches func(offset uint32) bool) uint32 {
	slots := x.slots.items
	mask := uint32(len(x.slots.items) - 1)
	for position := hash & mask; x.count > 0 && slots[position] != 0; position = (position + 1) & mask {
		if slot := slots[position]; uint32(slot>>32) == hash && matches(uint32(slot)) {
			return uint32(slot)
		}
	}
	return 0
}

func (x *offsetIndex) insert(hash, offset uint32) {
	if 4*x.count >= 3*len(x.slots.items) {
		x.resize(max(2*len(x.slots.items), minSlotCount))
	}
	x.fillSlot(uint64(hash)<<32 | uint64(offset))
	x.count++
}

func (x *offsetIndex) fillSlot(slot uint64) {
	mask := uint64(len(x.slots.items) - 1)
	position := slot >> 32 & mask
	for x.slots.items[position] != 0 {
		position = (position + 1) & mask
	}
	x.slots.items[position] = slot
}

func (x *offsetIndex) remove(hash, offset uint32) {
	removeSlot(x.slots.items, uint64(hash)<<32|uint64(offset), func(slot uint64) uint32 { return uint32(slot >> 32) })
	x.count--
	if length := len(x.slots.items); length >= 4*minSlotCount && 16*x.count < length {
		x.resize(length / 4)
	}
}

func (x *offsetIndex) resize(slotCount int) {
	previous := x.slots
	x.slots = array[uint64]{}
	x.slots.grow(slotCount)
	// Writing first maps each page once; a read would map the zero page and fault again.
	clear(x.slots.items)
	for _, slot := range previous.items {
		if slot != 0 {
			x.fillSlot(slot)
		}
	}
	previous.free()
}

// removeSlot deletes from a linear-probing table by shifting later entries back, so that lookups need no tombstones.
func removeSlot[Slot uint32 | uint64](slots []Slot, removed Slot, getHash func(Slot) uint32) {
	mask := uint32(len(slots) - 1)
	empty := getHash(removed) & mask
	for slots[empty] != removed {
		empty = (empty + 1) & mask
	}
	for position := (empty + 1) & mask; slots[position] != 0; position = (position + 1) & mask {
		if probeDistance := (position - getHash(slots[position])) & mask; probeDistance >= (position-empty)&mask {
			slots[empty] = slots[position]
			empty = position
		}
	}
	slots[empty] = 0
}

var hashSeed = maphash.MakeSeed()

type internedEntry[ID comparable, Value any] struct {
	id             ID
	referenceCount uint32
	value          Value
}

// interner gives each distinct ID a fixed offset, and a Value, for as long as it is referenced.
// Neither type may contain pointers.
type interner[ID comparable, Value any] struct {
	words        arena
	index        offsetIndex
	removalCount uint64
}

func (s *interner[ID, Value]) getEntry(offset uint32) *internedEntry[ID, Value] {
	return (*internedEntry[ID, Value])(unsafe.Pointer(&s.words.items[offset]))
}

// find returns the offset of id, or 0.
func (s *interner[ID, Value]) find(id *ID) (offset, hash uint32) {
	hash = uint32(maphash.Comparable(hashSeed, *id))
	return s.index.find(hash, func(offset uint32) bool { return s.getEntry(offset).id == *id }), hash
}

// acquire adds a reference. A new entry has the zero Value.
func (s *interner[ID, Value]) acquire(id *ID) (offset uint32, isNew bool) {
	offset, hash := s.find(id)
	isNew = offset == 0
	if isNew {
		offset = s.words.allocate(int(unsafe.Sizeof(internedEntry[ID, Value]{})+wordSize-1) / wordSize)
		*s.getEntry(offset) = internedEntry[ID, Value]{id: *id}
		s.index.insert(hash, offset)
	}
	s.getEntry(offset).referenceCount++
	return offset, isNew
}

// release drops a reference, and reports whether that removed the entry.
func (s *interner[ID, Value]) release(offset uint32) (isRemoved bool) {
	entry := s.getEntry(offset)
	entry.referenceCount--
	if entry.referenceCount > 0 {
		return false
	}
	s.index.remove(uint32(maphash.Comparable(hashSeed, entry.id)), offset)
	s.words.release(offset)
	s.removalCount++
	return true
}

func (s *interner[ID, Value]) all() iter.Seq[*internedEntry[ID, Value]] {
	return func(yield func(*internedEntry[ID, Value]) bool) {
		for _, slot := range s.index.slots.items {
			if slot != 0 && !yield(s.getEntry(uint32(slot))) {
				return
			}
		}
	}
}
