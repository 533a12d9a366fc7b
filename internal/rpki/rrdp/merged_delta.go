package rrdp

import (
	"bufio"
	"bytes"
	"io"

	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxPreparedBytes bounds the objects of a PreparedDelta that keeps its base64. A larger one is encoded for each client.
const maxPreparedBytes = 1 << 20

// PreparedDelta is the changes of one serial, hashed and encoded once for all clients. It is immutable.
type PreparedDelta struct{ changes []preparedChange }

type preparedChange struct {
	publication.Change
	// newHash is empty for a withdrawal.
	newHash string
	// startTag and remainder are the element. remainder is nil above maxPreparedBytes.
	startTag, remainder []byte
}

// PrepareDelta retains changes.
func PrepareDelta(changes []publication.Change) *PreparedDelta {
	byteCount := 0
	for _, change := range changes {
		byteCount += len(change.Content)
	}
	var text bytes.Buffer
	writer := bufio.NewWriter(&text)
	takeText := func() []byte {
		_ = writer.Flush() // A bytes.Buffer accepts every write.
		defer text.Reset()
		return bytes.Clone(text.Bytes())
	}
	prepared := make([]preparedChange, len(changes))
	for index, change := range changes {
		writeStartTag(writer, change)
		prepared[index] = preparedChange{Change: change, startTag: takeText()}
		if len(change.Content) > 0 {
			prepared[index].newHash = publication.HashObject(change.Content)
		}
		if byteCount <= maxPreparedBytes {
			_ = writeRemainder(writer, change)
			prepared[index].remainder = takeText()
		}
	}
	return &PreparedDelta{prepared}
}

// MergedDelta is one delta with the effect of consecutive ones, which end at Serial.
type MergedDelta struct {
	SessionID string
	Serial    uint64
	Parts     []*PreparedDelta
}

// changeSpan is the first and the last change of one URI.
type changeSpan struct{ first, last *preparedChange }

func (d *MergedDelta) listSpans() []changeSpan {
	count := 0
	for _, part := range d.Parts {
		count += len(part.changes)
	}
	spans, indexesByURI := make([]changeSpan, 0, count), make(map[string]int, count)
	for _, part := range d.Parts {
		for index := range part.changes {
			change := &part.changes[index]
			if spanIndex, isRepeated := indexesByURI[change.URI]; isRepeated {
				spans[spanIndex].last = change
			} else {
				indexesByURI[change.URI] = len(spans)
				spans = append(spans, changeSpan{change, change})
			}
		}
	}
	return spans
}

// Encode streams the delta, whose elements are in no particular order.
func (d *MergedDelta) Encode(destination io.Writer) error {
	return writeDocument(destination, "delta", d.SessionID, d.Serial, func(writer *bufio.Writer) (err error) {
		for _, span := range d.listSpans() {
			first, last := span.first, span.last
			switch {
			case first.OldHash == last.newHash:
				continue
			case first == last:
				_, _ = writer.Write(last.startTag)
			default:
				writeStartTag(writer, publication.Change{URI: last.URI, OldHash: first.OldHash, Content: last.Content})
			}
			if last.remainder == nil {
				err = writeRemainder(writer, last.Change)
			} else {
				_, err = writer.Write(last.remainder)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// EstimateCost is that of a Document with every part.
func (d *MergedDelta) EstimateCost(minObjectBytes int) (byteCount int) {
	for _, part := range d.Parts {
		for index := range part.changes {
			byteCount += max(len(part.changes[index].Content), minObjectBytes)
		}
	}
	return byteCount
}
