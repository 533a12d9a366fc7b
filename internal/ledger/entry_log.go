package ledger

import (
	"hash/maphash"
	"iter"
	"slices"
	"sort"
)

const (
	// chunkLength bounds the entries that one append copies. It is part of the packed format.
	chunkLength = 64
	// filterBitCount is the size of chunk.filter.
	filterBitCount = 512
)

// entryLog is a copy-on-write list of entries in order of position. Its zero value is empty.
type entryLog struct {
	owner  *editToken
	chunks []*chunk
	// tail has fewer than chunkLength entries.
	tail []Entry
}

// chunk holds chunkLength packed entries. It is immutable.
type chunk struct {
	packed                      string
	firstPosition, lastPosition uint64
	// filter has the bit of each entry's kind and member, so that a query unpacks few chunks.
	filter [filterBitCount / 64]uint64
}

func computeFilterBit[T comparable](value T) uint64 {
	return maphash.Comparable(shardSeed, value) % filterBitCount
}

func (c *chunk) hasFilterBit(bit uint64) bool { return c.filter[bit/64]&(1<<(bit%64)) != 0 }

// indexEntry records the chunk's next entry in everything but c.packed.
func (c *chunk) indexEntry(entry *Entry) {
	if c.firstPosition == 0 {
		c.firstPosition = entry.Position
	}
	c.lastPosition = entry.Position
	for _, bit := range [...]uint64{computeFilterBit(entry.Kind), computeFilterBit(entry.Member)} {
		c.filter[bit/64] |= 1 << (bit % 64)
	}
}

// newChunkFilter returns a function that accepts every chunk with an entry that query selects.
func newChunkFilter(query *Query) func(*chunk) bool {
	var kindBits []uint64
	for _, kind := range query.Kinds {
		kindBits = append(kindBits, computeFilterBit(kind))
	}
	memberBit, orderBit := computeFilterBit(query.Member), computeFilterBit(KindReplacementOrdered)
	return func(c *chunk) bool {
		return (query.Member == 0 || c.hasFilterBit(memberBit) || c.hasFilterBit(orderBit)) &&
			(len(kindBits) == 0 || slices.ContainsFunc(kindBits, c.hasFilterBit))
	}
}

func packEntries(entries []Entry) string {
	target := packer{textOffsets: map[string]int{}}
	for _, entry := range entries {
		target.addRecord(func(codec *recordCodec) { codec.codeEntry(&entry) })
	}
	return target.takeString()
}

// unpackEntry overwrites entry with the next record.
func (u *unpacker) unpackEntry(entry *Entry) {
	u.openRecord()
	*entry = Entry{}
	u.codeEntry(entry)
}

func (l *entryLog) countEntries() int { return len(l.chunks)*chunkLength + len(l.tail) }

func (l *entryLog) getEntry(index int) (entry Entry) {
	if index/chunkLength == len(l.chunks) {
		return l.tail[index%chunkLength]
	}
	source := newUnpacker(l.chunks[index/chunkLength].packed)
	for range index % chunkLength {
		source.openRecord()
	}
	source.unpackEntry(&entry)
	return entry
}

// findChunkAfter returns the index of the first chunk with an entry after position, or the chunk count.
func (l *entryLog) findChunkAfter(position uint64) int {
	return sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].lastPosition > position })
}

// findIndexAfter returns the index of the first entry after position, or the entry count.
func (l *entryLog) findIndexAfter(position uint64) int {
	chunkIndex := l.findChunkAfter(position)
	start := chunkIndex * chunkLength
	if chunkIndex < len(l.chunks) {
		if found := l.chunks[chunkIndex]; found.lastPosition-found.firstPosition == chunkLength-1 {
			return start + int(max(position+1, found.firstPosition)-found.firstPosition)
		}
	}
	return start + sort.Search(min(chunkLength, l.countEntries()-start), func(offset int) bool {
		return l.getEntry(start+offset).Position > position
	})
}

// iterateEntries yields the entries that query selects. Each pointer is valid until the next, and must not be written through.
func (l *entryLog) iterateEntries(query Query) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		visitEntry := func(entry *Entry) bool {
			return entry.Position <= query.After || !query.matchesEntry(entry) || yield(entry)
		}
		if chunks := l.chunks[l.findChunkAfter(query.After):]; len(chunks) > 0 && !visitChunks(chunks, newChunkFilter(&query), visitEntry) {
			return
		}
		for index := 0; index < len(l.tail) && visitEntry(&l.tail[index]); {
			index++
		}
	}
}

// visitChunks returns false as soon as visitEntry does.
func visitChunks(chunks []*chunk, mayMatch func(*chunk) bool, visitEntry func(*Entry) bool) bool {
	var entry Entry
	for _, current := range chunks {
		if !mayMatch(current) {
			continue
		}
		for source := newUnpacker(current.packed); source.records != ""; {
			if source.unpackEntry(&entry); !visitEntry(&entry) {
				return false
			}
		}
	}
	return true
}

func (l *entryLog) appendEntry(token *editToken, entry *Entry) {
	if l.owner != token {
		*l = entryLog{token, slices.Clip(l.chunks), append(make([]Entry, 0, len(l.tail)+1), l.tail...)}
	}
	l.tail = append(l.tail, *entry)
	if len(l.tail) < chunkLength {
		return
	}
	full := &chunk{packed: packEntries(l.tail)}
	for index := range l.tail {
		full.indexEntry(&l.tail[index])
	}
	l.chunks, l.tail = append(l.chunks, full), l.tail[:0]
}
