package rib

import (
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
)

// Index is the dense number of a prefix in a Table.
type Index uint32

// MaxPrefixes is the number of prefixes that a Table can hold.
const MaxPrefixes = 1<<indexBits - 1

const (
	indexBits = 24
	indexMask = 1<<indexBits - 1
	// A prefix of up to maxPackedBits is packed into a key: its address bits, a one bit, zeros, and
	// the family in bit 0. Longer prefixes are rare and are kept in maps.
	maxPackedBits = 62
	freeKey       = 0
	longKey       = 1
)

// prefixIndex maps prefixes to dense indexes and back.
type prefixIndex struct {
	keys array[uint64]
	// slots is an open-addressing hash table of index+1, with eight bits of the hash above it.
	slots        array[uint32]
	seed         uint64
	limit        Index
	freeIndexes  Set
	longIndexes  map[bgp.Prefix]Index
	longPrefixes map[Index]bgp.Prefix
}

func newPrefixIndex() prefixIndex {
	return prefixIndex{seed: rand.Uint64(), longIndexes: map[bgp.Prefix]Index{}, longPrefixes: map[Index]bgp.Prefix{}}
}

func packPrefix(prefix bgp.Prefix) uint64 {
	return prefix.High | 1<<(63-prefix.Bits) | uint64(prefix.Family)
}

func (p *prefixIndex) getPrefix(index Index) bgp.Prefix {
	key := p.keys.items[index]
	if key == longKey {
		return p.longPrefixes[index]
	}
	address := key &^ 1
	return bgp.Prefix{High: address & (address - 1), Bits: uint8(63 - bits.TrailingZeros64(address)), Family: bgp.Family(key & 1)}
}

func (p *prefixIndex) hashKey(key uint64) uint64 {
	high, low := bits.Mul64(key^p.seed, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xbf58476d1ce4e5b9)
	return high ^ low
}

// findSlot returns the slot that holds key, or else the empty one where it belongs, and its tag.
func (p *prefixIndex) findSlot(key uint64) (slot *uint32, tag uint32) {
	hash := p.hashKey(key)
	mask := uint64(len(p.slots.items) - 1)
	tag = uint32(hash>>32) &^ indexMask
	for ; ; hash++ {
		slot = &p.slots.items[hash&mask]
		if *slot == 0 || *slot&^indexMask == tag && p.keys.items[*slot&indexMask-1] == key {
			return slot, tag
		}
	}
}

// PrefetchLength is the number of prefixes that one call of PrefetchPrefixes takes.
const PrefetchLength = 64

// prefetchSlots loads the slots of keys. No branch depends on them, so their cache misses overlap.
func (p *prefixIndex) prefetchSlots(keys []uint64) {
	slots := p.slots.items
	sum := uint32(0)
	for _, key := range keys {
		sum += slots[p.hashKey(key)&uint64(len(slots)-1)]
	}
	runtime.KeepAlive(sum)
}

// PrefetchPrefixes speeds up the next lookups of at most PrefetchLength prefixes.
// It does nothing if they appear to have consecutive indexes from hint.
func (t *ReadTx) PrefetchPrefixes(prefixes []bgp.Prefix, hint Index) {
	keys := make([]uint64, 0, PrefetchLength)
	for _, prefix := range prefixes {
		keys = append(keys, packPrefix(prefix))
	}
	if end := int(hint) + len(keys); end > int(t.prefixes.limit) || !slices.Equal(keys, t.prefixes.keys.items[hint:end]) {
		t.prefixes.prefetchSlots(keys)
	}
}

func (p *prefixIndex) find(prefix bgp.Prefix, hint Index) (Index, bool) {
	if prefix.Bits > maxPackedBits {
		index, found := p.longIndexes[prefix]
		return index, found
	}
	key := packPrefix(prefix)
	if hint < p.limit && p.keys.items[hint] == key {
		return hint, true
	}
	slot, _ := p.findSlot(key)
	return Index(*slot&indexMask - 1), *slot != 0
}

func (p *prefixIndex) isFull() bool {
	return p.freeIndexes.Len() == 0 && int(p.limit) >= min(len(p.keys.items), MaxPrefixes)
}

