package store

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/node/durable"
)

const supersededPrefix = "superseded-"

func formatSupersededName(data []byte) string {
	return fmt.Sprintf("%s%x", supersededPrefix, sha256.Sum256(data))
}

// SaveSuperseded stores the state of an earlier epoch until RemoveSuperseded.
func (s *Store) SaveSuperseded(data []byte) error {
	return durable.WriteFile(filepath.Join(s.directory, formatSupersededName(data)), data, 0o600)
}

// ReadSuperseded returns one of the states that SaveSuperseded has stored, or nil if there is none.
func (s *Store) ReadSuperseded() ([]byte, error) {
	files, err := os.ReadDir(s.directory)
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), supersededPrefix) {
			continue
		}
		path := filepath.Join(s.directory, file.Name())
		data, err := os.ReadFile(path)
		if err == nil && formatSupersededName(data) != file.Name() {
			err = fmt.Errorf("%s is corrupt", path)
		}
		return data, err
	}
	return nil, err
}

// RemoveSuperseded deletes the file that holds data.
func (s *Store) RemoveSuperseded(data []byte) error {
	return os.Remove(filepath.Join(s.directory, formatSupersededName(data)))
}
