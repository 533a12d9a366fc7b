package cache

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"sync"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	mirrorFileName = "mirror.log"
	// Each frame of the file is an rrdp.Mirror in gob with the objects that have changed. An empty one is withdrawn.
	// A file whose last frame has the zero cursor selects a snapshot.
	mirrorFileFormat = "pathseal cache mirror 1"
	// The file is rewritten when it exceeds twice the size of the objects by this.
	maxMirrorExcessBytes   = 1 << 20
	targetMirrorFrameBytes = 1 << 20
)

// mirrorStore keeps the mirror on disk, so that a restarted cache downloads only what has changed. The file is
// disposable, and is never served: it only selects the delta of the first read, which is confirmed and validated like any other.
type mirrorStore struct {
	file    *durable.AppendFile
	changed chan struct{}

	mutex sync.Mutex
	// unsaved has the changes since the last call of saveChanges.
	unsaved rrdp.Mirror

	// saved is the content of the file, once its queue is empty.
	saved rrdp.Mirror
}

// openMirrorStore returns a usable store, and the mirror that precedes any damage, even with an error.
func openMirrorStore(path string) (*mirrorStore, rrdp.Mirror, error) {
	file, frames, err := durable.OpenAppendFile(path, mirrorFileFormat)
	s := &mirrorStore{file: file, changed: make(chan struct{}, 1), saved: rrdp.Mirror{Objects: map[string][]byte{}}}
	for _, frame := range frames {
		var changes rrdp.Mirror
		if decodeErr := gob.NewDecoder(bytes.NewReader(frame)).Decode(&changes); decodeErr != nil {
			err = decodeErr
			file.ReplaceFrames(encodeMirror(s.saved))
			break
		}
		s.applyChanges(changes)
	}
	mirror := s.saved
	mirror.Objects = maps.Clone(mirror.Objects)
	return s, mirror, err
}

func encodeMirror(mirror rrdp.Mirror) []byte {
	var frame bytes.Buffer
	_ = gob.NewEncoder(&frame).Encode(mirror) // It holds only numbers and bytes.
	return frame.Bytes()
}

func (s *mirrorStore) applyChanges(changes rrdp.Mirror) {
	s.saved.Cursor, s.saved.SessionID = changes.Cursor, changes.SessionID
	for uri, content := range changes.Objects {
		if s.saved.Objects[uri] = content; len(content) == 0 {
			delete(s.saved.Objects, uri)
		}
	}
}

// recordUpdate does not wait for the disk.
func (s *mirrorStore) recordUpdate(update *rrdp.Update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsaved.Objects == nil {
		s.unsaved.Objects = map[string][]byte{}
	}
	s.unsaved.Cursor, s.unsaved.SessionID = update.GetCursor(), update.SessionID
	for _, change := range update.Changes {
		s.unsaved.Objects[change.URI] = change.Content
	}
	notify.Send(s.changed)
}

func (s *mirrorStore) saveChanges() error {
	s.mutex.Lock()
	changes := s.unsaved
	s.unsaved = rrdp.Mirror{}
	s.mutex.Unlock()
	// The first update after a start lists every object.
	maps.DeleteFunc(changes.Objects, func(uri string, content []byte) bool { return bytes.Equal(content, s.saved.Objects[uri]) })
	if changes.Objects == nil || len(changes.Objects) == 0 && changes.Cursor == s.saved.Cursor {
		return s.file.Flush()
	}
	s.applyChanges(changes)
	byteCount := 0
	for uri, content := range s.saved.Objects {
		byteCount += len(uri) + len(content)
	}
	if s.file.GetSize() <= 2*byteCount+maxMirrorExcessBytes {
		if err := s.writeFrames(changes); !errors.Is(err, fs.ErrNotExist) { // An operator may delete the file at any time.
			return err
		}
	}
	s.file.ReplaceFrames()
	return s.writeFrames(s.saved)
}

// writeFrames saves changes in parts, since one frame would be in memory several times. Only the last part has a cursor.
func (s *mirrorStore) writeFrames(changes rrdp.Mirror) (err error) {
	part, byteCount := map[string][]byte{}, 0
	for uri, content := range changes.Objects {
		if byteCount > targetMirrorFrameBytes {
			s.file.AppendFrame(encodeMirror(rrdp.Mirror{Objects: part}))
			if part, byteCount = map[string][]byte{}, 0; err == nil {
				err = s.file.Flush()
			}
		}
		part[uri], byteCount = content, byteCount+len(uri)+len(content)
	}
	changes.Objects = part
	s.file.AppendFrame(encodeMirror(changes))
	return s.file.Flush()
}

// run saves the changes at most twice per cycle, and when ctx ends. A failure only makes the next start download more.
func (s *mirrorStore) run(ctx context.Context, cycle model.Cycle, logger *slog.Logger) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-s.changed:
			clock.Sleep(ctx, cycle.PollInterval())
		}
		if err := s.saveChanges(); err != nil {
			logger.Warn("saving the mirror failed", "error", err)
		}
		clock.Sleep(ctx, 4*cycle.PollInterval())
	}
	_ = s.saveChanges() // The loop may have ended in its pause.
}

// storedMirror passes each update of a mirror to a store.
type storedMirror struct {
	repository
	store *mirrorStore
}

// Sync implements repository.
func (m storedMirror) Sync(ctx context.Context) (*rrdp.Update, error) {
	update, err := m.repository.Sync(ctx)
	if err == nil {
		m.store.recordUpdate(update)
	}
	return update, err
}

// addMirrorStore restores client from path, and returns the mirror to read and a task to run.
func addMirrorStore(client *rrdp.Client, path string, cycle model.Cycle, logger *slog.Logger) (repository, func(context.Context)) {
	store, restored, err := openMirrorStore(path)
	if err != nil {
		logger.Warn("reading the stored mirror failed", "path", path, "error", err)
	}
	client.RestoreMirror(restored)
	return storedMirror{client, store}, func(ctx context.Context) { store.run(ctx, cycle, logger) }
}
