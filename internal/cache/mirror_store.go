package cache

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	mirrorFileName = "mirror.log"
	// Each frame of the file is an rrdp.Mirror in gob with the objects that have changed. An empty one is withdrawn.
	// A file whose last frame has the zero cursor selects a snapshot.
	mirrorFileFormat = "pathseal cache mirror 1"
	// fallbackPrefix precedes the URI of an object of rpki.Validator.ListFallbackObjects in a frame.
	fallbackPrefix     = "fallback "
	maxMirrorSaveDelay = 10 * time.Second
	// The file is rewritten when it exceeds twice the size of the objects by this.
	maxMirrorExcessBytes   = 1 << 20
	targetMirrorFrameBytes = 1 << 20
)

// mirrorStore keeps the mirror and the validator's fallback sets on disk. So a restarted cache downloads only what has changed,
// and answers a repository that has lost publications as a running one does. The file is disposable. Its objects are
// validated again, and none is served before the first quorum-confirmed read.
type mirrorStore struct {
	file    *durable.AppendFile
	changed chan struct{}

	mutex sync.Mutex
	// unsaved has the changes since the last call of saveChanges.
	unsaved rrdp.Mirror
	// fallbackObjects is the last argument of recordUpdate, or the file's.
	fallbackObjects map[string][]byte

	// saved is the content of the file, once its queue is empty.
	saved rrdp.Mirror
	// savedBytes is the size of the URIs and objects of saved.
	savedBytes int
	encoder    mirrorEncoder
}

// openMirrorStore returns a usable store, and the mirror that precedes any damage, even with an error.
func openMirrorStore(path string) (*mirrorStore, rrdp.Mirror, error) {
	file, frames, err := durable.OpenAppendFile(path, mirrorFileFormat)
	s := &mirrorStore{file: file, changed: make(chan struct{}, 1), saved: rrdp.Mirror{Objects: map[string][]byte{}}}
	for _, frame := range frames {
		var changes rrdp.Mirror
		if decodeErr := gob.NewDecoder(bytes.NewReader(frame)).Decode(&changes); decodeErr != nil {
			err = decodeErr
			file.ReplaceFrames(s.encoder.encodeMirror(s.saved))
			break
		}
		s.applyChanges(changes)
	}
	mirror := s.saved
	mirror.Objects, s.fallbackObjects = make(map[string][]byte, len(s.saved.Objects)), map[string][]byte{}
	for key, content := range s.saved.Objects {
		if uri, isFallback := strings.CutPrefix(key, fallbackPrefix); isFallback {
			s.fallbackObjects[uri] = content
		} else {
			mirror.Objects[uri] = content
		}
	}
	return s, mirror, err
}

// mirrorEncoder keeps its buffers between frames, since growing them costs more than the encoding. The zero value is ready for use.
type mirrorEncoder struct {
	encoder *gob.Encoder
	output  bytes.Buffer
	// typeDefinitions is what encoder has sent before its first value.
	typeDefinitions []byte
}

// encodeMirror returns a gob stream of its own. A mirror holds only numbers and bytes, so it always encodes.
func (e *mirrorEncoder) encodeMirror(mirror rrdp.Mirror) []byte {
	if e.encoder == nil {
		e.encoder = gob.NewEncoder(&e.output)
		_ = e.encoder.Encode(rrdp.Mirror{})
		first := bytes.Clone(e.output.Bytes())
		e.output.Reset()
		_ = e.encoder.Encode(rrdp.Mirror{})
		e.typeDefinitions = first[:len(first)-e.output.Len()]
	}
	e.output.Reset()
	_ = e.encoder.Encode(mirror)
	frame := slices.Concat(e.typeDefinitions, e.output.Bytes())
	if len(frame) > 2*targetMirrorFrameBytes {
		*e = mirrorEncoder{}
	}
	return frame
}

func (s *mirrorStore) applyChanges(changes rrdp.Mirror) {
	s.saved.Cursor, s.saved.SessionID = changes.Cursor, changes.SessionID
	for uri, content := range changes.Objects {
		if previous, exists := s.saved.Objects[uri]; exists {
			s.savedBytes -= len(uri) + len(previous)
		}
		if len(content) == 0 {
			delete(s.saved.Objects, uri)
		} else {
			s.saved.Objects[uri], s.savedBytes = content, s.savedBytes+len(uri)+len(content)
		}
	}
}

// recordUpdate does not wait for the disk.
func (s *mirrorStore) recordUpdate(update *rrdp.Update, fallbackObjects map[string][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsaved.Objects == nil {
		s.unsaved.Objects = map[string][]byte{}
	}
	s.unsaved.Cursor, s.unsaved.SessionID = update.GetCursor(), update.SessionID
	for _, change := range update.Changes {
		s.unsaved.Objects[change.URI] = change.Content
	}
	for _, change := range publication.DiffObjects(s.fallbackObjects, fallbackObjects) {
		s.unsaved.Objects[fallbackPrefix+change.URI] = change.Content
	}
	s.fallbackObjects = fallbackObjects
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
	if s.file.GetSize() <= 2*s.savedBytes+maxMirrorExcessBytes {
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
			s.file.AppendFrame(s.encoder.encodeMirror(rrdp.Mirror{Objects: part}))
			if part, byteCount = map[string][]byte{}, 0; err == nil {
				err = s.file.Flush()
			}
		}
		part[uri], byteCount = content, byteCount+len(uri)+len(content)
	}
	changes.Objects = part
	s.file.AppendFrame(s.encoder.encodeMirror(changes))
	return s.file.Flush()
}

// run saves each change within maxMirrorSaveDelay, and when ctx ends. A failure makes the next start download more.
func (s *mirrorStore) run(ctx context.Context, cycle model.Cycle, logger *slog.Logger) {
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
		case <-s.changed:
			clock.Sleep(ctx, min(cycle.PollInterval(), maxMirrorSaveDelay))
		}
		isLast = ctx.Err() != nil
		if err := s.saveChanges(); err != nil {
			logger.Warn("saving the mirror failed", "error", err)
		}
	}
}

// addMirrorStore restores client and output from path, and returns a task to run.
func addMirrorStore(client *rrdp.Client, output *publisher, path string, logger *slog.Logger) func(context.Context) {
	store, restored, err := openMirrorStore(path)
	if err != nil {
		logger.Warn("reading the stored mirror failed", "path", path, "error", err)
	}
	output.restoreFrom(store, restored)
	client.RestoreMirror(restored)
	return func(ctx context.Context) { store.run(ctx, model.Cycle(output.cycle), logger) }
}

// restoreFrom must precede the first update. mirror is the result of openMirrorStore.
func (p *publisher) restoreFrom(store *mirrorStore, mirror rrdp.Mirror) {
	p.store, p.storedObjects = store, maps.Clone(mirror.Objects)
	maps.Copy(p.storedObjects, store.fallbackObjects)
}
