// Package revocations owns a replica's revocation records: their file, their derivation from the ledger, their admission,
// and their exchange with caches and the other replicas. None of it needs a leader.
package revocations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	fileName = "revocations.log"
	// Each frame of the file is one result of revocation.AppendReplicaRecords.
	fileFormat = "pathseal replica revocations 1"
)

// Store is the union of every record that the replica has seen. Only a start removes any. It is safe for concurrent use.
type Store struct {
	file *durable.AppendFile
	// getState is Options.GetState once the store has a server.
	getState func() *State

	mutex sync.Mutex
	log   *revocation.Log
	// changed is closed and replaced when log changes.
	changed chan struct{}
	// urgentLength is the length of log after its last urgent record. urgentChanged is closed and replaced when that changes.
	urgentLength  uint64
	urgentChanged chan struct{}
}

// OpenStore reads the records in directory. The ledger and the other replicas supply those of a damaged end of the file again.
// It removes the records that add nothing to committed, a ledger that the replica has on disk.
func OpenStore(directory string, committed *ledger.State, logger *slog.Logger) (*Store, error) {
	path := filepath.Join(directory, fileName)
	file, frames, err := durable.OpenAppendFile(path, fileFormat)
	if errors.Is(err, durable.ErrDamaged) {
		logger.Warn("discarding the end of the revocation records", "error", err)
	} else if err != nil {
		return nil, err
	}
	groups := make([][]*revocation.Record, len(frames))
	cutoff, removedCount := committed.GetExpiryCutoff(), 0
	for index, frame := range frames {
		records, err := revocation.ParseRecords(frame)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		for _, record := range records {
			if isRedundant(record, committed, cutoff) {
				removedCount++
			} else {
				groups[index] = append(groups[index], record)
			}
		}
	}
	if removedCount > 0 {
		frames = nil
		for _, records := range groups {
			if len(records) > 0 {
				frames = append(frames, revocation.AppendReplicaRecords(nil, records))
			}
		}
		file.ReplaceFrames(frames...)
	}
	log := revocation.NewLog(groups...)
	store := &Store{file: file, log: log, changed: make(chan struct{}), urgentChanged: make(chan struct{})}
	store.getState = func() *State { return &State{Ledger: committed} }
	store.urgentLength = log.GetEnd().Length
	return store, nil
}

// isLasting reports whether record has a use after its expiry: ListMissingEntries restores it.
func isLasting(record *revocation.Record) bool {
	return record.Justification != nil || record.Cause == revocation.CauseFederation
}

// isRedundant reports whether record has expired by cutoff, and neither ListMissingEntries nor ApplyRecords would use it.
func isRedundant(record *revocation.Record, state *ledger.State, cutoff time.Time) bool {
	if !record.IsExpired(cutoff) || isLasting(record) {
		return false
	}
	holders := state.ListHolders(record.SKI)
	return len(holders) == 1 && holders[0].IsObsolete(cutoff) && !record.RevokedAt.Before(revocation.TruncateTime(holders[0].WithdrawnAt))
}

// GetLog returns the current records.
func (s *Store) GetLog() *revocation.Log {
	log, _ := s.watchLog()
	return log
}

func (s *Store) watchLog() (*revocation.Log, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log, s.changed
}

// addRecords passes records to the readers at once, and queues them for the disk.
func (s *Store) addRecords(records []*revocation.Record) {
	if len(records) == 0 {
		return
	}
	state := s.getState()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, changed := s.log.AppendRecords(records)
	if len(changed) == 0 {
		return
	}
	s.file.AppendFrame(revocation.AppendReplicaRecords(nil, changed))
	s.log = next
	close(s.changed)
	s.changed = make(chan struct{})
	if slices.ContainsFunc(changed, func(record *revocation.Record) bool { return isUrgentRecord(state.Ledger, record) }) {
		close(s.urgentChanged)
		s.urgentLength, s.urgentChanged = next.GetEnd().Length, make(chan struct{})
	}
}

// waitForUrgentRecord returns the log once it has an urgent record after cursors, or after wait.
// It does not wait if no cursor is of the log, as after a rollback.
func (s *Store) waitForUrgentRecord(ctx context.Context, cursors []revocation.Cursor, wait time.Duration) *revocation.Log {
	s.mutex.Lock()
	cursor, urgentLength, urgentChanged := s.log.SelectCursor(cursors...), s.urgentLength, s.urgentChanged
	s.mutex.Unlock()
	if wait > 0 && cursor.Length >= urgentLength && slices.Contains(cursors, cursor) {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		case <-urgentChanged:
		}
	}
	return s.GetLog()
}

// AddBatch implements feed.Holder.
func (s *Store) AddBatch(_ revocation.Batch, records []*revocation.Record) { s.addRecords(records) }

// ListBatches implements feed.Holder. It returns none, because every replica reads every other.
func (s *Store) ListBatches(revocation.Set) ([]revocation.Batch, error) { return nil, nil }
