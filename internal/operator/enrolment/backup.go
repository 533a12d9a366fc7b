package enrolment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// rpkiBackupName carries the format version. It is written last, so an
	// interrupted backup cannot be restored.
	rpkiBackupName   = "rpki.json"
	configBackupName = "ca.toml"
)

// listBackupFiles maps each name in a backup directory to its original path.
func listBackupFiles(configPath string, settings *ca.Config) map[string]string {
	directory := filepath.Dir(settings.KeyFile.String())
	return map[string]string{
		configBackupName:           configPath,
		identity.AuthorityFileName: filepath.Join(directory, identity.AuthorityFileName),
		ca.TALFileName:             filepath.Join(directory, ca.TALFileName),
		"trust.pem":                GetTrustFile(directory),
		"roas.txt":                 settings.ROAFile.String(),
		"tls-ca.pem":               settings.TLS.CAFile.String(),
		"tls-cert.pem":             settings.TLS.CertFile.String(),
		"tls-key.pem":              settings.TLS.KeyFile.String(),
	}
}

// BackUpCA copies the keys, certificates and configuration of a CA, which may be
// running, into the new directory backupDirectory.
func BackUpCA(configPath, backupDirectory string) error {
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(backupDirectory); len(entries) > 0 {
		return config.InputErrorf("%s is not empty: each backup needs a new directory", backupDirectory)
	}
	for name, path := range listBackupFiles(configPath, settings) {
		if err := copyMissingFile(path, filepath.Join(backupDirectory, name)); err != nil {
			return err
		}
	}
	return ca.WriteBackup(settings, filepath.Join(backupDirectory, rpkiBackupName))
}

// RestoreCA creates configPath and the files that it names from a backup. It
// replaces no existing file.
func RestoreCA(configPath, backupDirectory string) error {
	rpkiPath := filepath.Join(backupDirectory, rpkiBackupName)
	if _, err := os.Stat(rpkiPath); err != nil {
		return config.InputErrorf("%s is not a complete CA backup: %w", backupDirectory, err)
	}
	if err := copyMissingFile(filepath.Join(backupDirectory, configBackupName), configPath); err != nil {
		return err
	}
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	if err := ca.RestoreBackup(settings, rpkiPath); err != nil {
		return err
	}
	for name, path := range listBackupFiles(configPath, settings) {
		err = errors.Join(err, copyMissingFile(filepath.Join(backupDirectory, name), path))
	}
	return err
}

// copyMissingFile does nothing if source does not exist or destination does.
func copyMissingFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.CreateMissingFile(destination, content, 0o600)
}
