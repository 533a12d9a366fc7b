package inventory

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"pathseal.example/pathseal/internal/node/api"
)

// appendLine appends record to the lab's file name in one write, so that several
// goroutines and processes may call it at once.
func (m *Inventory) appendLine(name string, record any) error {
	line, err := json.Marshal(record)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(m.ResolvePath(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Close())
}

// syncFile makes the lab's file name and its directory entry durable.
func (m *Inventory) syncFile(name string) error {
	for _, path := range []string{m.ResolvePath(name), m.Directory} {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// ReadLines decodes the complete lines of the JSON Lines file at path, which need not exist.
// getVersion must return expectedVersion for each.
func ReadLines[Record any](path string, expectedVersion int, getVersion func(*Record) int) ([]Record, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var records []Record
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var record Record
		err := json.Unmarshal(line, &record)
		if version := getVersion(&record); err == nil && version != expectedVersion {
			err = fmt.Errorf("format version %d is not supported: expected %d", version, expectedVersion)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(records)+1, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// ReadKeyEvents returns the event log of a CA on this host.
func (m *Inventory) ReadKeyEvents(node *Node) ([]api.KeyEvent, error) {
	return ReadLines(m.ResolvePath(node.EventLog), api.KeyEventVersion, func(event *api.KeyEvent) int { return event.Version })
}
