package member

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/ca/history"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
)

// maxHistoryBytes is how much of the end of the event log the API returns.
const maxHistoryBytes = 16 << 20

// eventLog is the append-only history of api.KeyEvent lines.
type eventLog struct {
	path string
	// file is nil until the file has been opened for writing. A disk that refuses that must not keep a CA from revoking keys.
	file atomic.Pointer[os.File]
	// A flush does not delay the next append, so each has its own writer.
	writer, flusher durable.TimeoutWriter
	isUnflushed     atomic.Bool
	// queued holds the lines that no write has taken, about maxHistoryBytes at most.
	queued bytes.Buffer
	// unwritten holds the lines of the current write, or of a failed one. It belongs to writer while that is busy.
	unwritten bytes.Buffer
}

func openEventLog(path string) *eventLog {
	log := &eventLog{path: path}
	_ = log.writer.RunWrite(path, log.openFile) // Each appendEvents repeats it, and returns its error.
	return log
}

func (l *eventLog) openFile() error {
	if l.file.Load() != nil {
		return nil
	}
	if err := durable.CreateDirectory(filepath.Dir(l.path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	if err := truncatePartialLine(file); err != nil {
		return errors.Join(err, file.Close())
	}
	l.file.Store(file)
	return nil
}

func (l *eventLog) closeFile() error {
	if file := l.file.Load(); file != nil {
		return file.Close()
	}
	return nil
}

// readFile calls read with the file, unless that does not exist.
func (l *eventLog) readFile(read func(*os.File) error) error {
	if file := l.file.Load(); file != nil {
		return read(file)
	}
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(read(file), file.Close())
}

// readTail returns at most maxBytes from the end of file, and their offset.
func readTail(file *os.File, maxBytes int64) ([]byte, int64, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	offset := max(0, info.Size()-maxBytes)
	tail, err := io.ReadAll(io.NewSectionReader(file, offset, info.Size()-offset))
	return tail, offset, err
}

// truncatePartialLine removes what a crash or a full disk left of the last line.
func truncatePartialLine(file *os.File) error {
	tail, offset, err := readTail(file, 64<<10)
	if length := bytes.LastIndexByte(tail, '\n') + 1; err == nil && length < len(tail) {
		return file.Truncate(offset + int64(length))
	}
	return err
}

// appendEvents writes events after those of failed calls. They then survive a crash of the process.
func (l *eventLog) appendEvents(events []api.KeyEvent) error {
	for _, event := range events {
		if l.queued.Len() > maxHistoryBytes {
			break
		}
		if err := json.NewEncoder(&l.queued).Encode(event); err != nil {
			return err
		}
	}
	if l.writer.IsBusy() {
		return fmt.Errorf("write %s: the disk has not completed an earlier write", l.path)
	}
	if l.unwritten.Len() <= maxHistoryBytes {
		l.unwritten.Write(l.queued.Next(l.queued.Len()))
	}
	if l.queued.Len() == 0 {
		l.queued = bytes.Buffer{}
	}
	if l.unwritten.Len() == 0 && l.file.Load() != nil {
		return nil
	}
	return l.writer.RunWrite(l.path, l.writeLines)
}

func (l *eventLog) writeLines() error {
	if err := l.openFile(); err != nil {
		return err
	}
	writtenCount, err := l.file.Load().Write(l.unwritten.Bytes())
	l.unwritten.Next(bytes.LastIndexByte(l.unwritten.Bytes()[:writtenCount], '\n') + 1)
	if err != nil {
		return errors.Join(err, truncatePartialLine(l.file.Load()))
	}
	l.unwritten = bytes.Buffer{}
	l.isUnflushed.Store(true)
	return nil
}

// flushFile makes the appended events survive a power loss. It may run beside appendEvents.
func (l *eventLog) flushFile() error {
	if !l.isUnflushed.Swap(false) {
		return nil
	}
	err := l.flusher.RunWrite(l.path, func() error { return host.SyncFile(l.file.Load()) })
	if err != nil {
		l.isUnflushed.Store(true)
	}
	return err
}

// buildIndex reads the whole log. A line that it cannot use is a gap in the history, and not an
// error: a damaged history must not keep a CA from revoking keys.
func (l *eventLog) buildIndex() *history.Index {
	index := history.NewIndex()
	err := l.readFile(func(file *os.File) error {
		lines := bufio.NewScanner(io.NewSectionReader(file, 0, math.MaxInt64))
		lines.Buffer(nil, maxHistoryBytes)
		for lines.Scan() {
			var event api.KeyEvent
			if json.Unmarshal(lines.Bytes(), &event) == nil && event.Version == api.KeyEventVersion {
				index.AddEvent(event)
			} else {
				index.AddUnreadableEvent()
			}
		}
		return lines.Err()
	})
	if err != nil {
		index.AddUnreadableEvent()
	}
	return index
}

// readEvents returns the most recent events, the oldest first.
func (l *eventLog) readEvents() ([]api.KeyEvent, error) {
	var tail []byte
	var offset int64
	err := l.readFile(func(file *os.File) (err error) {
		tail, offset, err = readTail(file, maxHistoryBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	if offset > 0 {
		_, tail, _ = bytes.Cut(tail, []byte{'\n'})
	}
	events := []api.KeyEvent{}
	for line := range bytes.Lines(tail[:bytes.LastIndexByte(tail, '\n')+1]) {
		var event api.KeyEvent
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, fmt.Errorf("%s: %w", l.path, err)
		}
		if event.Version != api.KeyEventVersion {
			return nil, fmt.Errorf("%s has an event of version %d, expected %d", l.path, event.Version, api.KeyEventVersion)
		}
		events = append(events, event)
	}
	return events, nil
}
