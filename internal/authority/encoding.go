package authority

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

const (
	encodingVersion = 1
	// maxRevision keeps revisions exact in JSON.
	maxRevision = 1 << 53
)

var errTruncated = errors.New("commit is truncated")

// header starts an encoded commit, in big-endian order. Fields follow, each after its length as a varint: the operator, the signer's
// public key, the checkpoint, and each event's entry in JSON and its data. The remaining bytes are the signature
// and an optional MAC, or the attestation.
type header struct {
	Version            uint8
	Log                ID
	Revision           uint64
	Previous, ReplayOf Hash
	ReplayBase         uint64
	UnixMicroseconds   int64
	EventCount         uint32
}

func encodeBody(commit *Commit, publicKey []byte) ([]byte, error) {
	if len(commit.Events) > MaxEventCount {
		return nil, fmt.Errorf("commit has %d events; the limit is %d", len(commit.Events), MaxEventCount)
	}
	body, err := binary.Append(nil, binary.BigEndian, header{
		encodingVersion, commit.Log, commit.Revision, commit.Previous, commit.ReplayOf, commit.ReplayBase,
		commit.Time.UnixMicro(), uint32(len(commit.Events)),
	})
	fields := [][]byte{[]byte(commit.Operator), publicKey, commit.Checkpoint}
	for _, event := range commit.Events {
		entry, entryErr := json.Marshal(event.Entry)
		err = errors.Join(err, entryErr)
		fields = append(fields, entry, event.Data)
	}
	for _, field := range fields {
		body = append(binary.AppendUvarint(body, uint64(len(field))), field...)
	}
	return body, err
}

func decodeBody(content []byte) (commit *Commit, publicKey, signature []byte, err error) {
	var fixed header
	headerLength, err := binary.Decode(content, binary.BigEndian, &fixed)
	switch {
	case err != nil:
		return nil, nil, nil, errTruncated
	case fixed.Version != encodingVersion:
		return nil, nil, nil, fmt.Errorf("commit has version %d, expected %d", fixed.Version, encodingVersion)
	case fixed.EventCount > MaxEventCount:
		return nil, nil, nil, fmt.Errorf("commit has %d events; the limit is %d", fixed.EventCount, MaxEventCount)
	}
	rest := content[headerLength:]
	readField := func() (field []byte) {
		length, prefixLength := binary.Uvarint(rest)
		if prefixLength <= 0 || length > uint64(len(rest)-prefixLength) {
			err = errTruncated
			return nil
		}
		end := prefixLength + int(length)
		if length > 0 {
			field = rest[prefixLength:end:end]
		}
		rest = rest[end:]
		return field
	}
	commit = &Commit{
		Log: fixed.Log, Revision: fixed.Revision, Previous: fixed.Previous, ReplayOf: fixed.ReplayOf, ReplayBase: fixed.ReplayBase,
		Time: time.UnixMicro(fixed.UnixMicroseconds).UTC(), Operator: string(readField()),
	}
	publicKey = readField()
	commit.Checkpoint = readField()
	for err == nil && len(commit.Events) < int(fixed.EventCount) {
		entry := readField()
		event := Event{Data: readField()}
		if err == nil {
			err = json.Unmarshal(entry, &event.Entry)
		}
		commit.Events = append(commit.Events, event)
	}
	return commit, publicKey, rest, err
}
