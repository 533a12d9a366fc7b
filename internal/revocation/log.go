package revocation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// MaxPageRecordCount limits the records of one response or PDU.
const MaxPageRecordCount = 2048

// Cursor identifies a prefix of one Log. The zero Cursor is the empty prefix of every log.
type Cursor struct {
	Length uint64
	// Hash covers the prefix, so it tells another node's log, or one that was rolled back, from the one that was read.
	Hash uint64
}

// String returns the text that UnmarshalText accepts.
func (c Cursor) String() string { return fmt.Sprintf("%d-%x", c.Length, c.Hash) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d-%x", &c.Length, &c.Hash); err != nil || c.String() != string(text) {
		return fmt.Errorf("revocation cursor %.64q is invalid: expected LENGTH-HASH", text)
	}
	return nil
}

// Log is a Set together with the order in which one node learnt its versions. It is immutable. The zero value is empty.
type Log struct {
	Set
	versions []version
}

type version struct {
	record *Record
	// hash is the Cursor.Hash of the prefix that ends here.
	hash uint64
}

// AppendRecords returns the log with what records add to it, and those versions. Without any, it returns l itself.
// The result shares memory with l, so only the latest log may be extended.
func (l *Log) AppendRecords(records []*Record) (next *Log, changed []*Record) {
	union, changed := l.AddRecords(records)
	if len(changed) == 0 {
		return l, nil
	}
	next = &Log{union, l.versions}
	next.appendVersions(changed)
	return next, changed
}

// NewLog returns the result of calling AppendRecords for each of groups, without copying the set each time.
func NewLog(groups ...[]*Record) *Log {
	log, latest := &Log{}, map[model.KeyID]*Record{}
	for _, records := range groups {
		changed := listChanges(records, func(id model.KeyID) *Record { return latest[id] })
		for _, record := range changed {
			latest[record.KeyID] = record
		}
		log.appendVersions(changed)
	}
	log.Set = slices.SortedFunc(maps.Values(latest), compareRecords)
	return log
}

func (l *Log) appendVersions(records []*Record) {
	var input []byte
	for _, record := range records {
		input = appendRecord(binary.BigEndian.AppendUint64(input[:0], l.GetEnd().Hash), record, record.Justification)
		digest := sha256.Sum256(input)
		l.versions = append(l.versions, version{record, binary.BigEndian.Uint64(digest[:])})
	}
}

func (l *Log) getCursor(length int) Cursor {
	if length == 0 {
		return Cursor{}
	}
	return Cursor{uint64(length), l.versions[length-1].hash}
}

// GetEnd returns the cursor of the whole log.
func (l *Log) GetEnd() Cursor { return l.getCursor(len(l.versions)) }

// SelectCursor returns the longest of cursors that identifies a prefix of l, or the zero Cursor.
func (l *Log) SelectCursor(cursors ...Cursor) (longest Cursor) {
	for _, cursor := range cursors {
		if cursor.Length > longest.Length && cursor.Length <= uint64(len(l.versions)) && cursor == l.getCursor(int(cursor.Length)) {
			longest = cursor
		}
	}
	return longest
}

// ListChanges returns up to MaxPageRecordCount records that have changed after cursor, and the cursor that continues the list.
// It omits those that have expired at now, and starts at the beginning if cursor is not of l.
func (l *Log) ListChanges(cursor Cursor, now time.Time) (records []*Record, next Cursor) {
	index := int(l.SelectCursor(cursor).Length)
	for ; index < len(l.versions) && len(records) < MaxPageRecordCount; index++ {
		if record := l.versions[index].record; !record.IsExpired(now) && l.FindRecord(record.KeyID) == record {
			records = append(records, record)
		}
	}
	return records, l.getCursor(index)
}

// ListRange returns, sorted, the latest record of each key that has changed after start, a cursor of l, and within the first
// endLength versions. It omits those that have expired at now, and also returns the cursor of the end of that range.
func (l *Log) ListRange(start Cursor, endLength uint64, now time.Time) (records []*Record, end Cursor) {
	endLength = min(endLength, uint64(len(l.versions)))
	for _, version := range l.versions[start.Length:endLength] {
		if record := l.FindRecord(version.record.KeyID); !record.IsExpired(now) {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, compareRecords)
	return slices.Compact(records), l.getCursor(int(endLength))
}

// CountVersions returns how many versions of the record of the same key as record the log has.
func (l *Log) CountVersions(record *Record) (count int) {
	for _, version := range l.versions {
		if version.record.KeyID == record.KeyID {
			count++
		}
	}
	return count
}
