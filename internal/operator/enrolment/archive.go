package enrolment

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	// archiveName is the only file of an encrypted backup: a ZIP archive in the age format.
	archiveName     = "backup.zip.age"
	maxArchiveBytes = 1 << 30
	maxSecretBytes  = 64 << 10
)

var errArchiveTooLarge = fmt.Errorf("the backup exceeds the limit of %d bytes", maxArchiveBytes)

// CreateBackupKey writes a new age identity to path, mode 0600, and returns its public recipient.
func CreateBackupKey(path string) (string, error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return "", err
	}
	if err := durable.CreateFile(path, fmt.Appendf(nil, "# public key: %s\n%s\n", key.Recipient(), key), 0o600); err != nil {
		return "", &config.InputError{Err: err}
	}
	return key.Recipient().String(), nil
}

// ParseRecipients parses public post-quantum age keys.
func ParseRecipients(texts []string) ([]age.Recipient, error) {
	if len(texts) == 0 {
		return nil, nil
	}
	recipients, err := age.ParsePostQuantumRecipients(strings.NewReader(strings.Join(texts, "\n")))
	if err != nil || len(recipients) < len(texts) {
		// The text is not quoted, because a private key is a likely mistake.
		return nil, config.InputErrorf("each recipient must be a public post-quantum age key (age1pq1...), as 'ca backup-key' prints it")
	}
	return recipients, nil
}

// ReadIdentities reads a file of private age keys. An empty path gives none.
func ReadIdentities(path string) ([]age.Identity, error) {
	if path == "" {
		return nil, nil
	}
	var keys bytes.Buffer
	err := config.ScanFields(path, func(fields []string) error {
		keys.WriteString(strings.Join(fields, " ") + "\n")
		if keys.Len() > maxSecretBytes {
			return fmt.Errorf("the keys exceed the limit of %d bytes", maxSecretBytes)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(&keys)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return identities, nil
}

func writeArchive(path string, files map[string][]byte, recipients []age.Recipient) error {
	var encrypted bytes.Buffer
	plaintext, err := age.Encrypt(&encrypted, recipients...)
	if err != nil {
		return &config.InputError{Err: err}
	}
	archive := zip.NewWriter(plaintext)
	byteCount := 0
	for _, name := range slices.Sorted(maps.Keys(files)) {
		byteCount += len(files[name])
		if byteCount > maxArchiveBytes {
			return errArchiveTooLarge
		}
		header := &zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now()}
		header.SetMode(0o600)
		entry, err := archive.CreateHeader(header)
		if err == nil {
			_, err = entry.Write(files[name])
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(archive.Close(), plaintext.Close()); err != nil {
		return err
	}
	return durable.CreateMissingFile(path, encrypted.Bytes(), 0o600)
}

// openArchive authenticates the whole archive before it returns, and writes no plaintext to the disk.
func openArchive(path string, identities []age.Identity) (fs.FS, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	defer func() { _ = file.Close() }()
	archive, err := decryptArchive(file, identities)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return archive, nil
}

func decryptArchive(encrypted io.Reader, identities []age.Identity) (*zip.Reader, error) {
	if len(identities) == 0 {
		return nil, errors.New("the backup is encrypted: name its key with --identity")
	}
	plaintext, err := age.Decrypt(encrypted, identities...)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(plaintext, maxArchiveBytes+1))
	if err != nil {
		return nil, fmt.Errorf("the backup is truncated or corrupt: %w", err)
	} else if len(content) > maxArchiveBytes {
		return nil, errArchiveTooLarge
	}
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err == nil && slices.ContainsFunc(archive.File, func(file *zip.File) bool { return file.UncompressedSize64 > maxArchiveBytes }) {
		err = errArchiveTooLarge
	}
	return archive, err
}
