package ca

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/keystore"
)

const backupVersion = 1

// backup holds what a CA cannot recover from the repository and its routers. It has no router
// key: a standby that came out of a backup would count as exposed anyway.
type backup struct {
	Version     int    `json:"version"`
	Key         []byte `json:"key"`
	Certificate []byte `json:"certificate"`
	// Members holds the files of a trust anchor's members directory, by name.
	Members map[string][]byte `json:"members,omitempty"`
}

// EncodeBackup returns the CA's key, its certificate and, for a trust anchor, its members directory.
// The CA may be running.
func EncodeBackup(settings *Config) ([]byte, error) {
	issuer, err := LoadIssuer(settings.KeyFile.String(), settings.CertificateFile.String(), settings.ASN)
	if err != nil {
		return nil, err
	}
	content := backup{Version: backupVersion, Certificate: EncodePEM(PEMCertificate, issuer.Certificate.Raw), Members: map[string][]byte{}}
	content.Key, err = keystore.EncodeKey(issuer.Key)
	if directory := settings.MembersDirectory.String(); directory != "" {
		err = errors.Join(err, content.addMemberFiles(directory))
	}
	data, encodeErr := json.Marshal(content)
	return data, errors.Join(err, encodeErr)
}

// addMemberFiles reads the requests before the copies of the log and the state, since they name every request that has been removed.
func (b *backup) addMemberFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	for _, name := range append(names, LogCopyFileName, StateCopyFileName) {
		if !isMemberFileName(name) {
			continue
		}
		if content, readErr := os.ReadFile(filepath.Join(directory, name)); !errors.Is(readErr, fs.ErrNotExist) {
			b.Members[name], err = content, errors.Join(err, readErr)
		}
	}
	return err
}

// RestoreBackup creates the files of a backup that are missing at the paths that settings names.
// It replaces no file, since an existing one is newer, and refuses the key of another enrolment.
// data is a result of EncodeBackup that was read from backupPath.
func RestoreBackup(settings *Config, backupPath string, data []byte) error {
	content, err := parseBackup(data, settings.ASN)
	if err != nil {
		return config.NewFileError(backupPath, err)
	}
	if err := content.checkExistingKey(settings); err != nil {
		return config.InputErrorf("%s holds a different key than %s: %w", settings.KeyFile, backupPath, err)
	}
	err = errors.Join(durable.CreateMissingFile(settings.KeyFile.String(), content.Key, 0o600),
		durable.CreateMissingFile(settings.CertificateFile.String(), content.Certificate, 0o644))
	// The restored configuration is not an edit of the one that a kept data directory has applied.
	if removeErr := os.Remove(filepath.Join(settings.DataDirectory.String(), AppliedVersionFileName)); !errors.Is(removeErr, fs.ErrNotExist) {
		err = errors.Join(err, removeErr)
	}
	if directory := settings.MembersDirectory.String(); directory != "" {
		err = errors.Join(err, durable.CreateDirectory(directory, 0o755))
	}
	for name, member := range content.Members {
		err = errors.Join(err, durable.CreateMissingFile(filepath.Join(settings.MembersDirectory.String(), name), member, 0o644))
	}
	return err
}

// checkExistingKey accepts a missing key_file, the backup's key, and another key of the same enrolment, which a key rollover leaves.
func (b *backup) checkExistingKey(settings *Config) error {
	certificate, err := ParseCertificatePEM(b.Certificate)
	if err != nil {
		return err
	}
	key, err := LoadKey(settings.KeyFile.String())
	if errors.Is(err, fs.ErrNotExist) || err == nil && CheckCertifiedKey(certificate, key) == nil {
		return nil
	}
	existing, err := LoadIssuer(settings.KeyFile.String(), settings.CertificateFile.String(), settings.ASN)
	if err != nil {
		return fmt.Errorf("%w; if 'ca rollover' made the key, move the file aside, and the restored CA derives it again", err)
	}
	if existing.Certificate.GetEnrolmentSKI() != certificate.GetEnrolmentSKI() {
		return errors.New("they belong to different enrolments")
	}
	return nil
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
	certificate, err := ParseCertificatePEM(content.Certificate)
	if err != nil {
		return nil, err
	}
	return &content, errors.Join(CheckCertifiedKey(certificate, key), checkCertificateOwner(certificate, asn))
}

// isMemberFileName reports whether a backup holds the file.
func isMemberFileName(name string) bool {
	return slices.Contains([]string{SuccessionsFileName, LogCopyFileName, StateCopyFileName}, name) ||
		name == filepath.Base(name) && slices.Contains([]string{RequestExtension, MemberExtension, RevokedExtension}, filepath.Ext(name))
}
