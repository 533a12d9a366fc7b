package egress

import (
	"math/bits"

	"pathseal.example/pathseal/internal/router/rib"
)

const (
	// From minLoggedSenderCount senders on, one changeLog takes less memory and time than a bulk queue for each.
	minLoggedSenderCount = 32
	logBlockSize         = 4096
)

// changeLog holds the bulk changes for all senders. Each copies them to its own queue a block at a time.
type changeLog struct {
	// sequence is the number of transactions logged. blocks is indexed by rib.Index / logBlockSize.
	sequence uint64
	blocks   []*logBlock
}

// logBlock holds the sequence number of the last change to the block. alternatives is nil except on a route server.
type logBlock struct {
	sequence     uint64
	selections   changeSequences
	alternatives *changeSequences
}

// changeSequences holds the sequence number of the last change to each word of a block, and to each prefix.
// The latter keep 32 bits, so a wrapped number can cause a needless UPDATE.
type changeSequences struct {
	words    [logBlockSize / 64]uint64
	prefixes [logBlockSize / 64][64]uint32
}

// add takes a rib.ChangeSelection or rib.ChangeAlternative.
func (l *changeLog) add(change *rib.BestChange) {
	number, word := change.WordIndex*64/logBlockSize, change.WordIndex%(logBlockSize/64)
	for number >= len(l.blocks) {
		l.blocks = append(l.blocks, &logBlock{})
	}
	block := l.blocks[number]
	sequences := &block.selections
	if change.Kind == rib.ChangeAlternative {
		if block.alternatives == nil {
			block.alternatives = &changeSequences{}
		}
		sequences = block.alternatives
	}
	block.sequence, sequences.words[word] = l.sequence, l.sequence
	for mask := change.Mask; mask != 0; mask &= mask - 1 {
		sequences.prefixes[word][bits.TrailingZeros64(mask)] = uint32(l.sequence)
	}
}

// findChanged returns the members of mask that have changed after the sequence number copied.
func (l *changeLog) findChanged(sequences *changeSequences, wordIndex int, mask, copied uint64) (changed uint64) {
	word := wordIndex % (logBlockSize / 64)
	if sequences == nil || sequences.words[word] <= copied {
		return 0
	}
	for prefixes := &sequences.prefixes[word]; mask != 0; mask &= mask - 1 {
		if age := uint32(l.sequence) - prefixes[bits.TrailingZeros64(mask)]; uint64(age) < l.sequence-copied {
			changed |= mask & -mask
		}
	}
	return changed
}

// logReader is one sender's position in a changeLog.
type logReader struct {
	// All changes up to sequence have been copied, and in each block those up to its element of blocks.
	sequence uint64
	blocks   []uint64
	// The current pass over the blocks is at cursor, and started at passSequence.
	cursor       int
	passSequence uint64
}

func (r *logReader) isBehind(log *changeLog) bool { return r.sequence != log.sequence }

func (r *logReader) getCopiedSequence(number int) uint64 {
	if number < len(r.blocks) {
		return max(r.blocks[number], r.sequence)
	}
	return r.sequence
}

// findUncopied returns the members of mask whose selected routes have changes which are not yet copied.
func (r *logReader) findUncopied(log *changeLog, wordIndex int, mask uint64) (changed uint64) {
	number := wordIndex * 64 / logBlockSize
	if number >= len(log.blocks) {
		return 0
	}
	return log.findChanged(&log.blocks[number].selections, wordIndex, mask, r.getCopiedSequence(number))
}

// copyLoggedChanges fills laneBulk up to maxLength, visiting at most maxBlockCount changed blocks.
func (s *Sender) copyLoggedChanges(maxLength, maxBlockCount int) {
	log := &s.pipeline.log
	reader := &s.logReader
	for count := 0; reader.isBehind(log) && s.queue.countLane(laneBulk) < maxLength && count < maxBlockCount; {
		number := reader.cursor
		if number == 0 {
			reader.passSequence = log.sequence
		}
		if block, copied := log.blocks[number], reader.getCopiedSequence(number); block.sequence > copied {
			for wordIndex := number * logBlockSize / 64; wordIndex < (number+1)*logBlockSize/64; wordIndex++ {
				changed := log.findChanged(&block.selections, wordIndex, s.getRelevantWord(wordIndex), copied)
				if block.alternatives != nil {
					changed |= log.findChanged(block.alternatives, wordIndex, s.getAlternativeWord(wordIndex)&^changed, copied)
				}
				s.queue.addChanges(laneBulk, setWord{wordIndex, changed})
			}
			reader.blocks = append(reader.blocks, make([]uint64, len(log.blocks)-len(reader.blocks))...)
			reader.blocks[number] = log.sequence
			count++
		}
		reader.cursor++
		if reader.cursor == len(log.blocks) {
			reader.cursor, reader.sequence = 0, reader.passSequence
		}
	}
}
