package p256

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	minMappedBytes = 32 << 10
	hugePageBytes  = 2 << 20
)

// allocateEntries maps large tables outside the Go heap, where they do not raise
// the garbage collector's heap target and can use huge pages.
func (t *table) allocateEntries() {
	size := t.countBytes()
	alignment := 1
	if size >= hugePageBytes {
		alignment = hugePageBytes
	}
	if size >= minMappedBytes {
		mapping, err := unix.Mmap(-1, 0, size+alignment-1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err == nil {
			aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))&uintptr(alignment-1):][:size]
			// Both hints affect only speed, and older kernels reject them.
			if size >= hugePageBytes {
				_ = unix.Madvise(aligned, unix.MADV_HUGEPAGE)
			}
			_ = unix.Madvise(aligned, unix.MADV_POPULATE_WRITE)
			t.entries = unsafe.Slice((*entry)(unsafe.Pointer(&aligned[0])), size/entryBytes)
			runtime.AddCleanup(t, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
			return
		}
	}
	t.entries = make([]entry, size/entryBytes)
}
