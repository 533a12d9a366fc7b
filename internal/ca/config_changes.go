package ca

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"
)

const (
	configChangesFileName      = "config-changes.json"
	alarmConfigChangesNotSaved = "config_changes_not_saved"
)

// ConfigChanges dates the settings that a takeover must order against the decisions of another host. A setting
// dates from the start or reload that first loaded its value. The first load in a data directory dates nothing,
// because its files may be of any age.
type ConfigChanges struct {
	Freeze DatedSetting[bool] `json:"freeze"`
	// RouterKinds is keyed by router name.
	RouterKinds map[string]DatedSetting[RouterKind] `json:"router_kinds"`
	// ROAHash identifies the payloads. It is empty before the first load.
	ROAHash string `json:"roa_hash"`
}

// DatedSetting is the last loaded value of a setting. ChangedAt is on the local clock, and zero if it is unknown.
type DatedSetting[T comparable] struct {
	Value     T         `json:"value"`
	ChangedAt time.Time `json:"changed_at,omitzero"`
}

func (s DatedSetting[T]) applyValue(value T, loadedAt time.Time) DatedSetting[T] {
	if value == s.Value {
		return s
	}
	return DatedSetting[T]{value, loadedAt}
}

// recordChanges sets f.Changes from that of the previous load.
func (f *loadedFiles) recordChanges(previous ConfigChanges, loadedAt time.Time) {
	if previous.ROAHash == "" {
		loadedAt = time.Time{}
	}
	digest := sha256.New()
	for _, payload := range f.payloads {
		_, _ = fmt.Fprintln(digest, payload.Prefix, payload.MaxLength, payload.ASN) // A hash never fails.
	}
	f.Changes = ConfigChanges{
		Freeze: previous.Freeze.applyValue(f.Freeze, loadedAt), RouterKinds: map[string]DatedSetting[RouterKind]{},
		ROAHash: hex.EncodeToString(digest.Sum(nil)),
	}
	for _, router := range f.Routers {
		f.Changes.RouterKinds[router.Name] = previous.RouterKinds[router.Name].applyValue(router.GetKind(), loadedAt)
	}
}

// openConfigChanges compares the files with those of the previous process, unless an earlier Node has.
func (n *Node) openConfigChanges() error {
	n.changesFile = NewStateFile[ConfigChanges](n.Settings, configChangesFileName, n.Daemon.Alarms, alarmConfigChangesNotSaved)
	n.reloaded = make(chan struct{}, 1)
	files := n.files.Load()
	if files.Changes.ROAHash != "" {
		return nil
	}
	previous, err := n.changesFile.LoadState()
	files.recordChanges(previous, time.Now())
	if previous.ROAHash != "" && previous.ROAHash != files.Changes.ROAHash {
		n.roaChanges.RecordChangeAtStart()
	}
	return err
}

// saveConfigChanges writes the file after each load, and retries once per cycle, so that a hung disk delays no start or reload.
func (n *Node) saveConfigChanges(ctx context.Context) error {
	for ctx.Err() == nil {
		if !n.Settings.TrustAnchor {
			_ = n.changesFile.SaveState(n.files.Load().Changes) // It raises the alarm.
		}
		select {
		case <-n.reloaded:
		case <-time.After(n.Settings.Cycle.Duration()):
		case <-ctx.Done():
		}
	}
	return nil
}
