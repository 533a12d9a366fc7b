package durable

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/notify"
)

const (
	// A frame is preceded by its length, and by a checksum of that length and the frame.
	frameHeaderBytes = 8
	appendRetryDelay = time.Second
)

// ErrDamaged means that a file of frames ends in bytes that are no frame, as after a crash during a write.
var ErrDamaged = errors.New("the rest of the file is incomplete or damaged")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// AppendFile is a file of checksummed frames that a background task appends to, so that no writer waits for the disk.
// The queue holds the unsaved frames, so the caller must bound their total size. It is safe for concurrent use.
type AppendFile struct {
	path, format string
	queued       chan struct{}

	mutex sync.Mutex
	// unsaved follows the first savedBytes of the file. With 0 of those it replaces the file.
	unsaved    []byte
	savedBytes int
	// queuedVersion counts the changes, and replacedVersion is its value at the last ReplaceFrames.
	queuedVersion, replacedVersion, savedVersion uint64
	// saved is closed and replaced when savedVersion advances.
	saved chan struct{}

	// file belongs to the one flush that writer runs.
	writer TimeoutWriter
	file   *os.File
}

// OpenAppendFile returns the file at path, which need not exist, and its frames. format is its first line.
// The file is usable even with an error: frames then holds what precedes the damage, and the next write discards the rest.
func OpenAppendFile(path, format string) (file *AppendFile, frames [][]byte, err error) {
	file = &AppendFile{path: path, format: format + "\n", queued: make(chan struct{}, 1), saved: make(chan struct{})}
	frames, file.savedBytes, err = readFrames(path, file.format)
	return file, frames, err
}

// ReadSavedFrames reads the frames that are in the file now.
func (f *AppendFile) ReadSavedFrames() ([][]byte, error) {
	frames, _, err := readFrames(f.path, f.format)
	return frames, err
}

func readFrames(path, format string) (frames [][]byte, validBytes int, err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err == nil && !info.Mode().IsRegular() {
		return nil, 0, fmt.Errorf("read %s: not a regular file", path)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	if !bytes.HasPrefix(content, []byte(format)) {
		return nil, 0, fmt.Errorf("read %s: the file starts with %.40q, expected %q", path, content, format)
	}
	frames, rest := parseFrames(content[len(format):])
	validBytes = len(content) - len(rest)
	if len(rest) > 0 {
		err = fmt.Errorf("read %s at offset %d of %d: %w", path, validBytes, len(content), ErrDamaged)
	}
	return frames, validBytes, err
}

func computeFrameChecksum(header, frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:4], castagnoliTable), castagnoliTable, frame)
}

func parseFrames(content []byte) (frames [][]byte, rest []byte) {
	for len(content) >= frameHeaderBytes {
		end := frameHeaderBytes + int64(binary.BigEndian.Uint32(content))
		if end > int64(len(content)) || computeFrameChecksum(content, content[frameHeaderBytes:end]) != binary.BigEndian.Uint32(content[4:]) {
			break
		}
		frames = append(frames, content[frameHeaderBytes:end:end])
		content = content[end:]
	}
	return frames, content
}

func appendFrames(output []byte, frames [][]byte) []byte {
	for _, frame := range frames {
		header := binary.BigEndian.AppendUint32(nil, uint32(len(frame)))
		output = append(binary.BigEndian.AppendUint32(append(output, header...), computeFrameChecksum(header, frame)), frame...)
	}
	return output
}

// AppendFrame queues frame.
func (f *AppendFile) AppendFrame(frame []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unsaved = appendFrames(f.unsaved, [][]byte{frame})
	f.queuedVersion++
	notify.Send(f.queued)
}

// ReplaceFrames queues the atomic replacement of all frames, the queued ones too.
func (f *AppendFile) ReplaceFrames(frames ...[]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unsaved, f.savedBytes = appendFrames(nil, frames), 0
	f.queuedVersion++
	f.replacedVersion = f.queuedVersion
	notify.Send(f.queued)
}

// GetSize returns the size that the file has once everything is saved, in bytes.
func (f *AppendFile) GetSize() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(f.savedBytes, len(f.format)) + len(f.unsaved)
}

// WaitUntilSaved returns nil once everything that was queued before the call is on stable storage.
func (f *AppendFile) WaitUntilSaved(ctx context.Context) error {
	f.mutex.Lock()
	for version := f.queuedVersion; f.savedVersion < version; f.mutex.Lock() {
		saved := f.saved
		f.mutex.Unlock()
		select {
		case <-saved:
		case <-ctx.Done():
			return fmt.Errorf("write %s: %w", f.path, ctx.Err())
		}
	}
	f.mutex.Unlock()
	return nil
}

// Run saves the queued frames until ctx ends, and once more then. It passes the result of each write to reportResult,
// and repeats a failed one.
func (f *AppendFile) Run(ctx context.Context, reportResult func(error)) {
	var retry <-chan time.Time
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			isLast = true
		case <-f.queued:
		case <-retry:
		}
		err := f.writer.RunWrite(f.path, f.flushQueue)
		if reportResult(err); err != nil {
			retry = time.After(appendRetryDelay)
		}
	}
	_ = f.writer.RunWrite(f.path, f.closeFile) // Everything that was written has been flushed.
}

// Flush saves the queued frames, for a caller that does not Run. It keeps no descriptor open.
func (f *AppendFile) Flush() error {
	return f.writer.RunWrite(f.path, func() error { return errors.Join(f.flushQueue(), f.closeFile()) })
}

func (f *AppendFile) closeFile() (err error) {
	if f.file != nil {
		err, f.file = f.file.Close(), nil
	}
	return err
}

func (f *AppendFile) flushQueue() (err error) {
	f.mutex.Lock()
	content, offset, version, isSaved := f.unsaved, f.savedBytes, f.queuedVersion, f.queuedVersion == f.savedVersion
	f.mutex.Unlock()
	switch {
	case isSaved:
		return nil
	case offset == 0:
		offset = len(f.format)
		err = errors.Join(f.closeFile(), WriteFile(f.path, slices.Concat([]byte(f.format), content), 0o600))
	default:
		err = f.writeAt(content, int64(offset))
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.replacedVersion <= version {
		f.unsaved, f.savedBytes = slices.Clone(f.unsaved[len(content):]), offset+len(content)
	}
	f.savedVersion = version
	close(f.saved)
	f.saved = make(chan struct{})
	return nil
}

// writeAt first discards whatever a crash or a failed write has left after offset.
func (f *AppendFile) writeAt(content []byte, offset int64) (err error) {
	if f.file == nil {
		if f.file, err = os.OpenFile(f.path, os.O_WRONLY, 0); err != nil {
			return err
		}
	}
	if err := f.file.Truncate(offset); err != nil {
		return err
	}
	if _, err := f.file.WriteAt(content, offset); err != nil {
		return err
	}
	return host.SyncFile(f.file)
}
