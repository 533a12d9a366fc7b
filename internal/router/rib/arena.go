package rib

import (
	"math/bits"
	"os"

	"golang.org/x/sys/unix"
)

const (
	wordSize = 8
	// pageWords is the size of a page, 128 KiB, and of the largest block.
	pageWords = 1 << 14
	// maxPageCount keeps offsets within 32 bits, with space for the allocations of one transaction.
	maxPageCount = 1<<32/pageWords - 1<<13
)

// page is a run of blocks of one size.
type page struct {
	// blockWords is zero for a page without blocks.
	blockWords, usedWords, liveWords uint16
	// hasResidentTail means that an earlier use of the page may have left memory beyond usedWords.
	hasResidentTail bool
	// isEvacuating means that the page gets no new blocks, because compaction is emptying it.
	isEvacuating bool
	// firstFree starts the list of released blocks, each of which holds the offset of the next.
	firstFree uint32
	// partialIndex is the page's position in arena.partialPages, or -1.
	partialIndex int32
}

// arena allocates blocks of words. A page whose blocks are all released can serve any block size or
// return to the operating system. Offset 0 is never allocated. An allocation may move all words.
type arena struct {
	array[uint64]
	pages []page
	// partialPages lists, by block size, the pages that have a free block.
	partialPages [][]uint32
	// partialSizeCount is the number of those lists that are not empty.
	partialSizeCount int
	// residentPages and releasedPages have no blocks. The former still take memory.
	residentPages, releasedPages []uint32
	liveWords                    int
	// isSparse means that many pages are mostly unused, because blocks have many sizes. Huge pages would waste memory.
	isSparse bool
}

// roundWordCount rounds up to one of eight sizes per power of two, so that few pages are partly used.
func roundWordCount(wordCount int) int {
	step := 1 << max(bits.Len(uint(wordCount))-4, 0)
	return (wordCount + step - 1) &^ (step - 1)
}

func (a *arena) isFull() bool { return a.getUsedPageCount() >= maxPageCount }

func (a *arena) getUsedPageCount() int {
	return max(len(a.pages)-1, 0) - len(a.residentPages) - len(a.releasedPages)
}

func (a *arena) allocate(wordCount int) uint32 {
	if wordCount >= len(a.partialPages) || len(a.partialPages[wordCount]) == 0 {
		a.addPage(wordCount)
	}
	partial := a.partialPages[wordCount]
	number := partial[len(partial)-1]
	page := &a.pages[number]
	offset := page.firstFree
	if offset != 0 {
		page.firstFree = uint32(a.items[offset])
	} else {
		offset = number*pageWords + uint32(page.usedWords)
		page.usedWords += page.blockWords
	}
	page.liveWords += page.blockWords
	a.liveWords += wordCount
	if page.liveWords+page.blockWords > pageWords {
		a.removePartial(page)
	}
	return offset
}

func (a *arena) release(offset uint32) {
	number := offset / pageWords
	page := &a.pages[number]
	a.items[offset] = uint64(page.firstFree)
	page.firstFree = offset
	page.liveWords -= page.blockWords
	a.liveWords -= int(page.blockWords)
	if page.liveWords == 0 {
		a.removePartial(page)
		page.blockWords = 0
		a.residentPages = append(a.residentPages, number)
	} else if page.partialIndex < 0 && !page.isEvacuating {
		a.addPartial(number)
	}
}

func (a *arena) getBlockWords(offset uint32) int { return int(a.pages[offset/pageWords].blockWords) }

// isBlock reports whether a block of wordCount words, allocated or released, starts at an arbitrary offset.
// The first word of a released block is below 1<<32.
func (a *arena) isBlock(offset uint32, wordCount int) bool {
	if int(offset/pageWords) >= len(a.pages) {
		return false
	}
	page := &a.pages[offset/pageWords]
	start := int(offset % pageWords)
	return int(page.blockWords) == wordCount && start%wordCount == 0 && start < int(page.usedWords)
}

