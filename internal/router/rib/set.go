package rib

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	setBlockWords = 64
	setBlockSize  = 64 * setBlockWords
)

type setBlock [setBlockWords]uint64

// fullBlock stands for every block in which all prefixes are members. It is never written.
var fullBlock = (*setBlock)(slices.Repeat([]uint64{^uint64(0)}, setBlockWords))

var setBlockPool = sync.Pool{New: func() any { return new(setBlock) }}

// Set is a set of prefixes, which also serves as a queue that holds a prefix at most once.
// Empty and full blocks of 4,096 prefixes take no memory. The zero value is an empty set.
// It is not safe for concurrent use.
//
// Word w has bit b set if Index 64w + b is a member.
type Set struct {
	blocks      []*setBlock
	blockCounts []uint16
	count       int
	// cursor is the word at which FindNextWord continues.
	cursor int
}

// NewSet returns an empty set whose members keep their Index even when they have no route.
// It may be changed only within a transaction.
func (t *Tx) NewSet() *Set {
	set := &Set{}
	t.pinningSets = append(t.pinningSets, set)
	return set
}

// FreeSet releases a set from NewSet.
func (t *Tx) FreeSet(set *Set) {
	t.pinningSets = slices.DeleteFunc(t.pinningSets, func(other *Set) bool { return other == set })
	*set = Set{}
}

// Len returns the number of members.
func (s *Set) Len() int { return s.count }

// GetWord returns the members in one word.
func (s *Set) GetWord(wordIndex int) uint64 {
	if number := uint(wordIndex) / setBlockWords; number < uint(len(s.blocks)) && s.blocks[number] != nil {
		return s.blocks[number][uint(wordIndex)%setBlockWords]
	}
	return 0
}

// AddWord inserts the members of mask.
func (s *Set) AddWord(wordIndex int, mask uint64) {
	if added := mask &^ s.GetWord(wordIndex); added != 0 {
		s.toggleBits(wordIndex, added, bits.OnesCount64(added))
	}
}

// RemoveWord deletes the members of mask, and returns those that were present.
func (s *Set) RemoveWord(wordIndex int, mask uint64) uint64 {
	if s.count == 0 {
		return 0
	}
	return s.removePresent(wordIndex, mask)
}

func (s *Set) removePresent(wordIndex int, mask uint64) uint64 {
	removed := mask & s.GetWord(wordIndex)
	if removed != 0 {
		s.toggleBits(wordIndex, removed, -bits.OnesCount64(removed))
	}
	return removed
}

func (s *Set) growBlocks(blockCount int) {
	if missingCount := blockCount - len(s.blocks); missingCount > 0 {
		s.blocks = append(s.blocks, make([]*setBlock, missingCount)...)
		s.blockCounts = append(s.blockCounts, make([]uint16, missingCount)...)
	}
}

func (s *Set) toggleBits(wordIndex int, mask uint64, countDelta int) {
	number := wordIndex / setBlockWords
	s.growBlocks(number + 1)
	block := s.getWritableBlock(number)
	block[wordIndex%setBlockWords] ^= mask
	s.count += countDelta
	s.blockCounts[number] += uint16(countDelta)
	switch s.blockCounts[number] {
	case 0:
		setBlockPool.Put(block)
		block = nil
	case setBlockSize:
		setBlockPool.Put(block)
		block = fullBlock
	}
	s.blocks[number] = block
}

func (s *Set) fillBlock(number int) {
	s.growBlocks(number + 1)
	s.count += setBlockSize - int(s.blockCounts[number]&^flagShared)
	s.blocks[number] = fullBlock
	s.blockCounts[number] = setBlockSize
}

// Contains reports whether index is a member.
func (s *Set) Contains(index Index) bool { return s.GetWord(int(index/64))>>(index%64)&1 != 0 }

// Add inserts index.
func (s *Set) Add(index Index) { s.AddWord(int(index/64), 1<<(index%64)) }

// Remove deletes index and reports whether it was a member.
func (s *Set) Remove(index Index) bool { return s.RemoveWord(int(index/64), 1<<(index%64)) != 0 }

// AddBelow inserts every Index below limit.
func (s *Set) AddBelow(limit Index) {
	for number := range int(limit / setBlockSize) {
		s.fillBlock(number)
	}
	for index := limit &^ (setBlockSize - 1); index < limit; index += 64 {
		s.AddWord(int(index/64), 1<<(limit-index)-1)
	}
}

