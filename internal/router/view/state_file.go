package view

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const (
	stateFileName = "revocations.log"
	// Each frame of the file is a stateChange in JSON.
	stateFileFormat = "pathseal router revocations 1"
	// The file is rewritten once it exceeds minRewriteBytes and maxBytesPerItem for each record, withdrawal and key that it holds.
	minRewriteBytes = 1 << 20
	maxBytesPerItem = 1 << 10
)

// savedState is what keeps revoked keys out of the views after a restart, whatever a cache lists. It is immutable.
type savedState struct {
	records     map[string]cacheRecords
	withdrawals withdrawalSet
	// keys reveals what a standard cache withdraws while the router is down. Only the IDs are saved.
	keys    rtr.KeyTable
	view    viewOrigin
	batches revocation.HeldBatches
}

// viewOrigin is the epoch of a view and the address of its cache.
type viewOrigin struct {
	Epoch  uint64 `json:"epoch,omitempty"`
	Source string `json:"source,omitempty"`
}

// stateChange leads from one savedState to the next.
type stateChange struct {
	Caches        map[string]cacheChange `json:"caches,omitempty"`
	RemovedCaches []string               `json:"removed_caches,omitempty"`
	Withdrawals   []withdrawal           `json:"withdrawals,omitempty"`
	// EndedWithdrawals lists the keys that have returned, expired or got a record.
	EndedWithdrawals []model.KeyID `json:"ended_withdrawals,omitempty"`
	AddedKeys        []model.KeyID `json:"added_keys,omitempty"`
	RemovedKeys      []model.KeyID `json:"removed_keys,omitempty"`
	View             *viewOrigin   `json:"view,omitempty"`
	// AddedBatches holds each revocation.EncodedBatch.Content. A batch needs no change to leave.
	AddedBatches [][]byte `json:"added_batches,omitempty"`
}

type cacheChange struct {
	Records []byte            `json:"records,omitempty"`
	Cursor  revocation.Cursor `json:"cursor"`
}

func (s *selector) getSavedState() savedState {
	last := s.getLastView()
	state := savedState{s.records.byCache, s.withdrawals, last.Keys, viewOrigin{last.Position.Epoch, s.savedSource}, s.batches}
	if s.view != nil {
		state.view.Source = s.view.sourceAddress
	}
	return state
}

func (s savedState) countItems() int {
	count := s.withdrawals.Len() + s.keys.Len() + 2*s.batches.CountBytes()/maxBytesPerItem
	for _, supplied := range s.records {
		count += supplied.table.Len()
	}
	return count
}

// encodeChange returns the frame that leads from previous to s. An expired record needs no change.
func (s savedState) encodeChange(previous savedState) []byte {
	change := stateChange{Caches: map[string]cacheChange{}}
	for address, supplied := range s.records {
		known := previous.records[address]
		var added []*revocation.Record
		for _, id := range supplied.table.ListChangedIDs(known.table) {
			added = append(added, supplied.table.FindItems(id)...)
		}
		if len(added) > 0 || supplied.cursor != known.cursor {
			encoded := revocation.AppendRecords(make([]byte, 0, len(added)*revocation.RecordBytes), added)
			change.Caches[address] = cacheChange{encoded, supplied.cursor}
		}
	}
	for address := range previous.records {
		if _, isKept := s.records[address]; !isKept {
			change.RemovedCaches = append(change.RemovedCaches, address)
		}
	}
	for _, id := range s.withdrawals.ListChangedIDs(previous.withdrawals) {
		if entries := s.withdrawals.FindItems(id); len(entries) > 0 {
			change.Withdrawals = append(change.Withdrawals, entries...)
		} else {
			change.EndedWithdrawals = append(change.EndedWithdrawals, id)
		}
	}
	for _, id := range s.keys.ListChangedIDs(previous.keys) {
		if !s.keys.HasID(id) {
			change.RemovedKeys = append(change.RemovedKeys, id)
		} else if !previous.keys.HasID(id) {
			change.AddedKeys = append(change.AddedKeys, id)
		}
	}
	for _, batch := range s.batches {
		if !slices.Contains(previous.batches, batch) {
			change.AddedBatches = append(change.AddedBatches, batch.Content)
		}
	}
	if s.view != previous.view {
		change.View = &s.view
	}
	frame, _ := json.Marshal(change) // Only a clock beyond the year 9999 fails.
	return frame
}

// parseChanges returns the changes before the first malformed frame.
func parseChanges(frames [][]byte) ([]stateChange, error) {
	changes := make([]stateChange, len(frames))
	for index, frame := range frames {
		if err := json.Unmarshal(frame, &changes[index]); err != nil {
			return changes[:index], err
		}
	}
	return changes, nil
}

