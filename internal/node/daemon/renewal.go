package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
)

// renewedFileName holds, in the data directory, the renewal of the certificate in cert_file. A node never writes
// its [tls] files, which may be read-only or managed by another program.
const renewedFileName = "tls-renewed.pem"

// GetDataPath returns the path of the file name in the data directory.
func (d *Daemon) GetDataPath(name string) string {
	return filepath.Join(d.settings.DataDirectory.String(), name)
}

// CheckCredentialValidity returns an error if neither credentials nor their renewal in the data directory are valid now.
func (c Common) CheckCredentialValidity(credentials *identity.Credentials) error {
	chainPEM, readErr := os.ReadFile(filepath.Join(c.DataDirectory.String(), renewedFileName))
	_ = credentials.AdoptRenewal(chainPEM) // Without a renewal, the files decide.
	err := credentials.CheckValidity()
	if err != nil && errors.Is(readErr, fs.ErrPermission) {
		return fmt.Errorf("%w; check it as the node's user, who can read its renewal: %w", err, readErr)
	}
	return err
}

// loadRenewal ignores a file that is missing, damaged or for replaced credentials, because the CA repeats a lost renewal.
func (d *Daemon) loadRenewal() {
	if chainPEM, err := os.ReadFile(d.GetDataPath(renewedFileName)); err == nil && d.Credentials.AdoptRenewal(chainPEM) == nil {
		d.savedRenewal = chainPEM
	}
}

// saveRenewal belongs to the goroutine of startTrustWriter.
func (d *Daemon) saveRenewal() {
	chainPEM := d.Credentials.GetRenewal()
	if chainPEM == nil || bytes.Equal(chainPEM, d.savedRenewal) {
		return
	}
	if err := durable.WriteFile(d.GetDataPath(renewedFileName), chainPEM, 0o644); err != nil {
		d.Logger.Warn("the renewed TLS certificate is not stored", "error", err)
	} else {
		d.savedRenewal = chainPEM
	}
}

func (d *Daemon) runRenewals(ctx context.Context) error {
	if d.Credentials != nil && d.SendRenewal != nil {
		renewal.Run(ctx, d.Credentials, renewal.CheckInterval, d.SendRenewal, func(err error) {
			renewal.LogResult(d.Logger, "TLS certificate", d.Credentials, err)
			d.renewalError.Store(&err)
		})
	}
	return nil
}

// describeRenewal completes the text of the alarm for an expiring certificate.
func (d *Daemon) describeRenewal() string {
	if err := d.renewalError.Load(); err != nil && *err != nil {
		return ", and is not renewed: " + (*err).Error()
	}
	return ""
}
