package cache

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	revocationFileName = "revocations.log"
	// Each frame of the file is a revocation.Batch in JSON.
	revocationFileFormat = "pathseal cache revocations 1"
	// The file is rewritten without its expired batches once more than half of the records, and this many, have expired.
	minCompactedRecordCount = 1024
)

// revocationStore is the union of the records that the replicas have signed. It keeps their signed batches on disk,
// so that it can return them to a repository that has lost them. It is safe for concurrent use.
type revocationStore struct {
	file *durable.AppendFile

	mutex sync.Mutex
	log   *revocation.Log
	// keptCount is the number of records after the last compaction, or 0.
	keptCount int
	// renewedCount counts the calls of addRenewedBatch that have added a frame.
	renewedCount atomic.Uint64
}

// storedBatch is one frame of the file.
type storedBatch struct {
	revocation.Batch
	encoded *revocation.EncodedBatch
}

// openRevocationStore returns a usable store even with an error. The repository then supplies the missing records.
func openRevocationStore(path string) (*revocationStore, error) {
	file, frames, err := durable.OpenAppendFile(path, revocationFileFormat)
	batches, parseErr := parseBatches(frames)
	return &revocationStore{file: file, log: buildLog(batches)}, errors.Join(err, parseErr)
}

// parseBatches skips a malformed frame.
func parseBatches(frames [][]byte) (batches []storedBatch, firstErr error) {
	for _, frame := range frames {
		batch, encoded, err := revocation.ParseBatch(frame)
		if firstErr = cmp.Or(firstErr, err); err == nil {
			batches = append(batches, storedBatch{batch, encoded})
		}
	}
	return batches, firstErr
}

func buildLog(batches []storedBatch) *revocation.Log {
	groups := make([][]*revocation.Record, len(batches))
	for index, batch := range batches {
		groups[index] = batch.encoded.Records
	}
	return revocation.NewLog(groups...)
}

// GetLog implements feed.Holder.
func (s *revocationStore) GetLog() *revocation.Log {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log
}

// AdmitRequests implements feed.Holder. It adds nothing, because a cache knows neither requests nor the owners of keys.
func (s *revocationStore) AdmitRequests([]*revocation.Record) {}

// AddBatch implements feed.Holder. The routers do not wait for the disk.
func (s *revocationStore) AddBatch(batch revocation.Batch, records []*revocation.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, changed := s.log.AppendRecords(records)
	if len(changed) == 0 {
		return
	}
	frame, _ := json.Marshal(batch) // A batch holds only bytes.
	s.file.AppendFrame(frame)
	s.log = next
}

// readBatches returns the saved batches that have a record which isSelected accepts.
func (s *revocationStore) readBatches(isSelected func(*revocation.Record) bool) ([]storedBatch, error) {
	frames, err := s.file.ReadSavedFrames()
	if errors.Is(err, durable.ErrDamaged) { // A write may be in progress.
		err = nil
	}
	batches, _ := parseBatches(frames) // openRevocationStore has reported a malformed frame.
	isOmitted := func(batch storedBatch) bool { return !slices.ContainsFunc(batch.encoded.Records, isSelected) }
	return slices.DeleteFunc(batches, isOmitted), err
}

// checkSaved returns an error, without waiting, if a batch is not on disk yet.
func (s *revocationStore) checkSaved() error {
	noWait, cancel := context.WithCancel(context.Background())
	cancel()
	return s.file.WaitUntilSaved(noWait)
}

// findBatches returns the saved batches that have a key of records. It also returns an error if others may still be unsaved.
func (s *revocationStore) findBatches(records revocation.Set) ([]storedBatch, error) {
	saveErr := s.checkSaved()
	stored, err := s.readBatches(func(record *revocation.Record) bool { return records.FindRecord(record.KeyID) != nil })
	if len(buildLog(stored).ListUncovered(records)) > 0 {
		err = cmp.Or(err, saveErr)
	}
	return stored, err
}

// ListBatches implements feed.Holder.
func (s *revocationStore) ListBatches(missing revocation.Set) (batches []revocation.Batch, err error) {
	stored, err := s.findBatches(missing)
	for _, batch := range stored {
		batches = append(batches, batch.Batch)
	}
	return batches, err
}

// removeExpiredBatches compacts the store if that is due. The routers then receive the remaining records once more.
func (s *revocationStore) removeExpiredBatches(ctx context.Context, now time.Time) error {
	log := s.GetLog()
	kept := log.RemoveExpired(now)
	isOverLimit := len(log.Set) > revocation.MaxViewRecordCount
	if len(log.Set)-len(kept) < max(minCompactedRecordCount, len(kept)) && !isOverLimit || len(log.Set) == s.keptCount {
		return nil
	}
	if err := s.file.WaitUntilSaved(ctx); err != nil {
		return err
	}
	batches, err := s.readBatches(func(record *revocation.Record) bool { return kept.FindRecord(record.KeyID) != nil })
	if err != nil {
		return err
	}
	frames := make([][]byte, len(batches))
	for index, batch := range batches {
		frames[index] = batch.encoded.Content
	}
	next := buildLog(batches)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The next call repeats a compaction that a batch has superseded, and none follows a file that has lost records.
	if s.log == log && !slices.ContainsFunc(kept, func(record *revocation.Record) bool { return !next.IncludesRecord(record) }) {
		s.file.ReplaceFrames(frames...)
		s.log, s.keptCount = next, len(next.Set)
	}
	return nil
}

// run saves and compacts the store until ctx ends.
func (s *revocationStore) run(ctx context.Context, cycle time.Duration, alarms *daemon.Alarms) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		s.file.Run(ctx, func(err error) {
			alarms.Set(err != nil, alarmRevocationsUnsaved, daemon.SeverityWarning, fmt.Sprint(err))
		})
	})
	for clock.Sleep(ctx, cycle) {
		_ = s.removeExpiredBatches(ctx, time.Now()) // The alarm reports a failing disk.
	}
}
