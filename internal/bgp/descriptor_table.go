package bgp

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// reservedDescriptorCount covers 2,000 peers with two connections each, in 32 KiB of kernel memory.
const reservedDescriptorCount = 4096

// reserveDescriptors grows the process's descriptor table before any session exists. Each doubling blocks every
// thread that creates a socket for tens of milliseconds, during which the runtime cannot use their processors.
// It only improves latency, so it ignores an error.
var reserveDescriptors = sync.OnceFunc(func() {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, reservedDescriptorCount-1)
	if err == nil {
		_ = unix.Close(descriptor)
	}
})
