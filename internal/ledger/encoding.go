package ledger

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"unsafe"
)

// GobEncode implements gob.GobEncoder. It stores only the entries and the position, from which GobDecode derives the rest.
// Every release reads this format. AppendPacked is much faster.
func (s *State) GobEncode() ([]byte, error) {
	var content bytes.Buffer
	compressor, _ := flate.NewWriter(&content, flate.BestSpeed) // Only an invalid level fails.
	encoder := gob.NewEncoder(compressor)
	err := encoder.Encode(s.position)
	entries := make([]Entry, 0, chunkLength)
	for entry := range s.log.iterateEntries(Query{}) {
		if entries = append(entries, *entry); len(entries) == chunkLength {
			err, entries = errors.Join(err, encoder.Encode(entries)), entries[:0]
		}
	}
	err = errors.Join(err, encoder.Encode(entries))
	err = errors.Join(err, compressor.Close())
	return content.Bytes(), err
}

// GobDecode implements gob.GobDecoder.
func (s *State) GobDecode(content []byte) error {
	decoder := gob.NewDecoder(flate.NewReader(bytes.NewReader(content)))
	edited := new(State).newEditor()
	var position uint64
	if err := decoder.Decode(&position); err != nil {
		return err
	}
	for {
		var chunk []Entry
		err := decoder.Decode(&chunk)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for index := range chunk {
			edited.applyEntry(&chunk[index])
		}
	}
	*s = *edited.finishState()
	s.position = position
	return nil
}

// AppendPacked appends the position and each chunk's size and packed entries. The last chunk is incomplete, and may be empty.
func (s *State) AppendPacked(data []byte) []byte {
	chunks := append(slices.Clip(s.log.chunks), &chunk{packed: packEntries(s.log.tail)})
	byteCount := binary.MaxVarintLen64
	for _, current := range chunks {
		byteCount += binary.MaxVarintLen32 + len(current.packed)
	}
	data = binary.AppendUvarint(slices.Grow(data, byteCount), s.position)
	for _, current := range chunks {
		data = append(binary.AppendUvarint(data, uint64(len(current.packed))), current.packed...)
	}
	return data
}

// ParsePacked returns the state that AppendPacked has encoded. It shares the memory of data, which must never change.
func ParsePacked(data []byte) (*State, error) {
	edited := new(State).newEditor()
	position, log, err := parsePackedLog(unsafe.String(unsafe.SliceData(data), len(data)))
	if err != nil {
		return nil, err
	}
	edited.log = log
	var folded Entry
	for entry := range log.iterateEntries(Query{}) {
		folded = *entry
		edited.foldEntry(&folded)
	}
	edited.position = position
	return edited.finishState(), nil
}

func parsePackedLog(data string) (position uint64, log entryLog, err error) {
	stream := recordCodec{input: data}
	position = stream.readNumber()
	log.tail = make([]Entry, chunkLength)
	for lastPosition := uint64(0); ; {
		current := &chunk{packed: stream.readSizedBytes()}
		source, count := newUnpacker(current.packed), 0
		for ; count < chunkLength && source.records != ""; count++ {
			entry := &log.tail[count]
			source.unpackEntry(entry)
			// Unread fields are those of a later release.
			if source.input != "" || source.mask >= source.nextBit || entry.Position <= lastPosition {
				return 0, log, errMalformedRecord
			}
			lastPosition = entry.Position
			current.indexEntry(entry)
		}
		switch {
		case stream.isMalformed || source.isMalformed || source.records != "" || (count < chunkLength) != (stream.input == ""):
			return 0, log, errMalformedRecord
		case count < chunkLength:
			log.tail = log.tail[:count]
			return position, log, nil
		}
		log.chunks = append(log.chunks, current)
	}
}
