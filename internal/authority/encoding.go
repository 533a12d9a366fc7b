package authority

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
)

const (
	encodingVersion = 1
	// maxRevision keeps revisions exact in JSON.
	maxRevision = 1 << 53
)

// Commit.Versions and each of Commit.Retained are encoded as the Data of an event, because v0.4.0 ignores an unknown kind.
const (
	kindVersions ledger.Kind = "checkpoint_versions"
	kindRetained ledger.Kind = "checkpoint_event"
)

// encodedEntry is an Event without its Data.
type encodedEntry struct {
	ledger.Entry
	Version Version `json:"version,omitempty"`
}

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
	events := slices.Clip(commit.Events)
	if commit.Versions != nil {
		events = append(events, Event{Entry: ledger.Entry{Kind: kindVersions}, Data: commit.Versions})
	}
	for _, retained := range commit.Retained {
		data, err := json.Marshal(retained)
		if err != nil {
			return nil, err
		}
		events = append(events, Event{Entry: ledger.Entry{Kind: kindRetained}, Data: data})
	}
	if len(events) > MaxEventCount {
		return nil, fmt.Errorf("commit has %d events; the limit is %d", len(events), MaxEventCount)
	}
	body, err := binary.Append(nil, binary.BigEndian, header{
		encodingVersion, commit.Log, commit.Revision, commit.Previous, commit.ReplayOf, commit.ReplayBase,
		commit.Time.UnixMicro(), uint32(len(events)),
	})
	fields := [][]byte{[]byte(commit.Operator), publicKey, commit.Checkpoint}
	for _, event := range events {
		entry, entryErr := json.Marshal(encodedEntry{event.Entry, event.Version})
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
	for count := uint32(0); err == nil && count < fixed.EventCount; count++ {
		entry, data := readField(), readField()
		if err == nil {
			err = commit.addDecodedEvent(entry, data)
		}
	}
	return commit, publicKey, rest, err
}

func (c *Commit) addDecodedEvent(entry, data []byte) error {
	var decoded encodedEntry
	switch err := json.Unmarshal(entry, &decoded); {
	case err != nil:
		return err
	case decoded.Kind == kindVersions && len(c.Checkpoint) > 0:
		c.Versions = data
	case decoded.Kind == kindRetained && len(c.Checkpoint) > 0:
		c.Retained = append(c.Retained, Event{})
		return json.Unmarshal(data, &c.Retained[len(c.Retained)-1])
	default:
		c.Events = append(c.Events, Event{decoded.Entry, data, decoded.Version})
	}
	return nil
}
