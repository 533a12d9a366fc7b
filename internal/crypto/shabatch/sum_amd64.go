//go:build !purego

package shabatch

import (
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

const (
	laneCount = 16
	// minLaneCount is the number of messages from which a vector is faster than
	// the SHA instructions.
	minLaneCount = 11
	// maxBlockCount bounds the padded length of a message in a lane.
	maxBlockCount = 16
	// chunkLength is the number of messages that are sorted by length together.
	chunkLength = 256
)

var (
	hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasSHA    = cpu.X86.HasAVX2 && hasSHAInstructions()
)

func sumMessages(messages [][]byte, digests [][32]byte) {
	for hasAVX512 && len(messages) >= minLaneCount {
		count := min(len(messages), chunkLength)
		sumChunk(messages[:count], digests)
		messages = messages[count:]
		digests = digests[count:]
	}
	if hasSHA && len(messages) >= 2 {
		sumPairs(messages, digests)
	} else {
		sumSerially(messages, digests)
	}
}

func sumPairs(messages [][]byte, digests [][32]byte) {
	var padded [2][maxBlockCount * sha256.BlockSize]byte
	for ; len(messages) >= 2; messages, digests = messages[2:], digests[2:] {
		if max(countBlocks(messages[0]), countBlocks(messages[1])) > maxBlockCount {
			sumSerially(messages[:2], digests)
			continue
		}
		blockCounts := [2]uint32{padMessage(&padded[0], messages[0]), padMessage(&padded[1], messages[1])}
		compressPair((*[2][32]byte)(digests), &padded, &blockCounts)
	}
	sumSerially(messages, digests)
}

// padMessage copies a message of at most maxBlockCount blocks to a lane, and returns the number of blocks.
func padMessage(lane *[maxBlockCount * sha256.BlockSize]byte, message []byte) uint32 {
	blockCount := countBlocks(message)
	buffer := lane[:blockCount*sha256.BlockSize]
	// The padding lies within the last block and the eight bytes before it.
	*(*[sha256.BlockSize + 8]byte)(lane[max(0, len(buffer)-sha256.BlockSize-8):]) = [sha256.BlockSize + 8]byte{}
	buffer[copy(buffer, message)] = 0x80
	binary.BigEndian.PutUint64(buffer[len(buffer)-8:], 8*uint64(len(message)))
	return uint32(blockCount)
}

// countBlocks includes the padding: the byte 0x80 and an eight-byte length.
func countBlocks(message []byte) int { return (len(message)+8)/sha256.BlockSize + 1 }

// sumChunk groups messages of similar length, because a group takes as long as
// its longest message.
func sumChunk(messages [][]byte, digests [][32]byte) {
	var offsets [maxBlockCount + 2]int
	for i, message := range messages {
		if blockCount := countBlocks(message); blockCount <= maxBlockCount {
			offsets[blockCount+1]++
		} else {
			digests[i] = sha256.Sum256(message)
		}
	}
	for i := range maxBlockCount + 1 {
		offsets[i+1] += offsets[i]
	}
	var sorted [chunkLength]uint8
	for i, message := range messages {
		if blockCount := countBlocks(message); blockCount <= maxBlockCount {
			sorted[offsets[blockCount]] = uint8(i)
			offsets[blockCount]++
		}
	}
	var padded [laneCount][maxBlockCount * sha256.BlockSize]byte
	indexes := sorted[:offsets[maxBlockCount]]
	for len(indexes) >= minLaneCount {
		first := max(0, len(indexes)-laneCount)
		sumGroup(messages, digests, indexes[first:], &padded)
		indexes = indexes[:first]
	}
	for _, i := range indexes {
		digests[i] = sha256.Sum256(messages[i])
	}
}

func sumGroup(messages [][]byte, digests [][32]byte, indexes []uint8, padded *[laneCount][maxBlockCount * sha256.BlockSize]byte) {
	var blockCounts [laneCount]uint32
	for lane, i := range indexes {
		blockCounts[lane] = padMessage(&padded[lane], messages[i])
	}
	var laneDigests [laneCount][32]byte
	compressLanes(&laneDigests, padded, &blockCounts)
	for lane, i := range indexes {
		digests[i] = laneDigests[lane]
	}
}
