package view

import (
	"encoding/json"
	"fmt"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/revocation"
)

// The file that releases up to 0.3.0 rewrote at each change of the keys.
const (
	previousFileName     = "withdrawn-keys.json"
	previousFileVersion  = 1
	maxPreviousFileBytes = 64 << 20
)

type previousFile struct {
	Version     int `json:"version"`
	Withdrawals []struct {
		withdrawal
		IsScheduled bool `json:"scheduled"`
	} `json:"withdrawals"`
	ViewKeys   []model.KeyID `json:"view_keys"`
	ViewEpoch  uint64        `json:"view_epoch"`
	ViewSource string        `json:"view_source"`
}

// readPreviousFile returns the file's content as one change. A revocation that an attested view has shown becomes a record.
func readPreviousFile(path string) (change stateChange, err error) {
	text, err := config.ReadText(path, maxPreviousFileBytes)
	if err != nil {
		return change, err
	}
	var file previousFile
	if err := json.Unmarshal(text, &file); err != nil {
		return change, err
	}
	if file.Version != previousFileVersion {
		return change, fmt.Errorf("format version is %d, expected %d", file.Version, previousFileVersion)
	}
	change = stateChange{AddedKeys: file.ViewKeys, View: &viewOrigin{file.ViewEpoch, file.ViewSource}}
	var records []*revocation.Record
	for _, entry := range file.Withdrawals {
		if entry.Cause != Revoked || entry.Source != "" {
			change.Withdrawals = append(change.Withdrawals, entry.withdrawal)
			continue
		}
		record := &revocation.Record{KeyID: entry.KeyID, RevokedAt: entry.WithdrawnAt, ExpiresAt: entry.WithdrawnAt.Add(withdrawalLifetime)}
		if entry.IsScheduled {
			record.Cause = revocation.CauseScheduled
		}
		if points := entry.listPoints(); len(points) > 0 {
			record.PublicKey = points[0]
		}
		records = append(records, record)
	}
	change.Caches = map[string]cacheChange{migratedSource: {Records: revocation.AppendRecords(nil, records)}}
	return change, nil
}