// AddSet inserts the members of other.
func (s *Set) AddSet(other *Set) {
	for number, block := range other.blocks {
		if block == fullBlock {
			s.fillBlock(number)
		} else if block != nil {
			s.mergeBlock(number, block)
		}
	}
}

func (s *Set) mergeBlock(number int, added *setBlock) {
	s.growBlocks(number + 1)
	if s.blocks[number] == fullBlock {
		return
	}
	block := s.getWritableBlock(number)
	count := 0
	for position := range block {
		block[position] |= added[position]
		count += bits.OnesCount64(block[position])
	}
	s.count += count - int(s.blockCounts[number])
	s.blockCounts[number] = uint16(count)
}

// FindNextWord returns between one and limit members of one word of a set that is not empty. If the caller
// removes them, successive calls continue in index order and wrap around, so no member waits for more than one pass.
func (s *Set) FindNextWord(limit int) (wordIndex int, mask uint64) {
	for ; ; s.cursor++ {
		if number := s.cursor / setBlockWords; number >= len(s.blocks) {
			s.cursor = -1
		} else if s.blocks[number] == nil {
			s.cursor |= setBlockWords - 1
		} else if word := s.blocks[number][s.cursor%setBlockWords]; word != 0 {
			mask = word
			break
		}
	}
	return s.limitWord(mask, limit)
}

// FindNextWordExcept is FindNextWord for the members that are not in excluded. The mask is 0 if there are none.
func (s *Set) FindNextWordExcept(limit int, excluded *Set) (wordIndex int, mask uint64) {
	if excluded.count == 0 {
		return s.FindNextWord(limit)
	}
	// The block of the cursor is visited twice, because the search can start in its middle.
	for range len(s.blocks) + 1 {
		if s.cursor/setBlockWords >= len(s.blocks) {
			s.cursor = 0
		}
		number := s.cursor / setBlockWords
		end := (number + 1) * setBlockWords
		if block := s.blocks[number]; block != nil && (number >= len(excluded.blocks) || excluded.blocks[number] != fullBlock) {
			for ; s.cursor < end; s.cursor++ {
				if mask = block[s.cursor%setBlockWords] &^ excluded.GetWord(s.cursor); mask != 0 {
					return s.limitWord(mask, limit)
				}
			}
		}
		s.cursor = end
	}
	return 0, 0
}

// limitWord returns the first limit members of mask, which is the word at the cursor. It advances the cursor if that is all.
func (s *Set) limitWord(mask uint64, limit int) (wordIndex int, limited uint64) {
	wordIndex = s.cursor
	excessCount := bits.OnesCount64(mask) - limit
	if excessCount <= 0 {
		s.cursor++
	}
	for ; excessCount > 0; excessCount-- {
		mask &^= 1 << (bits.Len64(mask) - 1)
	}
	return wordIndex, mask
}

// Take removes up to limit members, in the order of FindNextWord, and appends them to dst.
func (s *Set) Take(dst []Index, limit int) []Index { return s.TakeExcept(dst, limit, &Set{}) }

// TakeExcept is Take for the members that are not in excluded.
func (s *Set) TakeExcept(dst []Index, limit int, excluded *Set) []Index {
	for end := len(dst) + limit; len(dst) < end && s.count > 0; {
		wordIndex, mask := s.FindNextWordExcept(end-len(dst), excluded)
		if mask == 0 {
			break
		}
		for s.RemoveWord(wordIndex, mask); mask != 0; mask &= mask - 1 {
			dst = append(dst, GetFirstIndex(wordIndex, mask))
		}
	}
	return dst
}

// GetFirstIndex returns the lowest Index in a word of a Set.
func GetFirstIndex(wordIndex int, mask uint64) Index {
	return Index(wordIndex*64 + bits.TrailingZeros64(mask))
}

// AddIntersection inserts the prefixes that are members of both left and right.
func (s *Set) AddIntersection(left, right *Set) {
	for number := range min(len(left.blocks), len(right.blocks)) {
		if left.blocks[number] == nil || right.blocks[number] == nil {
			continue
		}
		block := *left.blocks[number]
		for position := range block {
			block[position] &= right.blocks[number][position]
		}
		if block != (setBlock{}) {
			s.mergeBlock(number, &block)
		}
	}
}
