package rib

type internedEntry[ID comparable, Value any] struct {
	id             ID
	referenceCount uint32
	value          Value
}

// interner gives each distinct ID a small index, and a Value, for as long as it is referenced.
type interner[ID comparable, Value any] struct {
	entries     []internedEntry[ID, Value]
	indexes     map[ID]uint32
	freeIndexes []uint32
	reuseCount  uint64
}

func (s *interner[ID, Value]) acquire(id ID) uint32 {
	index, found := s.indexes[id]
	if !found {
		if last := len(s.freeIndexes) - 1; last >= 0 {
			index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
			s.reuseCount++
		} else {
			index, s.entries = uint32(len(s.entries)), append(s.entries, internedEntry[ID, Value]{})
		}
		s.entries[index], s.indexes[id] = internedEntry[ID, Value]{id: id}, index
	}
	s.entries[index].referenceCount++
	return index
}

func (s *interner[ID, Value]) release(index uint32) {
	entry := &s.entries[index]
	if entry.referenceCount--; entry.referenceCount == 0 {
		delete(s.indexes, entry.id)
		s.freeIndexes = append(s.freeIndexes, index)
	}
}
