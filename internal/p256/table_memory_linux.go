package p256

import (
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	minMappedBytes = 64 << 10
	regionBytes    = 64 << 20
	// smallPageBytes is the start of the first region that does not use huge
	// pages, so that a process with few tables occupies no more than it needs.
	smallPageBytes = 2 << 20
)

// An extent is a range of byte offsets in a region.
type extent struct{ start, end int }

// A region is mapped memory outside the Go heap. Tables in it share huge pages
// and do not raise the garbage collector's heap target.
type region struct {
	memory    []byte
	allocated []extent // sorted, and ended by an empty extent at regionBytes
}

var (
	regionMutex sync.Mutex
	regions     []*region
)

// allocateEntries takes a large table from a region and any other from the heap.
func (t *table) allocateEntries() {
	size, pageBytes := t.countBytes(), unix.Getpagesize()
	if size >= minMappedBytes {
		if r, e := allocateExtent((size + pageBytes - 1) / pageBytes * pageBytes); r != nil {
			// Hints affect only speed, and older kernels reject them.
			_ = unix.Madvise(r.memory[e.start:e.end], unix.MADV_POPULATE_WRITE)
			t.entries = unsafe.Slice((*entry)(unsafe.Pointer(&r.memory[e.start])), size/entryBytes)
			runtime.AddCleanup(t, r.freeExtent, e)
			return
		}
	}
	t.entries = make([]entry, size/entryBytes)
}

// allocateExtent returns the first free range of size <= regionBytes bytes, or a
// nil region if no more memory can be mapped.
func allocateExtent(size int) (*region, extent) {
	regionMutex.Lock()
	defer regionMutex.Unlock()
	for _, r := range regions {
		candidate := extent{0, size}
		for i, next := range r.allocated {
			if candidate.end <= next.start {
				r.allocated = slices.Insert(r.allocated, i, candidate)
				return r, candidate
			}
			candidate = extent{next.end, next.end + size}
		}
	}
	memory, err := unix.Mmap(-1, 0, regionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, extent{}
	}
	huge := memory
	if len(regions) == 0 {
		huge = memory[smallPageBytes:]
	}
	_ = unix.Madvise(huge, unix.MADV_HUGEPAGE)
	r := &region{memory, []extent{{0, size}, {regionBytes, regionBytes}}}
	regions = append(regions, r)
	return r, r.allocated[0]
}

// freeExtent returns the pages of an unreachable table to the operating system.
func (r *region) freeExtent(e extent) {
	_ = unix.Madvise(r.memory[e.start:e.end], unix.MADV_DONTNEED)
	regionMutex.Lock()
	defer regionMutex.Unlock()
	index := slices.Index(r.allocated, e)
	r.allocated = slices.Delete(r.allocated, index, index+1)
}
