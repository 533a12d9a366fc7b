package rrdp

import (
	"bufio"
	"io"

	"pathseal.example/pathseal/internal/rpki/publication"
)

// PreparedDelta is the changes of one serial, hashed and compressed once for all clients. It is immutable.
type PreparedDelta struct {
	changes []preparedChange
	// block is the result of encodeBlock.
	block []byte
}

type preparedChange struct {
	publication.Change
	// newHash is empty for a withdrawal.
	newHash string
}

// PrepareDelta returns the changes from the objects before to the objects after, which it retains.
func PrepareDelta(before, after map[string][]byte) *PreparedDelta {
	changes := publication.DiffObjects(before, after)
	prepared := make([]preparedChange, len(changes))
	for index, change := range changes {
		prepared[index].Change = change
		if len(change.Content) > 0 {
			prepared[index].newHash = publication.HashObject(change.Content)
		}
	}
	return &PreparedDelta{prepared, encodeBlock(changes, before)}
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
	return writeDocument(destination, "delta", d.SessionID, d.Serial, func(writer *bufio.Writer) error {
		for _, span := range d.listSpans() {
			if span.first.OldHash == span.last.newHash {
				continue
			}
			change := publication.Change{URI: span.last.URI, OldHash: span.first.OldHash, Content: span.last.Content}
			if err := writeElement(writer, change); err != nil {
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
