package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/node/durable"
)

const snapshotPrefix = "snapshot-"

func formatSnapshotName(data []byte) string {
	return fmt.Sprintf("%s%x", snapshotPrefix, sha256.Sum256(data))
}

// isReference reports whether data is the name of a snapshot, which may stand for its content. No content begins like a name.
func isReference(data []byte) bool {
	return len(data) == len(snapshotPrefix)+2*sha256.Size && bytes.HasPrefix(data, []byte(snapshotPrefix))
}

// ResolveSnapshot returns data, or the content of the file if data is a result of WriteSnapshot. It is safe for concurrent use.
func (s *Store) ResolveSnapshot(data []byte) ([]byte, error) {
	if isReference(data) {
		return s.readSnapshot(string(data))
	}
	return data, nil
}

// WriteSnapshot stores data in a file named after its hash, unless that file exists. Calling it
// in the background keeps the later SaveWrite of the same snapshot short. That may have the name in place of the data.
func (s *Store) WriteSnapshot(data []byte) (name string, err error) {
	if len(data) == 0 {
		return "", nil
	}
	if isReference(data) {
		_, err := os.Stat(filepath.Join(s.directory, string(data)))
		return string(data), err
	}
	name = formatSnapshotName(data)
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
