package enrolment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"filippo.io/age"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// rpkiBackupName carries the format version. It is written last, so an
	// interrupted backup cannot be restored.
	rpkiBackupName   = "rpki.json"
	configBackupName = "ca.toml"
	trustBackupName  = "trust.pem"
)

// listBackupFiles maps each name in a backup, other than rpkiBackupName, to its original path.
func listBackupFiles(configPath string, settings *ca.Config) map[string]string {
	directory := filepath.Dir(settings.KeyFile.String())
	return map[string]string{
		configBackupName:           configPath,
		identity.AuthorityFileName: filepath.Join(directory, identity.AuthorityFileName),
		ca.TALFileName:             filepath.Join(directory, ca.TALFileName),
		trustBackupName:            tlsauthority.GetTrustFile(directory),
		"roas.txt":                 settings.ROAFile.String(),
		"events.jsonl":             settings.EventLogFile.String(),
		"tls-ca.pem":               settings.TLS.CAFile.String(),
		"tls-cert.pem":             settings.TLS.CertFile.String(),
		"tls-key.pem":              settings.TLS.KeyFile.String(),
	}
}

// BackUpCA copies the keys, certificates, configuration and history of a CA, which may be running,
// into the new directory backupDirectory. With recipients, it holds one encrypted archive of them.
func BackUpCA(configPath, backupDirectory string, recipients ...age.Recipient) error {
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	if settings.HostedDirectory != "" {
		return config.InputErrorf("%s hosts members' CAs: copy %s, or run 'federation export' for one member",
			configPath, settings.HostedDirectory)
	}
	if entries, _ := os.ReadDir(backupDirectory); len(entries) > 0 {
		return config.InputErrorf("%s is not empty: each backup needs a new directory", backupDirectory)
	}
	rpkiBackup, err := ca.EncodeBackup(settings)
	if err != nil {
		return err
	}
	if _, err := identity.LoadAuthority(filepath.Dir(settings.KeyFile.String())); err != nil {
		return config.InputErrorf("a backup needs %s in the directory of key_file: %w", identity.AuthorityFileName, err)
	}
	files := map[string][]byte{}
	for name, path := range listBackupFiles(configPath, settings) {
		if content, err := os.ReadFile(path); err == nil {
			files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(recipients) > 0 {
		files[rpkiBackupName] = rpkiBackup
		return writeArchive(filepath.Join(backupDirectory, archiveName), files, recipients)
	}
	for name, content := range files {
		if err := durable.CreateMissingFile(filepath.Join(backupDirectory, name), content, 0o600); err != nil {
			return err
		}
	}
	return durable.CreateMissingFile(filepath.Join(backupDirectory, rpkiBackupName), rpkiBackup, 0o600)
}

// RestoreCA creates configPath and the files that it names from a backup, which one of identities
// decrypts if it is encrypted. It replaces no existing file.
func RestoreCA(configPath, backupDirectory string, identities ...age.Identity) error {
	backup, rpkiBackup, err := openBackup(backupDirectory, identities)
	if err != nil {
		return err
	}
	_, err = os.Lstat(configPath)
	isConfigMissing := errors.Is(err, fs.ErrNotExist)
	if err := restoreMissingFile(backup, configBackupName, configPath); err != nil {
		return err
	}
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	if err := ca.RestoreBackup(settings, backupDirectory, rpkiBackup); err != nil {
		if isConfigMissing { // The configuration of another CA would make the correct backup fail too.
			err = errors.Join(err, os.Remove(configPath))
		}
		return err
	}
	for name, path := range listBackupFiles(configPath, settings) {
		err = errors.Join(err, restoreMissingFile(backup, name, path))
	}
	return err
}

// restoreMissingFile does nothing if backup lacks name, or destination is empty or exists.
func restoreMissingFile(backup fs.FS, name, destination string) error {
	content, err := fs.ReadFile(backup, name)
	if errors.Is(err, fs.ErrNotExist) || destination == "" {
		return nil
	} else if err != nil {
		return err
	}
	return durable.CreateMissingFile(destination, content, 0o600)
}
