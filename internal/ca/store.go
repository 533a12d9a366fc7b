package ca

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	stateVersion        = 1
	publicationFileName = "publication.json"
)

// StateFile is a versioned JSON file in the data directory that is replaced atomically.
type StateFile[T any] struct {
	Path      string
	alarms    *daemon.Alarms
	alarmCode string
	// savedHash is that of the file's content, or zero if that is unknown.
	savedHash [sha256.Size]byte
	writer    durable.TimeoutWriter
}

type StateEnvelope[T any] struct {
	Version int `json:"version"`
	State   T   `json:"state"`
}

func NewStateFile[T any](settings *Config, name string, alarms *daemon.Alarms, alarmCode string) *StateFile[T] {
	return &StateFile[T]{Path: filepath.Join(settings.DataDirectory.String(), name), alarms: alarms, alarmCode: alarmCode}
}

// LoadState returns the zero T if the file does not exist.
func (f *StateFile[T]) LoadState() (T, error) {
	data, err := os.ReadFile(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return *new(T), nil
	} else if err != nil {
		return *new(T), err
	}
	var envelope StateEnvelope[T]
	err = json.Unmarshal(data, &envelope)
	if envelope.Version != stateVersion && (err == nil || envelope.Version != 0) {
		return *new(T), fmt.Errorf("%s has format version %d, expected %d", f.Path, envelope.Version, stateVersion)
	} else if err != nil {
		return *new(T), fmt.Errorf("%s is corrupt (remove it to recover from the repository): %w", f.Path, err)
	}
	f.savedHash = sha256.Sum256(data)
	return envelope.State, nil
}

// SaveState writes state if it differs from the file. A failure or a timeout raises the file's alarm.
func (f *StateFile[T]) SaveState(state T) error {
	data, err := json.Marshal(StateEnvelope[T]{stateVersion, state})
	hash := sha256.Sum256(data)
	if err == nil && hash != f.savedHash {
		err = f.writer.RunWrite(f.Path, func() error { return durable.WriteFile(f.Path, data, 0o600) })
	}
	f.savedHash = hash
	if err != nil {
		clear(f.savedHash[:])
	}
	SetErrorAlarm(f.alarms, f.alarmCode, daemon.SeverityCritical, err)
	return err
}
