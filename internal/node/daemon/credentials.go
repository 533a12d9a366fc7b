package daemon

import (
	"fmt"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/model"
)

const (
	// trustUpdateFileName holds, in the data directory, the TLS revocations and roots that the node has received.
	trustUpdateFileName = "tls-updates.pem"
	trustFlushTimeout   = 2 * time.Second
)

func (d *Daemon) loadTrustUpdates() error {
	if d.Credentials == nil {
		return nil
	}
	err := d.Credentials.PersistTrustUpdates(filepath.Join(d.settings.DataDirectory.String(), trustUpdateFileName))
	d.loadRenewal()
	return err
}

// startTrustWriter stores the trust updates and the renewed certificate in a goroutine of its own, so that no revocation
// waits for the disk.
// stopWriter waits for a last write, for at most trustFlushTimeout.
func (d *Daemon) startTrustWriter() (stopWriter func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	changed := d.watchTrust()
	go func() {
		defer close(stopped)
		for isLast := d.Credentials == nil; !isLast; {
			select {
			case <-changed:
			case <-time.After(d.getCredentialCheckInterval()):
			case <-stopping:
				isLast = true
			}
			changed = d.watchTrust()
			d.saveRenewal()
			if err := d.Credentials.SaveTrustUpdates(); err != nil {
				d.Logger.Warn("the TLS revocations are not stored", "error", err)
			}
		}
	}()
	return func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(trustFlushTimeout):
		}
	}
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

// checkCredentialExpiry retains new revocations, and sets the alarms for credentials that peers refuse or will soon refuse.
func (d *Daemon) checkCredentialExpiry() {
	if d.Credentials == nil {
		return
	}
	if err := d.Credentials.RetainFileRevocations(); err != nil {
		d.Logger.Warn("the revocations of ca_file are not retained", "error", err)
	}
	schedule := d.Credentials.GetSchedule()
	revocation := d.Credentials.CheckOwnRevocation()
	d.Alarms.Set(schedule.IsExpiring(), alarmTLSCertificateExpiring, SeverityWarning,
		"TLS certificate expires at "+schedule.ExpiresAt.UTC().Format(time.RFC3339)+d.describeRenewal())
	reloadError, validityError := d.Credentials.GetReloadError(), d.Credentials.CheckValidity()
	d.Alarms.Set(reloadError != nil, alarmTLSFilesRefused, SeverityWarning,
		fmt.Sprintf("the previous TLS credentials stay in use until the next start: %v", reloadError))
	d.Alarms.Set(validityError != nil, alarmTLSCertificateInvalid, SeverityCritical, fmt.Sprintf("peers refuse this node: %v", validityError))
	d.Alarms.Set(revocation != nil, alarmTLSCredentialsRevoked, SeverityCritical,
		fmt.Sprintf("this node needs new TLS credentials: %v", revocation))
	d.Alarms.Set(revocation == nil && d.Credentials.IsRootReplaced(), alarmTLSRootReplaced, SeverityWarning,
		"the federation is replacing its TLS root: issue this node's credentials again under the new one")
}
