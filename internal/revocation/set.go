package revocation

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// MaxViewRecordCount limits the records that a cache holds, and those that a router holds from one cache.
const MaxViewRecordCount = 1 << 20

// Set is an immutable union of records: one per key, sorted by ASN and SKI. The zero value is empty.
type Set []*Record

func compareRecords(left, right *Record) int { return left.Compare(right.KeyID) }

func (s Set) findIndex(id model.KeyID) (int, bool) {
	return slices.BinarySearchFunc(s, id, func(record *Record, id model.KeyID) int { return record.Compare(id) })
}

// FindRecord returns the record of id, or nil.
func (s Set) FindRecord(id model.KeyID) *Record {
	if index, isFound := s.findIndex(id); isFound {
		return s[index]
	}
	return nil
}

// IncludesRecord reports whether record would add nothing to s.
func (s Set) IncludesRecord(record *Record) bool {
	current := s.FindRecord(record.KeyID)
	return current != nil && current.Merge(record) == current
}

// CoversRecord reports whether s has the key of record with its cause and justification, or higher ones. Unlike IncludesRecord
// it ignores the public key and the times, in which correct replicas can differ.
func (s Set) CoversRecord(record *Record) bool {
	current := s.FindRecord(record.KeyID)
	return current != nil && current.Cause >= record.Cause && current.includesJustification(record)
}

// ListUncovered returns those of records that s does not cover.
func (s Set) ListUncovered(records []*Record) []*Record {
	return slices.DeleteFunc(slices.Clone(records), s.CoversRecord)
}

// listChanges returns, sorted, the versions that records add to what findRecord returns.
func listChanges(records []*Record, findRecord func(model.KeyID) *Record) (changed []*Record) {
	for _, record := range slices.SortedFunc(slices.Values(records), compareRecords) {
		if last := len(changed) - 1; last >= 0 && changed[last].KeyID == record.KeyID {
			changed[last] = changed[last].Merge(record)
		} else if current := findRecord(record.KeyID); current == nil {
			changed = append(changed, record)
		} else if merged := current.Merge(record); merged != current {
			changed = append(changed, merged)
		}
	}
	return changed
}

// AddRecords returns the union, and its records that s lacks in that version. Without any, the union is s itself.
func (s Set) AddRecords(records []*Record) (union Set, changed []*Record) {
	changed = listChanges(records, s.FindRecord)
	if len(changed) == 0 {
		return s, nil
	}
	union = make(Set, 0, len(s)+len(changed))
	for _, record := range changed {
		index, isReplaced := s.findIndex(record.KeyID)
		union = append(append(union, s[:index]...), record)
		if isReplaced {
			index++
		}
		s = s[index:]
	}
	return append(union, s...), changed
}

// RemoveExpired returns what a view keeps at now, which is s itself if that is everything. Above MaxViewRecordCount
// it also removes a sixteenth, the earliest revocations first, since their certificates have long left the repository.
func (s Set) RemoveExpired(now time.Time) Set {
	isExpired := func(record *Record) bool { return record.IsExpired(now) }
	if slices.ContainsFunc(s, isExpired) {
		s = slices.DeleteFunc(slices.Clone(s), isExpired)
	}
	if len(s) <= MaxViewRecordCount {
		return s
	}
	compareLatestFirst := func(left, right *Record) int { return right.RevokedAt.Compare(left.RevokedAt) }
	latest := slices.SortedStableFunc(slices.Values(s), compareLatestFirst)[:MaxViewRecordCount-MaxViewRecordCount/16]
	return slices.SortedFunc(slices.Values(latest), compareRecords)
}

// ListAdditions returns the records of s that previous does not have as the same pointer. It reads only those that differ.
func (s Set) ListAdditions(previous Set) (added []*Record) {
	for _, record := range s {
		for len(previous) > 0 && previous[0] != record && compareRecords(previous[0], record) <= 0 {
			previous = previous[1:]
		}
		if len(previous) > 0 && previous[0] == record {
			previous = previous[1:]
		} else {
			added = append(added, record)
		}
	}
	return added
}
