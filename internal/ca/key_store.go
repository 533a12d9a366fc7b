package ca

import (
	"context"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
)

// alarmKeyStoreUnavailable (critical) means that the CA's token or TPM does not sign, so nothing is published. Action: Restore it, or run
// `ca takeover` at a standby that reaches it.
const alarmKeyStoreUnavailable = "key_store_unavailable"

// watchKeyStore makes a signature with each key that is in a store, so that a failure shows before an emergency needs the key.
func (n *Node) watchKeyStore(ctx context.Context) error {
	for !n.IsHosted() {
		SetErrorAlarm(n.Daemon.Alarms, alarmKeyStoreUnavailable, daemon.SeverityCritical, n.probeKeys())
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(model.Cycle(n.Settings.Cycle.Duration()).PollInterval()):
		}
	}
	return nil
}

func (n *Node) probeKeys() error {
	key := n.GetIssuer().Key
	if err := keystore.ProbeKey(key); err != nil {
		return err
	}
	authority, err := identity.LoadAuthority(filepath.Dir(n.Settings.KeyFile.String()))
	if err == nil {
		return authority.ProbeKey()
	} else if keystore.GetStoreURI(key) == "" { // No store is known to be in use.
		return nil
	}
	return err
}
