package anchor

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// anchorRecord is the trust anchor's record in the repository: the announcements
// that replicas read, and what the next holder of the lease needs. It is immutable.
type anchorRecord struct {
	api.AnchorRecord
	// Replacements has the keys of Removals, unless an earlier release wrote the record.
	Replacements map[uint32]replacementRecord `json:"replacements,omitempty"`
	TLSKeys      []identity.MemberKey         `json:"tls_keys,omitempty"`
	Returns      returnNumbers                `json:"returns,omitempty"`
}

// getRecord returns nil before the first read-back.
func (a *anchorDaemon) getRecord() *anchorRecord {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.record
}

// adoptRecord takes the record of the first read-back. Afterwards this process has the latest one.
func (a *anchorDaemon) adoptRecord(content []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.record != nil {
		return
	}
	a.record = &anchorRecord{}
	if len(content) == 0 {
		a.encodedRecord = a.record.encodeJSON() // An empty record need not be written.
	} else if err := json.Unmarshal(content, a.record); err != nil {
		a.Daemon.Logger.Warn("the trust anchor's record is unreadable and will be replaced", "error", err)
		a.record = &anchorRecord{}
	}
}

// exchangeReturns adds returns to the record, and returns their union with those of earlier holders of the lease.
func (a *anchorDaemon) exchangeReturns(returns returnNumbers) returnNumbers {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.record == nil {
		return returns
	}
	record := *a.record
	record.Returns = mergeReturns(record.Returns, returns)
	if !maps.Equal(record.Returns, a.record.Returns) {
		a.setRecord(record)
	}
	return record.Returns
}

// setRecord requires the mutex.
func (a *anchorDaemon) setRecord(record anchorRecord) {
	a.record = &record
	if content := record.encodeJSON(); !bytes.Equal(content, a.encodedRecord) {
		a.encodedRecord = content
		a.Publisher.SetRecord(&publisher.Record{Content: content, Acknowledge: func(context.Context) {}})
	}
}

func (r anchorRecord) encodeJSON() []byte {
	r.Version = api.AnchorRecordVersion
	content, _ := json.Marshal(r) // These types always encode.
	return content
}
