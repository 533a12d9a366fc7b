package rtr

import (
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// Limits of the history from which Serial Queries are answered.
const (
	maxHistorySerialCount = 256
	maxHistoryChangeCount = 1 << 16
)

// delta leads from one serial to a later one.
type delta struct {
	keys        []keyChange
	roas        []roa.Change
	retiredKeys []retiredKeyChange
}

func (d delta) countChanges() int { return len(d.keys) + len(d.roas) + len(d.retiredKeys) }

// snapshot is the immutable state of a server at one serial.
type snapshot struct {
	Data
	serial uint32
	// history holds the deltas of consecutive serials; the last leads to serial.
	history []delta
}

// createSuccessor returns the snapshot that holds data. The serial advances only if a payload differs.
func (s *snapshot) createSuccessor(data Data) *snapshot {
	latest := delta{keys: slices.Collect(sortedset.Diff(s.Keys, data.Keys, compareKeys))}
	latest.retiredKeys = slices.Collect(sortedset.Diff(s.RetiredKeys, data.RetiredKeys, compareRetiredKeys))
	for change := range roa.IterateChanges(s.ROAs, data.ROAs) {
		latest.roas = append(latest.roas, change)
		if len(latest.roas) > maxHistoryChangeCount {
			break // The incomplete delta exceeds the limit, so it is discarded below.
		}
	}
	if latest.countChanges() == 0 {
		return &snapshot{Data: data, serial: s.serial, history: s.history}
	}
	history := append(slices.Clip(s.history), latest)
	start := len(history)
	changeCount := 0
	for ; start > 0 && len(history)-start < maxHistorySerialCount; start-- {
		changeCount += history[start-1].countChanges()
		if changeCount > maxHistoryChangeCount {
			break
		}
	}
	return &snapshot{Data: data, serial: s.serial + 1, history: slices.Delete(history, 0, start)}
}

// computeDelta returns the minimal delta from serial, or false if serial is not retained.
// Unless withExpiry is set, a key whose expiry alone has changed is omitted.
func (s *snapshot) computeDelta(serial uint32, withExpiry bool) (delta, bool) {
	distance := s.serial - serial // modulo 2^32
	if distance > uint32(len(s.history)) {
		return delta{}, false
	}
	var merged delta
	for _, step := range s.history[len(s.history)-int(distance):] {
		merged.keys = append(merged.keys, step.keys...)
		merged.roas = append(merged.roas, step.roas...)
		merged.retiredKeys = append(merged.retiredKeys, step.retiredKeys...)
	}
	compare := CompareKeyContent
	if withExpiry {
		compare = compareKeys
	}
	return delta{
		keys:        sortedset.Minimize(merged.keys, compare),
		roas:        sortedset.Minimize(merged.roas, comparePayloads),
		retiredKeys: sortedset.Minimize(merged.retiredKeys, compareRetiredKeys),
	}, true
}
