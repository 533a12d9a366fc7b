// Package keytable owns the immutable collection in which a router holds anything that it has for each router key.
// Versions of a table share the memory of their unchanged networks, so a change, and the comparison of two versions,
// costs time in proportion to the changed networks. See journal/incremental-views.md.
package keytable

import (
	"cmp"
	"iter"
	"slices"

	"pathseal.example/pathseal/internal/model"
)

// fanOut is the number of branches of a table, and of buckets of a branch.
const fanOut = 64

// Item is implemented by each comparable type that embeds model.KeyID.
type Item interface {
	comparable
	GetKeyID() model.KeyID
}

// A bucket is sorted by ID. The ASN selects it, so equal tables have the same buckets whatever their history.
type (
	branch[T Item] [fanOut][]T
	root[T Item]   [fanOut]*branch[T]
)

// Table holds any number of items for each ID. The zero value is empty. The operator == implies Equal.
type Table[T Item] struct {
	root      *root[T]
	itemCount int
}

// New returns the table of items, which may be unsorted. Those of one ID keep their order.
func New[T Item](items ...T) Table[T] { return Table[T]{}.SetItems(items) }

func getBucketIndex(asn uint32) int { return int(asn % (fanOut * fanOut)) }

func (t Table[T]) getBranch(index int) *branch[T] {
	if t.root == nil {
		return nil
	}
	return t.root[index]
}

func (b *branch[T]) getBucket(index int) []T {
	if b == nil {
		return nil
	}
	return b[index]
}

func (t Table[T]) getBucket(index int) []T {
	return t.getBranch(index / fanOut).getBucket(index % fanOut)
}

// splitBucket returns the items that precede id, those of id, and those that follow.
func splitBucket[T Item](bucket []T, id model.KeyID) (before, items, after []T) {
	start, end := 0, len(bucket)
	for start < end {
		if middle := (start + end) / 2; bucket[middle].GetKeyID().Compare(id) < 0 {
			start = middle + 1
		} else {
			end = middle
		}
	}
	for end < len(bucket) && bucket[end].GetKeyID() == id {
		end++
	}
	return bucket[:start], bucket[start:end:end], bucket[end:]
}

// Len returns the number of items.
func (t Table[T]) Len() int { return t.itemCount }

// FindItems returns the items of id. The caller must not modify them.
func (t Table[T]) FindItems(id model.KeyID) []T {
	_, items, _ := splitBucket(t.getBucket(getBucketIndex(id.ASN)), id)
	return items
}

// FindItem returns the first item of id, or the zero value.
func (t Table[T]) FindItem(id model.KeyID) (item T) {
	if items := t.FindItems(id); len(items) > 0 {
		return items[0]
	}
	return item
}

// HasID reports whether id has an item.
func (t Table[T]) HasID(id model.KeyID) bool { return len(t.FindItems(id)) > 0 }

// FindNetwork returns, sorted, the items of network asn. The caller must not modify them.
func (t Table[T]) FindNetwork(asn uint32) []T {
	bucket := t.getBucket(getBucketIndex(asn))
	before, _, _ := splitBucket(bucket, model.KeyID{ASN: asn})
	bucket = bucket[len(before):]
	if asn+1 != 0 {
		bucket, _, _ = splitBucket(bucket, model.KeyID{ASN: asn + 1})
	}
	return slices.Clip(bucket)
}

