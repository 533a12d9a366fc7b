package rib

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"unsafe"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
)

// Flags are the boolean attributes of a route.
type Flags uint8

// The flags. FlagNoExport and FlagNoAdvertise mirror the well-known communities.
const (
	FlagMED Flags = 1 << iota
	FlagNoExport
	FlagNoAdvertise
	// FlagSignedOrigin marks a route without hops that an iBGP peer with BGPsec originated.
	FlagSignedOrigin
)

// Header holds the fixed-size attributes of a route. Few values occur, so they are interned apart.
type Header struct {
	LocalPref   uint32
	MED         uint32
	NeighborASN uint32
	NextHop     [16]byte
	// PathLength is the AS path length. On a local route it is the prepend count.
	PathLength uint16
	Origin     uint8
	Flags      Flags
}

// Attributes is everything about a route but its prefix and signatures.
// A signed route has Hops and no ASPath.
type Attributes struct {
	Header
	Hops       []bgpsec.Hop
	ASPath     []byte
	Transitive []byte
}

// GetOriginASN returns the last AS of the AS_PATH, reconstructed for a signed route, or 0 if
// that ends with an AS_SET. An empty path gives ownASN.
func (a *Attributes) GetOriginASN(ownASN uint32) uint32 {
	for index := len(a.Hops) - 1; index >= 0; index-- {
		if a.Hops[index].PCount > 0 {
			return a.Hops[index].ASN
		}
	}
	if len(a.ASPath) == 0 {
		return ownASN
	}
	asn, _ := bgp.GetOriginASN(a.ASPath)
	return asn
}

// AttributesID names interned Attributes. Equal attributes have the same ID.
type AttributesID uint32

// record is the stored form of Attributes. Its hops, AS path and transitive attributes follow it in memory.
type record struct {
	referenceCount                          uint32
	header                                  uint32
	hopCount, asPathSize, transitiveSize, _ uint16
}

type storedHop struct {
	key           [4]byte // bytes, so that the struct needs no padding
	pCount, flags uint8
}

func (h *storedHop) getKey() uint32 { return binary.NativeEndian.Uint32(h.key[:]) }

const (
	recordSize    = int(unsafe.Sizeof(record{}))
	contentOffset = int(unsafe.Offsetof(record{}.header))
	storedHopSize = int(unsafe.Sizeof(storedHop{}))
	// maxRecordWords keeps every AttributesID within the bits that a Route has for it.
	maxRecordWords = 1<<(32-stateBits) - 1<<16
)

func (r *record) getSize() int {
	return recordSize + int(r.hopCount)*storedHopSize + int(r.asPathSize) + int(r.transitiveSize)
}

func (r *record) getWordCount() int { return (r.getSize() + 7) / 8 }

func (r *record) getBytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), r.getSize()) }

func (r *record) getHops() []storedHop {
	return unsafe.Slice((*storedHop)(unsafe.Add(unsafe.Pointer(r), recordSize)), r.hopCount)
}

// getTail returns the AS path followed by the transitive attributes.
func (r *record) getTail() []byte { return r.getBytes()[recordSize+int(r.hopCount)*storedHopSize:] }

// attributeStore interns and reference-counts attributes.
type attributeStore struct {
	words arena[uint64]
	// slots is an open-addressing hash table of hash<<32 | ID.
	slots    array[uint64]
	count    int
	medCount int
	seed     maphash.Seed
	scratch  []uint64
}

func (s *attributeStore) hashRecord(stored *record) uint64 {
	return maphash.Bytes(s.seed, stored.getBytes()[contentOffset:])
}

func (t *Table) getRecord(id AttributesID) *record {
	return (*record)(unsafe.Pointer(&t.attributes.words.items[id]))
}

// encodeRecord builds the stored form in scratch memory, holding a reference to its header and keys.
func (t *Table) encodeRecord(attributes *Attributes) *record {
	fixed := record{
		referenceCount: 1, header: t.headers.acquire(attributes.Header), hopCount: uint16(len(attributes.Hops)),
		asPathSize: uint16(len(attributes.ASPath)), transitiveSize: uint16(len(attributes.Transitive)),
	}
	store := &t.attributes
	store.scratch = slices.Grow(store.scratch[:0], fixed.getWordCount()+1)[:fixed.getWordCount()]
	encoded := (*record)(unsafe.Pointer(&store.scratch[0]))
	*encoded = fixed
	hops := encoded.getHops()
	for index := range hops {
		hop := &attributes.Hops[index]
		hops[index] = storedHop{pCount: hop.PCount, flags: hop.Flags}
		binary.NativeEndian.PutUint32(hops[index].key[:], t.keys.acquire(model.KeyID{ASN: hop.ASN, SKI: hop.SKI}))
	}
	tail := encoded.getTail()
	copy(tail[copy(tail, attributes.ASPath):], attributes.Transitive)
	return encoded
}

