package recorder

import (
	"os"
	"syscall"
	"time"
	"unsafe"
)

const (
	// maxRawWriteSize is the largest append that is made without telling the runtime.
	maxRawWriteSize = 4096
	// After an append that took slowWriteTime, none is raw for rawWriteBackOff.
	slowWriteTime   = 50 * time.Millisecond
	rawWriteBackOff = time.Minute
)

// logFile appends to a transition log. A short append only copies to the page cache, and announcing it to the runtime
// wakes the monitor thread, which costs several times as much. A raw system call that does block can pause the
// whole process, so a slow disk gets ordinary ones. See journal/single-updates.md.
type logFile struct {
	*os.File
	lastSlowWriteAt time.Time
}

func (f *logFile) appendChunks(chunks []byte) (err error) {
	startedAt := time.Now()
	if len(chunks) <= maxRawWriteSize && startedAt.Sub(f.lastSlowWriteAt) > rawWriteBackOff {
		// Write repeats a failed call, and reports its error.
		count, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, f.Fd(), uintptr(unsafe.Pointer(&chunks[0])), uintptr(len(chunks)))
		if errno == 0 {
			chunks = chunks[count:]
		}
	}
	if len(chunks) > 0 {
		_, err = f.Write(chunks)
	}
	if time.Since(startedAt) >= slowWriteTime {
		f.lastSlowWriteAt = time.Now()
	}
	return err
}
