package rtr

import (
	"slices"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/rpki/aspa"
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
	// replacedASPAs holds the earlier record of each customer that has changed. It has no providers if there was none.
	replacedASPAs []aspa.Record
}

func (d delta) countChanges() int {
	count := len(d.keys) + len(d.roas) + len(d.retiredKeys)
	for _, record := range d.replacedASPAs {
		count += 1 + len(record.Providers)
	}
	return count
}

// snapshot is the immutable state of a server at one serial.
type snapshot struct {
	Data
	serial uint32
	// history holds the deltas of consecutive serials; the last leads to serial.
	history []delta
	// lastDelta is the latest result of computeDelta, which most sessions ask for.
	lastDelta atomic.Pointer[mergedDelta]
}

type mergedDelta struct {
	delta
	serial     uint32
	withExpiry bool
}

// createSuccessor returns the snapshot that holds data. The serial advances only if a payload differs.
func (s *snapshot) createSuccessor(data Data, keyChanges []keyChange) *snapshot {
	latest := delta{keys: keyChanges}
	latest.retiredKeys = slices.Collect(sortedset.Diff(s.RetiredKeys, data.RetiredKeys, compareRetiredKeys))
	latest.replacedASPAs = data.ASPAs.ListChanges(s.ASPAs)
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
// The result is immutable, and has its ROAs in the order of a response.
func (s *snapshot) computeDelta(serial uint32, withExpiry bool) (delta, bool) {
	distance := s.serial - serial // modulo 2^32
	if distance > uint32(len(s.history)) {
		return delta{}, false
	}
	if last := s.lastDelta.Load(); last != nil && last.serial == serial && last.withExpiry == withExpiry {
		return last.delta, true
	}
	var merged delta
	for _, step := range s.history[len(s.history)-int(distance):] {
		merged.keys = append(merged.keys, step.keys...)
		merged.roas = append(merged.roas, step.roas...)
		merged.retiredKeys = append(merged.retiredKeys, step.retiredKeys...)
		merged.replacedASPAs = append(merged.replacedASPAs, step.replacedASPAs...)
	}
	compare := CompareKeyContent
	if withExpiry {
		compare = compareKeys
	}
	merged.keys, merged.roas = sortedset.Minimize(merged.keys, compare), sortedset.Minimize(merged.roas, comparePayloads)
	merged.retiredKeys = sortedset.Minimize(merged.retiredKeys, compareRetiredKeys)
	slices.SortFunc(merged.roas, comparePrefixChanges)
	if distance > 0 {
		s.lastDelta.Store(&mergedDelta{merged, serial, withExpiry})
	}
	return merged, true
}
