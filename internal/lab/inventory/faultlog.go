package inventory

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"time"
)

const faultLogName = "faults.jsonl"

// Values of FaultRecord.Phase.
const (
	FaultStart = "start"
	FaultEnd   = "end"
)

// FaultTypeDown is the FaultRecord.Type of the period from 'lab down' or the start of 'lab up'
// until convergence. It can start more than once before it ends.
const FaultTypeDown = "lab_down"

// FaultRecord is one line of the fault log. A start is written before the fault takes effect,
// and an end after it has been undone.
type FaultRecord struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	// ID pairs a start with its end.
	ID    string `json:"id"`
	Phase string `json:"phase"`
	// Type is a scenario event type or FaultTypeDown.
	Type string `json:"type"`
	// Nodes lists node IDs; as:ASN selectors are expanded.
	Nodes []string `json:"nodes,omitempty"`
	Scope string   `json:"scope,omitempty"`
	Disk  string   `json:"disk,omitempty"`
	// External marks a fault from outside the lab. Such a crash can lose the end of a transition log.
	External bool `json:"external,omitempty"`
	// Sender and Receiver are router names.
	Sender   string       `json:"sender,omitempty"`
	Receiver string       `json:"receiver,omitempty"`
	Prefix   netip.Prefix `json:"prefix,omitzero"`
	Mutation string       `json:"mutation,omitempty"`
	Expected string       `json:"expected,omitempty"`
}

// AppendFault appends record to the fault log, with the current time if it has none.
// Several goroutines and processes may call it at once.
func (m *Inventory) AppendFault(record FaultRecord) error {
	record.Version = Version
	if record.Time.IsZero() {
		record.Time = time.Now()
	}
	line, err := json.Marshal(record)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(m.ResolvePath(faultLogName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadFaults returns the fault log in the order of writing.
func (m *Inventory) ReadFaults() ([]FaultRecord, error) {
	path := m.ResolvePath(faultLogName)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var records []FaultRecord
	for line := range bytes.Lines(text) {
		var record FaultRecord
		err := json.Unmarshal(line, &record)
		if err == nil && record.Version != Version {
			err = fmt.Errorf("format version %d is not supported: expected %d", record.Version, Version)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(records)+1, err)
		}
		records = append(records, record)
	}
	return records, nil
}
