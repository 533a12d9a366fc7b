package rib

import (
	"hash/maphash"
	"math"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp/packed"
)

// SetID names an interned prefix set. Like a PathID, it is valid within one transaction. Zero stands for none.
type SetID uint32

// NoIndex is the Index of a member of a set to which no route has been stored.
const NoIndex = Index(math.MaxUint32)

// storedSet is followed in memory by one Index for each member, and by the set's encoding.
// An Index is correct while a route to that member is stored on this set. Otherwise it is arbitrary.
type storedSet struct {
	hash                 packed.SetHash
	referenceCount       uint32
	size, encodingLength uint16
}

const storedSetSize = int(unsafe.Sizeof(storedSet{}))

// setStore holds the sets on which routes are stored. All sources share them.
type setStore struct {
	words arena
	index offsetIndex
}

func (t *ReadTx) getSet(id SetID) *storedSet {
	return (*storedSet)(unsafe.Pointer(&t.sets.words.items[id]))
}

func (s *storedSet) getIndexes() []Index {
	return unsafe.Slice((*Index)(unsafe.Add(unsafe.Pointer(s), storedSetSize)), s.size)
}

func (s *storedSet) getEncoding() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(s), storedSetSize+int(s.size)*int(unsafe.Sizeof(NoIndex)))), s.encodingLength)
}

// hashSetName is seeded, because a peer can choose some bits of a set's hash.
func hashSetName(hash *packed.SetHash) uint32 { return uint32(maphash.Bytes(hashSeed, hash[:])) }

// FindSet returns the set with a hash, or 0 if no route is stored on it.
func (t *ReadTx) FindSet(hash *packed.SetHash) SetID {
	return SetID(t.sets.index.find(hashSetName(hash), func(offset uint32) bool { return t.getSet(SetID(offset)).hash == *hash }))
}

// GetSetHash returns the name of a set.
func (t *ReadTx) GetSetHash(id SetID) packed.SetHash { return t.getSet(id).hash }

// GetSetSize returns the number of members of a set, and the length of its encoding.
func (t *ReadTx) GetSetSize(id SetID) (size, encodingLength int) {
	return int(t.getSet(id).size), int(t.getSet(id).encodingLength)
}

// AppendSetEncoding appends the encoding of a set to dst.
func (t *ReadTx) AppendSetEncoding(dst []byte, id SetID) []byte {
	return append(dst, t.getSet(id).getEncoding()...)
}

// AppendSetIndexes appends one value for each member of a set. It is the member's Index if a route to it is
// stored on the set, and otherwise another Index or NoIndex.
func (t *ReadTx) AppendSetIndexes(dst []Index, id SetID) []Index {
	return append(dst, t.getSet(id).getIndexes()...)
}

// InternSet returns the ID of a canonical set that has size members, with a reference that the caller must
// release in the same transaction. It returns 0 when the table is full.
func (t *Tx) InternSet(set *packed.Set, size int) SetID {
	id := t.FindSet(&set.Hash)
	if id == 0 {
		if t.sets.words.isFull() {
			return 0
		}
		byteCount := storedSetSize + size*int(unsafe.Sizeof(NoIndex)) + len(set.Encoding)
		id = SetID(t.sets.words.allocate(roundWordCount((byteCount + wordSize - 1) / wordSize)))
		stored := t.getSet(id)
		*stored = storedSet{hash: set.Hash, size: uint16(size), encodingLength: uint16(len(set.Encoding))}
		for position := range size {
			stored.getIndexes()[position] = NoIndex
		}
		copy(stored.getEncoding(), set.Encoding)
		t.sets.index.insert(hashSetName(&set.Hash), uint32(id))
	}
	t.getSet(id).referenceCount++
	return id
}

// ReleaseSet drops a reference from InternSet.
func (t *Tx) ReleaseSet(id SetID) {
	stored := t.getSet(id)
	stored.referenceCount--
	if stored.referenceCount == 0 {
		t.sets.index.remove(hashSetName(&stored.hash), uint32(id))
		t.sets.words.release(uint32(id))
	}
}
