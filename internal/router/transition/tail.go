package transition

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// TailCapacity is the number of unwritten bytes that a Tail holds.
	TailCapacity = 256 << 10

	tailPathPrefix = "/dev/shm/pathseal-tail.v1-"
)

// tailLayout is the content of a tail's file, in the host's byte order.
type tailLayout struct {
	// ring holds the log's bytes from offset start up to end, each at its offset modulo TailCapacity.
	// It is empty if end is not above start.
	start, end atomic.Int64
	// logPath is padded with zeros.
	logPath [unix.PathMax]byte
	ring    [TailCapacity]byte
}

const tailSize = int64(unsafe.Sizeof(tailLayout{}))

// Tail keeps the chunks that are not yet written to a log in shared memory, which outlives the process.
// Unlike a mapping of the log itself, a store to it never waits for a disk. See journal/update-path.md.
// A nil Tail holds nothing. It is not safe for concurrent use.
type Tail struct {
	file    *os.File
	mapping []byte
	layout  *tailLayout
	// nextOffset is the log offset of the next argument of AppendChunks.
	nextOffset int64
}

// getTailPath derives the name from the identity of the log's file, so a later log at logPath has another.
func getTailPath(logPath string) (tailPath string, status unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, logPath, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	identity := fmt.Sprintf("%x-%x-%x-%x-%x", status.Dev_major, status.Dev_minor, status.Ino, status.Btime.Sec, status.Btime.Nsec)
	return tailPathPrefix + identity, status, err
}

// mapTail opens the tail at path, which must belong to the user ownerID. The access mode is os.O_RDONLY or os.O_RDWR.
func mapTail(path string, accessMode int, ownerID uint32) (_ *Tail, err error) {
	protection := unix.PROT_READ
	if accessMode == os.O_RDWR {
		accessMode |= os.O_CREATE
		protection |= unix.PROT_WRITE
	}
	file, err := os.OpenFile(path, accessMode|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
		}
	}()
	descriptor := int(file.Fd())
	var status unix.Stat_t
	var filesystem unix.Statfs_t
	if err := errors.Join(unix.Fstat(descriptor, &status), unix.Fstatfs(descriptor, &filesystem)); err != nil {
		return nil, err
	}
	switch {
	case status.Uid != ownerID || filesystem.Type != unix.TMPFS_MAGIC:
		return nil, fmt.Errorf("expected a file of user %d on tmpfs: %w", ownerID, os.ErrNotExist)
	case protection&unix.PROT_WRITE != 0:
		// Without the allocation, a store to a full tmpfs would raise SIGBUS.
		if err := errors.Join(unix.Flock(descriptor, unix.LOCK_SH), unix.Fallocate(descriptor, 0, 0, tailSize)); err != nil {
			return nil, errors.Join(err, os.Remove(path))
		}
	case status.Size != tailSize:
		return nil, fmt.Errorf("size is %d, expected %d: %w", status.Size, tailSize, os.ErrNotExist)
	}
	mapping, err := unix.Mmap(descriptor, 0, int(tailSize), protection, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &Tail{file: file, mapping: mapping, layout: (*tailLayout)(unsafe.Pointer(unsafe.SliceData(mapping)))}, nil
}

func (t *Tail) unmapFile() error { return errors.Join(unix.Munmap(t.mapping), t.file.Close()) }

// OpenTail takes the result of OpenLog. It also returns the chunks that an earlier process left unwritten. The tail
// still holds those, and the caller must write them first.
func OpenTail(log *os.File) (tail *Tail, unwritten []byte, err error) {
	removeOrphanedTails()
	logPath, err := filepath.Abs(log.Name())
	if err != nil {
		return nil, nil, err
	}
	path, status, err := getTailPath(logPath)
	if err != nil {
		return nil, nil, err
	}
	if tail, err = mapTail(path, os.O_RDWR, status.Uid); err != nil {
		return nil, nil, err
	}
	logSize := int64(status.Size)
	layout := tail.layout
	clear(layout.logPath[copy(layout.logPath[:], logPath):])
	if unwritten = layout.takeSnapshot().findContinuation(log, logSize); len(unwritten) == 0 {
		layout.end.Store(0)
	}
	tail.nextOffset = logSize + int64(len(unwritten))
	layout.start.Store(logSize)
	layout.end.Store(tail.nextOffset)
	return tail, unwritten, nil
}

