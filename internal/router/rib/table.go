// Package rib owns the routing tables: Adj-RIB-In, route selection and the index of routes by key.
//
// Nothing is stored per route but array elements. A prefix has a dense Index, attributes are
// interned, and each Source of routes has arrays by Index. Nothing here is safe for concurrent use.
package rib

import (
	"hash/maphash"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
)

const initialCapacity = 4096

// Change describes how a source's routes to a prefix changed.
type Change struct {
	Source *Source
	Index  Index
	// Previous and Current are the latest received routes.
	Previous, Current Route
	// SignaturesOnly means that Current equals the previously usable route but for keys and signatures.
	SignaturesOnly    bool
	WasUsable, Usable bool
}

// Observer is told of changes while they happen. It may read the Table and change Sets.
type Observer interface {
	// OnRouteChange precedes the OnBestChange or OnBestResign that the change causes.
	OnRouteChange(change Change)
	OnBestChange(index Index, previous Route)
	// OnBestResign means that the selected route has new signatures and is otherwise the same.
	OnBestResign(index Index)
	// OnKeyUsageChange means that the first usable route with the key came, or that the last went.
	OnKeyUsageChange(id model.KeyID, inUse bool)
	// OnKeyDrained means that no stored route depends on the key any more.
	OnKeyDrained(id model.KeyID)
}

// StateCounts counts routes by state.
type StateCounts [model.RouteStateCount]int

// Table holds the routes of all sources and selects the best to each prefix.
type Table struct {
	observer   Observer
	prefixes   prefixIndex
	attributes attributeStore
	headers    interner[Header, struct{}]
	keys       interner[model.KeyID, keyEntry]
	signatures arena[p256.Signature]
	// sources is indexed by the numbers in best. Element 0 and those of removed sources are nil.
	sources    []*Source
	sets       []*Set
	best       array[uint16]
	bestCounts StateCounts
	capacity   int

	preferSignedAfterLength bool
}

// NewTable returns an empty table. The caller must Close it.
func NewTable(observer Observer, preferSignedAfterLength bool) *Table {
	table := &Table{
		observer: observer, preferSignedAfterLength: preferSignedAfterLength, prefixes: newPrefixIndex(),
		attributes: attributeStore{seed: maphash.MakeSeed()},
		sources:    []*Source{nil},
	}
	table.headers.indexes, table.keys.indexes = map[Header]uint32{}, map[model.KeyID]uint32{}
	table.resize(initialCapacity)
	return table
}

// Close frees the table's memory, including that of its sources and sets.
func (t *Table) Close() {
	for _, source := range t.sources {
		if source != nil {
			source.free()
		}
	}
	for _, set := range t.sets {
		set.words.free()
	}
	t.prefixes.keys.free()
	t.prefixes.slots.free()
	t.attributes.words.free()
	t.attributes.slots.free()
	t.signatures.free()
	t.best.free()
}

func (t *Table) resize(capacity int) {
	t.capacity = capacity
	t.prefixes.rebuild(capacity)
	t.best.grow(capacity)
	for _, source := range t.sources {
		if source != nil {
			source.grow(capacity)
		}
	}
	for _, set := range t.sets {
		set.grow(capacity)
	}
}

// NewSet returns an empty set of this table's prefixes. Membership keeps a prefix's Index from being reused.
func (t *Table) NewSet() *Set {
	set := &Set{}
	set.grow(t.capacity)
	t.sets = append(t.sets, set)
	return set
}

// FreeSet releases a set from NewSet.
func (t *Table) FreeSet(set *Set) {
	t.sets = slices.DeleteFunc(t.sets, func(other *Set) bool { return other == set })
	set.words.free()
	*set = Set{}
}

// Limit returns a number above every Index in use.
func (t *Table) Limit() Index { return t.prefixes.limit }

// GetPrefix returns the prefix that has the given index.
func (t *Table) GetPrefix(index Index) bgp.Prefix { return t.prefixes.getPrefix(index) }

// FindPrefix returns the index of a known prefix. A correct hint saves the hash lookup; any value is allowed.
func (t *Table) FindPrefix(prefix bgp.Prefix, hint Index) (Index, bool) {
	return t.prefixes.find(prefix, hint)
}

// AddPrefix is FindPrefix that adds an unknown prefix. It fails when the table holds MaxPrefixes.
// It may reuse the index of any prefix that has no route and is in no Set.
func (t *Table) AddPrefix(prefix bgp.Prefix, hint Index) (Index, bool) {
	if index, found := t.prefixes.find(prefix, hint); found {
		return index, true
	}
	if t.prefixes.isFull() && !t.reserveIndex() {
		return 0, false
	}
	return t.prefixes.insert(prefix), true
}

// reserveIndex reclaims unused indexes, and doubles the capacity if that yields less than an eighth of it.
func (t *Table) reserveIndex() bool {
	// Each selected route is subtracted from the absent count.
	if unreachableCount := t.capacity + t.bestCounts[model.RouteAbsent]; unreachableCount >= t.capacity/8 {
		for index := t.Limit(); index > 0; index-- {
			if !t.isReferenced(index - 1) {
				t.prefixes.remove(index - 1)
			}
		}
	}
	switch freeCount := len(t.prefixes.freeIndexes); {
	case freeCount < t.capacity/8 && t.capacity < MaxPrefixes:
		t.resize(2 * t.capacity)
	case freeCount > 0:
		t.resize(t.capacity)
	}
	return !t.prefixes.isFull()
}

func (t *Table) isReferenced(index Index) bool {
	return t.best.items[index] != 0 ||
		slices.ContainsFunc(t.sets, func(set *Set) bool { return set.count > 0 && set.Contains(index) }) ||
		slices.ContainsFunc(t.sources, func(source *Source) bool {
			return source != nil && source.GetRoute(SlotUnusable, index) != 0
		})
}

// GetBestCounts counts the selected routes by state. The count of StateAbsent is meaningless.
func (t *Table) GetBestCounts() StateCounts { return t.bestCounts }

// Usage describes the size of the table's interned data.
type Usage struct{ AttributesCount, KeyCount, SignatureCount int }

// GetUsage returns the size of the table's interned data.
func (t *Table) GetUsage() Usage {
	return Usage{t.attributes.count, len(t.keys.indexes), t.signatures.liveCount}
}
