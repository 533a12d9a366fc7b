package rib

import (
	"iter"
	"slices"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
)

const (
	// The key index notes in which blocks of prefixes a key has been used. Block numbers wrap at
	// blockCount, so an entry has a fixed size however large the table is.
	blockSize  = 2048
	blockCount = 512
)

type blockSet [blockCount / 64]uint64

func (s *blockSet) add(index Index) {
	block := index / blockSize % blockCount
	s[block/64] |= 1 << (block % 64)
}

func (s *blockSet) contains(index Index) bool {
	block := index / blockSize % blockCount
	return s[block/64]>>(block%64)&1 != 0
}

// KeyUsage counts the stored routes that have a hop signed with a key.
type KeyUsage struct {
	// RouteCount includes unusable routes; UsableCount does not.
	RouteCount, UsableCount int32
	// StoreCount rises whenever such a route is stored. It is monotonic while the key is pinned.
	StoreCount uint64
}

type keyEntry struct {
	KeyUsage
	blocks blockSet
}

// countKeys adds a route to the usage of its keys (delta 1) or removes it (delta -1).
func (t *Table) countKeys(index Index, route Route, hops []storedHop, delta int32) {
	for _, hop := range hops {
		key := &t.keys.entries[hop.getKey()]
		entry := &key.value
		if entry.RouteCount += delta; delta > 0 {
			entry.StoreCount++
			entry.blocks.add(index)
		} else if entry.RouteCount == 0 {
			entry.blocks = blockSet{}
			t.observer.OnKeyDrained(key.id)
		}
		if route.State().IsUsable() {
			if entry.UsableCount += delta; entry.UsableCount == max(delta, 0) {
				t.observer.OnKeyUsageChange(key.id, delta > 0)
			}
		}
	}
}

// PinKey keeps a key's usage until a matching UnpinKey, even if no route depends on the key.
func (t *Table) PinKey(id model.KeyID) { t.keys.acquire(id) }

// UnpinKey undoes PinKey.
func (t *Table) UnpinKey(id model.KeyID) { t.keys.release(t.keys.indexes[id]) }

// GetKeyUsage returns the counts of routes that depend on a key.
func (t *Table) GetKeyUsage(id model.KeyID) KeyUsage {
	if index, found := t.keys.indexes[id]; found {
		return t.keys.entries[index].value.KeyUsage
	}
	return KeyUsage{}
}

// ListKeysInUse returns the keys on which a usable route depends.
func (t *Table) ListKeysInUse() (ids []model.KeyID) {
	for id, index := range t.keys.indexes {
		if t.keys.entries[index].value.UsableCount > 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// FindDependents yields the prefixes whose route from source, in the given slot, has a hop signed
// with one of keys. The caller may change the yielded prefix's routes, but not intern attributes.
func (t *Table) FindDependents(source *Source, slot Slot, keys []model.KeyID) iter.Seq[Index] {
	var blocks blockSet
	selected := map[uint32]bool{}
	for _, id := range keys {
		if index, found := t.keys.indexes[id]; found && t.keys.entries[index].value.RouteCount > 0 {
			selected[index] = true
			for word, value := range t.keys.entries[index].value.blocks {
				blocks[word] |= value
			}
		}
	}
	return func(yield func(Index) bool) {
		var previous Route
		var isDependent bool
		for start := Index(0); len(selected) > 0 && start < t.Limit(); start += blockSize {
			if !blocks.contains(start) {
				continue
			}
			for offset, route := range source.slots[slot].routes.items[start : start+blockSize] {
				if route != previous {
					previous = route
					isDependent = route != 0 && slices.ContainsFunc(t.getRecord(route.Attributes()).getHops(),
						func(hop storedHop) bool { return selected[hop.getKey()] })
				}
				if isDependent && !yield(start+Index(offset)) {
					return
				}
			}
		}
	}
}

// HasValidPath reports whether source's usable route to a prefix is valid and has the header and the
// networks of attributes, in which case a route with those attributes is most likely a re-sign.
func (t *Table) HasValidPath(source *Source, index Index, attributes *Attributes) bool {
	route := source.GetRoute(SlotUsable, index)
	if route.State() != model.RouteValid {
		return false
	}
	stored := t.getRecord(route.Attributes())
	return t.headers.entries[stored.header].id == attributes.Header && slices.EqualFunc(stored.getHops(), attributes.Hops, func(left storedHop, right bgpsec.Hop) bool {
		return t.keys.entries[left.getKey()].id.ASN == right.ASN
	})
}

// CountVerifiedHops returns how many of the oldest hops of path need no verification, because
// source's valid route to the prefix has the same keys, signatures and digest inputs for them.
func (t *Table) CountVerifiedHops(source *Source, index Index, path bgpsec.Path) int {
	route := source.GetRoute(SlotUsable, index)
	if route.State() != model.RouteValid {
		return 0
	}
	hops, signatures := t.getRecord(route.Attributes()).getHops(), t.GetSignatures(source, SlotUsable, index)
	storedIndex, newIndex, count := len(hops)-1, len(path.Hops)-1, 0
	for ; storedIndex >= 0 && newIndex >= 0; storedIndex, newIndex, count = storedIndex-1, newIndex-1, count+1 {
		stored, hop := hops[storedIndex], &path.Hops[newIndex]
		key := &t.keys.entries[stored.getKey()].id
		if key.ASN != hop.ASN {
			break
		}
		if key.SKI != hop.SKI || stored.pCount != hop.PCount || stored.flags != hop.Flags ||
			signatures[storedIndex] != path.Signatures[newIndex] {
			return count
		}
	}
	if storedIndex < 0 && newIndex < 0 {
		return count
	}
	// The last matching hop was signed for a different target AS.
	return max(count-1, 0)
}