// restoreState applies changes to a new selector.
func (s *selector) restoreState(changes []stateChange) {
	records, cursors := map[string][]*revocation.Record{}, map[string]revocation.Cursor{}
	keys, withdrawals := map[model.KeyID]Key{}, map[model.KeyID]withdrawal{}
	for _, change := range changes {
		for address, cache := range change.Caches {
			parsed, _ := revocation.ParseRecords(cache.Records) // The frame has a checksum.
			records[address], cursors[address] = append(records[address], parsed...), cache.Cursor
		}
		for _, address := range change.RemovedCaches {
			delete(records, address)
		}
		for _, entry := range change.Withdrawals {
			entry.observedAt = s.startedAt
			withdrawals[entry.KeyID] = entry
		}
		for _, id := range change.EndedWithdrawals {
			delete(withdrawals, id)
		}
		for _, id := range change.RemovedKeys {
			delete(keys, id)
		}
		for _, id := range change.AddedKeys {
			keys[id] = Key{KeyID: id}
		}
		for _, content := range change.AddedBatches {
			if _, batch, err := revocation.ParseBatch(content); err == nil {
				s.batches = s.batches.AddBatch(batch, time.Now())
			}
		}
		if change.View != nil {
			s.savedView.Position.Epoch, s.savedSource = change.View.Epoch, change.View.Source
		}
	}
	for address, supplied := range records {
		s.records.addRecords(address, supplied, cursors[address])
	}
	s.savedView.Keys = keytable.New(slices.Collect(maps.Values(keys))...)
	s.withdrawals = keytable.New(slices.Collect(maps.Values(withdrawals))...)
}

// stateFile appends each change of a selector's savedState.
type stateFile struct {
	*durable.AppendFile
	// saved is the state that the queued frames give.
	saved savedState
	// previousPath is that of an earlier release's file, if its content has yet to be saved.
	previousPath string
	isFailing    bool
}

// loadState restores what an earlier process has saved. Routing does not depend on the files.
func (c *Client) loadState() {
	if c.options.DataDirectory == "" {
		return
	}
	file, frames, err := durable.OpenAppendFile(filepath.Join(c.options.DataDirectory, stateFileName), stateFileFormat)
	changes, parseErr := parseChanges(frames)
	previousPath := filepath.Join(c.options.DataDirectory, previousFileName)
	migrated, previousErr := readPreviousFile(previousPath)
	c.stateFile = &stateFile{AppendFile: file}
	if previousErr == nil {
		changes, c.stateFile.previousPath = append([]stateChange{migrated}, changes...), previousPath
	} else if errors.Is(previousErr, fs.ErrNotExist) {
		previousErr = nil
	}
	if err := errors.Join(err, parseErr, previousErr); err != nil {
		c.options.Logger.Warn("reading the withdrawn keys failed", "directory", c.options.DataDirectory, "error", err)
	}
	c.selector.restoreState(changes)
	c.stateFile.saved = c.selector.getSavedState()
	if parseErr != nil || c.stateFile.previousPath != "" {
		file.ReplaceFrames(c.stateFile.saved.encodeChange(savedState{}))
	}
}

func (f *stateFile) queueChange(current savedState) {
	if f.GetSize() > minRewriteBytes+maxBytesPerItem*current.countItems() {
		f.ReplaceFrames(current.encodeChange(savedState{}))
	} else if frame := current.encodeChange(f.saved); len(frame) > len("{}") {
		f.AppendFrame(frame)
	}
	f.saved = current
}

// saveState appends each change of the records, the withdrawals and the keys, until ctx ends.
func (c *Client) saveState(ctx context.Context) {
	if c.stateFile == nil {
		return
	}
	writerContext, stopWriter := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopWriter()
	tasks.Go(func() { c.stateFile.Run(writerContext, c.reportWrite) })
	for isRunning := true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-c.saveRequested:
		}
		c.mutex.Lock()
		current := c.selector.getSavedState()
		c.mutex.Unlock()
		c.stateFile.queueChange(current)
	}
}

// reportWrite belongs to the goroutine that writes the file.
func (c *Client) reportWrite(err error) {
	if err == nil && c.stateFile.previousPath != "" {
		err, c.stateFile.previousPath = os.Remove(c.stateFile.previousPath), ""
	}
	if err != nil && !c.stateFile.isFailing {
		c.options.Logger.Warn("saving the withdrawn keys failed", "error", err)
	}
	c.stateFile.isFailing = err != nil
}
