package ledger

import (
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sort"
)

const (
	// shardCount keeps the copy that one write makes at about 350 of ten years' 90,000 keys.
	shardCount = 256
	// chunkLength bounds the entries that one append copies.
	chunkLength = 64
)

var shardSeed = maphash.MakeSeed()

// editToken identifies the State under construction. It may modify what it has copied.
type editToken struct{ _ byte }

// table is a copy-on-write map. Its zero value is empty.
type table[K comparable, V any] struct {
	owner  *editToken
	shards *[shardCount]shard[K, V]
}

type shard[K comparable, V any] struct {
	owner  *editToken
	values map[K]V
}

func (t table[K, V]) getValue(key K) (value V) {
	if t.shards == nil {
		return value
	}
	return t.shards[maphash.Comparable(shardSeed, key)%shardCount].values[key]
}

func (t *table[K, V]) setValue(token *editToken, key K, value V) {
	if t.owner != token {
		copied := new([shardCount]shard[K, V])
		if t.shards != nil {
			*copied = *t.shards
		}
		*t = table[K, V]{token, copied}
	}
	target := &t.shards[maphash.Comparable(shardSeed, key)%shardCount]
	if target.owner != token {
		values := make(map[K]V, len(target.values)+1)
		maps.Copy(values, target.values)
		*target = shard[K, V]{token, values}
	}
	target.values[key] = value
}

// iterateValues yields the values in no defined order.
func (t table[K, V]) iterateValues() iter.Seq[V] {
	return func(yield func(V) bool) {
		for index := 0; t.shards != nil && index < shardCount; index++ {
			for _, value := range t.shards[index].values {
				if !yield(value) {
					return
				}
			}
		}
	}
}

// entryLog is a copy-on-write list of entries in order of position. Its zero value is empty.
type entryLog struct {
	owner *editToken
	// fullChunks has chunkLength entries in each element.
	fullChunks [][]Entry
	tail       []Entry
}

func (l *entryLog) countEntries() int { return len(l.fullChunks)*chunkLength + len(l.tail) }

func (l *entryLog) getEntry(index int) *Entry {
	if chunkIndex := index / chunkLength; chunkIndex < len(l.fullChunks) {
		return &l.fullChunks[chunkIndex][index%chunkLength]
	}
	return &l.tail[index%chunkLength]
}

// findIndexAfter returns the index of the first entry after position, or the entry count.
func (l *entryLog) findIndexAfter(position uint64) int {
	return sort.Search(l.countEntries(), func(index int) bool { return l.getEntry(index).Position > position })
}

func (l *entryLog) appendEntry(token *editToken, entry *Entry) {
	if l.owner != token {
		*l = entryLog{token, slices.Clip(l.fullChunks), append(make([]Entry, 0, chunkLength), l.tail...)}
	}
	l.tail = append(l.tail, *entry)
	if len(l.tail) == chunkLength {
		l.fullChunks = append(l.fullChunks, l.tail)
		l.tail = make([]Entry, 0, chunkLength)
	}
}
