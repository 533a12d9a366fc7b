package repo

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"maps"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// The history keeps at most maxDeltaCount deltas and, beyond minDeltaCount, at most maxHistoryBytes.
// From format version 2, it never keeps more than one delta above maxLargeHistoryBytes.
// A notification lists only the newest part, so that its files outlast it.
const (
	minDeltaCount        = 8
	maxDeltaCount        = 4096
	maxHistoryBytes      = 32 << 20
	maxLargeHistoryBytes = 128 << 20
	maxListedDeltaCount  = 256
	maxListedDeltaBytes  = maxHistoryBytes / 4
)

// history holds the deltas that end at the state's serial, the oldest first.
type history struct {
	Deltas    []*delta
	ByteCount int
	// Hash is the rrdp.Cursor.HistoryHash of the state's serial.
	Hash string
}

// delta holds the changed objects, by URI, before and after one serial. Earlier snapshots are
// rebuilt by undoing deltas, so no RRDP file is stored.
type delta struct {
	Before, After       map[string][]byte
	File                fileDigest
	ByteCount           int
	PreviousHistoryHash string

	preparation sync.Once
	prepared    *rrdp.PreparedDelta
}

func (d *delta) getPrepared() *rrdp.PreparedDelta {
	d.preparation.Do(func() { d.prepared = rrdp.PrepareDelta(d.Before, d.After) })
	return d.prepared
}

// document is an rrdp.Document, an rrdp.MergedDelta or an rrdp.CompactDelta.
type document interface {
	Encode(io.Writer) error
	EstimateCost(minObjectBytes int) int
}

type fileDigest struct {
	Hash string
	Size int
}

type countingHash struct {
	hash.Hash
	byteCount int
}

func (h *countingHash) Write(data []byte) (int, error) {
	h.byteCount += len(data)
	return h.Hash.Write(data)
}

func digestDocument(file *rrdp.Document) fileDigest {
	digest := &countingHash{Hash: sha256.New()}
	_ = file.Encode(digest) // Writing to a hash cannot fail.
	return fileDigest{hex.EncodeToString(digest.Sum(nil)), digest.byteCount}
}

// recordDelta advances the serial of a state under construction. objects precedes changes.
func (s *state) recordDelta(objects map[string][]byte, changes []publication.Change) {
	added := &delta{Before: map[string][]byte{}, After: map[string][]byte{}, PreviousHistoryHash: s.History.Hash}
	publication.ApplyChanges(added.After, changes)
	for _, change := range changes {
		if content, exists := objects[change.URI]; exists {
			added.Before[change.URI] = content
		}
		added.ByteCount += len(change.URI) + len(change.Content) + len(objects[change.URI])
	}
	s.Position.Serial++
	added.File = digestDocument(s.buildDeltaFile(s.Position.Serial, added))
	s.History.Hash = publication.HashObject([]byte(s.History.Hash + added.File.Hash))
	s.History.ByteCount += added.ByteCount
	retained := s.History.Deltas
	for len(retained) >= maxDeltaCount || len(retained) >= minDeltaCount && s.History.ByteCount > maxHistoryBytes ||
		s.getFormatVersion() > initialFormatVersion && len(retained) > 0 && s.History.ByteCount > maxLargeHistoryBytes {
		s.History.ByteCount -= retained[0].ByteCount
		retained = retained[1:]
	}
	s.History.Deltas = slices.Concat(retained, []*delta{added})
}

// recordRepetition advances the serial of a state under construction by publishing an object again, unchanged.
func (s *state) recordRepetition(uri string, content []byte) {
	s.recordDelta(map[string][]byte{uri: content}, []publication.Change{{URI: uri, Content: content}})
}