// All yields the items in an order that depends only on the content.
func (t Table[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for index := range t.iterateUnsharedBuckets(Table[T]{}) {
			for _, item := range t.getBucket(index) {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// ListItems returns the items sorted by ID.
func (t Table[T]) ListItems() []T {
	return slices.SortedStableFunc(t.All(), func(x, y T) int { return x.GetKeyID().Compare(y.GetKeyID()) })
}

// ListIDs returns the sorted IDs.
func (t Table[T]) ListIDs() []model.KeyID { return t.ListChangedIDs(Table[T]{}) }

// ListMatchingIDs reads all items, and returns the IDs of those that match in the order of All.
func (t Table[T]) ListMatchingIDs(matches func(T) bool) (ids []model.KeyID) {
	for item := range t.All() {
		if matches(item) {
			ids = append(ids, item.GetKeyID())
		}
	}
	return slices.Compact(ids)
}

// iterateUnsharedBuckets yields the index of each bucket that is not the same memory in both tables.
func (t Table[T]) iterateUnsharedBuckets(other Table[T]) iter.Seq[int] {
	return func(yield func(int) bool) {
		for high := 0; high < fanOut && t.root != other.root; high++ {
			left, right := t.getBranch(high), other.getBranch(high)
			for low := 0; low < fanOut && left != right; low++ {
				x, y := left.getBucket(low), right.getBucket(low)
				if (len(x) != len(y) || len(x) > 0 && &x[0] != &y[0]) && !yield(high*fanOut+low) {
					return
				}
			}
		}
	}
}

// Equal reports whether both tables have the same items.
func (t Table[T]) Equal(other Table[T]) bool {
	if t.itemCount != other.itemCount {
		return false
	}
	for index := range t.iterateUnsharedBuckets(other) {
		if !slices.Equal(t.getBucket(index), other.getBucket(index)) {
			return false
		}
	}
	return true
}

// ListChangedIDs returns, sorted, the IDs whose items differ from those in previous.
func (t Table[T]) ListChangedIDs(previous Table[T]) (ids []model.KeyID) {
	for index := range t.iterateUnsharedBuckets(previous) {
		for x, y := previous.getBucket(index), t.getBucket(index); len(x)+len(y) > 0; {
			switch {
			case len(x) > 0 && len(y) > 0 && x[0] == y[0]:
				x, y = x[1:], y[1:]
			case len(y) == 0 || len(x) > 0 && x[0].GetKeyID().Compare(y[0].GetKeyID()) < 0:
				ids, x = append(ids, x[0].GetKeyID()), x[1:]
			default:
				ids, y = append(ids, y[0].GetKeyID()), y[1:]
			}
		}
	}
	slices.SortFunc(ids, model.KeyID.Compare)
	return slices.Compact(ids)
}

// ShareMemory returns a table that equals t, and has the memory of other wherever the two agree.
func (t Table[T]) ShareMemory(other Table[T]) Table[T] {
	if t.Equal(other) {
		return other
	}
	result := t
	for index := range t.iterateUnsharedBuckets(other) {
		if bucket := other.getBucket(index); slices.Equal(t.getBucket(index), bucket) {
			result.setBucket(t, index, bucket)
		}
	}
	return result
}

// setBucket modifies a table that started as a copy of original, and copies what it still shares with that.
func (t *Table[T]) setBucket(original Table[T], index int, bucket []T) {
	t.itemCount += len(bucket) - len(t.getBucket(index))
	if t.root == original.root {
		t.root = cloneOrCreate(t.root)
	}
	high := index / fanOut
	if t.root[high] == original.getBranch(high) {
		t.root[high] = cloneOrCreate(t.root[high])
	}
	t.root[high][index%fanOut] = bucket
}

func cloneOrCreate[N any](node *N) *N {
	if node == nil {
		return new(N)
	}
	return new(*node)
}

// Merge returns t with the items of each ID in changes replaced by the result of apply, which gets that ID's items and its
// changes in their order. It must not modify items. The result is t itself if no item differs.
func Merge[T Item, C any](t Table[T], changes []C, getID func(C) model.KeyID, apply func(items []T, changes []C) []T) Table[T] {
	type position struct {
		id    model.KeyID
		index int
	}
	positions := make([]position, len(changes))
	for index, change := range changes {
		positions[index] = position{getID(change), index}
	}
	slices.SortFunc(positions, func(x, y position) int {
		return cmp.Or(getBucketIndex(x.id.ASN)-getBucketIndex(y.id.ASN), x.id.Compare(y.id), x.index-y.index)
	})
	result := t
	var bucket []T
	var group []C
	for len(positions) > 0 {
		bucketIndex, isChanged := getBucketIndex(positions[0].id.ASN), false
		remaining := t.getBucket(bucketIndex)
		for bucket = bucket[:0]; len(positions) > 0 && getBucketIndex(positions[0].id.ASN) == bucketIndex; {
			id := positions[0].id
			for group = group[:0]; len(positions) > 0 && positions[0].id == id; positions = positions[1:] {
				group = append(group, changes[positions[0].index])
			}
			before, items, after := splitBucket(remaining, id)
			replacement := apply(items, group)
			isChanged = isChanged || !slices.Equal(items, replacement)
			bucket, remaining = append(append(bucket, before...), replacement...), after
		}
		if isChanged {
			result.setBucket(t, bucketIndex, slices.Concat(bucket, remaining))
		}
	}
	return result
}

// ReplaceItems is Merge for a list of IDs, which may be unsorted and have duplicates.
func (t Table[T]) ReplaceItems(ids []model.KeyID, replace func(id model.KeyID, items []T) []T) Table[T] {
	return Merge(t, ids, model.KeyID.GetKeyID, func(items []T, ids []model.KeyID) []T { return replace(ids[0], items) })
}

// DeleteIDs returns t without the items of ids.
func (t Table[T]) DeleteIDs(ids []model.KeyID) Table[T] {
	return t.ReplaceItems(ids, func(model.KeyID, []T) []T { return nil })
}

// SetItems returns t with items in place of those that have their IDs.
func (t Table[T]) SetItems(items []T) Table[T] {
	return Merge(t, items, T.GetKeyID, func(_, added []T) []T { return added })
}
