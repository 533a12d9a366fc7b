package inventory

import (
	"net/netip"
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

// FaultTypeSetup is the FaultRecord.Type of the period in which a scenario's prepending or the ageing is applied.
// It precedes the audited period.
const FaultTypeSetup = "prepending"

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
	if err := m.appendLine(faultLogName, record); err != nil {
		return err
	}
	return m.syncFile(faultLogName)
}

// ReadFaults returns the fault log in the order of writing.
func (m *Inventory) ReadFaults() ([]FaultRecord, error) {
	return ReadLines(m.ResolvePath(faultLogName), Version, func(record *FaultRecord) int { return record.Version })
}
