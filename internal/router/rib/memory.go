package rib

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// array is a growable pointer-free array outside the Go heap. Pages that were never written take
// no memory, growth copies nothing, and its size does not count toward the collector's heap goal.
// Growing may move items.
type array[T any] struct {
	items   []T
	mapping []byte
}

// grow extends the array with zero values to at least length items.
func (a *array[T]) grow(length int) {
	if length <= len(a.items) {
		return
	}
	size := length * int(unsafe.Sizeof(*new(T)))
	var err error
	if a.mapping == nil {
		a.mapping, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	} else {
		a.mapping, err = unix.Mremap(a.mapping, size, unix.MREMAP_MAYMOVE)
	}
	if err != nil {
		panic(fmt.Errorf("rib: out of memory for %d bytes: %w", size, err))
	}
	a.items = unsafe.Slice((*T)(unsafe.Pointer(&a.mapping[0])), length)
}

// minHugePageMapping keeps the unused part of the last huge page below a quarter of the mapping.
const minHugePageMapping = 8 << 20

// growDense is grow for an array that has no long unwritten ranges, so that huge pages waste little.
// The first write to a huge page can take 30 ms in a virtual machine, so it does not suit arrays of which one
// transaction writes several new pages. See journal/single-updates.md.
func (a *array[T]) growDense(length int) {
	a.grow(length)
	if len(a.mapping) >= minHugePageMapping {
		_ = unix.Madvise(a.mapping, unix.MADV_HUGEPAGE) // Only advice: a kernel may lack huge pages.
	}
}

func (a *array[T]) free() {
	if a.mapping != nil {
		_ = unix.Munmap(a.mapping) // Cannot fail for a whole mapping.
	}
	*a = array[T]{}
}