// buildDeltaFile returns the file of the delta that ends at serial.
func (s *state) buildDeltaFile(serial uint64, source *delta) *rrdp.Document {
	file := &rrdp.Document{SessionID: s.SessionID, Serial: serial, Changes: publication.DiffObjects(source.Before, source.After)}
	if len(file.Changes) == 0 { // A repetition, which has one object.
		for uri, content := range source.After {
			file.Changes = append(file.Changes, publication.Change{
				URI: uri, OldHash: publication.HashObject(content), Content: content,
			})
		}
	}
	return file
}

// listDeltasAfter returns the deltas from serial to the current one, if all are retained.
func (s *state) listDeltasAfter(serial uint64) ([]*delta, bool) {
	count := uint64(len(s.History.Deltas))
	if serial > s.Position.Serial || s.Position.Serial-serial > count {
		return nil, false
	}
	return s.History.Deltas[count-(s.Position.Serial-serial):], true
}

// buildDelta returns the delta file of serial, or nil if it is not retained.
func (s *state) buildDelta(serial uint64) *rrdp.Document {
	if deltas, _ := s.listDeltasAfter(serial - 1); len(deltas) > 0 {
		return s.buildDeltaFile(serial, deltas[0])
	}
	return nil
}

// buildSnapshot returns the snapshot file of serial, or nil if it is not retained.
func (s *state) buildSnapshot(serial uint64) *rrdp.Document {
	deltas, isRetained := s.listDeltasAfter(serial)
	if !isRetained {
		return nil
	}
	objects := map[string][]byte{}
	for _, publisher := range s.Publishers {
		maps.Copy(objects, publisher.Objects)
	}
	for _, delta := range slices.Backward(deltas) {
		for uri := range delta.After {
			delete(objects, uri)
		}
		maps.Copy(objects, delta.Before)
	}
	return &rrdp.Document{IsSnapshot: true, SessionID: s.SessionID, Serial: serial, Changes: publication.DiffObjects(nil, objects)}
}

// buildUpdate returns the document that brings a client from cursor to the current serial.
func (s *state) buildUpdate(cursor rrdp.Cursor) (_ document, isSnapshot bool) {
	deltas, isRetained := s.listDeltasAfter(cursor.Position.Serial)
	expectedHash := s.History.Hash
	if len(deltas) > 0 {
		expectedHash = deltas[0].PreviousHistoryHash
	}
	if !isRetained || cursor.HistoryHash != expectedHash {
		return s.buildSnapshot(s.Position.Serial), true
	}
	merged := &rrdp.MergedDelta{SessionID: s.SessionID, Serial: s.Position.Serial, Parts: make([]*rrdp.PreparedDelta, len(deltas))}
	for index, delta := range deltas {
		merged.Parts[index] = delta.getPrepared()
	}
	return merged, false
}

// buildNotification hashes the whole snapshot, so it runs only when a standard client asks.
func (s *state) buildNotification() rrdp.Notification {
	formatURI := func(serial uint64, name string) string {
		return fmt.Sprintf("%s/rrdp/%s/%d/%s", s.RRDPBaseURL, s.SessionID, serial, name)
	}
	serial := s.Position.Serial
	snapshot := digestDocument(s.buildSnapshot(serial))
	notification := rrdp.Notification{
		Version: 1, SessionID: s.SessionID, Serial: serial,
		Snapshot: rrdp.FileReference{URI: formatURI(serial, snapshotFileName), Hash: snapshot.Hash},
	}
	var fileBytes, historyBytes int
	for _, delta := range slices.Backward(s.History.Deltas) {
		// RFC 8182 section 3.3.2: the listed deltas must not be larger than the snapshot.
		fileBytes += delta.File.Size
		if fileBytes > snapshot.Size || historyBytes > maxListedDeltaBytes || len(notification.Deltas) == maxListedDeltaCount {
			break
		}
		notification.Deltas = append(notification.Deltas, rrdp.FileReference{
			Serial: serial, URI: formatURI(serial, deltaFileName), Hash: delta.File.Hash,
		})
		historyBytes += delta.ByteCount
		serial--
	}
	return notification
}
