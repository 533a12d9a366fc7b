package authority

import "encoding/binary"

// Limits of one push. They bound the memory and the time that decoding it takes.
const (
	// maxPushBytes keeps a request, in Base64, below 96 MiB.
	maxPushBytes = 48 << 20
	// MaxPushEventCount counts each commit as at least commitEventCount events.
	MaxPushEventCount = 4 * MaxEventCount
	commitEventCount  = 8
)

// CountPushable returns how many of the first contents, which are encoded commits, fit into one push. A valid commit always fits.
func CountPushable(contents [][]byte) int {
	var byteCount, eventCount int
	for index, content := range contents {
		var fixed header
		_, _ = binary.Decode(content, binary.BigEndian, &fixed) // DecodeCommit refuses a truncated header.
		byteCount += len(content)
		eventCount += max(commitEventCount, int(fixed.EventCount))
		if byteCount > maxPushBytes || eventCount > MaxPushEventCount {
			return index
		}
	}
	return len(contents)
}
