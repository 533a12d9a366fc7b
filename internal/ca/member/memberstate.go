package member

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	routersFileName = "routers.json"
	recordVersion   = 1
	// maxRecordJSONBytes bounds a record after decompression.
	maxRecordJSONBytes = 64 << 20
	// maxNetworkRolloverCount is the number of unfinished rollovers from which scheduled requests are refused.
	// It reserves capacity in the record for an emergency of every router.
	maxNetworkRolloverCount = 2048
	// historyBudget is how many finished rollovers, and revoked keys, all routers share in the state and
	// in the record. Every step of a rollover rewrites both, so their size sets its latency.
	historyBudget   = 128
	minHistoryLimit = 4
	maxHistoryLimit = 16
)

// memberState is the content of routersFileName. With each router's record in place of its state,
// it is also the member record, from which another process of the CA resumes.
type memberState struct {
	ASN uint32 `json:"asn"`
	// IssuerSKI identifies the enrolment under which the routers' keys were certified.
	IssuerSKI model.SKI `json:"issuer_ski"`
	releasedFreeze
	// Undelivered is not in the record.
	Undelivered undeliveredKeys            `json:"undelivered,omitzero"`
	Routers     map[string]*rollover.State `json:"routers"`
	// Versions is only in the record, and only until the log starts.
	Versions map[string]authority.Version `json:"versions,omitempty"`
}

func (m *member) createEmptyState() memberState {
	return memberState{
		ASN: m.loaded.ASN, IssuerSKI: m.GetEnrolmentSKI(), releasedFreeze: m.releasedFreeze, Routers: map[string]*rollover.State{},
	}
}

// normalizeState checks a decoded state, fills in defaults, and discards what an earlier enrolment certified.
func normalizeState(state *memberState, asn uint32, enrolmentSKI model.SKI) error {
	if state.ASN != 0 && state.ASN != asn {
		return fmt.Errorf("belongs to AS%d, expected AS%d", state.ASN, asn)
	}
	for name, router := range state.Routers {
		if router == nil || slices.Contains(router.Keys, nil) || slices.Contains(router.Rollovers, nil) {
			return fmt.Errorf("has a null entry for router %.128q", name)
		}
		if state.IssuerSKI != enrolmentSKI {
			*router = rollover.State{
				Quarantined: router.Quarantined, LastActivatedSKI: router.LastActivatedSKI, Revision: router.Revision,
				Replacements: router.Replacements,
			}
		}
		for _, key := range router.Keys {
			key.ASN = cmp.Or(key.ASN, state.ASN)
			if key.State == api.KeyRevoked && key.IsAcknowledged() {
				key.RevokedAt = cmp.Or(key.RevokedAt, key.AcknowledgedAt)
			}
		}
	}
	return nil
}

// gzipWriters saves the allocation of a megabyte for each record.
var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // Only an invalid level fails.
	return writer
}}

func encodeRecord(state memberState) ([]byte, error) {
	var content bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&content)
	err := errors.Join(json.NewEncoder(writer).Encode(ca.StateEnvelope[memberState]{Version: recordVersion, State: state}), writer.Close())
	return bytes.Clone(content.Bytes()), err
}

// decodeRecord returns the zero memberState for empty content and with an error.
func decodeRecord(content []byte, asn uint32, enrolmentSKI model.SKI) (memberState, error) {
	if len(content) == 0 {
		return memberState{}, nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return memberState{}, err
	}
	var envelope ca.StateEnvelope[memberState]
	if err := json.NewDecoder(io.LimitReader(reader, maxRecordJSONBytes)).Decode(&envelope); err != nil {
		return memberState{}, err
	}
	if envelope.Version != recordVersion {
		return memberState{}, fmt.Errorf("has format version %d, expected %d", envelope.Version, recordVersion)
	}
	if err := normalizeState(&envelope.State, asn, enrolmentSKI); err != nil {
		return memberState{}, err
	}
	return envelope.State, nil
}

func (m *member) countUnfinishedRollovers() (count int) {
	for _, router := range m.routers {
		for _, r := range router.machine.Rollovers {
			if !r.IsFinished() {
				count++
			}
		}
	}
	return count
}

// updateRecord replaces m.record and m.encodedRecord if the machines have changed.
func (m *member) updateRecord() {
	if !m.recovered {
		return
	}
	record := m.createEmptyState()
	record.Versions = m.log.listRecordedVersions()
	lease := m.Lease.GetLease().LeaseID
	for name, router := range m.routers {
		record.Routers[name] = router.machine.UpdateRecord(lease, max(1, historyBudget/len(m.routers)))
	}
	if m.record != nil && m.record.releasedFreeze == record.releasedFreeze && maps.Equal(m.record.Routers, record.Routers) &&
		maps.Equal(m.record.Versions, record.Versions) {
		return
	}
	m.recordCount++
	content, err := encodeRecord(record)
	if err != nil {
		m.Daemon.Logger.Error("the member record cannot be encoded", "error", err)
		return
	}
	recordCount := m.recordCount
	m.record, m.encodedRecord = &record, &publisher.Record{Content: content, Acknowledge: func(ctx context.Context) {
		m.queueInput(ctx, func(time.Time) {
			m.acknowledgedRecordCount = max(m.acknowledgedRecordCount, recordCount)
			for name, state := range record.Routers {
				if router := m.routers[name]; router != nil {
					router.machine.AcknowledgeRecord(state)
				}
			}
		})
	}}
}
