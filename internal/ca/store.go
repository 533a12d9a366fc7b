package ca

import (
	"bytes"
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
	routersFileName     = "routers.json"
	publicationFileName = "publication.json"
)

// stateFile is a versioned JSON file in the data directory that is replaced atomically.
type stateFile[T any] struct {
	path      string
	alarms    *daemon.Alarms
	alarmCode string
	saved     []byte
}

type stateEnvelope[T any] struct {
	Version int `json:"version"`
	State   T   `json:"state"`
}

func newStateFile[T any](settings *Config, name string, alarms *daemon.Alarms, alarmCode string) *stateFile[T] {
	return &stateFile[T]{path: filepath.Join(settings.DataDirectory.String(), name), alarms: alarms, alarmCode: alarmCode}
}

// loadState returns the zero T if the file does not exist.
func (f *stateFile[T]) loadState() (T, error) {
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return *new(T), nil
	} else if err != nil {
		return *new(T), err
	}
	var envelope stateEnvelope[T]
	err = json.Unmarshal(data, &envelope)
	if envelope.Version != stateVersion && (err == nil || envelope.Version != 0) {
		return *new(T), fmt.Errorf("%s has format version %d, expected %d", f.path, envelope.Version, stateVersion)
	} else if err != nil {
		return *new(T), fmt.Errorf("%s is corrupt (remove it to recover from the repository): %w", f.path, err)
	}
	f.saved = data
	return envelope.State, nil
}

// saveState writes state if it differs from the file. A failure raises the file's alarm.
func (f *stateFile[T]) saveState(state T) error {
	data, err := json.Marshal(stateEnvelope[T]{stateVersion, state})
	if err == nil && !bytes.Equal(data, f.saved) {
		err = durable.WriteFile(f.path, data, 0o600)
	}
	if f.saved = data; err != nil {
		f.saved = nil
	}
	setErrorAlarm(f.alarms, f.alarmCode, daemon.SeverityCritical, err)
	return err
}

func setErrorAlarm(alarms *daemon.Alarms, code string, severity daemon.Severity, err error) {
	if err == nil {
		alarms.Clear(code)
	} else {
		alarms.Raise(code, severity, err.Error())
	}
}
