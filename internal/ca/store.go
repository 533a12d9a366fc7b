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
	// savedChecksum is that in the file, or empty if that is unknown.
	savedChecksum string
	writer        durable.TimeoutWriter
}

type StateEnvelope[T any] struct {
	Version int `json:"version"`
	State   T   `json:"state"`
}

// storedEnvelope is a StateEnvelope on disk. The files of earlier releases have no Checksum, and those releases ignore it.
type storedEnvelope struct {
	StateEnvelope[json.RawMessage]
	Checksum string `json:"checksum"`
}

func computeChecksum(state []byte) string { return fmt.Sprintf("%x", sha256.Sum256(state)) }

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
	var envelope storedEnvelope
	var state T
	switch err = json.Unmarshal(data, &envelope); {
	case envelope.Version != stateVersion && (err == nil || envelope.Version != 0):
		return state, fmt.Errorf("%s has format version %d, expected %d", f.Path, envelope.Version, stateVersion)
	case err != nil:
	case envelope.Checksum != "" && envelope.Checksum != computeChecksum(envelope.State):
		err = errors.New("its state does not match its checksum")
	default:
		err = json.Unmarshal(envelope.State, &state)
	}
	if err != nil {
		return *new(T), fmt.Errorf("%s is corrupt (remove it to recover from the repository): %w", f.Path, err)
	}
	f.savedChecksum = envelope.Checksum
	return state, nil
}

// SaveState writes state if it differs from the file. A failure or a timeout raises the file's alarm.
func (f *StateFile[T]) SaveState(state T) error {
	content, err := json.Marshal(state)
	checksum := computeChecksum(content)
	if err == nil && checksum != f.savedChecksum {
		data := fmt.Appendf(nil, `{"version":%d,"checksum":%q,"state":%s}`, stateVersion, checksum, content)
		err = f.writer.RunWrite(f.Path, func() error {
			if err := durable.CreateDirectory(filepath.Dir(f.Path), 0o700); err != nil {
				return err
			}
			return durable.WriteFile(f.Path, data, 0o600)
		})
	}
	f.savedChecksum = checksum
	if err != nil {
		f.savedChecksum = ""
	}
	SetErrorAlarm(f.alarms, f.alarmCode, daemon.SeverityCritical, err)
	return err
}
