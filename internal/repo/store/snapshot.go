package store

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"weak"

	"pathseal.example/pathseal/internal/node/durable"
)

const snapshotPrefix = "snapshot-"

func formatSnapshotName(data []byte) string {
	return fmt.Sprintf("%s%x", snapshotPrefix, sha256.Sum256(data))
}

// hashedSnapshot is the name of the snapshot whose bytes begin at firstByte.
type hashedSnapshot struct {
	firstByte weak.Pointer[byte]
	length    int
	name      string
}

// getSnapshotName does not hash the same slice twice, which would stop the Raft loop for 1 ms per MB.
func (s *Store) getSnapshotName(data []byte) string {
	last := s.lastHashed.Load()
	if last == nil || last.firstByte.Value() != &data[0] || last.length != len(data) {
		last = &hashedSnapshot{weak.Make(&data[0]), len(data), formatSnapshotName(data)}
		s.lastHashed.Store(last)
	}
	return last.name
}

// WriteSnapshot stores data in a file named after its hash, unless that file exists. Calling it
// in the background keeps the later SaveWrite of the same snapshot short.
func (s *Store) WriteSnapshot(data []byte) (name string, err error) {
	if len(data) == 0 {
		return "", nil
	}
	name = s.getSnapshotName(data)
	path := filepath.Join(s.directory, name)
	if _, err := os.Stat(path); err == nil {
		return name, durable.SyncDirectory(s.directory)
	}
	return name, durable.WriteFile(path, data, 0o600)
}

func (s *Store) readSnapshot(name string) ([]byte, error) {
	if name == "" {
		return nil, nil
	}
	data, err := os.ReadFile(filepath.Join(s.directory, name))
	if err == nil && formatSnapshotName(data) != name {
		err = fmt.Errorf("%s is corrupt", name)
	}
	return data, err
}

func (s *Store) removeSnapshot(name string) {
	if name != "" {
		_ = os.Remove(filepath.Join(s.directory, name)) // The next Open tries again.
	}
}

// removeUnusedSnapshots deletes the complete and temporary snapshot files that a crash left behind.
func (s *Store) removeUnusedSnapshots() {
	files, _ := os.ReadDir(s.directory)
	for _, file := range files {
		if strings.Contains(file.Name(), snapshotPrefix) && file.Name() != s.saved.SnapshotName {
			s.removeSnapshot(file.Name())
		}
	}
}
