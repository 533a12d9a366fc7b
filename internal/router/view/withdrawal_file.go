package view

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	withdrawalFileName     = "withdrawn-keys.json"
	withdrawalFileVersion  = 1
	maxWithdrawalFileBytes = 64 << 20
)

// withdrawalFile keeps revoked keys out of the views after a restart, whatever a lagging cache lists.
type withdrawalFile struct {
	Version     int          `json:"version"`
	Withdrawals []withdrawal `json:"withdrawals"`
	// ViewKeys reveals which keys are withdrawn while the router is down. They verify nothing.
	ViewKeys []model.KeyID `json:"view_keys"`
	// ViewEpoch and ViewSource are the epoch of ViewKeys and the address of their cache. Earlier releases saved neither.
	ViewEpoch  uint64 `json:"view_epoch,omitempty"`
	ViewSource string `json:"view_source,omitempty"`
}

// loadWithdrawals restores what an earlier process has saved. Routing does not depend on the file.
func (c *Client) loadWithdrawals() {
	if c.options.DataDirectory == "" {
		return
	}
	path := filepath.Join(c.options.DataDirectory, withdrawalFileName)
	file, err := readWithdrawalFile(path)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			c.options.Logger.Warn("reading the withdrawn keys failed", "path", path, "error", err)
		}
		return
	}
	c.selector.restoreWithdrawals(file)
}

func (s *selector) restoreWithdrawals(file withdrawalFile) {
	s.withdrawals = withdrawalSet{}
	for _, entry := range file.Withdrawals {
		entry.observedAt = s.startedAt
		s.withdrawals[entry.KeyID] = entry
	}
	s.savedView.Position.Epoch, s.savedSource = file.ViewEpoch, file.ViewSource
	for _, id := range sortedset.New(file.ViewKeys, model.KeyID.Compare) {
		s.savedView.Keys = append(s.savedView.Keys, Key{KeyID: id})
	}
}

func readWithdrawalFile(path string) (file withdrawalFile, err error) {
	text, err := config.ReadText(path, maxWithdrawalFileBytes)
	if err != nil {
		return file, err
	}
	err = json.Unmarshal(text, &file)
	if err == nil && file.Version != withdrawalFileVersion {
		err = fmt.Errorf("format version is %d, expected %d", file.Version, withdrawalFileVersion)
	}
	return file, err
}

// saveWithdrawals writes the file after each change of the keys or of their source, until ctx ends.
// The next view repeats a failed write.
func (c *Client) saveWithdrawals(ctx context.Context) {
	saved := &View{}
	var writer durable.TimeoutWriter
	path := filepath.Join(c.options.DataDirectory, withdrawalFileName)
	for isRunning := c.options.DataDirectory != ""; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-c.saveRequested:
		}
		current := c.Current()
		if current == nil || current.KeysVersion == saved.KeysVersion && current.sourceAddress == saved.sourceAddress {
			continue
		}
		if err := writer.RunWrite(path, func() error { return writeWithdrawalFile(path, current) }); err != nil {
			c.options.Logger.Warn("saving the withdrawn keys failed", "error", err)
			continue
		}
		saved = current
	}
}

func encodeWithdrawalFile(current *View) ([]byte, error) {
	file := withdrawalFile{Version: withdrawalFileVersion, Withdrawals: current.withdrawals.listOldestFirst(),
		ViewEpoch: current.Position.Epoch, ViewSource: current.sourceAddress}
	for _, key := range current.Keys {
		file.ViewKeys = append(file.ViewKeys, key.KeyID)
	}
	return json.Marshal(file)
}

func writeWithdrawalFile(path string, current *View) error {
	text, err := encodeWithdrawalFile(current)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}
