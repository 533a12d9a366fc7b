// Package sortedset owns the delta arithmetic of sets that are stored as immutable sorted slices.
package sortedset

import (
	"errors"
	"iter"
	"slices"
)

// Errors of Apply.
var (
	ErrDuplicateAnnouncement = errors.New("announcement of an item that is already in the set")
	ErrUnknownWithdrawal     = errors.New("withdrawal of an item that is not in the set")
)

// Change announces or withdraws one item.
type Change[T any] struct {
	Item     T
	Withdraw bool
}

// IsSame reports in constant time whether x and y are the same slice of memory.
func IsSame[T any](x, y []T) bool { return len(x) == len(y) && (len(x) == 0 || &x[0] == &y[0]) }

// Diff yields, in order, the changes that turn the set before into the set after.
func Diff[T any](before, after []T, compare func(T, T) int) iter.Seq[Change[T]] {
	return func(yield func(Change[T]) bool) {
		if IsSame(before, after) {
			return
		}
		for before, after := before, after; len(before) > 0 || len(after) > 0; {
			order := len(after) - len(before)
			if len(before) > 0 && len(after) > 0 {
				order = compare(before[0], after[0])
			}
			if order < 0 && !yield(Change[T]{before[0], true}) || order > 0 && !yield(Change[T]{after[0], false}) {
				return
			}
			if order <= 0 {
				before = before[1:]
			}
			if order >= 0 {
				after = after[1:]
			}
		}
	}
}

// Minimize sorts changes in place and removes each pair of an announcement and a withdrawal of one item.
func Minimize[T any](changes []Change[T], compare func(T, T) int) []Change[T] {
	slices.SortFunc(changes, func(x, y Change[T]) int { return compare(x.Item, y.Item) })
	result := changes[:0]
	for _, change := range changes {
		if last := len(result) - 1; last >= 0 && result[last].Withdraw != change.Withdraw && compare(result[last].Item, change.Item) == 0 {
			result = result[:last]
		} else {
			result = append(result, change)
		}
	}
	return result
}

// checkRepeatedItems sorts changes, and checks in their original order those that Minimize would cancel against each other.
func checkRepeatedItems[T any](set []T, changes []Change[T], compare func(T, T) int) error {
	if !slices.ContainsFunc(changes, func(change Change[T]) bool { return change.Withdraw }) {
		return nil
	}
	slices.SortStableFunc(changes, func(x, y Change[T]) int { return compare(x.Item, y.Item) })
	for index, change := range changes {
		var isPresent bool
		switch {
		case index > 0 && compare(changes[index-1].Item, change.Item) == 0:
			isPresent = !changes[index-1].Withdraw
		case index+1 < len(changes) && compare(changes[index+1].Item, change.Item) == 0:
			_, isPresent = slices.BinarySearchFunc(set, change.Item, compare)
		default:
			continue
		}
		if change.Withdraw && !isPresent {
			return ErrUnknownWithdrawal
		} else if !change.Withdraw && isPresent {
			return ErrDuplicateAnnouncement
		}
	}
	return nil
}

// isAscending reports whether changes are sorted and have distinct items, as those of Diff do.
func isAscending[T any](changes []Change[T], compare func(T, T) int) bool {
	for index := 1; index < len(changes); index++ {
		if compare(changes[index-1].Item, changes[index].Item) >= 0 {
			return false
		}
	}
	return true
}

// Apply returns the set that results from changes in their order, and overwrites changes.
// It never modifies set, and returns set itself if there is no net effect.
func Apply[T comparable](set []T, changes []Change[T], compare func(T, T) int) ([]T, error) {
	return ApplyOrReuse(set, changes, compare, nil)
}

// ApplyOrReuse is Apply, but returns candidate, without allocating, if that equals the result.
func ApplyOrReuse[T comparable](set []T, changes []Change[T], compare func(T, T) int, candidate []T) ([]T, error) {
	if !isAscending(changes, compare) {
		if err := checkRepeatedItems(set, changes, compare); err != nil {
			return nil, err
		}
		changes = Minimize(changes, compare)
	}
	if len(changes) == 0 {
		return set, nil
	}
	size := len(set) + len(changes)
	for _, change := range changes {
		if change.Withdraw {
			size -= 2
		}
	}
	// result is a prefix of candidate until the first difference.
	result, isShared := candidate[:0], len(candidate) == size
	if !isShared {
		result = make([]T, 0, max(size, 0))
	}
	appendItems := func(items ...T) {
		if end := len(result) + len(items); isShared && end <= size && slices.Equal(candidate[len(result):end], items) {
			result = candidate[:end]
			return
		}
		if isShared {
			result, isShared = append(make([]T, 0, size), result...), false
		}
		result = append(result, items...)
	}
	for _, change := range changes {
		end := 1 // An exponential search takes constant time where the changes are dense.
		for end < len(set) && compare(set[end-1], change.Item) < 0 {
			end *= 4
		}
		index, found := slices.BinarySearchFunc(set[:min(end, len(set))], change.Item, compare)
		appendItems(set[:index]...)
		set = set[index:]
		switch {
		case change.Withdraw && !found:
			return nil, ErrUnknownWithdrawal
		case change.Withdraw:
			set = set[1:]
		case found || len(result) > 0 && compare(result[len(result)-1], change.Item) == 0:
			return nil, ErrDuplicateAnnouncement
		default:
			appendItems(change.Item)
		}
	}
	appendItems(set...)
	return result, nil
}

// New returns a sorted copy of items without duplicates.
func New[T any](items []T, compare func(T, T) int) []T {
	set := slices.Clone(items)
	slices.SortFunc(set, compare)
	return slices.CompactFunc(set, func(x, y T) bool { return compare(x, y) == 0 })
}

// From is New, but returns items itself if that is such a set.
func From[T any](items []T, compare func(T, T) int) []T {
	for index := 1; index < len(items); index++ {
		if compare(items[index-1], items[index]) >= 0 {
			return New(items, compare)
		}
	}
	return items
}

// Union returns a new set of the items that are in x or in y.
func Union[T any](x, y []T, compare func(T, T) int) []T {
	return AppendUnion(make([]T, 0, max(len(x), len(y))), x, y, compare)
}

// AppendUnion appends the union of x and y to result, which must overlap neither.
func AppendUnion[T any](result, x, y []T, compare func(T, T) int) []T {
	for len(x) > 0 && len(y) > 0 {
		switch order := compare(x[0], y[0]); {
		case order < 0:
			result = append(result, x[0])
			x = x[1:]
		case order > 0:
			result = append(result, y[0])
			y = y[1:]
		default:
			result = append(result, x[0])
			x = x[1:]
			y = y[1:]
		}
	}
	return append(append(result, x...), y...)
}
