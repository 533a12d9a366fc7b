package rib

import (
	"iter"
	"math/bits"
)

// Set is a set of prefixes that grows with its Table. It serves as a queue in which a prefix
// stands at most once. Like the Table, it needs external locking.
type Set struct {
	words array[uint64]
	// summary has one bit for each non-zero word.
	summary   []uint64
	count     int
	cursor    int
	passCount uint64
}

func (s *Set) grow(capacity int) {
	s.words.grow(capacity / 64)
	s.summary = append(s.summary, make([]uint64, capacity/4096-len(s.summary))...)
}

// Len returns the number of members.
func (s *Set) Len() int { return s.count }

// Contains reports whether index is a member.
func (s *Set) Contains(index Index) bool { return s.words.items[index/64]>>(index%64)&1 != 0 }

// All yields the members in order. The set must not change meanwhile.
func (s *Set) All() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for wordIndex, word := range s.words.items {
			for ; word != 0; word &= word - 1 {
				if !yield(Index(wordIndex*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Add inserts index.
func (s *Set) Add(index Index) {
	if word, bit := &s.words.items[index/64], uint64(1)<<(index%64); *word&bit == 0 {
		*word |= bit
		s.summary[index/4096] |= 1 << (index / 64 % 64)
		s.count++
	}
}

// Remove deletes index and reports whether it was a member.
func (s *Set) Remove(index Index) bool {
	if s.count == 0 || !s.Contains(index) {
		return false
	}
	word := &s.words.items[index/64]
	if *word &^= 1 << (index % 64); *word == 0 {
		s.summary[index/4096] &^= 1 << (index / 64 % 64)
	}
	s.count--
	return true
}

// Take removes up to limit members and appends them to dst. Successive calls continue in index
// order and wrap around, so no member waits for more than one pass.
func (s *Set) Take(dst []Index, limit int) []Index {
	for limit > 0 && s.count > 0 {
		if s.cursor/64 >= len(s.summary) {
			s.cursor = 0
			s.passCount++
		}
		following := s.summary[s.cursor/64] >> (s.cursor % 64)
		if following == 0 {
			s.cursor = s.cursor&^63 + 64
			continue
		}
		s.cursor += bits.TrailingZeros64(following)
		for word := s.words.items[s.cursor]; word != 0 && limit > 0; word &= word - 1 {
			index := Index(s.cursor*64 + bits.TrailingZeros64(word))
			s.Remove(index)
			dst = append(dst, index)
			limit--
		}
		if s.words.items[s.cursor] == 0 {
			s.cursor++
		}
	}
	return dst
}

// Checkpoint returns a value for which HasPassed becomes true once every present member has left the set.
func (s *Set) Checkpoint() uint64 { return s.passCount + 2 }

// HasPassed reports whether all that were members at the checkpoint have left the set since.
func (s *Set) HasPassed(checkpoint uint64) bool { return s.count == 0 || s.passCount >= checkpoint }
