package anchor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// keyHistoryFileName holds a keyHistory in the members directory. Only the daemon writes it.
	keyHistoryFileName      = "key-history.json"
	alarmKeyHistoryNotSaved = "key_history_not_saved"
)

// keyHistory tells the commands on a restored or standby directory about the members' keys that other hosts have handled.
type keyHistory struct {
	EndedCAKeys []endedCAKey         `json:"ended_ca_keys,omitempty"`
	TLSKeys     []identity.MemberKey `json:"tls_keys,omitempty"`
}

// endedCAKey is a member's CA key that the ledger has revoked or replaced.
type endedCAKey struct {
	ASN uint32    `json:"asn"`
	SKI model.SKI `json:"ski"`
}

func listEndedCAKeys(state *ledger.State) (keys []endedCAKey) {
	for _, member := range state.ListMembers() {
		for _, ski := range slices.Concat(member.EndedCAKeys, member.RevokedEnrolments) {
			if key := (endedCAKey{member.ASN, ski}); member.ASN != 0 && !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (d membersDirectory) loadKeyHistory() (keyHistory, error) {
	history, err := ca.LoadPEMFile(d.joinPath(keyHistoryFileName), parseVersionedJSON[keyHistory])
	if errors.Is(err, fs.ErrNotExist) {
		return keyHistory{}, nil
	} else if err != nil {
		return keyHistory{}, err
	}
	return *history, nil
}

// ListMemberTLSKeys returns the keys of the members' TLS authorities that the daemon knew when it was last active on this directory.
func (t *TrustAnchor) ListMemberTLSKeys() ([]identity.MemberKey, error) {
	history, err := t.directory.loadKeyHistory()
	return history.TLSKeys, err
}

// watchKeyHistory calls synchronizeKeyHistory when the ledger or the TLS authority changes, and once a minute.
func (a *anchorDaemon) watchKeyHistory(ctx context.Context) {
	type inputVersion struct {
		ledgerPosition uint64
		// authorityBytes grows with each certificate that the authority records.
		authorityBytes int64
		minute         int
	}
	var synchronized *inputVersion
	for clock.Sleep(ctx, directoryPollInterval) {
		version := inputVersion{ledgerPosition: a.Ledger.GetView().GetPosition(), minute: time.Now().Minute()}
		if info, err := os.Stat(filepath.Join(a.getAuthorityDirectory(), identity.AuthorityFileName)); err == nil {
			version.authorityBytes = info.Size()
		}
		if a.getRecord() == nil || synchronized != nil && *synchronized == version {
			continue
		}
		err := a.synchronizeKeyHistory()
		ca.SetErrorAlarm(a.Daemon.Alarms, alarmKeyHistoryNotSaved, daemon.SeverityWarning, err)
		if err == nil {
			synchronized = &version
		}
	}
}

// synchronizeKeyHistory gives the record the TLS keys of this host, and the directory the keys that the repository knows.
func (a *anchorDaemon) synchronizeKeyHistory() error {
	stored, loadErr := a.directory.loadKeyHistory()
	var ownKeys []identity.MemberKey
	if root, err := identity.LoadAuthority(a.getAuthorityDirectory()); err == nil {
		ownKeys = root.ListMemberKeys()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	a.mutex.Lock()
	record := *a.record
	record.TLSKeys = identity.MergeMemberKeys(record.TLSKeys, stored.TLSKeys, ownKeys)
	a.setRecord(record)
	a.mutex.Unlock()
	next := keyHistory{EndedCAKeys: listEndedCAKeys(a.Ledger.GetView().State), TLSKeys: record.TLSKeys}
	if loadErr == nil && reflect.DeepEqual(stored, next) {
		return nil
	}
	path := a.directory.joinPath(keyHistoryFileName)
	return a.historyWriter.RunWrite(path, func() error { return writeVersionedJSON(path, next) })
}