// insert adds a prefix that is not present to an index that is not full.
func (p *prefixIndex) insert(prefix bgp.Prefix) Index {
	index := p.limit
	if p.freeIndexes.Len() > 0 {
		index = p.freeIndexes.Take(make([]Index, 0, 1), 1)[0]
	} else {
		p.limit++
	}
	if prefix.Bits > maxPackedBits {
		p.keys.items[index] = longKey
		p.longIndexes[prefix] = index
		p.longPrefixes[index] = prefix
	} else {
		p.keys.items[index] = packPrefix(prefix)
		p.fillSlot(index)
	}
	return index
}

func (p *prefixIndex) fillSlot(index Index) {
	slot, tag := p.findSlot(p.keys.items[index])
	*slot = tag | uint32(index+1)
}

// remove frees an index.
func (p *prefixIndex) remove(index Index) {
	if key := p.keys.items[index]; key == longKey {
		delete(p.longIndexes, p.longPrefixes[index])
		delete(p.longPrefixes, index)
	} else {
		slot, _ := p.findSlot(key)
		removeSlot(p.slots.items, *slot, func(slot uint32) uint32 { return uint32(p.hashKey(p.keys.items[slot&indexMask-1])) })
	}
	p.keys.items[index] = freeKey
	p.freeIndexes.Add(index)
}

// rebuild sizes the index for capacity prefixes, a power of two.
func (p *prefixIndex) rebuild(capacity int) {
	p.keys.grow(capacity)
	p.slots.free()
	p.slots.grow(2 * capacity)
	// Writing first maps each page once; a read would map the zero page and fault again.
	clear(p.slots.items)
	for index := range p.limit {
		if index%PrefetchLength == 0 {
			p.prefetchSlots(p.keys.items[index:][:PrefetchLength])
		}
		if p.keys.items[index] > longKey {
			p.fillSlot(index)
		}
	}
}

// GetIndexLimit returns a number above every Index in use.
func (t *ReadTx) GetIndexLimit() Index { return t.prefixes.limit }

// GetPrefix returns the prefix that has the given index.
func (t *ReadTx) GetPrefix(index Index) bgp.Prefix { return t.prefixes.getPrefix(index) }

// FindPrefix returns the index of a known prefix. A correct hint saves the hash lookup; any value is allowed.
func (t *ReadTx) FindPrefix(prefix bgp.Prefix, hint Index) (Index, bool) {
	return t.prefixes.find(prefix, hint)
}

// addPrefix adds an unknown prefix. It fails when the table holds MaxPrefixes.
func (t *Tx) addPrefix(prefix bgp.Prefix) (Index, bool) {
	t.insertsSinceReclaim++
	if t.emptyIndexes.Len() >= reclaimLength && t.prefixes.freeIndexes.Len() == 0 && t.insertsSinceReclaim >= reclaimLength {
		t.reclaimIndexes()
	}
	if t.prefixes.isFull() {
		if t.prefixes.limit >= MaxPrefixes {
			return 0, false
		}
		t.resize(2 * len(t.entries.items))
	}
	return t.prefixes.insert(prefix), true
}

// reclaimLength is the number of empty indexes that one call of reclaimIndexes examines.
const reclaimLength = 512

// reclaimIndexes frees empty indexes that no Set pins.
func (t *Tx) reclaimIndexes() {
	t.insertsSinceReclaim = 0
	wordIndex := -1
	pinned := uint64(0)
	for _, index := range t.emptyIndexes.Take(make([]Index, 0, reclaimLength), reclaimLength) {
		if wordIndex != int(index/64) {
			wordIndex = int(index / 64)
			pinned = 0
			for _, set := range t.pinningSets {
				pinned |= set.GetWord(wordIndex)
			}
		}
		if pinned>>(index%64)&1 != 0 {
			t.emptyIndexes.Add(index)
		} else {
			t.prefixes.remove(index)
		}
	}
}

func (t *Tx) resize(capacity int) {
	t.prefixes.rebuild(capacity)
	t.entries.grow(capacity)
}
