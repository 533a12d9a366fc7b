package ca

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	backupVersion  = 1
	maxBackupBytes = 256 << 20
)

// backup holds what a CA cannot recover from the repository and its routers. It has no router
// key: a standby that came out of a backup would count as exposed anyway.
type backup struct {
	Version     int    `json:"version"`
	Key         []byte `json:"key"`
	Certificate []byte `json:"certificate"`
	// Members holds the files of a trust anchor's members directory, by name.
	Members map[string][]byte `json:"members,omitempty"`
}

// WriteBackup writes the CA's key, its certificate and, for a trust anchor, its members directory
// to the new file backupPath, mode 0600. The CA may be running.
func WriteBackup(settings *Config, backupPath string) error {
	content := backup{Version: backupVersion, Members: map[string][]byte{}}
	_, err := loadIssuer(settings.KeyFile.String(), settings.CertificateFile.String(), settings.ASN)
	if err != nil {
		return err
	}
	readFile := func(path string) []byte {
		data, readErr := config.ReadText(path, MaxPEMBytes)
		err = errors.Join(err, readErr)
		return data
	}
	content.Key, content.Certificate = readFile(settings.KeyFile.String()), readFile(settings.CertificateFile.String())
	if directory := settings.MembersDirectory.String(); directory != "" {
		entries, listErr := os.ReadDir(directory)
		for _, entry := range entries {
			if isMemberFileName(entry.Name()) {
				content.Members[entry.Name()] = readFile(filepath.Join(directory, entry.Name()))
			}
		}
		err = errors.Join(err, listErr)
	}
	data, encodeErr := json.Marshal(content)
	if err = errors.Join(err, encodeErr); err != nil {
		return err
	}
	return durable.CreateFile(backupPath, data, 0o600)
}

// RestoreBackup creates the files of a backup that are missing at the paths that settings names.
// It replaces no file, since an existing one is newer, and refuses a different existing key.
func RestoreBackup(settings *Config, backupPath string) error {
	data, err := config.ReadText(backupPath, maxBackupBytes)
	if err != nil {
		return err
	}
	content, err := parseBackup(data, settings.ASN)
	if err != nil {
		return config.NewFileError(backupPath, err)
	}
	if existing, err := config.ReadText(settings.KeyFile.String(), MaxPEMBytes); err == nil && !bytes.Equal(existing, content.Key) {
		return config.InputErrorf("%s holds a different key than %s", settings.KeyFile, backupPath)
	}
	err = errors.Join(durable.CreateMissingFile(settings.KeyFile.String(), content.Key, 0o600),
		durable.CreateMissingFile(settings.CertificateFile.String(), content.Certificate, 0o644))
	for name, member := range content.Members {
		err = errors.Join(err, durable.CreateMissingFile(filepath.Join(settings.MembersDirectory.String(), name), member, 0o644))
	}
	return err
}

func parseBackup(data []byte, asn uint32) (*backup, error) {
	var content backup
	if err := json.Unmarshal(data, &content); err != nil {
		return nil, err
	}
	if content.Version != backupVersion {
		return nil, fmt.Errorf("backup has format version %d, expected %d", content.Version, backupVersion)
	}
	for name := range content.Members {
		if asn != 0 || !isMemberFileName(name) {
			return nil, fmt.Errorf("backup has the unexpected member file %.64q", name)
		}
	}
	key, err := parseKeyPEM(content.Key)
	if err != nil {
		return nil, err
	}
	certificate, err := parseCertificatePEM(content.Certificate)
	if err != nil {
		return nil, err
	}
	return &content, errors.Join(checkCertifiedKey(certificate, key), checkCertificateOwner(certificate, asn))
}
