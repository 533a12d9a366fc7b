package view

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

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

// withdrawalFile lets a router behind a standard cache recognize revoked keys after a restart. Such a cache needs
// two cycles to show that an unknown key is not merely new, and meanwhile the router would accept its routes unsigned.
type withdrawalFile struct {
	Version     int          `json:"version"`
	Withdrawals []withdrawal `json:"withdrawals"`
	// ViewKeys reveals which keys are withdrawn while the router is down. They verify nothing.
	ViewKeys []model.KeyID `json:"view_keys"`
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
	c.selector.withdrawals = withdrawalSet{}
	for _, entry := range file.Withdrawals {
		c.selector.withdrawals[entry.KeyID] = entry
	}
	for _, id := range sortedset.New(file.ViewKeys, model.KeyID.Compare) {
		c.selector.savedKeys = append(c.selector.savedKeys, Key{KeyID: id})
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

// saveWithdrawals writes the file after each change of the keys, until ctx ends. The next view repeats a failed write.
func (c *Client) saveWithdrawals(ctx context.Context) {
	var savedVersion uint64
	for c.options.DataDirectory != "" {
		select {
		case <-ctx.Done():
			return
		case <-c.saveRequested:
		}
		current := c.Current()
		if current == nil || current.KeysVersion == savedVersion || !c.hasStandardCache() {
			continue
		}
		if err := writeWithdrawalFile(filepath.Join(c.options.DataDirectory, withdrawalFileName), current); err != nil {
			c.options.Logger.Warn("saving the withdrawn keys failed", "error", err)
			continue
		}
		savedVersion = current.KeysVersion
	}
}

func (c *Client) hasStandardCache() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.sessions, func(session *cacheSession) bool { return session.isPlainTCP && !session.isROASource })
}

func writeWithdrawalFile(path string, current *View) error {
	file := withdrawalFile{Version: withdrawalFileVersion, Withdrawals: current.withdrawals.listOldestFirst()}
	for _, key := range current.Keys {
		file.ViewKeys = append(file.ViewKeys, key.KeyID)
	}
	text, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}