// removeOrphanedTails removes this user's tails that have neither a process nor a log.
func removeOrphanedTails() {
	paths, _ := filepath.Glob(tailPathPrefix + "*") // The pattern is valid.
	for _, path := range paths {
		tail, err := mapTail(path, os.O_RDONLY, uint32(os.Geteuid()))
		if err != nil {
			continue
		}
		if unix.Flock(int(tail.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			expectedPath, _, err := getTailPath(unix.ByteSliceToString(tail.layout.logPath[:]))
			if errors.Is(err, os.ErrNotExist) || err == nil && expectedPath != path {
				_ = os.Remove(path) // The next call tries again.
			}
		}
		_ = tail.unmapFile() // Nothing was written.
	}
}

// AppendChunks must get every chunk of the log, in order. It reports whether the tail holds all unwritten ones.
func (t *Tail) AppendChunks(chunks []byte) (isHeld bool) {
	if t == nil {
		return false
	}
	offset := t.nextOffset
	t.nextOffset += int64(len(chunks))
	if offset != t.layout.end.Load() || t.nextOffset-t.layout.start.Load() > TailCapacity {
		return false
	}
	copy(t.layout.ring[:], chunks[copy(t.layout.ring[offset%TailCapacity:], chunks):])
	t.layout.end.Store(t.nextOffset)
	return true
}

// ReleaseBytes follows the write of the next byteCount bytes to the log.
func (t *Tail) ReleaseBytes(byteCount int) {
	if t != nil {
		start := t.layout.start.Add(int64(byteCount))
		t.layout.end.Store(max(start, t.layout.end.Load()))
	}
}

// Close removes the tail's file unless it holds unwritten chunks.
func (t *Tail) Close() (err error) {
	if t == nil {
		return nil
	}
	if t.layout.end.Load() <= t.layout.start.Load() {
		err = os.Remove(t.file.Name())
	}
	return errors.Join(err, t.unmapFile())
}

// tailSnapshot holds a log's bytes from offset start.
type tailSnapshot struct {
	start int64
	data  []byte
}

// takeSnapshot omits the bytes that a running process releases meanwhile, because it may overwrite them.
func (l *tailLayout) takeSnapshot() tailSnapshot {
	end := l.end.Load()
	start := l.start.Load()
	if start < 0 || end <= start || end-start > TailCapacity {
		return tailSnapshot{}
	}
	data := make([]byte, end-start)
	copy(data[copy(data, l.ring[start%TailCapacity:]):], l.ring[:])
	releasedCount := min(max(l.start.Load(), start), end) - start
	return tailSnapshot{start + releasedCount, data[releasedCount:]}
}

// findContinuation returns the bytes that follow the first logSize of log. There are none if log has
// lost written bytes, or if a process without the tail has appended others.
func (s tailSnapshot) findContinuation(log io.ReaderAt, logSize int64) []byte {
	if logSize < s.start || logSize >= s.start+int64(len(s.data)) {
		return nil
	}
	written := make([]byte, logSize-s.start)
	if _, err := log.ReadAt(written, s.start); err != nil || !bytes.HasPrefix(s.data, written) {
		return nil
	}
	return s.data[len(written):]
}

// NewLogSource returns the chunks that the log in file, or its tail, has at the time of the call.
func NewLogSource(file *os.File) (io.Reader, error) {
	tailPath, status, err := getTailPath(file.Name())
	if err != nil {
		return nil, err
	}
	var snapshot tailSnapshot
	tail, err := mapTail(tailPath, os.O_RDONLY, status.Uid)
	if err == nil {
		snapshot = tail.layout.takeSnapshot()
		err = tail.unmapFile()
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	info, err := file.Stat() // This must follow the snapshot.
	if err != nil {
		return nil, err
	}
	return io.MultiReader(io.NewSectionReader(file, 0, info.Size()), bytes.NewReader(snapshot.findContinuation(file, info.Size()))), nil
}
