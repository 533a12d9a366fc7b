package daemon

import (
	"fmt"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/model"
)

const (
	expiryWarningPeriod = 30 * 24 * time.Hour
	// trustUpdateFileName holds, in the data directory, the TLS revocations and roots that the node has received.
	trustUpdateFileName = "tls-updates.pem"
)

func (d *Daemon) loadTrustUpdates() error {
	if d.Credentials == nil {
		return nil
	}
	return d.Credentials.PersistTrustUpdates(filepath.Join(d.settings.DataDirectory.String(), trustUpdateFileName))
}

// watchTrust returns nil, which blocks for ever, if the daemon has no credentials.
func (d *Daemon) watchTrust() <-chan struct{} {
	if d.Credentials == nil {
		return nil
	}
	return d.Credentials.WatchTrust()
}

// getCredentialCheckInterval bounds how long an idle node takes to notice changed TLS files.
func (d *Daemon) getCredentialCheckInterval() time.Duration {
	return min(max(model.Cycle(d.settings.Cycle).PollInterval(), time.Second), time.Minute)
}

// checkCredentialExpiry stores new revocations, and sets the alarms for credentials that peers refuse or will soon refuse.
func (d *Daemon) checkCredentialExpiry() {
	if d.Credentials == nil {
		return
	}
	if err := d.Credentials.RetainFileRevocations(); err != nil {
		d.Logger.Warn("the revocations of ca_file are not stored", "error", err)
	}
	expiry := d.Credentials.Expiry()
	revocation := d.Credentials.CheckOwnRevocation()
	d.Alarms.Set(time.Until(expiry) < expiryWarningPeriod, "tls_certificate_expiring", SeverityWarning,
		"TLS certificate expires at "+expiry.UTC().Format(time.RFC3339))
	d.Alarms.Set(revocation != nil, "tls_credentials_revoked", SeverityCritical,
		fmt.Sprintf("this node needs new TLS credentials: %v", revocation))
	d.Alarms.Set(revocation == nil && d.Credentials.IsRootReplaced(), "tls_root_replaced", SeverityWarning,
		"the federation is replacing its TLS root: issue this node's credentials again under the new one")
}
