package ledger

import (
	"bytes"
	"encoding/gob"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const keysPerPart = 2048

// KeyList is a list of keys whose gob encoding consists of independent parts, which are encoded and
// decoded in parallel. Ten years of keys otherwise take half a second.
type KeyList []Key

// GobEncode implements gob.GobEncoder.
func (l KeyList) GobEncode() ([]byte, error) {
	parts, err := mapInParallel(slices.Collect(slices.Chunk([]Key(l), keysPerPart)), encodeGob)
	if err != nil {
		return nil, err
	}
	return encodeGob(parts)
}

// GobDecode implements gob.GobDecoder.
func (l *KeyList) GobDecode(content []byte) error {
	parts, err := decodeGob[[][]byte](content)
	if err != nil {
		return err
	}
	chunks, err := mapInParallel(parts, decodeGob[[]Key])
	*l = slices.Concat(chunks...)
	return err
}

func encodeGob[T any](value T) ([]byte, error) {
	var content bytes.Buffer
	err := gob.NewEncoder(&content).Encode(value)
	return content.Bytes(), err
}

func decodeGob[T any](content []byte) (value T, err error) {
	err = gob.NewDecoder(bytes.NewReader(content)).Decode(&value)
	return value, err
}

func mapInParallel[Input, Output any](inputs []Input, convert func(Input) (Output, error)) ([]Output, error) {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, input := range inputs {
		group.Go(func() (err error) {
			outputs[index], err = convert(input)
			return err
		})
	}
	return outputs, group.Wait()
}