func (a *arena) addPage(blockWords int) {
	var number uint32
	isResident := len(a.residentPages) > 0
	if last := len(a.residentPages) - 1; isResident {
		number = a.residentPages[last]
		a.residentPages = a.residentPages[:last]
	} else if last := len(a.releasedPages) - 1; last >= 0 {
		number = a.releasedPages[last]
		a.releasedPages = a.releasedPages[:last]
	} else {
		number = uint32(max(len(a.pages), 1))
		a.pages = append(a.pages, make([]page, int(number)+1-len(a.pages))...)
		if len(a.pages)*pageWords > len(a.items) {
			grow := a.growDense
			if a.isSparse {
				grow = a.grow
			}
			grow(max(2*len(a.items), 4*pageWords))
		}
	}
	for blockWords >= len(a.partialPages) {
		a.partialPages = append(a.partialPages, nil)
	}
	a.pages[number] = page{blockWords: uint16(blockWords), hasResidentTail: isResident}
	a.addPartial(number)
}

func (a *arena) addPartial(number uint32) {
	partial := &a.partialPages[a.pages[number].blockWords]
	a.pages[number].partialIndex = int32(len(*partial))
	*partial = append(*partial, number)
	if len(*partial) == 1 {
		a.partialSizeCount++
	}
}

func (a *arena) removePartial(page *page) {
	if page.partialIndex < 0 {
		return
	}
	partial := a.partialPages[page.blockWords]
	moved := partial[len(partial)-1]
	partial[page.partialIndex] = moved
	a.pages[moved].partialIndex = page.partialIndex
	a.partialPages[page.blockWords] = partial[:len(partial)-1]
	page.partialIndex = -1
	if len(partial) == 1 {
		a.partialSizeCount--
	}
}

// releasePages returns up to limit empty pages to the operating system.
func (a *arena) releasePages(limit int) {
	start := max(len(a.residentPages)-limit, 0)
	if start < len(a.residentPages) {
		// The kernel would otherwise fill the holes again to form huge pages.
		_ = unix.Madvise(a.mapping, unix.MADV_NOHUGEPAGE)
	}
	for _, number := range a.residentPages[start:] {
		// A refusal leaves the page resident and usable.
		_ = unix.Madvise(a.getPageBytes(number), unix.MADV_DONTNEED)
	}
	a.releasedPages = append(a.releasedPages, a.residentPages[start:]...)
	a.residentPages = a.residentPages[:start]
}

// releaseTails returns the unused ends of up to limit partial pages to the operating system, and returns their number.
func (a *arena) releaseTails(limit int) (count int) {
	systemPageSize := os.Getpagesize()
	for _, partial := range a.partialPages {
		for _, number := range partial {
			if page := &a.pages[number]; page.hasResidentTail && count < limit {
				start := (int(page.usedWords)*wordSize + systemPageSize - 1) &^ (systemPageSize - 1)
				// A refusal leaves the tail resident and usable.
				_ = unix.Madvise(a.getPageBytes(number)[start:], unix.MADV_DONTNEED)
				page.hasResidentTail = false
				count++
			}
		}
	}
	return count
}

func (a *arena) getPageBytes(number uint32) []byte {
	return a.mapping[int(number)*pageWords*wordSize:][:pageWords*wordSize]
}

// countSurplusPages returns how many pages a perfect compaction would empty.
func (a *arena) countSurplusPages() (count int) {
	for blockWords, partial := range a.partialPages {
		if len(partial) > 1 {
			capacity := pageWords / blockWords * blockWords
			freeWords := 0
			for _, number := range partial {
				freeWords += capacity - int(a.pages[number].liveWords)
			}
			count += freeWords / capacity
		}
	}
	return count
}

// startEvacuation stops allocation from the pages that are less than three quarters full.
func (a *arena) startEvacuation() {
	for number := range a.pages {
		if page := &a.pages[number]; page.blockWords != 0 && page.partialIndex >= 0 && page.liveWords < pageWords/4*3 {
			page.isEvacuating = true
			a.removePartial(page)
		}
	}
}

func (a *arena) isEvacuating(offset uint32) bool { return a.pages[offset/pageWords].isEvacuating }

// evacuate moves a block out of an evacuating page, and returns its offset.
func (a *arena) evacuate(offset uint32) uint32 {
	if !a.isEvacuating(offset) {
		return offset
	}
	wordCount := a.getBlockWords(offset)
	moved := a.allocate(wordCount)
	copy(a.items[moved:][:wordCount], a.items[offset:])
	a.release(offset)
	return moved
}
