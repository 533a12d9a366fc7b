package pool

import "slices"

// ExtendSlice lengthens a slice by one element and returns it. The element keeps its earlier content,
// so that the memory to which it refers is reused.
func ExtendSlice[T any](slice *[]T) *T {
	*slice = slices.Grow(*slice, 1)[:len(*slice)+1]
	return &(*slice)[len(*slice)-1]
}