// Intern returns the ID of attributes with a reference that the caller must Release.
// It returns 0 when the store, 4 GiB of distinct attributes, is full.
func (t *Table) Intern(attributes *Attributes) AttributesID {
	store := &t.attributes
	if 4*store.count >= 3*len(store.slots.items) {
		store.growSlots()
	}
	encoded := t.encodeRecord(attributes)
	hash := uint32(store.hashRecord(encoded))
	slots, mask := store.slots.items, uint32(len(store.slots.items)-1)
	position := hash & mask
	for ; slots[position] != 0; position = (position + 1) & mask {
		id := AttributesID(slots[position])
		if uint32(slots[position]>>32) == hash &&
			bytes.Equal(t.getRecord(id).getBytes()[contentOffset:], encoded.getBytes()[contentOffset:]) {
			t.getRecord(id).referenceCount++
			t.releaseParts(encoded)
			return id
		}
	}
	offset := store.words.allocate(len(store.scratch))
	if offset > maxRecordWords {
		store.words.release(offset, len(store.scratch))
		t.releaseParts(encoded)
		return 0
	}
	copy(store.words.items[offset:], store.scratch)
	slots[position] = uint64(hash)<<32 | uint64(offset)
	store.count++
	store.medCount += int(attributes.Flags & FlagMED)
	return AttributesID(offset)
}

func (t *Table) releaseParts(stored *record) {
	t.headers.release(stored.header)
	for _, hop := range stored.getHops() {
		t.keys.release(hop.getKey())
	}
}

// Release drops a reference from Intern.
func (t *Table) Release(id AttributesID) {
	stored := t.getRecord(id)
	if stored.referenceCount--; stored.referenceCount > 0 {
		return
	}
	store := &t.attributes
	store.medCount -= int(t.GetHeader(id).Flags & FlagMED)
	t.releaseParts(stored)
	store.removeSlot(uint32(store.hashRecord(stored)), id)
	store.count--
	store.words.release(uint32(id), stored.getWordCount())
}

func (s *attributeStore) growSlots() {
	previous := s.slots
	s.slots = array[uint64]{}
	s.slots.growDense(max(2*len(previous.items), 512))
	clear(s.slots.items)
	mask := uint64(len(s.slots.items) - 1)
	for _, slot := range previous.items {
		position := slot >> 32 & mask
		for slot != 0 && s.slots.items[position] != 0 {
			position = (position + 1) & mask
		}
		s.slots.items[position] |= slot
	}
	previous.free()
}

// removeSlot deletes by shifting later entries back, so that lookups need no tombstones.
func (s *attributeStore) removeSlot(hash uint32, id AttributesID) {
	slots, mask := s.slots.items, uint32(len(s.slots.items)-1)
	empty := hash & mask
	for AttributesID(slots[empty]) != id {
		empty = (empty + 1) & mask
	}
	for position := (empty + 1) & mask; slots[position] != 0; position = (position + 1) & mask {
		if probeDistance := (position - uint32(slots[position]>>32)) & mask; probeDistance >= (position-empty)&mask {
			slots[empty], empty = slots[position], position
		}
	}
	slots[empty] = 0
}

// GetHeader returns the fixed-size attributes. The pointer is valid until the table changes.
func (t *Table) GetHeader(id AttributesID) *Header {
	return &t.headers.entries[t.getRecord(id).header].id
}

// GetFingerprint returns a non-zero value that differs between paths, even if id is reused.
func (t *Table) GetFingerprint(id AttributesID) uint64 {
	// The hash covers key indexes, whose meaning changes when one is reused.
	return max(t.attributes.hashRecord(t.getRecord(id))+t.keys.reuseCount, 1)
}

// Load copies interned attributes into attributes, reusing its slices.
func (t *Table) Load(id AttributesID, attributes *Attributes) {
	stored := t.getRecord(id)
	tail := stored.getTail()
	attributes.Header = *t.GetHeader(id)
	attributes.ASPath = append(attributes.ASPath[:0], tail[:stored.asPathSize]...)
	attributes.Transitive = append(attributes.Transitive[:0], tail[stored.asPathSize:]...)
	attributes.Hops = attributes.Hops[:0]
	for _, hop := range stored.getHops() {
		key := &t.keys.entries[hop.getKey()].id
		attributes.Hops = append(attributes.Hops, bgpsec.Hop{ASN: key.ASN, PCount: hop.pCount, Flags: hop.flags, SKI: key.SKI})
	}
}

// ContainsASN reports whether asn is on the path.
func (t *Table) ContainsASN(id AttributesID, asn uint32) bool {
	stored := t.getRecord(id)
	for _, hop := range stored.getHops() {
		if t.keys.entries[hop.getKey()].id.ASN == asn {
			return true
		}
	}
	return bgp.ASPathContains(stored.getTail()[:stored.asPathSize], asn)
}

// IsEqualExceptKeys reports whether two sets of attributes differ at most in the SKIs of their hops.
func (t *Table) IsEqualExceptKeys(leftID, rightID AttributesID) bool {
	if leftID == rightID {
		return true
	}
	left, right := t.getRecord(leftID), t.getRecord(rightID)
	return left.hopCount > 0 && left.header == right.header && bytes.Equal(left.getTail(), right.getTail()) &&
		slices.EqualFunc(left.getHops(), right.getHops(), func(leftHop, rightHop storedHop) bool {
			return leftHop.pCount == rightHop.pCount && leftHop.flags == rightHop.flags &&
				t.keys.entries[leftHop.getKey()].id.ASN == t.keys.entries[rightHop.getKey()].id.ASN
		})
}
