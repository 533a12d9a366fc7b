package pool

import "slices"

// ExtendSlice lengthens a slice by one element and returns it. The element keeps its earlier content,
// so that the memory to which it refers is reused.
func ExtendSlice[T any](slice *[]T) *T {
	*slice = ReserveCapacity(*slice, 1)[:len(*slice)+1]
	return &(*slice)[len(*slice)-1]
}

// ReserveCapacity is slices.Grow that at least doubles the capacity. A slice that grows from zero then leaves its own size in
// garbage, where append leaves four times as much.
func ReserveCapacity[T any](slice []T, count int) []T {
	if count > cap(slice)-len(slice) {
		return slices.Grow(slice, max(count, 2*cap(slice)-len(slice)))
	}
	return slice
}
