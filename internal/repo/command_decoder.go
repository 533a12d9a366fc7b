package repo

import (
	"bytes"
	"encoding/gob"
)

// maxDecoderCount covers the type numbers of several replicas' processes, which each choose their own.
const maxDecoderCount = 32

// commandDecoder decodes the log's commands. Each is a gob stream of its own, which starts with the same type
// definitions as the others from its proposer. Compiling those costs far more than decoding the value.
// The zero value is ready for use.
type commandDecoder struct {
	input bytes.Reader
	// decoders is keyed by the format version and the type definitions that each has read.
	decoders map[string]*gob.Decoder
}

// decodeCommand has the result of decodeRecord.
func (d *commandDecoder) decodeCommand(data []byte) (*command, error) {
	if len(data) == 0 {
		return &command{}, nil
	}
	defer d.input.Reset(nil)
	value := findLastMessage(data[1:])
	prefix := data[:len(data)-len(value)]
	if decoder := d.decoders[string(prefix)]; decoder != nil {
		decoded := &command{}
		d.input.Reset(value)
		return decoded, decoder.Decode(decoded)
	}
	decoded, err := decodeRecord[command](data)
	if err != nil {
		return nil, err
	}
	if d.decoders == nil || len(d.decoders) == maxDecoderCount {
		d.decoders = map[string]*gob.Decoder{}
	}
	d.input.Reset(data[1:])
	decoder := gob.NewDecoder(&d.input)
	d.decoders[string(prefix)] = decoder
	return decoded, decoder.Decode(&command{})
}

// findLastMessage returns the last message of a gob stream. Each message starts with its length: one
// byte below 128, or a negated byte count and that many big-endian bytes.
func findLastMessage(stream []byte) (last []byte) {
	for last = stream; len(last) > 0; {
		length := uint64(last[0])
		body := last[1:]
		if length >= 128 {
			byteCount := min(256-int(length), len(body))
			length = 0
			for _, digit := range body[:byteCount] {
				length = length<<8 | uint64(digit)
			}
			body = body[byteCount:]
		}
		if length >= uint64(len(body)) {
			break
		}
		last = body[length:]
	}
	return last
}
