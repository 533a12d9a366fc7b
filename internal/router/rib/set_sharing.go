package rib

import (
	"hash/maphash"
	"sync/atomic"
)

// flagShared, in an element of Set.blockCounts, marks a block that other sets may have too. It is copied before a change.
const flagShared = 1 << 15

// BlockCache lets sets share their equal blocks. It is direct-mapped by content, so a collision costs only memory.
// The zero value is ready, and it is safe for concurrent use.
type BlockCache struct {
	blocks [4096]atomic.Pointer[setBlock]
}

var blockHashSeed = maphash.MakeSeed()

// ShareBlock replaces the block that holds a word with an equal one from cache, or offers it to later calls.
func (s *Set) ShareBlock(wordIndex int, cache *BlockCache) {
	number := wordIndex / setBlockWords
	if number >= len(s.blocks) || s.blocks[number] == nil || s.isReadOnly(number) {
		return
	}
	block := s.blocks[number]
	slot := &cache.blocks[maphash.Comparable(blockHashSeed, *block)%uint64(len(cache.blocks))]
	if cached := slot.Load(); cached != nil && *cached == *block {
		s.blocks[number] = cached
		setBlockPool.Put(block)
	} else {
		slot.Store(block)
	}
	s.blockCounts[number] |= flagShared
}

func (s *Set) isReadOnly(number int) bool {
	return s.blocks[number] == fullBlock || s.blockCounts[number]&flagShared != 0
}

// getWritableBlock returns a block that only s has.
func (s *Set) getWritableBlock(number int) *setBlock {
	block := s.blocks[number]
	if block != nil && !s.isReadOnly(number) {
		return block
	}
	return s.copyBlock(number)
}

func (s *Set) copyBlock(number int) *setBlock {
	copied := setBlockPool.Get().(*setBlock)
	if block := s.blocks[number]; block != nil {
		*copied = *block
	} else {
		*copied = setBlock{}
	}
	s.blocks[number] = copied
	s.blockCounts[number] &^= flagShared
	return copied
}
