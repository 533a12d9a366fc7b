package egress

import "pathseal.example/pathseal/internal/router/rib"

// sparseSet is rib.Set for a few scattered prefixes, for each of which that would allocate a block. The zero value is empty.
type sparseSet struct{ words map[int]uint64 }

func (s *sparseSet) GetWord(wordIndex int) uint64 {
	if len(s.words) == 0 {
		return 0
	}
	return s.words[wordIndex]
}

func (s *sparseSet) Contains(index rib.Index) bool {
	return s.GetWord(int(index/64))>>(index%64)&1 != 0
}

func (s *sparseSet) Add(index rib.Index) {
	if s.words == nil {
		s.words = map[int]uint64{}
	}
	s.words[int(index/64)] |= 1 << (index % 64)
}

// RemoveWord deletes the members of mask, and returns those that were present.
func (s *sparseSet) RemoveWord(wordIndex int, mask uint64) uint64 {
	word := s.GetWord(wordIndex)
	switch {
	case word&mask == 0:
	case word&^mask == 0:
		delete(s.words, wordIndex)
	default:
		s.words[wordIndex] = word &^ mask
	}
	return word & mask
}
