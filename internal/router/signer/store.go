package signer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
)

// StoreFileName is the key store's name in a router's data directory.
const StoreFileName = "signing-keys.json"

const (
	storeVersion  = 2
	maxKeyHistory = 64
)

// storedState is what survives a restart. Its slices are replaced, never modified.
type storedState struct {
	// keys holds the keys that the router may still use: the latest delivered, then the one in use at that delivery.
	keys          []*Key
	History       []model.SKI `json:"history"`
	ActivatedAt   time.Time   `json:"activated_at,omitzero"`
	StoppedSKIs   []model.SKI `json:"stopped_skis,omitempty"`
	SuspectedSKIs []model.SKI `json:"suspected_skis,omitempty"`
	Lease         api.LeaseID `json:"lease,omitzero"`
	LeaseASN      uint32      `json:"lease_asn,omitempty"`
	LeaseHolder   string      `json:"lease_holder,omitempty"`
}

type storeFile struct {
	Version     int      `json:"version"`
	PrivateKeys [][]byte `json:"private_keys"`
	storedState
}

func (s *storedState) getDeliveredSKI() model.SKI {
	if len(s.History) == 0 {
		return model.SKI{}
	}
	return s.History[len(s.History)-1]
}

func readStore(path string) (state storedState, err error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	}
	var data []byte
	if err == nil {
		data, err = os.ReadFile(path)
	}
	if err == nil {
		state, err = decodeStore(data, info.ModTime())
	}
	if err != nil {
		return state, fmt.Errorf("%s: %w; if the file is damaged, remove it and the CA delivers a new key", path, err)
	}
	return state, nil
}

func decodeStore(data []byte, modifiedAt time.Time) (storedState, error) {
	var file storeFile
	if err := json.Unmarshal(data, &file); err != nil {
		return storedState{}, err
	}
	switch file.Version {
	case 1:
		file.ActivatedAt = modifiedAt // Version 1 was written only at a delivery and at the switch after it.
	case storeVersion:
	default:
		return storedState{}, fmt.Errorf("format version is %d, expected 1 or %d", file.Version, storeVersion)
	}
	for _, der := range file.PrivateKeys {
		key, err := ParseKey(der)
		if err != nil {
			return storedState{}, err
		}
		file.keys = append(file.keys, key)
	}
	return file.storedState, nil
}

func writeStore(path string, state storedState) error {
	file := storeFile{Version: storeVersion, storedState: state}
	for _, key := range state.keys {
		file.PrivateKeys = append(file.PrivateKeys, key.der)
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

// ReadStoredKey returns the latest key that the router with dataDirectory holds.
func ReadStoredKey(dataDirectory string) (*Key, error) {
	state, err := readStore(filepath.Join(dataDirectory, StoreFileName))
	if err != nil {
		return nil, err
	}
	if len(state.keys) == 0 {
		return nil, fmt.Errorf("%s holds no signing key", dataDirectory)
	}
	return state.keys[0], nil
}
