package ledger

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"errors"
	"io"
	"slices"
)

// GobEncode implements gob.GobEncoder. It stores only the entries and the position, from which GobDecode derives the rest.
func (s *State) GobEncode() ([]byte, error) {
	var content bytes.Buffer
	compressor, _ := flate.NewWriter(&content, flate.BestSpeed) // Only an invalid level fails.
	encoder := gob.NewEncoder(compressor)
	err := encoder.Encode(s.position)
	for _, chunk := range append(slices.Clip(s.log.fullChunks), s.log.tail) {
		err = errors.Join(err, encoder.Encode(chunk))
	}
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
	*s = edited.State
	s.position = position
	return nil
}
